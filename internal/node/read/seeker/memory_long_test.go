//go:build long

package seeker_test

import (
	"runtime"
	"slices"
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

// cleanupRecorder appends the functions of Cleanup to target while that is set, so that a test can release what they hold.
type cleanupRecorder struct {
	testing.TB
	target *[]func()
}

func (r *cleanupRecorder) Cleanup(cleanup func()) {
	if r.target == nil {
		r.TB.Cleanup(cleanup)
		return
	}
	*r.target = append(*r.target, cleanup)
}

// Seekers alternate between a split topic and eight small ones. After each epoch a group of them is closed,
// and the heap that this frees is measured. It includes their endpoints.
func TestReturningSeekersLevelOffBelowTheirMemoryBudget(t *testing.T) {
	const groupSize, groupCount, budget = 10, 2, 200_000
	const roundsPerEpoch, lookupInterval = 8, 40 * time.Second
	options := readnet.TopicOptions{
		ProviderCounts: []int{400, 8, 8, 8, 8, 8, 8, 8, 8}, Depth: 1, PeerCount: 170, CohortCount: 128, CohortSize: 160, PoolSize: 64,
		IsLiar: func(int) bool { return false }, ProtocolVersion: epoch.Version4, Links: newTailLinks(),
	}
	synctest.Test(t, func(t *testing.T) {
		recorder := &cleanupRecorder{TB: t}
		network, cleanups := readnet.StartTopics(recorder, options), make([][]func(), groupCount)
		var clients []readnet.LinkedSeeker
		for group := range cleanups {
			recorder.target = &cleanups[group]
			clients = append(clients, network.NewLinkedSeekers(groupSize, 5)...)
		}
		recorder.target = nil
		for group := range cleanups {
			for round := range roundsPerEpoch {
				for index, client := range clients[group*groupSize:] {
					topic, count := network.Topics[0], 50
					if round%2 == 1 {
						topic, count = network.Topics[1+(index+round/2+group*roundsPerEpoch/2)%(len(network.Topics)-1)], 5
					}
					requireSample(t, client.Seeker, topic, seeker.SampleOptions{Count: count}, count)
				}
				time.Sleep(lookupInterval)
			}
			synctest.Wait()
			before := measureLiveHeap()
			for _, cleanup := range slices.Backward(cleanups[group]) {
				cleanup()
			}
			cleanups[group] = nil
			clear(clients[:(group+1)*groupSize])
			synctest.Wait()
			length := (before - measureLiveHeap()) / groupSize
			if t.Logf("epochCount=%d: %d bytes per seeker", group+1, length); length > budget || length < budget/20 {
				t.Errorf("expected %d to %d bytes", budget/20, budget)
			}
		}
	})
}
