package seeker_test

import (
	"flag"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// withholdRecords makes a fifth of the peers claim spare capacity and then withhold the records.
func withholdRecords(peerIndex int, request, response []byte) []byte {
	switch {
	case peerIndex%5 != 0:
		return response
	case rpc.ProbeServer.Matches(request):
		return rpc.ProbeServer.EncodeResponse(&message.Capacity{ServesRecords: true, IsIdle: true})
	case rpc.FetchRanks.Matches(request):
		return nil
	}
	return response
}

// phase summarizes one lookup of every seeker.
type phase struct {
	name           string
	outcomes       *readnet.Outcomes
	bytesPerLookup int
}

// runPhases follows seekerCount seekers in four regions from their first lookup through an epoch change.
func runPhases(network *readnet.Network, depth, seekerCount int) (phases []phase) {
	const interval = 5 * time.Second
	network.Intercept(withholdRecords)
	clients := network.NewLinkedSeekers(seekerCount, 4)
	for _, name := range []string{"first", "second", "steady", "announced", "handover", "successor"} {
		if name == "announced" {
			network.AnnounceEpoch(depth, interval)
		}
		outcomes, initialBytes := &readnet.Outcomes{}, readnet.CountBytes(clients...)
		outcomes.StartSamples(network, clients, interval)
		phases = append(phases, phase{name, outcomes, (readnet.CountBytes(clients...) - initialBytes) / seekerCount})
	}
	return phases
}

var seekerCount = flag.Int("seekers", 100, "number of seekers of TestSeekersFindNearServersDespiteLiars")

// Two round trips to the nearest other region take at least 140 ms.
func TestSeekersFindNearServersDespiteLiars(t *testing.T) {
	long.Require(t)
	for name, depth := range map[string]int{"members": 0, "replicas": 1} {
		t.Run(name, func(t *testing.T) {
			options := readnet.Options{ProviderCount: 300, Depth: depth, CohortSize: 40, PoolSize: 128, Links: readnet.NewRegions()}
			runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
				for _, p := range runPhases(network, depth, *seekerCount) {
					getMillis := func(quantile float64) int64 { return p.outcomes.ComputeQuantile(quantile).Milliseconds() }
					t.Logf("phase=%-9s p50=%d p80=%d p99=%d ms of virtual time, bytesPerLookup=%d", p.name, getMillis(0.5), getMillis(0.8), getMillis(0.99), p.bytesPerLookup)
					if _, err := p.outcomes.CountComplete(); err != nil || p.name != "first" && getMillis(0.8) >= 140 {
						t.Errorf("phase=%s: err=%v, expected complete lookups with p80 below 140 ms", p.name, err)
					}
				}
			})
		})
	}
}

func TestSeekersBehindQueuesStopProbing(t *testing.T) {
	options := readnet.Options{ProviderCount: 100, CohortSize: 24, Links: readnet.NewRegions()}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		clients, outcomes := network.NewLinkedSeekers(20, 4), &readnet.Outcomes{}
		outcomes.StartSamples(network, clients, 5*time.Second)
		var probeCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.ProbeServer.Matches(request) {
				probeCount.Add(1)
			}
			time.Sleep(150 * time.Millisecond)
			return response
		})
		outcomes.StartSamples(network, clients, 5*time.Second)
		network.AdvanceEpoch(0)
		outcomes.StartSamples(network, clients, 5*time.Second)
		outcomes.StartSamples(network, clients, 5*time.Second)
		const maxProbesPerSeeker = 16
		if _, err := outcomes.CountComplete(); err != nil || int(probeCount.Load()) > maxProbesPerSeeker*len(clients) {
			t.Errorf("err=%v, probeCount=%d, expected at most %d per seeker", err, probeCount.Load(), maxProbesPerSeeker)
		}
	})
}

func TestSampleOverSlowLinkCostsFewExtraBytes(t *testing.T) {
	options := readnet.Options{ProviderCount: 2000, Depth: 1, Links: &readnet.Links{RoundTrips: [][]time.Duration{{80 * time.Millisecond}}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		fast := network.NewLinkedSeeker(0, netem.AccessLink{})
		slow := network.NewLinkedSeeker(0, netem.AccessLink{UplinkBitsPerSecond: 256_000, DownlinkBitsPerSecond: 256_000})
		for lookupIndex := range 3 {
			requireSample(t, fast.Seeker, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			requireSample(t, slow.Seeker, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(5 * time.Second)
			fastBytes, slowBytes := readnet.CountBytes(fast), readnet.CountBytes(slow)
			t.Logf("lookupIndex=%d: totalBytes=%d on the fast link and %d on the slow one", lookupIndex, fastBytes, slowBytes)
			if slowBytes > fastBytes*3/2 {
				t.Error("expected at most 1.5 times the bytes")
			}
		}
	})
}
