package server

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// Below minUplinkBitsPerSecond, the records of one lookup take longer than a regional round trip.
	minUplinkBitsPerSecond = 3_000_000
	// A host with such an uplink declines for declineDuration if minFastCount of comparedCount replicas are faster and have bandwidth to spare.
	comparedCount, minFastCount = 8, 5
	declineDuration             = 10 * time.Minute
	comparisonInterval          = 30 * time.Second
)

// uplinkComparison decides whether a slow host leaves its slots to others. The zero value is ready for use.
type uplinkComparison struct {
	// Only runProvisioning uses comparedAt.
	comparedAt time.Time
	// declinesUntil is in Unix nanoseconds.
	declinesUntil atomic.Int64
}

func (c *uplinkComparison) isDeclining() bool { return time.Now().UnixNano() < c.declinesUntil.Load() }

// compareUplink asks some of replicas for their capacity in the background, if the peer's own uplink is slow.
// Where most hosts are slow or busy, none declines.
func (s *Service) compareUplink(topic record.TopicID, replicas []netip.AddrPort) {
	client := s.fetcher.Config().Client
	if egress := client.GetEgress(); !egress.IsLinkLimited || egress.BitsPerSecond >= minUplinkBitsPerSecond || time.Since(s.uplink.comparedAt) < comparisonInterval {
		return
	}
	s.uplink.comparedAt = time.Now()
	s.startTask(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, activationTimeout)
		defer cancel()
		fastCount := 0
		rpc.DescribeReplica.CallEach(ctx, client, resolver.SampleAddresses(replicas, comparedCount), &message.ServerProbe{Topic: topic}, func(_ int, status *message.ReplicaStatus, err error) {
			if err == nil && status.ServesRecords && status.BitsPerSecond == 0 {
				fastCount++
			}
		})
		if fastCount >= minFastCount {
			s.uplink.declinesUntil.Store(time.Now().Add(declineDuration).UnixNano())
		}
	})
}
