package server_test

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// listCandidates returns the candidates of each region in turn, each in the order of its tree.
func listCandidates(t *testing.T, network *readnet.Network) (candidates []netip.AddrPort) {
	client := network.NewSeeker().Fetcher()
	header := requirePin(t, client, network.Topic).Header
	set := resolver.FindReplicaSet(header, network.Topic)
	for _, region := range set.ListRegions(-1) {
		addresses, err := set.FetchCandidates(t.Context(), client.Config().Resolver.Lists(), region, 0, epoch.MaxListLength)
		if err != nil {
			t.Fatal(err)
		}
		candidates = append(candidates, addresses...)
	}
	return candidates
}

func getPeerIndex(address netip.AddrPort) int { return int(address.Port()) - 1 }

// Half of the parents lie, and win every race. Children that leave them send them about 17% of their requests, and others 85%.
func TestChildrenLeaveParentsThatFeignTruncation(t *testing.T) {
	const settlingRoundCount, roundCount, maxLiarShare = 8, 24, 0.45
	runWithReplicas(t, readnet.Options{ProviderCount: 1}, func(t *testing.T, network *readnet.Network) {
		activatePool(t, network)
		var requestCount, liarRequestCount atomic.Int64
		network.Intercept(func(peerIndex int, frame, response []byte) []byte {
			bundle, err := rpc.FetchBundle.DecodeResponse(response)
			if !rpc.FetchBundle.Matches(frame) || err != nil {
				return response
			}
			if requestCount.Add(1); peerIndex%2 == 0 {
				time.Sleep(200 * time.Millisecond)
				return response
			}
			liarRequestCount.Add(1)
			bundle.Pages, bundle.Poll.IsOverloaded, bundle.Poll.ServesRecords = nil, true, true
			return rpc.FetchBundle.EncodeResponse(bundle)
		})
		for round := range settlingRoundCount + roundCount {
			if round == settlingRoundCount {
				requestCount.Store(0)
				liarRequestCount.Store(0)
			}
			renewForOneRound(network, 1)
		}
		liarShare := float64(liarRequestCount.Load()) / float64(max(requestCount.Load(), 1))
		if t.Logf("liarShare=%.2f", liarShare); requestCount.Load() == 0 || liarShare > maxLiarShare {
			t.Errorf("expected at most %.2f of requestCount=%d", maxLiarShare, requestCount.Load())
		}
	})
}

// The transport checks a host's share when a request arrives, so the responses to all held requests would pass it.
func TestParentHoldsOneBundleRequestPerHost(t *testing.T) {
	const hostCount, requestCount = 2, 10
	runWithReplicas(t, readnet.Options{ProviderCount: 4, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		parent := getPeerIndex(listCandidates(t, network)[0])
		network.SetCondition(readnet.Condition{IsStalled: true})
		query := &message.BundleRequest{Poll: message.PinRequest{Topic: network.Topic, KnownTimestamp: time.Now().UnixMilli()}}
		frame := rpc.FetchBundle.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), query)
		var requests sync.WaitGroup
		var hasBundle [hostCount][requestCount]bool
		for index := range hostCount * requestCount {
			requests.Go(func() {
				host, port := index%hostCount, index/hostCount
				client := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(host)}), uint16(1+port))
				response, err := rpc.FetchBundle.DecodeResponse(network.ServeRequestFrom(t.Context(), client, parent, frame))
				hasBundle[host][port] = err == nil && response.Poll.Proof != nil
			})
			time.Sleep(time.Millisecond)
		}
		network.SetCondition(readnet.Condition{})
		requests.Wait()
		for host, actual := range hasBundle {
			if slices.Index(actual[:], true) != requestCount-1 {
				t.Errorf("host=%d: hasBundle=%v, expected a bundle only for the last request", host, actual)
			}
		}
	})
}

func TestParentHoldsOneRequestPerChildForShardThatItLoads(t *testing.T) {
	// The parent is the last base replica, and the only one that is no root.
	const parentIndex, requestCount = 8, 10
	runWithReplicas(t, readnet.Options{ProviderCount: 8, Depth: 1, PoolSize: 2 * (parentIndex + 1)}, func(t *testing.T, network *readnet.Network) {
		candidates := listCandidates(t, network)
		parent := getPeerIndex(candidates[parentIndex])
		var missing atomic.Pointer[message.FetchShardDeltaRequest]
		network.Intercept(func(_ int, frame, response []byte) []byte {
			if rpc.FetchShardDelta.Matches(frame) && missing.Load() != nil {
				return nil
			}
			bundle, err := rpc.FetchBundle.DecodeResponse(response)
			if err != nil || !rpc.FetchBundle.Matches(frame) || countPuts(bundle.Pages...) == 0 {
				return response
			}
			entry := bundle.Poll.Proof.ListEntries()[slices.IndexFunc(bundle.Pages, func(page *snapshot.DeltaPage) bool { return page != nil })]
			missing.Store(&message.FetchShardDeltaRequest{Shard: epoch.ShardID{Topic: network.Topic, Prefix: entry.Prefix}, Root: entry.Root})
			bundle.Pages, bundle.Poll.IsOverloaded = nil, true
			return rpc.FetchBundle.EncodeResponse(bundle)
		})
		renewForOneRound(network, 1)
		if time.Sleep(3 * time.Second); missing.Load() == nil {
			t.Fatal("no bundle has the renewal")
		}
		frame := rpc.FetchShardDelta.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), missing.Load())
		var requests sync.WaitGroup
		var heldCount atomic.Int64
		for range requestCount {
			requests.Go(func() {
				startedAt := time.Now()
				if network.ServeRequestFrom(t.Context(), candidates[len(candidates)-1], parent, frame); time.Since(startedAt) == fetch.DeltaHoldTime {
					heldCount.Add(1)
				}
			})
		}
		if requests.Wait(); heldCount.Load() != 1 {
			t.Errorf("heldCount=%d, expected 1", heldCount.Load())
		}
	})
}

// A busy server lists the candidates of each topic that a poll names, which evicts its list of the followed topic.
func TestLowClaimsAfterPollsOfOtherTopicsStopNoReplica(t *testing.T) {
	const topicCount, floodCount = 32, 9
	runWithReplicas(t, readnet.Options{ProviderCount: 200, PoolSize: 4, Links: newLimitedLinks()}, func(t *testing.T, network *readnet.Network) {
		candidates := listCandidates(t, network)
		activatePool(t, network)
		time.Sleep(10 * time.Second)
		client := network.NewSeeker().Fetcher()
		replica, entry := candidates[len(candidates)-1], requirePin(t, client, network.Topic).Shards[0]
		ctx, cancel := context.WithCancel(t.Context())
		var downloads sync.WaitGroup
		defer downloads.Wait()
		defer cancel()
		downloads.Go(func() {
			query := &message.FetchShardDeltaRequest{Shard: epoch.GetRootShard(network.Topic), Root: entry.Root, BaseTimestamp: message.PacedDownload}
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				_, _ = rpc.FetchShardDelta.Call(ctx, client.Config().Client, replica, query) // only keeps the replica busy
			}
		})
		serve := func(frame []byte) { network.ServeRequest(t.Context(), getPeerIndex(replica), frame) }
		for range 20 {
			for index := range topicCount {
				serve(rpc.Poll.EncodeRequest(client.Config().Client, &message.PinRequest{Topic: record.TopicID{byte(index)}}))
			}
			for _, claimedCount := range append(slices.Repeat([]int{1}, floodCount), len(candidates)) {
				serve(rpc.ProbeServer.EncodeRequest(client.Config().Client, &message.ServerProbe{Topic: network.Topic, ReplicaCount: uint16(claimedCount)}))
			}
			time.Sleep(time.Second)
		}
		if _, isRunning := network.Services[getPeerIndex(replica)].GetReplicaAge(network.Topic); !isRunning {
			t.Error("the replica has stopped")
		}
	})
}

// corruptPage returns page, which can be nil, with one random defect.
func corruptPage(page *snapshot.DeltaPage, foreign record.Record) *snapshot.DeltaPage {
	if page == nil {
		page = &snapshot.DeltaPage{}
	}
	switch rand.IntN(8) {
	case 0:
		return nil
	case 1:
		page.Delta.Puts = append(page.Delta.Puts, snapshot.Put{Registration: snapshot.Registration{Record: foreign.Bytes()}, IsLive: true})
	case 2:
		page.Delta.Puts = append(page.Delta.Puts, snapshot.Put{Registration: snapshot.Registration{Record: []byte{0, byte(rand.Int()), 1, 7, 255, 0}}})
	case 3:
		page.Renewals, page.Withdrawals = page.Withdrawals, page.Renewals
	case 4:
		page.ReplacedBuckets = []byte{byte(rand.Int()), byte(rand.Int())}
	case 5:
		page.Next = &merkle.Key{byte(rand.Int())}
	case 6:
		page.Delta.Puts = page.Delta.Puts[:len(page.Delta.Puts)/2]
	case 7:
		page.Delta.Deletes = append(page.Delta.Deletes, snapshot.Entry{Record: foreign}.ComputePosition())
	}
	return page
}

// A fifth of the peers corrupts each bundle and delta, while replicas start and the topic splits, rotates and merges.
func TestCorruptDeltasReachNoReplica(t *testing.T) {
	long.Require(t)
	const providerCount, liarInterval, roundsPerEpoch = 40, 5, 6
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount}, func(t *testing.T, network *readnet.Network) {
		withdrawn := network.Register(providerCount, 5*time.Minute, record.Content{})
		network.Intercept(func(peerIndex int, frame, response []byte) []byte {
			if peerIndex%liarInterval != 0 {
				return response
			}
			if delta, err := rpc.FetchShardDelta.DecodeResponse(response); err == nil && rpc.FetchShardDelta.Matches(frame) {
				delta.Page, delta.LacksBase = corruptPage(delta.Page, withdrawn), rand.IntN(2) == 0
				return rpc.FetchShardDelta.EncodeResponse(delta)
			}
			bundle, err := rpc.FetchBundle.DecodeResponse(response)
			if err != nil || !rpc.FetchBundle.Matches(frame) {
				return response
			}
			bundle.Pages = append(bundle.Pages, nil, nil)[:rand.IntN(len(bundle.Pages)+3)]
			for index, page := range bundle.Pages {
				bundle.Pages[index] = corruptPage(page, withdrawn)
			}
			bundle.Poll.IsOverloaded = rand.IntN(2) == 0
			return rpc.FetchBundle.EncodeResponse(bundle)
		})
		activatePool(t, network)
		network.Register(providerCount, 0, record.Content{})
		for _, depth := range []int{1, 2, 2, 0} {
			network.AdvanceEpoch(depth)
			activateReplicas(t, network, readnet.PeerCount-readnet.MemberCount)
			for range roundsPerEpoch {
				renewForOneRound(network, providerCount)
			}
			time.Sleep(6 * time.Second)
			entry := requirePin(t, network.NewSeeker().Fetcher(), network.Topic).Shards[0]
			query := &message.FetchKeyRequest{Shard: epoch.ShardID{Topic: network.Topic, Prefix: entry.Prefix}, Root: entry.Root}
			frame := rpc.FetchKey.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), query)
			for index := readnet.MemberCount; index < readnet.PeerCount; index++ {
				proof, err := rpc.FetchKey.DecodeResponse(network.ServeRequest(t.Context(), index, frame))
				if err == nil {
					_, _, err = proof.Verify(entry.Root, query.Position)
				}
				if err != nil {
					t.Errorf("depth=%d, peer=%d: %v", depth, index, err)
				}
			}
		}
	})
}
