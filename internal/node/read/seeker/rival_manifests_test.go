package seeker_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// Every other slot has two manifests, and each replica loads only one of them.
func TestRivalManifestsCostAtMostTwoRoundTrips(t *testing.T) {
	const providerCount, seekerCount, slotCount = 20, 10, 12
	options := readnet.Options{ProviderCount: providerCount, Depth: 1, PoolSize: 32, Links: &readnet.Links{RoundTrips: [][]time.Duration{{regionalRoundTrip}}}}
	options.Lookup.DisablePinCache = true
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		clients := network.NewLinkedSeekers(seekerCount, 1)
		for _, client := range clients {
			measureSample(t, network, client)
		}
		var latencies []time.Duration
		var mutex sync.Mutex
		var lookups sync.WaitGroup
		for slot := range slotCount {
			network.SetCondition(readnet.Condition{HasRivalManifests: slot%2 == 0})
			for index := range providerCount {
				network.Register(index, 5*time.Minute, record.Content{})
			}
			for _, client := range clients {
				lookups.Go(func() {
					latency := measureSample(t, network, client)
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, latency)
				})
				time.Sleep(time.Duration(network.Genesis.Parameters.RoundInterval) * time.Millisecond / seekerCount)
			}
		}
		lookups.Wait()
		if maxLatency := slices.Max(latencies); maxLatency > 4*regionalRoundTrip+transportSlack {
			t.Errorf("maxLatency=%s, expected at most four round trips in all", maxLatency)
		}
	})
}
