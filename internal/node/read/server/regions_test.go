package server_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// countReplicasByRegion returns the number of peers that hold the topic in each of regionCount regions.
func countReplicasByRegion(network *readnet.Network, regionCount int) []int {
	counts := make([]int, regionCount)
	for index, service := range network.Services {
		if _, isRunning := service.GetReplicaAge(network.Topic); isRunning {
			counts[index%regionCount]++
		}
	}
	return counts
}

// Each list has 40 hosts, of which 4 are base replicas. The load calls for about 12.
func TestLoadStartsReplicasOnlyInItsOwnRegion(t *testing.T) {
	long.Require(t)
	const regionCount, baseCount, lookupsPerSecond = 4, 4, 18
	options := readnet.Options{ProviderCount: 100, Depth: 1, PoolSize: 2 * regionCount * baseCount, RosterSize: 320, Links: newLimitedLinks()}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		clients := network.NewLinkedSeekers(30, 1)
		measureGoodput(network, clients, lookupsPerSecond/4, 10*time.Second)() // The seekers find their region.
		measureGoodput(network, clients, lookupsPerSecond, 15*time.Second)()
		counts := countReplicasByRegion(network, regionCount)
		if t.Logf("replicaCounts=%v", counts); counts[0] <= 2*baseCount || slices.Max(counts[1:]) >= 2*baseCount {
			t.Errorf("expected more than %d in region 0, and about %d in the others", 2*baseCount, baseCount)
		}
	})
}

// Each list has 10 hosts, whose budgets cover about half of the load. Region 1 is the nearest to region 0, and region 3 the farthest.
func TestExhaustedRegionStartsReplicasInTheNextOne(t *testing.T) {
	long.Require(t)
	const regionCount, listLength, lookupsPerSecond = 4, 10, 60
	options := readnet.Options{ProviderCount: 300, Depth: 1, PoolSize: 16, RosterSize: 2 * regionCount * listLength, Links: newLimitedLinks()}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		clients := network.NewLinkedSeekers(5*lookupsPerSecond, 1)
		measureGoodput(network, clients, lookupsPerSecond/4, 20*time.Second)()
		defer measureGoodput(network, clients, lookupsPerSecond, 20*time.Second)()
		goodput := measureGoodput(network, clients, lookupsPerSecond, 10*time.Second)()
		counts := countReplicasByRegion(network, regionCount)
		if t.Logf("replicaCounts=%v, goodput=%.1f/s", counts, goodput); counts[0] < listLength || counts[1] < listLength*3/4 || goodput < 0.95*lookupsPerSecond {
			t.Errorf("expected all of region 0, most of region 1, and 95%% of %d lookups/s", lookupsPerSecond)
		}
	})
}

// Eight roots poll once or twice per round. With eight in each region, the members would get at least 32 polls.
func TestRegionsDivideTheRoots(t *testing.T) {
	const regionCount, roundCount, maxPollCount = 4, 6, 20
	options := readnet.Options{ProviderCount: 4, Depth: 1, PoolSize: 64, Links: &readnet.Links{RoundTrips: readnet.NewRegions().RoundTrips}}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		var pollCount atomic.Int64
		network.Intercept(func(_ int, frame, response []byte) []byte {
			if rpc.Poll.Matches(frame) {
				pollCount.Add(1)
			}
			return response
		})
		for range roundCount {
			renewForOneRound(network, 1)
		}
		ages := listReplicaAges(network)
		if actual := pollCount.Load() / roundCount; actual > maxPollCount || len(ages) != 8*regionCount || slices.Max(ages) > 3*time.Second {
			t.Errorf("pollCount=%d per round, ages=%v, expected at most %d polls for %d current replicas", actual, ages, maxPollCount, 8*regionCount)
		}
	})
}

// The epoch replaces two of 16 slots.
func TestReplacedReplicasServeUntilTheirSeekersHaveMoved(t *testing.T) {
	long.Require(t)
	const replicaCount, replacedCount, shardCount, seekerCount = 16, 2, 4, 40
	links := &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}}
	runWithReplicas(t, readnet.Options{ProviderCount: 20, Depth: 1, PoolSize: 2 * replicaCount, RosterSize: 80, Links: links}, func(t *testing.T, network *readnet.Network) {
		clients := network.NewLinkedSeekers(seekerCount, 1)
		measureGoodput(network, clients, 2, 20*time.Second)()
		var downloadCount, emptyPinCount atomic.Int64
		network.Intercept(func(_ int, frame, response []byte) []byte {
			query, err := rpc.FetchShardDelta.DecodeRequest(frame)
			if _, failure := rpc.FetchShardDelta.DecodeResponse(response); err == nil && failure == nil && query.BaseTimestamp == message.PacedDownload {
				downloadCount.Add(1)
			}
			if pinned, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(frame) && err == nil && pinned.Proof == nil {
				emptyPinCount.Add(1)
			}
			return response
		})
		network.AnnounceEpoch(1, 10*time.Second)
		measureGoodput(network, clients, 2, 60*time.Second)()
		countWhileRetiring := network.CountReadyReplicas()
		measureGoodput(network, clients, 2, 60*time.Second)()
		t.Logf("downloadCount=%d, emptyPinCount=%d, replicaCount=%d and then %d", downloadCount.Load(), emptyPinCount.Load(), countWhileRetiring, network.CountReadyReplicas())
		if downloadCount.Load() != replacedCount*shardCount || emptyPinCount.Load() > 1 || countWhileRetiring != replicaCount+replacedCount || network.CountReadyReplicas() != replicaCount {
			t.Errorf("expected downloads only by the %d successors, and their predecessors to serve for a while", replacedCount)
		}
	})
}

// A topic of 16 shards has a reserve of 256 replicas, which lists of 48 hosts limit to 24 per region.
func TestReserveStopsInRegionsWithoutLoad(t *testing.T) {
	long.Require(t)
	const regionCount, baseCount, reserveCount = 4, 16, 24
	options := readnet.Options{ProviderCount: 1, Depth: 2, PoolSize: 2 * regionCount * reserveCount, Links: &readnet.Links{RoundTrips: readnet.NewRegions().RoundTrips, TickInterval: 8 * time.Millisecond}}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		if counts := countReplicasByRegion(network, regionCount); slices.Min(counts) != reserveCount {
			t.Errorf("replicaCounts=%v after the split, expected %d each", counts, reserveCount)
		}
		network.SetCondition(readnet.Condition{IsStalled: true}) // saves the certificates
		time.Sleep(330 * time.Second)
		if counts := countReplicasByRegion(network, regionCount); slices.Min(counts) != baseCount || slices.Max(counts) != baseCount {
			t.Errorf("replicaCounts=%v without load, expected %d each", counts, baseCount)
		}
	})
}
