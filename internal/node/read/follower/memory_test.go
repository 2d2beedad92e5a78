//go:build long

package follower_test

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/follower"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The follower retains the versions of 20 s, in which 13% of the providers renew.
func TestReplicaOfOneStripeFitsItsMemoryBudget(t *testing.T) {
	const recordCount, maxByteCount = 80_000, 64_000_000
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: []int{recordCount}, Depth: 3, PeerCount: 40, CohortCount: 2, CohortSize: 20, PoolSize: 1, MaxListLength: 1,
			IsLiar: func(int) bool { return false }, ProtocolVersion: epoch.Version4, Links: &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}},
		})
		replica := follower.Start(follower.Config{Client: network.NewSeeker().Fetcher(), Topic: network.Topics[0]})
		time.Sleep(time.Minute + 700*time.Millisecond)
		replica.Close()
		if latest := replica.GetState().Latest; latest == nil || !latest.Pin.IsComplete(time.Now().UnixMilli()) || latest.CountHeldRecords() != recordCount {
			t.Fatalf("the follower is not current: %v", replica.GetState().Err)
		}
		heldLength := measureHeap()
		runtime.KeepAlive(replica)
		byteCount := heldLength - measureHeap()
		if t.Logf("byteCount=%d, bytesPerRecord=%d", byteCount, byteCount/recordCount); byteCount > maxByteCount || byteCount < 100*recordCount {
			t.Errorf("expected at most %d bytes, and at least the records", maxByteCount)
		}
	})
}
