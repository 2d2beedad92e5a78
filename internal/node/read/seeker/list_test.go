package seeker_test

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestPagesListEachStableProviderOnce(t *testing.T) {
	const providerCount = 400
	runOnEachRoute(t, providerCount, func(t *testing.T, network *readnet.Network) {
		client, options := network.NewSeeker(), seeker.ListOptions{Limit: 130}
		listedCounts := map[record.PublicKey]int{}
		for pageIndex := 0; pageIndex == 0 || options.Cursor != ""; pageIndex++ {
			result, err := client.List(t.Context(), network.Topic, options)
			requireComplete(t, result, err)
			for _, key := range listKeys(result.Providers) {
				listedCounts[key]++
			}
			options.Cursor = result.NextCursor

			// Ranks, shards and the cursor's own record all change between pages.
			network.Register(int(result.Providers[0].Record.Capacity()), 0, record.Content{})
			if pageIndex%2 == 0 {
				network.Register(int(result.Providers[len(result.Providers)-1].Record.Capacity()), 0, record.Content{})
			}
			network.AdvanceEpoch(pageIndex % 3)
			time.Sleep(9 * time.Second)
		}
		for index := range providerCount {
			if listedCount := listedCounts[readnet.GetProviderKey(index)]; listedCount != 1 {
				t.Errorf("provider=%d: listedCount=%d, expected 1", index, listedCount)
			}
		}
	})
}

func TestFindProviderProvesPresenceAndAbsence(t *testing.T) {
	runOnEachRoute(t, 100, func(t *testing.T, network *readnet.Network) {
		const present, withdrawn, unknown = 1, 2, 100
		network.Register(withdrawn, 0, record.Content{})
		time.Sleep(4 * time.Second)
		for index, expectedCount := range map[int]int{present: 1, withdrawn: 0, unknown: 0} {
			result, err := network.NewSeeker().FindProvider(t.Context(), network.Topic, readnet.GetProviderKey(index))
			if requireComplete(t, result, err); len(result.Providers) != expectedCount {
				t.Errorf("provider=%d: providerCount=%d, expected %d", index, len(result.Providers), expectedCount)
			}
		}
	})
}

func TestStaleShardAffectsOnlyItsPrefix(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 8, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		getPrefix := func(index int) epoch.Prefix {
			return epoch.GetPrefix(epoch.ComputePosition(network.Topic, readnet.GetProviderKey(index)), 1)
		}
		network.SetCondition(readnet.Condition{StalePrefix: getPrefix(0)})
		time.Sleep(10 * time.Second)
		client := network.NewSeeker()
		description, err := client.DescribeTopic(t.Context(), network.Topic)
		if err != nil || len(description.Faults) != 1 || description.Faults[0].Prefix != getPrefix(0) {
			t.Fatalf("description=%+v, err=%v, expected one fault at prefix=%q", description, err, getPrefix(0))
		}
		for index := range 8 {
			if result, err := client.FindProvider(t.Context(), network.Topic, readnet.GetProviderKey(index)); getPrefix(index) == getPrefix(0) {
				_ = requireRefusal(t, err, seeker.ReasonStale)
			} else if requireComplete(t, result, err); len(result.Shards) != 1 || result.Shards[0].Prefix != getPrefix(index) || result.Population != result.Shards[0].Count {
				t.Errorf("shards=%+v, population=%d, expected only those of prefix=%q", result.Shards, result.Population, getPrefix(index))
			}
		}
	})
}
