package request

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

// The first two of three peers are silent. The second request starts once both are overdue in the first.
func TestConcurrentRequestsShareOverduePeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, addresses := NewEngine(transport.NewPeerTable()), makeAddresses(3)
		tier := NewTier(addresses)
		tier.RankedLength = 1000
		execute := func() {
			err := Execute(t.Context(), engine, Policy{}, []Tier{tier}, func(ctx context.Context, address netip.AddrPort) (struct{}, error) {
				if address != addresses[2] {
					return struct{}{}, Sleep(ctx, time.Hour)
				}
				return struct{}{}, Sleep(ctx, testRoundTrip)
			}, func(netip.AddrPort, struct{}) error { return nil })
			if err != nil {
				t.Error(err)
			}
		}
		var first sync.WaitGroup
		first.Go(execute)
		for engine.Stats().Requests < 3 {
			time.Sleep(time.Millisecond)
		}
		startedAt := time.Now()
		execute()
		if latency, callCount := time.Since(startedAt), engine.Stats().Requests; latency != testRoundTrip || callCount != 4 {
			t.Errorf("latency=%s, callCount=%d, expected %s and 4", latency, callCount, testRoundTrip)
		}
		if first.Wait(); len(engine.overdue.callCounts) > 0 {
			t.Errorf("callCounts=%v remain after the requests", engine.overdue.callCounts)
		}
	})
}
