package server_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// With smallCohortSize seats, 12 replicas are direct.
const smallCohortSize, smallMemberCount = 2, 2 * readnet.CohortCount

func startReplicas(t *testing.T, network *readnet.Network, replicaCount int) {
	activateReplicas(t, network, replicaCount)
	for range 30 {
		time.Sleep(time.Second)
		if network.CountReadyReplicas() == replicaCount {
			return
		}
	}
	t.Fatalf("readyCount=%d, expected %d", network.CountReadyReplicas(), replicaCount)
}

// As when lookups saturate them, the parents pass on only the snapshot, and refuse the deltas of all 64 shards.
func TestReplicasStayCurrentWhileTheirParentsRefuseEveryDelta(t *testing.T) {
	long.Require(t)
	const providerCount, replicaCount, roundCount, maxExpectedAge = 256, 20, 12, 5 * time.Second
	links := &readnet.Links{RoundTrips: [][]time.Duration{{40 * time.Millisecond}}, TickInterval: 10 * time.Millisecond}
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 3, CohortSize: smallCohortSize, PoolSize: replicaCount, Links: links}, func(t *testing.T, network *readnet.Network) {
		startReplicas(t, network, replicaCount)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if peerIndex >= smallMemberCount && rpc.FetchShardDelta.Matches(request) {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			if bundle, err := rpc.FetchBundle.DecodeResponse(response); rpc.FetchBundle.Matches(request) && err == nil {
				bundle.Pages, bundle.Poll.IsOverloaded = nil, true
				return rpc.FetchBundle.EncodeResponse(bundle)
			}
			return response
		})
		var maxAge time.Duration
		for range roundCount {
			renewForOneRound(network, providerCount)
			maxAge = max(maxAge, slices.Max(listReplicaAges(network)))
		}
		if t.Logf("maxAge=%s", maxAge); maxAge > maxExpectedAge {
			t.Errorf("expected at most %s", maxExpectedAge)
		}
	})
}

func TestMassChangeComesFromTheMembersInsteadOfTheParents(t *testing.T) {
	long.Require(t)
	const providerCount, replicaCount, shardCount = 2000, 30, 16
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 2, CohortSize: smallCohortSize, PoolSize: replicaCount}, func(t *testing.T, network *readnet.Network) {
		startReplicas(t, network, replicaCount)
		time.Sleep(5 * time.Second)
		var parentDeltaCount atomic.Int64
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if peerIndex >= smallMemberCount && rpc.FetchShardDelta.Matches(request) {
				parentDeltaCount.Add(1)
			}
			return response
		})
		for index := range providerCount - 100 {
			network.Register(index, 0, record.Content{})
		}
		time.Sleep(12 * time.Second)
		maxAge := slices.Max(listReplicaAges(network))
		if t.Logf("parentDeltaCount=%d, maxAge=%s", parentDeltaCount.Load(), maxAge); parentDeltaCount.Load() > 3*shardCount || maxAge > epoch.MaxSnapshotAge*time.Millisecond {
			t.Errorf("expected at most %d deltas from parents, and a fresh snapshot at every replica", 3*shardCount)
		}
	})
}
