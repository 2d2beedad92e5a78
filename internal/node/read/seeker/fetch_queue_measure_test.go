//go:build long

package seeker_test

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var measuresFetchQueue = flag.Bool("measure-fetch-queue", false, "run TestMeasureFetchQueue")

// TestMeasureFetchQueue logs the figures of journal/sampling-options-review.md.
func TestMeasureFetchQueue(t *testing.T) {
	if !*measuresFetchQueue {
		t.Skip("needs -measure-fetch-queue")
	}
	// 66 of 4,096 providers in 64 shards have the estimated length of 50 of 250,000.
	split := readnet.Options{ProviderCount: 4_096, Depth: 3, CohortSize: 40, Links: readnet.NewRegions()}
	unsplit := readnet.Options{ProviderCount: 500, CohortSize: 40, Links: readnet.NewRegions()}
	for _, load := range []struct {
		name                                  string
		options                               readnet.Options
		megabitRate, lookupCount, sampleCount int
		interval                              time.Duration
		hasLiars, hasLargeLookup              bool
	}{
		{name: "steady", options: split, megabitRate: 1000, lookupCount: 300, sampleCount: 66, interval: 5 * time.Millisecond},
		{name: "liars", options: split, megabitRate: 1000, lookupCount: 300, sampleCount: 66, interval: 5 * time.Millisecond, hasLiars: true},
		{name: "burst", options: split, megabitRate: 1000, lookupCount: 150, sampleCount: 66},
		{name: "beside-large", options: split, megabitRate: 100, lookupCount: 20, sampleCount: 66, interval: 50 * time.Millisecond, hasLargeLookup: true},
		{name: "large-100", options: unsplit, megabitRate: 100, lookupCount: 150, sampleCount: 500},
		{name: "large-10", options: unsplit, megabitRate: 10, lookupCount: 150, sampleCount: 500},
		{name: "burst-2", options: split, megabitRate: 2, lookupCount: 150, sampleCount: 66},
	} {
		t.Run(load.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := readnet.Start(t, load.options)
				client := network.NewLinkedSeeker(0, netem.AccessLink{DownlinkBitsPerSecond: int64(load.megabitRate) * 1_000_000})
				for range 3 {
					requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 66}, 66)
				}
				network.Intercept(func(peerIndex int, request, response []byte) []byte {
					if load.hasLiars && peerIndex%5 == 0 && rpc.FetchRanks.Matches(request) {
						return nil
					}
					return response
				})
				var lookups sync.WaitGroup
				if load.hasLargeLookup {
					lookups.Go(func() { _, _ = client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 4_000}) })
				}
				durations := make([]time.Duration, load.lookupCount)
				for index := range durations {
					lookups.Go(func() {
						startedAt := time.Now()
						if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: load.sampleCount}); err == nil {
							durations[index] = time.Since(startedAt).Round(time.Millisecond)
						}
					})
					time.Sleep(load.interval)
				}
				lookups.Wait()
				if durations = slices.DeleteFunc(durations, func(duration time.Duration) bool { return duration == 0 }); len(durations) > 0 {
					slices.Sort(durations)
					t.Logf("%s: completeCount=%d of %d, p50=%s, p99=%s", load.name, len(durations), load.lookupCount, durations[len(durations)/2], durations[len(durations)*99/100])
				}
			})
		})
	}
}
