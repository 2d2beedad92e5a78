package seeker_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The first stripedReplicaCount of the pool's peers are the base replicas, and the index of each is its index among the candidates.
const stripedProviderCount, stripedReplicaCount = 200, 16

func newStripedOptions(stripeDepth uint8) readnet.Options {
	return readnet.Options{
		ProviderCount: stripedProviderCount, Depth: 2, StripeDepth: stripeDepth, PoolSize: 2 * stripedReplicaCount, AuthorityCount: authorityCount,
		Lookup: seeker.Options{DisablePinCache: true},
	}
}

// readCounts counts the responses with records or tags.
type readCounts struct {
	// replicaCount and memberCount exclude failureCount.
	replicaCount, memberCount, failureCount int
	// downloadCount is the number of first pages for new replicas.
	downloadCount int
}

// countReads returns a function that returns the counts since its previous call. The peers for which withholds holds send no ranks.
func countReads(network *readnet.Network, withholds func(peerIndex int) bool) func() readCounts {
	var mutex sync.Mutex
	var counts readCounts
	network.Intercept(func(peerIndex int, request, response []byte) []byte {
		mutex.Lock()
		defer mutex.Unlock()
		delta, err := rpc.FetchShardDelta.DecodeRequest(request)
		switch {
		case err == nil && delta.BaseTimestamp == message.PacedDownload && response[0] == 0:
			counts.downloadCount++
		case !rpc.FetchRanks.Matches(request) && !rpc.FetchTag.Matches(request) && !rpc.FetchKey.Matches(request):
		case withholds != nil && withholds(peerIndex):
			return nil
		case response[0] != 0:
			counts.failureCount++
		case peerIndex < readnet.MemberCount:
			counts.memberCount++
		default:
			counts.replicaCount++
		}
		return response
	})
	return func() (taken readCounts) {
		mutex.Lock()
		defer mutex.Unlock()
		taken, counts = counts, readCounts{}
		return taken
	}
}

func requireOnlyReplicaReads(t *testing.T, step string, counts readCounts) {
	t.Helper()
	if counts.replicaCount == 0 || counts.memberCount+counts.failureCount > 0 {
		t.Errorf("%s: counts=%+v, expected only responses of replicas", step, counts)
	}
}

func TestReplicaServesExactlyItsStripe(t *testing.T) {
	const stripeDepth = 2
	runOnNetwork(t, newStripedOptions(stripeDepth), func(t *testing.T, network *readnet.Network) {
		pin, err := network.NewSeeker().Fetcher().PollSnapshot(t.Context(), network.Topic, nil)
		if err != nil {
			t.Fatal(err)
		}
		for index := range stripedReplicaCount {
			stripe, peerIndex := epoch.GetCandidateStripe(index, stripeDepth), readnet.MemberCount+index
			for _, entry := range pin.Shards {
				query := &message.FetchRanksRequest{Topic: network.Topic, Shards: []message.ShardRanks{{Prefix: entry.Prefix, Root: entry.Root, Ranks: []uint32{0}}}}
				response := network.ServeRequest(t.Context(), peerIndex, rpc.FetchRanks.EncodeRequest(network.GetPeerClient(0), query))
				if _, err := rpc.FetchRanks.DecodeResponse(response); (err == nil) != stripe.OverlapsShard(entry.Prefix) {
					t.Errorf("candidate=%d, stripe=%v, prefix=%q: err=%v", index, stripe, entry.Prefix, err)
				}
			}
		}
	})
}

func TestEveryReadOfAStripedTopicUsesItsReplicas(t *testing.T) {
	runOnNetwork(t, newStripedOptions(2), func(t *testing.T, network *readnet.Network) {
		registerTagged(network, stripedProviderCount, 25)
		takeCounts, client := countReads(network, nil), network.NewClockedSeeker(0, netem.AccessLink{}, 0).Seeker
		requireShardTolerance(t, requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50))
		requireOnlyReplicaReads(t, "first sample", takeCounts())
		requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 50}, 50)
		requireOnlyReplicaReads(t, "first sample without an introduction", takeCounts())
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50, Filter: sampling.Filter{RequiredTags: []string{"rare"}}}, stripedProviderCount/25)
		requireOnlyReplicaReads(t, "tagged sample", takeCounts())
		for index := range 10 {
			result, err := client.FindProvider(t.Context(), network.Topic, readnet.GetProviderKey(index))
			requireComplete(t, result, err)
		}
		requireOnlyReplicaReads(t, "providers by key", takeCounts())
		listed, err := client.List(t.Context(), network.Topic, seeker.ListOptions{Limit: stripedProviderCount})
		if requireComplete(t, listed, err); len(listed.Providers) != stripedProviderCount {
			t.Errorf("listedCount=%d, expected %d", len(listed.Providers), stripedProviderCount)
		}
		requireOnlyReplicaReads(t, "listing", takeCounts())
		if _, err := client.Download(t.Context(), network.Topic); err != nil {
			t.Error(err)
		}
		if err := client.WaitForProviders(t.Context(), network.Topic, stripedProviderCount, sampling.Filter{}); err != nil {
			t.Error(err)
		}
	})
}

func TestWithholdingStripeChangesNoSample(t *testing.T) {
	runOnNetwork(t, newStripedOptions(2), func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		whole, err := client.Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		takeCounts := countReads(network, func(peerIndex int) bool {
			return peerIndex >= readnet.MemberCount && (peerIndex-readnet.MemberCount)%4 == 1
		})
		for index := range byte(3) {
			seed := sampling.Seed{index}
			result := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50, Seed: &seed}, 50)
			expected := whole.Draw(sampling.Query{Seed: seed, Count: 50}, time.Now().UnixMilli())
			if counts := takeCounts(); !slices.Equal(listKeys(result.Providers), listKeys(expected)) || counts.memberCount == 0 || counts.replicaCount < 3 {
				t.Errorf("counts=%+v, expected the sample of the seed, with one stripe from the members", counts)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

// The members delay the deltas of one stripe by more than a round, so its replicas lack the version that the others offer.
func TestSeekerPinsAVersionThatALaggingStripeHolds(t *testing.T) {
	runOnNetwork(t, newStripedOptions(2), func(t *testing.T, network *readnet.Network) {
		var sweptCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if delta, err := rpc.FetchShardDelta.DecodeRequest(request); err == nil && epoch.GetShardStripe(delta.Shard.Prefix, 2).Index == 1 {
				time.Sleep(1600 * time.Millisecond)
			} else if rpc.FetchRanks.Matches(request) && peerIndex < readnet.MemberCount {
				sweptCount.Add(1)
			}
			return response
		})
		client := network.NewSeeker()
		for round := range 12 {
			for index := range 20 {
				network.Register(round*20%stripedProviderCount+index, 5*time.Minute, readnet.NewContent(index))
			}
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(700 * time.Millisecond)
		}
		if sweptCount.Load() > 0 {
			t.Errorf("sweptCount=%d, expected 0", sweptCount.Load())
		}
	})
}

// The replicas of one stripe claim no spare bandwidth, and refuse all ranks.
func TestLookupThatABusyStripeRefusesSparesTheOthers(t *testing.T) {
	options := newStripedOptions(2)
	options.Links = &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		time.Sleep(time.Second)
		var servedCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			isBusy := peerIndex >= readnet.MemberCount && (peerIndex-readnet.MemberCount)%4 == 1
			if isBusy && (rpc.FetchRanks.Matches(request) || rpc.ListVersions.Matches(request) || rpc.Pin.Matches(request)) {
				return rpc.EncodeError(rpc.ErrOverloaded)
			} else if rpc.FetchRanks.Matches(request) {
				servedCount.Add(1)
			}
			return response
		})
		if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 50}); !errors.Is(err, seeker.ErrRefused) || servedCount.Load() > 0 {
			t.Errorf("err=%v, servedCount=%d, expected a refusal without any records", err, servedCount.Load())
		}
		if _, _ = client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 50, AllowPartial: true}); servedCount.Load() < 3 {
			t.Errorf("servedCount=%d for a partial sample, expected the records of three stripes", servedCount.Load())
		}
	})
}

// Each referral moves every replica to the next stripe.
func TestReferralsCannotMisplaceKnownReplicas(t *testing.T) {
	runOnNetwork(t, newStripedOptions(2), func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		for range 3 {
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(3 * time.Second)
		}
		var misplaced epoch.AddressList
		for index := range stripedReplicaCount {
			misplaced = append(misplaced, linknet.GetAddress(readnet.MemberCount+(index+1)%stripedReplicaCount))
		}
		var failureCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if pinned, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
				pinned.Referrals.Replicas = misplaced
				return rpc.Pin.EncodeResponse(pinned)
			} else if rpc.FetchRanks.Matches(request) && (peerIndex < readnet.MemberCount || response[0] != 0) {
				failureCount.Add(1)
			}
			return response
		})
		for range 3 {
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		}
		if failureCount.Load() > 0 {
			t.Errorf("failureCount=%d, expected 0", failureCount.Load())
		}
	})
}

// The steps are those of the ledger. Seekers that miss some of them follow the one that has seen all.
func TestChangesOfStripeDepthFailNoFetch(t *testing.T) {
	runOnNetwork(t, newStripedOptions(0), func(t *testing.T, network *readnet.Network) {
		takeCounts, clients := countReads(network, nil), []*seeker.Seeker{network.NewSeeker(), network.NewSeeker()}
		requireSample(t, clients[1], network.Topic, seeker.SampleOptions{Count: 50}, 50)
		for index, stripes := range []readnet.Stripes{{Depth: 1, Widening: 1}, {Depth: 1}, {Depth: 2, Widening: 1}, {Depth: 2}, {Depth: 2, Widening: 1}, {Depth: 1}} {
			network.ChangeStripes(stripes, 2*time.Second)
			for lookup := range 5 {
				network.Register(lookup, 5*time.Minute, readnet.NewContent(lookup))
				requireSample(t, clients[0], network.Topic, seeker.SampleOptions{Count: 50}, 50)
				time.Sleep(2 * time.Second)
			}
			if index == 3 {
				requireSample(t, clients[1], network.Topic, seeker.SampleOptions{Count: 50}, 50)
			}
			counts, isWidening := takeCounts(), index == 4
			if requireOnlyReplicaReads(t, "step", counts); (counts.downloadCount > 0) != isWidening || network.CountReadyReplicas() != stripedReplicaCount {
				t.Errorf("stripes=%+v: counts=%+v, replicaCount=%d, expected downloads only before the merge", stripes, counts, network.CountReadyReplicas())
			}
		}
	})
}
