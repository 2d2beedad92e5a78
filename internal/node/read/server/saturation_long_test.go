//go:build long

package server_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/testnet/readnet"
)

var saturatedStripeDepth = flag.Int("saturate", -1, "runs TestSaturatedTreeKeepsItsGoodput, which takes 7 CPU-minutes, with this stripe depth")

// As at 120,000 providers, 700 records of 64 shards change per second. For 25 s, the load exceeds the capacity of all 80 candidates.
// The windows in the log show the replicas' ages. See journal/replica-overload.md.
func TestSaturatedTreeKeepsItsGoodput(t *testing.T) {
	if *saturatedStripeDepth < 0 {
		t.Skip("needs -saturate")
	}
	const providerCount, renewalsPerSecond, normalRate, peakRate = 12_000, 700, 187, 1_500
	options := newScaledOptions(2*scaleDivisor, providerCount, 3, 1024)
	options.CertificationDelay, options.RosterSize, options.StripeDepth = 3*time.Second, 160, uint8(*saturatedStripeDepth)
	options.Links.RoundTrips = [][]time.Duration{options.Links.RoundTrips[0][:2], options.Links.RoundTrips[1][:2]}
	runWithReplicas(t, options, func(t *testing.T, network *readnet.Network) {
		time.Sleep(30 * time.Second)
		windows := network.RunWorkload(readnet.Workload{
			SeekerCount:      2 * peakRate,
			LookupsPerSecond: slices.Concat(repeatRate(normalRate, 3), repeatRate((normalRate+peakRate)/2, 1), repeatRate(peakRate, 5), repeatRate(normalRate, 2)),
			ChangeNetwork: func(second int) {
				registerRange(network, renewalsPerSecond*second, renewalsPerSecond, providerCount, 5*time.Minute)
			},
		})
		peak := 0.0
		for index, window := range windows[4:9] {
			if peak = max(peak, window.CountCompletePerSecond()); window.CountCompletePerSecond() < 0.8*peak {
				t.Errorf("window=%d completes %.0f lookups/s, expected 80%% of the earlier %.0f", 4+index, window.CountCompletePerSecond(), peak)
			}
		}
		requireCompleteWindows(t, windows[10:], time.Second)
	})
}
