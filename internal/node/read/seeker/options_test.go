package seeker_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// registerWorkers gives the providers 40 tags, capacities from 1 to 16 and operatorCount operators. Three in four are reachable.
func registerWorkers(t testing.TB, network *readnet.Network, providerCount, operatorCount int) {
	now, issuerKey := time.Now(), fixture.DeriveKey("issuer", 0)
	for index := range providerCount {
		endorsement, err := record.EndorseOperator(issuerKey, network.Genesis.NetworkID(), readnet.GetProviderKey(index), now.Add(time.Hour).UnixMilli(), fmt.Sprint(index%operatorCount))
		if err != nil {
			t.Fatal(err)
		}
		network.Register(index, 10*time.Minute, record.Content{
			ChangedAt: 1, Tags: []string{fmt.Sprint("tag-", index%40)}, Capacity: 1 << (index / 7 % 5), Endorsements: []record.Endorsement{endorsement},
			Addresses: []string{"/ip4/192.0.2.1/udp/1"}, Flags: record.FlagDefaultAddress | record.Flags(min(index/3%4, 1))*record.FlagReachable,
		})
	}
	time.Sleep(visibilityBound)
}

func listSampleOptions(count int) map[string]seeker.SampleOptions {
	issuers, manyTags := []record.PublicKey{record.GetPublicKey(fixture.DeriveKey("issuer", 0))}, make([]string, 20)
	for i := range manyTags {
		manyTags[i] = fmt.Sprint("tag-", i)
	}
	return map[string]seeker.SampleOptions{
		"reserve_count":    {Count: count, Options: sampling.Options{ReserveCount: 5}},
		"any_tag":          {Count: count, Filter: sampling.Filter{AnyTags: []string{"tag-1", "tag-2", "absent"}}},
		"reachable":        {Count: count, Filter: sampling.Filter{Reachable: true}},
		"weight_cap":       {Count: count, Options: sampling.Options{WeightCap: 16}},
		"max_per_operator": {Count: count, Options: sampling.Options{MaxPerOperator: 1}, Filter: sampling.Filter{Issuers: issuers}},
		"all": {
			Count: count, Options: sampling.Options{ReserveCount: 5, WeightCap: 16, MaxPerOperator: 2},
			Filter: sampling.Filter{AnyTags: manyTags, ExcludedTags: []string{"tag-3"}, Reachable: true, Issuers: issuers},
		},
	}
}

// All servers withhold the records until the lookup is refused, and a third of them also afterwards. The resumed sample
// must be that of a local replica for the same seed, and its proof must verify.
func TestWithholdingChangesNoSampleWithOptions(t *testing.T) {
	runOnEachRoute(t, 0, func(t *testing.T, network *readnet.Network) {
		registerWorkers(t, network, 400, 23)
		replica := network.NewSeeker()
		follower := replica.Follow(network.Topic)
		defer follower.Close()
		if err := follower.WaitReady(t.Context()); err != nil {
			t.Fatal(err)
		}
		for name, options := range listSampleOptions(12) {
			options.Seed = deriveSeed(name, 0)
			expected := requireSample(t, replica, network.Topic, options, options.Count)
			var isEveryServerLying atomic.Bool
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if rpc.FetchRanks.Matches(request) && isEveryServerLying.Load() {
					return nil
				}
				if (rpc.FetchRanks.Matches(request) || rpc.FetchTag.Matches(request)) && peerIndex%3 == 0 {
					return response[:len(response)/2]
				}
				return response
			})
			isEveryServerLying.Store(true)
			client := network.NewSeeker()
			options.Transcript = true
			_, err := client.Sample(t.Context(), network.Topic, options)
			lookup := requireRefusal(t, err, seeker.ReasonUnavailable).Lookup
			isEveryServerLying.Store(false)
			result, err := client.Resume(t.Context(), lookup)
			requireComplete(t, result, err)
			if len(result.Reserves) != options.ReserveCount || !slices.Equal(listKeys(result.Providers), listKeys(expected.Providers)) ||
				!slices.Equal(listKeys(result.Reserves), listKeys(expected.Reserves)) {
				t.Errorf("%s: providerCount=%d and reserveCount=%d differ from the draw on all records", name, len(result.Providers), len(result.Reserves))
			}
			if report, err := proof.Verify(network.Genesis, proof.NewSample(readnet.TopicName, result)); err != nil || len(report.Records) != options.Count+options.ReserveCount {
				t.Errorf("%s: err=%v, expected a valid proof of all members and reserves", name, err)
			}
			network.Intercept(nil)
		}
	})
}

// With 64 shards, the ranks of ten tags cost more than the records of a sample, unless few providers match.
func TestAnyTagReadsTagRanksOnlyForRareMatches(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 3, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		registerTagged(network, 1_500, 100)
		client := network.NewSeeker()
		whole, err := client.Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		var hasReadTags atomic.Bool
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchTag.Matches(request) {
				hasReadTags.Store(true)
			}
			return response
		})
		// At most 15 providers are rare, so 100 of them need the tag ranks whatever the keys.
		for tag, count := range map[string]int{"even": 10, "rare": 100} {
			hasReadTags.Store(false)
			query := sampling.Query{Seed: sampling.Seed{1}, Count: count, Filter: sampling.Filter{AnyTags: append(strings.Split("abcdefghi", ""), tag)}}
			expected := listKeys(whole.Draw(query, time.Now().UnixMilli()))
			result := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: count, Filter: query.Filter, Seed: &query.Seed, Transcript: true}, len(expected))
			_, err := proof.Verify(network.Genesis, proof.NewSample(readnet.TopicName, result))
			if err != nil || !slices.Equal(listKeys(result.Providers), expected) || hasReadTags.Load() != (tag == "rare") {
				t.Errorf("tag=%s: err=%v, hasReadTags=%t, expected a proof of the draw on all records", tag, err, hasReadTags.Load())
			}
		}
	})
}

func TestImpossibleOptionsOnASmallTopicGiveAShortCompleteSample(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 1, Lookup: seeker.Options{Route: fetch.RouteDirect}}, func(t *testing.T, network *readnet.Network) {
		registerWorkers(t, network, 300, 3)
		client, options := network.NewSeeker(), listSampleOptions(50)["max_per_operator"]
		options.ReserveCount = 2
		if result := requireSample(t, client, network.Topic, options, 3); result.Reserves == nil || len(result.Reserves) > 0 {
			t.Errorf("reserves=%v, expected an empty list", result.Reserves)
		}
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 5, Filter: sampling.Filter{AnyTags: []string{"absent", "unused"}}}, 0)
	})
}

// The servers go silent at the first request for tag ranks, which follows the first 300 records. About 30 of those match.
func TestFailedTagFetchKeepsRecordsAndIsResumed(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 3, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		registerTagged(network, 1_500, 10)
		query := sampling.Query{Seed: sampling.Seed{1}, Count: 100, Filter: sampling.Filter{AnyTags: append(strings.Split("abcdefghi", ""), "rare")}}
		whole, err := network.NewSeeker().Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		expected := listKeys(whole.Draw(query, time.Now().UnixMilli()))
		var isHonest, hasReadTags atomic.Bool
		network.Intercept(func(_ int, request, response []byte) []byte {
			if hasReadTags.CompareAndSwap(false, rpc.FetchTag.Matches(request)); hasReadTags.Load() && !isHonest.Load() {
				return nil
			}
			return response
		})
		client, options := network.NewSeeker(), seeker.SampleOptions{Count: query.Count, Filter: query.Filter, Seed: &query.Seed, AllowPartial: true, Transcript: true}
		partial, err := client.Sample(t.Context(), network.Topic, options)
		if err != nil || partial.Lookup == nil {
			t.Fatalf("err=%v, expected a resumable result", err)
		}
		if keys := listKeys(partial.Providers); len(keys) == 0 || !slices.Equal(keys, expected[:len(keys)]) {
			t.Errorf("providerCount=%d, expected the start of the complete sample", len(keys))
		}
		isHonest.Store(true)
		time.Sleep(time.Second) // for the requests in flight
		hasReadTags.Store(false)
		result, err := client.Resume(t.Context(), partial.Lookup)
		requireComplete(t, result, err)
		_, err = proof.Verify(network.Genesis, proof.NewSample(readnet.TopicName, result))
		if err != nil || !slices.Equal(listKeys(result.Providers), expected) || !hasReadTags.Load() {
			t.Errorf("err=%v, hasReadTags=%t, expected a proof of the draw on all records, through the tag ranks", err, hasReadTags.Load())
		}
	})
}
