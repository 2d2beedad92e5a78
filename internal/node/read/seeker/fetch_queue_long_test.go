package seeker_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The link carries about 75 of the 150 samples within their timeout. About 52 complete, and 3 without the queue.
func TestConcurrentLookupsShareADownlink(t *testing.T) {
	long.Require(t)
	runOnNetwork(t, readnet.Options{ProviderCount: 500, CohortSize: 40, Links: readnet.NewRegions()}, func(t *testing.T, network *readnet.Network) {
		const lookupCount, minCompleteCount = 150, 12
		client := network.NewLinkedSeeker(0, netem.AccessLink{DownlinkBitsPerSecond: 10_000_000})
		requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		time.Sleep(time.Second)
		var lookups sync.WaitGroup
		var completeCount, earlyRefusalCount atomic.Int32
		startedAt := time.Now()
		for range lookupCount {
			lookups.Go(func() {
				if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 500}); err == nil {
					completeCount.Add(1)
				} else if time.Since(startedAt) < time.Second {
					earlyRefusalCount.Add(1)
				}
			})
		}
		lookups.Wait()
		t.Logf("completeCount=%d, earlyRefusalCount=%d, duration=%s", completeCount.Load(), earlyRefusalCount.Load(), time.Since(startedAt))
		if completeCount.Load() < minCompleteCount {
			t.Errorf("completeCount=%d, expected at least %d", completeCount.Load(), minCompleteCount)
		}
	})
}
