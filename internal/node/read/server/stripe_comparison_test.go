//go:build long

package server_test

import (
	"flag"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var (
	comparedProviderCount = flag.Int("compare.providers", 0, "the population with which TestCompareStripes runs")
	comparedShardDepth    = flag.Int("compare.depth", 3, "its topic has 4^compare.depth shards")
	comparedStripeDepth   = flag.Int("compare.stripes", 2, "its topic has 2^compare.stripes stripes")
	comparedListLength    = flag.Int("compare.hosts", 24, "its candidates per region, of which half are base replicas")
	comparedRegionCount   = flag.Int("compare.regions", 2, "its number of regions")
	comparedBudgetDivisor = flag.Int("compare.divisor", 1, "divides the bandwidth budget and the load")
	comparesOverload      = flag.Bool("compare.overload", true, "overload its first region, and then all")
)

func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// TestCompareStripes is the benchmark in virtual time of journal/stripes.md. Providers renew every 150 s, and a fifth of the peers lie.
func TestCompareStripes(t *testing.T) {
	const lookupsPerReplica, renewalInterval, windowDuration = 16, 150, 5 * time.Second // The budget of a replica covers lookupsPerReplica per second.
	providerCount, links := *comparedProviderCount, readnet.NewHomeLinks()
	if providerCount == 0 {
		t.Skip("needs -compare.providers")
	}
	links.BandwidthBudget /= *comparedBudgetDivisor
	regionCount := *comparedRegionCount
	links.RoundTrips = links.RoundTrips[:regionCount]
	for region := range regionCount {
		links.RoundTrips[region] = links.RoundTrips[region][:regionCount]
	}
	options := readnet.Options{
		ProviderCount: providerCount, Depth: *comparedShardDepth, StripeDepth: uint8(*comparedStripeDepth), CohortCount: 16, CohortSize: 10,
		PoolSize: regionCount * *comparedListLength, CertificationDelay: 2 * time.Second, Links: links,
	}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		startedAt, isStopped := time.Now().Add(-5*time.Second), make(chan struct{})
		defer close(isStopped)
		go func() {
			for second := 0; ; second++ {
				registerRange(network, second*(providerCount/renewalInterval), providerCount/renewalInterval, providerCount, 5*time.Minute)
				select {
				case <-isStopped:
					return
				case <-time.After(time.Second):
				}
			}
		}()
		network.Intercept(readnet.FalsifyResponse)
		for 10*network.CountReadyReplicas() < 8*network.CountReplicas() && time.Since(startedAt) < 3*time.Minute {
			time.Sleep(time.Second)
		}
		t.Logf("%d of %d replicas are ready after %s", network.CountReadyReplicas(), network.CountReplicas(), time.Since(startedAt))
		time.Sleep(25 * time.Second)
		t.Logf("heapLength=%d MB with %d replicas", measureHeap()>>20, network.CountReadyReplicas())

		network.RunWorkload(readnet.Workload{SeekerCount: 200 / *comparedBudgetDivisor, LookupsPerSecond: repeatRate(80 / *comparedBudgetDivisor, 6)})
		if !*comparesOverload {
			return
		}
		clients := make([][]readnet.LinkedSeeker, regionCount)
		capacity := lookupsPerReplica * *comparedListLength / *comparedBudgetDivisor
		for region := range clients {
			for index := range 2 * capacity {
				clients[region] = append(clients[region], network.NewLinkedSeeker(region, links.DrawAccessLink(index)))
			}
		}
		turns := make([]int, regionCount)
		// Each element holds the load of the first region and of each other one, in quarters of its capacity.
		for window, load := range [][2]int{{1, 1}, {2, 2}, {2, 2}, {2, 2}, {4, 4}, {8, 1}, {8, 1}, {8, 1}, {1, 1}, {1, 1}, {8, 8}, {8, 8}, {8, 8}, {1, 1}, {1, 1}} {
			var outcomes readnet.Outcomes
			var regions []int
			for region := range clients {
				regions = append(regions, slices.Repeat([]int{region}, load[min(region, 1)])...)
			}
			lookupCount, usage, windowStart := len(regions)*capacity/4*int(windowDuration.Seconds()), network.MeasureUsage(), time.Now()
			initialBytes := readnet.CountBytes(slices.Concat(clients...)...)
			for index := range lookupCount {
				region := regions[index%len(regions)]
				outcomes.StartSample(network, clients[region][turns[region]%len(clients[region])])
				turns[region]++
				time.Sleep(time.Until(windowStart.Add(windowDuration * time.Duration(index+1) / time.Duration(lookupCount)).Round(links.TickInterval)))
			}
			var ages []time.Duration
			for _, service := range network.Services {
				if age, isReady := service.GetReplicaAge(network.Topic); isReady {
					ages = append(ages, age)
				}
			}
			slices.Sort(ages)
			byteCount, cost := readnet.CountBytes(slices.Concat(clients...)...)-initialBytes, network.MeasureUsage().FormatSince(usage, lookupCount)
			time.AfterFunc(windowDuration, func() {
				completeCount, _ := outcomes.CountComplete()
				t.Logf("window=%d load=%v offered=%d/s complete=%d/s p50=%s p99=%s replicas=%d age50=%s age90=%s seekerBytes=%d; %s", window, load, lookupCount/5, completeCount/5,
					min(outcomes.ComputeQuantile(0.5), time.Minute).Round(time.Millisecond), min(outcomes.ComputeQuantile(0.99), time.Minute).Round(time.Millisecond),
					len(ages), ages[len(ages)/2], ages[len(ages)*9/10], byteCount/lookupCount, cost)
			})
		}
		time.Sleep(2 * windowDuration)
	})
}
