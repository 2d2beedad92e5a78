//go:build long

package seeker_test

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second cycle empties sync.Pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The figure includes each seeker's endpoint, its emulated link, and the servers' state for it.
func TestReturningSeekersLevelOffBelowTheirMemoryBudget(t *testing.T) {
	const seekerCount, epochCount, budget = 100, 3, 200_000
	const epochDuration, lookupInterval = 5 * time.Minute, 40 * time.Second
	options := readnet.TopicOptions{
		ProviderCounts: []int{400, 8, 8, 8, 8, 8, 8, 8, 8}, Depth: 1, PeerCount: 170, CohortCount: 128, CohortSize: 160, PoolSize: 64,
		IsLiar: func(int) bool { return false }, ProtocolVersion: epoch.Version4, Links: newTailLinks(),
	}
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, options)
		runEpoch := func(clients []readnet.LinkedSeeker) {
			var lookups sync.WaitGroup
			defer lookups.Wait()
			for step := range len(clients) * int(epochDuration/lookupInterval+1) {
				topic, count := network.Topics[0], 50
				if round := step / len(clients); round%2 == 1 {
					topic, count = network.Topics[1+(step+round)%(len(network.Topics)-1)], 5
				}
				lookups.Go(func() {
					requireSample(t, clients[step%len(clients)].Seeker, topic, seeker.SampleOptions{Count: count}, count)
				})
				time.Sleep(lookupInterval / time.Duration(len(clients)))
			}
		}
		runEpoch(network.NewLinkedSeekers(10, 5)) // The servers fill their caches.
		before, clients := measureLiveHeap(), network.NewLinkedSeekers(seekerCount, 5)
		for index := range epochCount {
			runEpoch(clients)
			length := (measureLiveHeap() - before) / seekerCount
			if t.Logf("epoch=%d: %d bytes per seeker", index, length); length > budget {
				t.Errorf("budget=%d bytes", budget)
			}
		}
	})
}
