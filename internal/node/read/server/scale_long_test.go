//go:build long

package server_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// scaleDivisor divides the seats, pools and lookups of the scenarios that the tests imitate.
const scaleDivisor = 16

var (
	surgeDivisor    = flag.Int("divisor", 2*scaleDivisor, "replaces scaleDivisor in the tests of a surge, in which each replica holds 22 MB")
	smallRosterSize = flag.Int("roster", 250, "the smaller roster of TestCapacityGrowsWithRoster")
)

// newScaledOptions returns the network of scenarios/meshwork-hot.json with fewer peers, each of which has the same load.
func newScaledOptions(divisor, providerCount, depth, poolSize int) readnet.Options {
	return readnet.Options{
		ProviderCount: providerCount, Depth: depth, CohortCount: 16, CohortSize: 160 / divisor, PoolSize: poolSize / divisor,
		RosterSize: 17_440 / divisor, CertificationDelay: 2 * time.Second, Links: readnet.NewHomeLinks(),
	}
}

// registerRange renews, or with a lease of 0 withdraws, count providers from first, modulo population.
func registerRange(network *readnet.Network, first, count, population int, lease time.Duration) {
	for offset := range count {
		index := (first + offset) % population
		content := record.Content{}
		if lease > 0 {
			content = readnet.NewContent(index)
		}
		network.Register(index, lease, content)
	}
}

func repeatRate(lookupsPerSecond, windowCount int) []int {
	return slices.Repeat([]int{lookupsPerSecond}, windowCount)
}

func requireCompleteWindows(t *testing.T, windows []*readnet.Window, maxLatency time.Duration) {
	t.Helper()
	for _, window := range windows {
		if window.ComputeQuantile(0.998) > fetch.DefaultTimeout || window.ComputeQuantile(0.99) > maxLatency {
			_, err := window.CountComplete()
			t.Errorf("expected 99.8%% complete and p99 within %s: %.70s: %v", maxLatency, window, err)
		}
	}
}

// The load rises from 3,000 to 18,000 lookups/s between 10 s and 15 s, and all cohorts are replaced at 50 s.
func TestSurgeIsAbsorbedWithAnyPoolSize(t *testing.T) {
	for _, poolSize := range []int{epoch.DefaultParameters().ReplicaPoolSize, epoch.MaxReplicaPoolSize} {
		t.Run(fmt.Sprint(poolSize), func(t *testing.T) {
			runWithReplicas(t, newScaledOptions(*surgeDivisor, 30_000, 2, poolSize), func(t *testing.T, network *readnet.Network) {
				time.Sleep(30 * time.Second)
				windows := network.RunWorkload(readnet.Workload{
					SeekerCount: 30_000 / *surgeDivisor, LookupsPerSecond: slices.Concat(repeatRate(3000 / *surgeDivisor, 2), repeatRate(10_500 / *surgeDivisor, 1), repeatRate(18_000 / *surgeDivisor, 9)),
					ChangeNetwork: func(second int) {
						if registerRange(network, 200*second, 200, 30_000, 5*time.Minute); second == 40 {
							network.AnnounceEpoch(2, 10*time.Second)
						}
					},
				})
				peak := 0.0
				for index := 0; index < len(windows); index += 2 { // The scenario's windows last 10 s.
					rate := (windows[index].CountCompletePerSecond() + windows[index+1].CountCompletePerSecond()) / 2
					if peak = max(peak, rate); rate < 0.95*peak {
						t.Errorf("window=%d completes %.0f lookups/s, expected 95%% of the earlier %.0f", index, rate, peak)
					}
				}
				requireCompleteWindows(t, windows[9:], 400*time.Millisecond)
			})
		})
	}
}

func TestManyReplicasStartTogether(t *testing.T) {
	options := newScaledOptions(*surgeDivisor, 30_000, 2, 1024)
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		const timeout = 25
		time.Sleep(30 * time.Second)
		regionCount := len(options.Links.RoundTrips)
		countPerRegion := (4096 / *surgeDivisor + regionCount - 1) / regionCount
		replicaCount := regionCount * countPerRegion
		network.Intercept(readnet.FalsifyResponse)
		activateReplicas(t, network, countPerRegion)
		for second := 0; 20*network.CountReadyReplicas() < 19*replicaCount; second++ {
			if t.Logf("second=%d: %d of %d replicas are ready", second, network.CountReadyReplicas(), network.CountReplicas()); second == timeout {
				t.Fatal("expected 95%")
			}
			registerRange(network, 200*second, 200, 30_000, 5*time.Minute)
			time.Sleep(time.Second)
		}
	})
}

// As in scenarios/growth-full.json, a fiftieth of the providers renews per second. From 20 s to 25 s, four fifths withdraw.
func TestReplicasStayCurrentThroughMassWithdrawal(t *testing.T) {
	runWithReplicas(t, newScaledOptions(scaleDivisor, 30_000, 2, 1024), func(t *testing.T, network *readnet.Network) {
		time.Sleep(30 * time.Second)
		windows := network.RunWorkload(readnet.Workload{SeekerCount: 30_000 / scaleDivisor, LookupsPerSecond: repeatRate(3000/scaleDivisor, 9), ChangeNetwork: func(second int) {
			switch {
			case second < 20:
				registerRange(network, 600*second, 600, 30_000, 5*time.Minute)
			case second < 25:
				registerRange(network, 6000+4800*(second-20), 4800, 30_000, 0)
			default:
				registerRange(network, 120*second, 120, 6000, 5*time.Minute)
			}
		}})
		requireCompleteWindows(t, windows[2:], time.Second)
	})
}

// 100 providers arrive per second, and the topic splits at 40 s.
func TestReplicasStayCurrentThroughGrowth(t *testing.T) {
	runWithReplicas(t, newScaledOptions(scaleDivisor, 1, 0, 1024), func(t *testing.T, network *readnet.Network) {
		windows := network.RunWorkload(readnet.Workload{SeekerCount: 90_000 / scaleDivisor, LookupsPerSecond: repeatRate(3000/scaleDivisor, 12), ChangeNetwork: func(second int) {
			population := 100 * (second + 1)
			registerRange(network, 100*second, 100, population, 5*time.Minute)
			if registerRange(network, second*second, 2*second, population, 5*time.Minute); second == 30 {
				network.AnnounceEpoch(1, 10*time.Second)
			}
		}})
		requireCompleteWindows(t, windows[1:], 2*time.Second)
	})
}

// measureCapacity returns the complete lookups per second of servers with a twentieth of the default budget, under a load that exceeds it.
func measureCapacity(t *testing.T, rosterSize int) (lookupsPerSecond float64) {
	synctest.Test(t, func(t *testing.T) {
		links := readnet.NewHomeLinks()
		links.BandwidthBudget /= 20
		network := readnet.Start(t, readnet.Options{
			ProviderCount: 300, Depth: 1, CohortCount: 16, CohortSize: max(10, *smallRosterSize/50), PoolSize: *smallRosterSize * 1024 / 2000, RosterSize: rosterSize, Links: links,
			Lookup: seeker.Options{DisablePinCache: true},
		})
		time.Sleep(30 * time.Second)
		// The ramp activates every candidate. Each downloads all descriptors, whose size grows with the pools.
		var rates []int
		for rate := *smallRosterSize / 16; rate < rosterSize/3; rate = 3 * rate / 2 {
			rates = append(rates, rate)
		}
		rates = slices.Concat(rates, repeatRate(rosterSize/3, 3+*smallRosterSize/200), repeatRate(2*rosterSize/3, 3), repeatRate(3*rosterSize/2, 3))
		windows := network.RunWorkload(readnet.Workload{SeekerCount: rosterSize, LookupsPerSecond: rates, ChangeNetwork: func(second int) {
			registerRange(network, 2*second, 2, 300, 5*time.Minute)
		}})
		lookupsPerSecond = windows[len(windows)-2].CountCompletePerSecond() // The last one drains without competition.
	})
	return lookupsPerSecond
}

// With -roster 2000, this compares 2,000 and 8,000 peers with the default pools.
func TestCapacityGrowsWithRoster(t *testing.T) {
	t.Parallel()
	var small, large float64
	t.Run("small", func(t *testing.T) { small = measureCapacity(t, *smallRosterSize) })
	t.Run("large", func(t *testing.T) { large = measureCapacity(t, 4**smallRosterSize) })
	if t.Logf("small=%.0f, large=%.0f lookups/s", small, large); large < 3*small {
		t.Error("expected three times the capacity from four times the roster")
	}
}
