package overload

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
)

// offerLookups starts lookups at a constant rate for duration. It returns the number that completed per
// second meanwhile, and a function that waits for the rest and counts the failures.
func (n *loadedNetwork) offerLookups(seekers []*node.Peer, perSecond int, duration time.Duration) (goodput float64, countFailures func() int64) {
	var failureCount atomic.Int64
	var lookups sync.WaitGroup
	n.completeCount.Store(0)
	for index := range perSecond * int(duration.Seconds()) {
		lookups.Go(func() {
			if _, err := seekers[index%len(seekers)].Seeker().Sample(n.t.Context(), topicID, seeker.SampleOptions{Count: sampleSize}); err == nil {
				n.completeCount.Add(1)
			} else {
				failureCount.Add(1)
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	n.t.Cleanup(lookups.Wait)
	return float64(n.completeCount.Load()) / duration.Seconds(), func() int64 {
		lookups.Wait()
		return failureCount.Load()
	}
}

// monitorRounds fails the test if a member's newest certificate gets older than two rounds within duration.
func (n *loadedNetwork) monitorRounds(members []*node.Peer, duration time.Duration) {
	var maxAge time.Duration
	for range duration / time.Second {
		for _, member := range members {
			maxAge = max(maxAge, member.Status().Cohorts.CertificateAge)
		}
		time.Sleep(time.Second)
	}
	n.t.Logf("certificateAge=%v", maxAge)
	if limit := 2 * time.Duration(n.Genesis.Parameters.RoundInterval) * time.Millisecond; maxAge > limit {
		n.t.Errorf("certificateAge=%v, expected at most %v", maxAge, limit)
	}
}

// shareCore makes the datagrams and requests of all servers compete for one virtual core.
func shareCore() func(*node.Config) {
	const datagramCost, requestCost = 100 * time.Microsecond, 15 * time.Millisecond
	core := netem.NewVirtualCore()
	return func(config *node.Config) {
		config.Conn = core.WrapConn(config.Conn, datagramCost)
		config.WrapHandler = func(handler transport.Handler) transport.Handler {
			return func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
				if rpc.Pin.Matches(request) || rpc.FetchRanks.Matches(request) {
					core.SpendTime(requestCost)
				}
				return handler(ctx, from, request)
			}
		}
	}
}

func TestOverloadKeepsGoodputRoundsAndLeases(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const capacity, seekerCount, stepDuration, recoveryTime = 25, 400, 12 * time.Second, 5 * time.Second
	loadFactors := []int{2, 4, 10}
	for name, start := range map[string]func(*testing.T) *loadedNetwork{
		"links": func(t *testing.T) *loadedNetwork {
			return startLoadedNetwork(t, 1, netem.AccessLink{UplinkBitsPerSecond: 1e6}, nil)
		},
		"budget": func(t *testing.T) *loadedNetwork {
			return startLoadedNetwork(t, 1, netem.AccessLink{}, func(config *node.Config) { config.BandwidthBudget = 1e6 })
		},
		"CPU": func(t *testing.T) *loadedNetwork { return startLoadedNetwork(t, 1, netem.AccessLink{}, shareCore()) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n := start(t)
				seekers := make([]*node.Peer, seekerCount)
				for index := range seekers {
					// With cached snapshots, a lookup would cost less at the highest rate than at the others.
					seekers[index] = n.addLinkedPeer(node.ModeSeek, netem.AccessLink{}, func(config *node.Config) { config.Lookup.DisablePinCache = true })
				}
				var background sync.WaitGroup
				overloadDuration := time.Duration(1+len(loadFactors)) * stepDuration
				n.startProviders(&background, 20, overloadDuration/20)
				background.Go(func() { n.monitorRounds(n.Peers[:cohortSize], overloadDuration) })
				n.offerLookups(seekers, 2*capacity, stepDuration) // Spends the budget's burst, which is no capacity.
				goodputs := make([]float64, len(loadFactors))
				for index, factor := range loadFactors {
					goodputs[index], _ = n.offerLookups(seekers, factor*capacity, stepDuration)
				}
				n.offerLookups(seekers, capacity/4, recoveryTime)
				_, countFailures := n.offerLookups(seekers[seekerCount/2:], capacity/4, stepDuration)
				background.Wait()

				t.Logf("loadFactors=%v goodputs=%.1f laterFailureCount=%d", loadFactors, goodputs, countFailures())
				if slices.Min(goodputs) < 0.8*max(slices.Max(goodputs), capacity) || countFailures() > 0 {
					t.Error("expected 80% of the peak goodput at every load, and no failure after the recovery time")
				}
				if listing, err := seekers[0].Seeker().List(t.Context(), topicID, seeker.ListOptions{}); err != nil || len(listing.Providers) != n.providerCount {
					t.Errorf("error=%v, expected a listing of %d providers", err, n.providerCount)
				}
			})
		})
	}
}
