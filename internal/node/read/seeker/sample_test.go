package seeker_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestSampleTakesTwoRoundTripsAndOneWithCachedPin(t *testing.T) {
	runOnEachRoute(t, 200, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 500}, 200)
		time.Sleep(3 * time.Second)
		for _, expected := range []time.Duration{2 * memnet.RoundTripTime, memnet.RoundTripTime} {
			startedAt := time.Now()
			requireShardTolerance(t, requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50))
			if elapsed := time.Since(startedAt); elapsed != expected {
				t.Errorf("virtual duration=%s, expected %s", elapsed, expected)
			}
		}
	})
}

func TestEmptyTopicIsProven(t *testing.T) {
	runOnEachRoute(t, 0, func(t *testing.T, network *readnet.Network) {
		requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 50}, 0)
	})
}

func TestRemoteLocalAndTranscriptDrawsAgree(t *testing.T) {
	runOnEachRoute(t, 300, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		whole, err := client.Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		for minCapacity, expectedCount := range map[uint64]int{0: 20, 200: 20, 295: 5} {
			options := seeker.SampleOptions{Count: 20, Filter: sampling.Filter{MinCapacity: minCapacity}, Transcript: true}
			result := requireSample(t, client, network.Topic, options, expectedCount)
			if !slices.Equal(listKeys(result.Providers), listKeys(whole.Draw(result.Transcript.Query, result.CheckedAt))) {
				t.Errorf("minCapacity=%d: the sample differs from the draw on the whole snapshot", minCapacity)
			}
			if !slices.Equal(listKeys(result.Providers), replayTranscript(t, result.Transcript)) {
				t.Errorf("minCapacity=%d: the sample differs from its transcript", minCapacity)
			}
		}
	})
}

func replayTranscript(t *testing.T, transcript *seeker.Transcript) (keys []record.PublicKey) {
	proven := map[sampling.Position]record.Record{}
	for _, proof := range transcript.Proofs {
		records, err := proof.Proof.Verify(transcript.Pin.Shards[proof.Shard].Root, proof.Ranks)
		if err != nil {
			t.Fatal(err)
		}
		for i, rank := range proof.Ranks {
			proven[sampling.Position{Shard: proof.Shard, Rank: uint64(rank)}] = records[i]
		}
	}
	selections, _ := sampling.Draw(transcript.Query, transcript.Pin.ListShardCounts(), transcript.CheckedAt,
		func(position sampling.Position) (record.Record, bool) {
			held, isHeld := proven[position]
			return held, isHeld
		})
	for _, selection := range selections {
		keys = append(keys, selection.Record.Provider())
	}
	return keys
}

func TestFilterConditions(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 1}, func(t *testing.T, network *readnet.Network) {
		issuerKey, now := fixture.DeriveKey("issuer", 0), time.Now().UnixMilli()
		endorse := func(index int, expiresAt int64) []record.Endorsement {
			return []record.Endorsement{record.Endorse(issuerKey, network.Genesis.NetworkID(), readnet.GetProviderKey(index), expiresAt)}
		}
		for index, content := range []record.Content{
			{Tags: []string{"gpu", "eu"}, Endorsements: endorse(0, now+60_000)},
			{Tags: []string{"gpu"}, Endorsements: endorse(1, now+1_000)}, // expired at the lookup
			{Tags: []string{"eu"}, Endorsements: endorse(0, now+60_000)}, // copied from provider 0
			{},
		} {
			content.Capacity = uint64(index)
			network.Register(index, time.Minute, content)
		}
		time.Sleep(4 * time.Second)
		client := network.NewSeeker()
		for _, test := range []struct {
			filter   sampling.Filter
			expected []uint64
		}{
			{sampling.Filter{RequiredTags: []string{"gpu"}}, []uint64{0, 1}},
			{sampling.Filter{RequiredTags: []string{"gpu", "eu"}}, []uint64{0}},
			{sampling.Filter{ExcludedTags: []string{"eu"}}, []uint64{1, 3}},
			{sampling.Filter{MinCapacity: 2, ExcludedProviders: []record.PublicKey{readnet.GetProviderKey(3)}}, []uint64{2}},
			{sampling.Filter{Issuers: []record.PublicKey{record.GetPublicKey(issuerKey)}}, []uint64{0}},
			{sampling.Filter{Issuers: []record.PublicKey{readnet.GetProviderKey(0)}}, nil},
		} {
			for _, provider := range requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 4, Filter: test.filter}, len(test.expected)).Providers {
				if index := provider.Record.Capacity(); !slices.Contains(test.expected, index) {
					t.Errorf("filter=%+v matched provider=%d, expected %v", test.filter, index, test.expected)
				}
			}
		}
	})
}

func TestLeaseThatEndsDuringFetchIsReplaced(t *testing.T) {
	runOnEachRoute(t, 60, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 60}, 60)
		for index := 60; index < 200; index++ {
			network.Register(index, shortLease, record.Content{})
		}
		expiresAt := time.Now().Add(shortLease)
		time.Sleep(shortLease - 1500*time.Millisecond)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) {
				time.Sleep(time.Until(expiresAt))
			}
			return response
		})
		result := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		if requireShardTolerance(t, result); result.Population != 200 || result.LapsedCount == 0 {
			t.Errorf("population=%d, lapsedCount=%d, expected 200 and a positive count", result.Population, result.LapsedCount)
		}
	})
}

func TestReturningSeekerCrossesEpochsSplitsAndMerges(t *testing.T) {
	runOnEachRoute(t, 100, func(t *testing.T, network *readnet.Network) {
		frequent, occasional := network.NewSeeker(), network.NewSeeker()
		for _, depth := range []int{1, 2, 0, 0} {
			requireSample(t, occasional, network.Topic, seeker.SampleOptions{Count: 20}, 20)
			network.AdvanceEpoch(depth)
			var result *seeker.Result
			for range 6 {
				result = requireSample(t, frequent, network.Topic, seeker.SampleOptions{Count: 20}, 20)
				time.Sleep(2 * time.Second)
			}
			if expected := 1 << (2 * depth); len(result.Shards) != expected {
				t.Errorf("shardCount=%d, expected %d", len(result.Shards), expected)
			}
		}
		if bans := frequent.Stats().Bans + occasional.Stats().Bans; bans != 0 {
			t.Errorf("banCount=%d among honest servers", bans)
		}
	})
}

func TestInvalidArguments(t *testing.T) {
	runOnNetwork(t, readnet.Options{}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireInvalid := func(_ *seeker.Result, err error) {
			if t.Helper(); !errors.Is(err, seeker.ErrInvalidArgument) {
				t.Errorf("err=%v, expected ErrInvalidArgument", err)
			}
		}
		requireInvalid(client.Sample(t.Context(), network.Topic, seeker.SampleOptions{}))
		requireInvalid(client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: seeker.MaxSampleCount + 1}))
		requireInvalid(client.List(t.Context(), network.Topic, seeker.ListOptions{Limit: -1}))
		requireInvalid(client.List(t.Context(), network.Topic, seeker.ListOptions{Cursor: "c1ff"}))
		requireInvalid(client.Resume(t.Context(), nil))
	})
}
