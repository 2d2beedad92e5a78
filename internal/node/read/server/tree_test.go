package server_test

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/follower"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// listReplicaAges returns the age of each replica's snapshot, in ascending order.
func listReplicaAges(network *readnet.Network) (ages []time.Duration) {
	for _, service := range network.Services {
		if age, isRunning := service.GetReplicaAge(network.Topic); isRunning {
			ages = append(ages, age)
		}
	}
	slices.Sort(ages)
	return ages
}

// Every parent answers in time, but with the oldest snapshot that its child accepts, so the lag grows by 0.5 s per bundle.
func TestParentsThatPassOnOldSnapshotsCauseBoundedLag(t *testing.T) {
	const replyDelay, duration = 2 * time.Second, time.Minute
	runWithReplicas(t, readnet.Options{ProviderCount: 20, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		var mutex sync.Mutex
		proofs := map[int64]*snapshot.IndexProof{}
		selectNextProof := func(latest *snapshot.IndexProof, knownTimestamp int64) *snapshot.IndexProof {
			mutex.Lock()
			defer mutex.Unlock()
			proofs[latest.Certificate.Checkpoint.Timestamp] = latest
			timestamps := slices.Sorted(maps.Keys(proofs))
			index, _ := slices.BinarySearch(timestamps, knownTimestamp+1)
			return proofs[timestamps[index]]
		}
		network.Intercept(func(_ int, frame, response []byte) []byte {
			query, err := rpc.FetchBundle.DecodeRequest(frame)
			bundle, _ := rpc.FetchBundle.DecodeResponse(response)
			if err != nil || bundle == nil || bundle.Poll.Proof == nil {
				return response
			}
			bundle.Poll.Proof = selectNextProof(bundle.Poll.Proof, query.Poll.KnownTimestamp)
			time.Sleep(replyDelay)
			return rpc.FetchBundle.EncodeResponse(bundle)
		})
		for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second {
			if maxAge := slices.Max(listReplicaAges(network)); maxAge > epoch.MaxSnapshotAge*time.Millisecond {
				t.Fatalf("elapsed=%s: maxAge=%s, expected a fresh snapshot", elapsed, maxAge)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestReplicasStartWhileAllSharesForDownloadsAreInUse(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 40, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, frame, response []byte) []byte {
			if query, err := rpc.FetchShardDelta.DecodeRequest(frame); err == nil && query.BaseTimestamp == message.PacedDownload {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			return response
		})
		pool := activatePool(t, network)
		time.Sleep(20 * time.Second)
		if actual := network.CountReadyReplicas(); actual != len(pool) {
			t.Errorf("readyCount=%d, expected %d", actual, len(pool))
		}
	})
}

// A fifth of the replicas asks each earlier one for large deltas and downloads without a pause.
func TestGreedyChildrenStarveNeitherReplicasNorSeekers(t *testing.T) {
	long.Require(t)
	const providerCount, liarInterval, lookupsPerSecond, roundCount = 600, 5, 4, 8
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 1, Links: newLimitedLinks()}, func(t *testing.T, network *readnet.Network) {
		pool := activatePool(t, network)
		time.Sleep(20 * time.Second)
		pin := requirePin(t, network.NewSeeker().Fetcher(), network.Topic)
		ctx, cancel := context.WithCancel(t.Context())
		var liars sync.WaitGroup
		defer liars.Wait()
		defer cancel()
		var pageCount atomic.Int64
		for liar := 0; liar < len(pool); liar += liarInterval {
			client := network.GetPeerClient(readnet.MemberCount + liar)
			for parent := range pool {
				liars.Go(func() {
					for index := 0; request.Sleep(ctx, 300*time.Millisecond) == nil; index++ {
						entry := pin.Shards[index%len(pin.Shards)]
						query := &message.FetchShardDeltaRequest{Shard: epoch.ShardID{Topic: network.Topic, Prefix: entry.Prefix}, Root: entry.Root, BaseTimestamp: time.Now().UnixMilli()}
						if _, err := rpc.FetchShardDelta.Call(ctx, client, linknet.GetAddress(readnet.MemberCount+parent), query); err == nil {
							pageCount.Add(1)
						}
					}
				})
			}
		}
		time.Sleep(3 * time.Second)
		getGoodput := measureGoodput(network, network.NewLinkedSeekers(20, 4), lookupsPerSecond, roundCount*1500*time.Millisecond)
		maxAge, goodput := slices.Max(listReplicaAges(network)), getGoodput()
		if t.Logf("pageCount=%d, maxAge=%s, goodput=%.1f/s", pageCount.Load(), maxAge, goodput); pageCount.Load() == 0 || maxAge > epoch.MaxSnapshotAge*time.Millisecond || goodput < lookupsPerSecond {
			t.Errorf("expected fresh replicas and %d complete lookups per second", lookupsPerSecond)
		}
	})
}

// The load calls for more replicas than the root cohort's pool, which is all that version 3 uses.
func TestSwitchToVersion4UnderLoadMovesToTheLists(t *testing.T) {
	long.Require(t)
	const poolSize, lookupsPerSecond = 12, 24
	links := &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}, BandwidthBudget: newLimitedLinks().BandwidthBudget}
	options := readnet.Options{ProviderCount: 100, Depth: 1, PoolSize: poolSize, RosterSize: 96, Links: links, ProtocolVersion: epoch.Version3}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		clients := network.NewLinkedSeekers(60, 1)
		// The load rises in steps, so that the pool starts without an overload of the base replicas.
		for _, rate := range []int{8, 12, 17, lookupsPerSecond} {
			defer measureGoodput(network, clients, rate, 8*time.Second)()
		}
		getGoodputBefore := measureGoodput(network, clients, lookupsPerSecond, 6*time.Second)
		countBefore := network.CountReadyReplicas()
		network.SetProtocolVersion(epoch.Version4)
		network.AnnounceEpoch(1, 5*time.Second)
		getGoodputAfter := measureGoodput(network, clients, lookupsPerSecond, 20*time.Second)
		measureGoodput(network, clients, 2*lookupsPerSecond, 10*time.Second)() // beyond the noise of the estimates
		countAfter := network.CountReadyReplicas()
		t.Logf("replicaCount=%d and %d, goodput=%.2f and %.2f/s", countBefore, countAfter, getGoodputBefore(), getGoodputAfter())
		if countBefore > poolSize || countAfter < 3*poolSize/2 || min(getGoodputBefore(), getGoodputAfter()) < lookupsPerSecond {
			t.Errorf("expected at most %d replicas and then at least %d, and every lookup complete", poolSize, 3*poolSize/2)
		}
	})
}

func TestFollowerOfOneStripeLoadsOnlyItsShards(t *testing.T) {
	const providerCount = 200
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 2, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		stripe := epoch.StripePrefix{Depth: 2, Index: 2}
		placement := &follower.Placement{Replicas: []netip.AddrPort{linknet.GetAddress(0)}, Stripe: stripe, CohortSize: readnet.CohortSize}
		replica := follower.Start(follower.Config{Client: network.NewSeeker().Fetcher(), Topic: network.Topic, Placement: placement})
		defer replica.Close()
		time.Sleep(3 * time.Second)
		renewForOneRound(network, providerCount)
		time.Sleep(3 * time.Second)
		for _, entry := range requirePin(t, network.NewSeeker().Fetcher(), network.Topic).Shards {
			if _, isHeld := replica.GetShard(entry.Root); isHeld != stripe.OverlapsShard(entry.Prefix) {
				t.Errorf("prefix=%q, stripe=%v: isHeld=%t", entry.Prefix, stripe, isHeld)
			}
		}
	})
}

func TestFloodOfLowClaimsStopsNoReplica(t *testing.T) {
	const floodCount = 9
	runWithReplicas(t, readnet.Options{ProviderCount: 1, PoolSize: 4}, func(t *testing.T, network *readnet.Network) {
		pool, client := activatePool(t, network), rpc.NewClient(nil, network.Genesis.NetworkID())
		low := rpc.ProbeServer.EncodeRequest(client, &message.ServerProbe{Topic: network.Topic})
		honest := rpc.ProbeServer.EncodeRequest(client, &message.ServerProbe{Topic: network.Topic, ReplicaCount: uint16(len(pool))})
		for range 20 {
			for index := range pool {
				for _, frame := range append(slices.Repeat([][]byte{low}, floodCount), honest) {
					network.ServeRequest(t.Context(), readnet.MemberCount+index, frame)
				}
			}
			time.Sleep(5 * time.Second)
		}
		if actual := network.CountReadyReplicas(); actual != len(pool) {
			t.Errorf("readyCount=%d, expected %d", actual, len(pool))
		}
	})
}
