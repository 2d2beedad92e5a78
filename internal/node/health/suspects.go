package health

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// A probe asks queriedMemberCount members for a suspect cohort, and waits for awaitedReplyCount of them.
	// With 20% liars, 6% of the probes hear only from liars or wait for queryTimeout.
	queriedMemberCount = 5
	awaitedReplyCount  = 3
	queryTimeout       = refreshTimeout + 500*time.Millisecond
)

// ServeSuspects shares the probes that monitor runs with prober among the peers that cannot afford their own.
func ServeSuspects(mux *rpc.Mux, monitor *Monitor, prober *Prober) {
	rpc.GetSuspectCohort.Handle(mux, func(ctx context.Context, _ netip.AddrPort, _ *rpc.Empty) (*message.SuspectCohort, error) {
		// Only peers without a seat ask, so no probe starts another.
		if !prober.HasSeat() {
			return nil, fmt.Errorf("%w: peer has no seat", rpc.ErrUnavailable)
		}
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		_ = monitor.Check(ctx) // A lookup that is still running is as suspect as a failed one.
		for index := range prober.unconfirmedCohorts.Range {
			return &message.SuspectCohort{Index: new(uint16(index.(int)))}, nil
		}
		return &message.SuspectCohort{}, nil
	})
}

// querySuspects calls handleSuspect once for each index below cohortCount that a member names.
func (p *Prober) querySuspects(ctx context.Context, cohortCount int, handleSuspect func(index int)) {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true}), queryTimeout)
	defer cancel()
	members := resolver.SampleAddresses(p.Resolver.SamplePeers(), queriedMemberCount)
	isNamed := map[uint16]bool{}
	replyCount := 0
	rpc.GetSuspectCohort.CallEach(ctx, p.Client, members, &rpc.Empty{}, func(_ int, suspect *message.SuspectCohort, err error) {
		if err != nil {
			return
		}
		if index := suspect.Index; index != nil && int(*index) < cohortCount && !isNamed[*index] {
			isNamed[*index] = true
			handleSuspect(int(*index))
		}
		replyCount++
		if replyCount == awaitedReplyCount {
			cancel()
		}
	})
}
