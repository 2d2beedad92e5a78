package seeker_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// registerTagged gives every second provider the tag "even", and one in rareInterval the tag "rare".
func registerTagged(network *readnet.Network, providerCount, rareInterval int) {
	for index := range providerCount {
		tags := []string{[]string{"even", "odd"}[index%2]}
		if index%rareInterval == 0 {
			tags = append(tags, "rare")
		}
		network.Register(index, 5*time.Minute, record.Content{Tags: tags, Capacity: uint64(index)})
	}
	time.Sleep(4 * time.Second)
}

func TestSelectiveTagCostsNoDownload(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 2, Lookup: seeker.Options{Route: fetch.RouteDirect}}, func(t *testing.T, network *readnet.Network) {
		registerTagged(network, 30_000, 1_000)
		var byteCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			byteCount.Add(int64(len(request) + len(response)))
			return response
		})
		for tag, expectedCount := range map[string]int{"rare": 20, "absent": 0} {
			byteCount.Store(0)
			requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 20, Filter: sampling.Filter{RequiredTags: []string{tag}}}, expectedCount)
			t.Logf("tag=%s: byteCount=%d", tag, byteCount.Load())
			if byteCount.Load() > 100_000 {
				t.Errorf("tag=%s: byteCount=%d, expected at most 100000", tag, byteCount.Load())
			}
		}
	})
}

func TestTagIndexChangesNoResult(t *testing.T) {
	runOnEachRoute(t, 0, func(t *testing.T, network *readnet.Network) {
		registerTagged(network, 600, 25)
		// Every third server claims that no provider has the tag.
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			decoded, err := rpc.FetchTag.DecodeResponse(response)
			if peerIndex%3 != 0 || !rpc.FetchTag.Matches(request) || err != nil {
				return response
			}
			decoded.Proofs[0] = snapshot.TagIndex{}.ProveTag("")
			return rpc.FetchTag.EncodeResponse(decoded)
		})
		client := network.NewSeeker()
		whole, err := client.Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		for _, filter := range []sampling.Filter{
			{RequiredTags: []string{"rare"}},
			{RequiredTags: []string{"rare"}, ExcludedTags: []string{"even"}},
			{ExcludedTags: []string{"odd", "absent"}, MinCapacity: 300},
			{RequiredTags: []string{"even", "odd"}},
		} {
			query := sampling.Query{Seed: sampling.Seed{1}, Count: 20, Filter: filter}
			expected := listKeys(whole.Draw(query, time.Now().UnixMilli()))
			result := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: query.Count, Filter: filter, Seed: &query.Seed}, len(expected))
			if !slices.Equal(listKeys(result.Providers), expected) {
				t.Errorf("filter=%+v: the sample differs from the draw on all records", filter)
			}
			listedCount := 0
			for options := (seeker.ListOptions{Limit: 140, Filter: filter}); ; {
				page, err := client.List(t.Context(), network.Topic, options)
				requireComplete(t, page, err)
				listedCount += len(page.Providers)
				options.Cursor = page.NextCursor
				if options.Cursor == "" {
					break
				}
			}
			query.Count = 600
			if expectedCount := len(whole.Draw(query, time.Now().UnixMilli())); listedCount != expectedCount {
				t.Errorf("filter=%+v: listedCount=%d, expected %d", filter, listedCount, expectedCount)
			}
		}
	})
}

func TestSampleProofCoversSkippedRanks(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 1}, func(t *testing.T, network *readnet.Network) {
		registerTagged(network, 600, 25)
		options := seeker.SampleOptions{Count: 20, Filter: sampling.Filter{RequiredTags: []string{"rare"}}, Transcript: true}
		result := requireSample(t, network.NewSeeker(), network.Topic, options, options.Count)
		document := proof.NewSample(readnet.TopicName, result)
		if _, err := proof.Verify(network.Genesis, document); err != nil {
			t.Fatal(err)
		}
		altered := result.Transcript.Query.TagRanks
		altered[0].Shards[0].Ranks = nil
		for _, evidence := range [][]byte{nil, codec.Encode(altered)} {
			document.TagEvidence = evidence
			if _, err := proof.Verify(network.Genesis, document); err == nil {
				t.Errorf("a proof with %d bytes of false tag evidence verified", len(evidence))
			}
		}
	})
}
