//go:build long

package server_test

import (
	"flag"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var growthRate = flag.Int("growth.rate", 0, "providers that arrive per second, 100 in scenarios/growth-full.json; 0 skips TestMeasureGrowthAndDecline")

// TestMeasureGrowthAndDecline is scenarios/growth-full.json in virtual time, with all of its records and a -divisor-th of its peers and lookups.
// It ends with two merges, which the scenario does not reach. See journal/split-bursts.md.
func TestMeasureGrowthAndDecline(t *testing.T) {
	if *growthRate == 0 {
		t.Skip("set -growth.rate")
	}
	const ms, peakPopulation, renewalSeconds, reportSeconds = time.Millisecond, 30_000, 50, 20
	const urgentLead, rotationLead = 4 * time.Second, 10 * time.Second
	options := newScaledOptions(*surgeDivisor, 1, 0, 1024)
	options.Links.RoundTrips = [][]time.Duration{{20 * ms, 80 * ms, 140 * ms}, {80 * ms, 20 * ms, 200 * ms}, {140 * ms, 200 * ms, 20 * ms}}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		peakSecond, population, depth, renewedCount := peakPopulation / *growthRate, 1, 0, 0
		firstLookups := make([]readnet.Outcomes, (peakSecond+140)/reportSeconds)
		changePopulation := func(next int) {
			registerRange(network, population, next-population, next, 5*time.Minute)
			registerRange(network, next, population-next, population, 0)
			population = next
		}
		windowsPerReport := reportSeconds / int(readnet.WindowDuration/time.Second)
		windows := network.RunWorkload(readnet.Workload{
			SeekerCount: 40 * 2400 / *surgeDivisor, LookupsPerSecond: repeatRate(2400 / *surgeDivisor, len(firstLookups)*windowsPerReport),
			ChangeNetwork: func(second int) {
				switch elapsed := second - peakSecond; {
				case elapsed < 0:
					if changePopulation(population + *growthRate); depth < 2 && population > [...]int{2048, 4 * 2048 * 115 / 100}[depth] {
						depth++
						network.AnnounceEpoch(depth, urgentLead)
					}
				case elapsed >= 40 && elapsed < 45:
					changePopulation(population - 4800)
				case elapsed >= 80 && elapsed < 85:
					changePopulation(population - 1000)
				case elapsed == 10, elapsed == 60, elapsed == 90:
					depth -= min(elapsed/60, 1)
					network.AnnounceEpoch(depth, rotationLead)
				}
				registerRange(network, renewedCount, population/renewalSeconds, population, 5*time.Minute)
				renewedCount += population / renewalSeconds
				go firstLookups[second/reportSeconds].StartSamples(network, network.NewLinkedSeekers(600 / *surgeDivisor, len(options.Links.RoundTrips)), 900*ms)
			},
		})
		for index := range firstLookups {
			returningCount := 0
			for _, window := range windows[index*windowsPerReport:][:windowsPerReport] {
				completeCount, _ := window.CountComplete()
				returningCount += completeCount
			}
			firstCount, err := firstLookups[index].CountComplete()
			t.Logf("from %d s: complete returning lookups: %d of %d; first lookups: %d of %d, p99=%d ms, last refusal: %v", index*reportSeconds, returningCount,
				2400 / *surgeDivisor * reportSeconds, firstCount, 600 / *surgeDivisor * reportSeconds, min(firstLookups[index].ComputeQuantile(0.99), time.Minute).Milliseconds(), err)
		}
	})
}
