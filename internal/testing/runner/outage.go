package runner

import (
	"context"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/testing/history"
	"example.com/cohortnet/internal/testing/scenario"
)

// recordPartitionOutages records which of the worker's providers each partition disconnects.
func (w *peerWorker) recordPartitionOutages(ctx context.Context) {
	w.runFaults(ctx, injector{
		handlesFault: (*scenario.Fault).IsPartition,
		prepareFault: func(_ context.Context, faultIndex int) (injection, error) {
			fault := &w.Scenario.Faults[faultIndex]
			recordOutages := func(start time.Duration) error {
				for _, hosted := range w.peers {
					if w.network.isCutOff(fault, netip.AddrPortFrom(w.network.bindAddress, hosted.port)) {
						hosted.recordOutage(fault, start)
					}
				}
				return nil
			}
			return injection{begin: recordOutages, end: func() error { return nil }}, nil
		},
	})
}

// isCutOff reports whether the partition fault can leave a quorum on the side that address is not on.
func (n *network) isCutOff(fault *scenario.Fault, address netip.AddrPort) bool {
	isolatedFraction := fault.Fraction
	if fault.Region != "" {
		isolatedFraction /= float64(len(n.scenario.Network.Regions))
	}
	for _, cut := range n.partitions {
		if cut.fault == fault && n.isIsolated(cut, address) {
			return true
		}
	}
	return isolatedFraction >= 0.5
}

// recordOutage records that fault, from start, keeps the peer from submitting valid records.
func (h *hostedPeer) recordOutage(fault *scenario.Fault, start time.Duration) {
	if len(h.plan.Registrations) == 0 {
		return
	}
	end := start + time.Duration(fault.Duration)
	if fault.Permanent {
		end = h.getEndOffset() + lookupTimeout
	}
	h.history.Write(history.Event{Outage: &history.Outage{PublicKey: h.publicKey[:], Start: h.convertOffset(start), End: h.convertOffset(end)}})
}
