package seeker_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestResumeInSmallSplitTopicIsStaleOnlyIfADrawnLeaseEnded(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 7, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		const seedCount = 24
		shortLeaseProvider := network.Register(7, 16*time.Second, record.Content{}).Provider()
		time.Sleep(3 * time.Second)
		client := network.NewSeeker()
		buildOptions := func(index int) seeker.SampleOptions {
			return seeker.SampleOptions{Count: 2, Seed: &sampling.Seed{byte(index)}, Transcript: true}
		}
		var expectedKeys [seedCount][]record.PublicKey
		for index := range seedCount {
			expectedKeys[index] = listKeys(requireSample(t, client, network.Topic, buildOptions(index), 2).Providers)
		}
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) {
				return nil
			}
			return response
		})
		var refusals [seedCount]error
		var group sync.WaitGroup
		for index := range seedCount {
			group.Go(func() { _, refusals[index] = client.Sample(t.Context(), network.Topic, buildOptions(index)) })
		}
		group.Wait()
		network.Intercept(nil)
		time.Sleep(9 * time.Second)

		staleCount := 0
		for index, expected := range expectedKeys {
			result, err := client.Resume(t.Context(), requireRefusal(t, refusals[index], seeker.ReasonUnavailable).Lookup)
			if slices.Contains(expected, shortLeaseProvider) {
				_ = requireRefusal(t, err, seeker.ReasonStale)
				staleCount++
				continue
			}
			requireComplete(t, result, err)
			if keys := listKeys(result.Providers); !slices.Equal(keys, expected) {
				t.Errorf("seed=%d: providers=%v, expected %v as before the lease ended", index, keys, expected)
			}
			if _, err := proof.Verify(network.Genesis, proof.NewSample(readnet.TopicName, result)); err != nil {
				t.Errorf("seed=%d: %v", index, err)
			}
		}
		if staleCount == 0 || staleCount == seedCount {
			t.Errorf("staleCount=%d of seedCount=%d, expected both outcomes", staleCount, seedCount)
		}
	})
}

func TestResumeIgnoresTheLeaseOfAProviderThatItsFilterRejects(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 3}, func(t *testing.T, network *readnet.Network) {
		rejected := network.Register(3, 16*time.Second, record.Content{}).Provider()
		time.Sleep(3 * time.Second)
		network.Intercept(withholdShard(epoch.RootPrefix))
		client := network.NewSeeker()
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 4, Transcript: true, Filter: sampling.Filter{ExcludedProviders: []record.PublicKey{rejected}}})
		network.Intercept(nil)
		time.Sleep(9 * time.Second)
		result, err := client.Resume(t.Context(), requireRefusal(t, err, seeker.ReasonUnavailable).Lookup)
		requireComplete(t, result, err)
		if _, err := proof.Verify(network.Genesis, proof.NewSample(readnet.TopicName, result)); err != nil || result.LapsedCount != 1 {
			t.Errorf("err=%v, lapsedCount=%d, expected a valid proof that skips one ended lease", err, result.LapsedCount)
		}
	})
}
