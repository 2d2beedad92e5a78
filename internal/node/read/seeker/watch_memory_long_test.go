//go:build long && linux

package seeker_test

import (
	"context"
	"flag"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var watchedProviderCount = flag.Int("watched-providers", 30_000, "size of the topic of TestWatchersShareOneCopyOfTheTopic")

func measureProcess() (heapBytes int, cpuTime time.Duration) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc), time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// The test is not parallel, because it measures the process. Each watcher has a filter of its own.
func TestWatchersShareOneCopyOfTheTopic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, maxGrowth = 30 * time.Second, 20 << 20
		network := readnet.Start(t, readnet.Options{ProviderCount: *watchedProviderCount, Depth: 2})
		client := network.NewSeeker()
		ctx, cancel := context.WithCancel(t.Context())
		var watchers sync.WaitGroup
		defer watchers.Wait()
		defer cancel()
		var completeCount atomic.Int32
		var heapBytes []int
		startedCount := 0
		for _, watcherCount := range []int{1, 64} {
			for ; startedCount < watcherCount; startedCount++ {
				options := seeker.WatchOptions{Filter: sampling.Filter{ExcludedTags: []string{strconv.Itoa(startedCount)}}}
				watchers.Go(func() {
					countOnce := sync.OnceFunc(func() { completeCount.Add(1) })
					for event := range client.IterateEvents(ctx, network.Topic, options) {
						if event.Kind == seeker.EventSynchronized && event.Population == *watchedProviderCount {
							countOnce()
						}
					}
				})
			}
			time.Sleep(interval)
			if count := int(completeCount.Load()); count != watcherCount {
				t.Fatalf("synchronizedCount=%d, expected %d", count, watcherCount)
			}
			heap, _ := measureProcess()
			_, initialTime := measureProcess()
			time.Sleep(interval)
			_, cpuTime := measureProcess()
			heapBytes = append(heapBytes, heap)
			t.Logf("watcherCount=%d: heap=%.1f MiB, CPU=%.1f%% of a core, both with the network", watcherCount, float64(heap)/(1<<20), 100*(cpuTime-initialTime).Seconds()/interval.Seconds())
		}
		if growth := heapBytes[1] - heapBytes[0]; growth > maxGrowth {
			t.Errorf("heap growth=%d bytes, expected at most %d", growth, maxGrowth)
		}
	})
}
