package kademlia

import (
	"math"
	"slices"
	"time"

	"example.com/cohortnet/internal/testing/checker"
	"example.com/cohortnet/internal/testing/scenario"
)

const (
	reportVersion = 1
	// A sample of at least quorumSize providers is captured if more than a third of them are faulty.
	quorumSize = 50
)

// report is the content of report.json. Fields that cohortnet's report also has mean the same.
type report struct {
	Version         int     `json:"version"`
	Scenario        string  `json:"scenario"`
	Options         Options `json:"options"`
	PeerCount       int     `json:"peer_count"`
	DurationSeconds float64 `json:"duration_seconds"`
	lookupFigures
	CPUMillisPerLookup float64 `json:"cpu_ms_per_lookup"`
	// MaxPeerEgressMbitPerSecond counts stream bytes in consecutive 10 s windows, so it is a lower bound.
	MaxPeerEgressMbitPerSecond float64 `json:"max_peer_egress_mbit_s"`
	MemoryMiB                  int64   `json:"memory_mib"`
	// ViolationCount is always null: Kademlia makes none of the promises that the history checker tests.
	ViolationCount     *int                     `json:"violation_count"`
	FailedProvideCount int                      `json:"failed_provide_count"`
	Streams            map[string]lookupFigures `json:"streams"`
}

type lookupFigures struct {
	LookupsPerSecond    float64               `json:"lookups_per_second"`
	CompleteCount       int                   `json:"complete_count"`
	CompleteFraction    float64               `json:"complete_fraction"`
	LatencyMillis       checker.Latency       `json:"latency_ms"`
	OracleLatencyMillis checker.Latency       `json:"oracle_latency_ms"`
	AttackerShare       checker.AttackerShare `json:"attacker_share"`
	CapturedFraction    float64               `json:"captured_fraction"`
	OfflineFraction     float64               `json:"offline_fraction"`
}

func buildReport(s *scenario.Scenario, options Options, results []workerResult) *report {
	r := &report{
		Version: reportVersion, Scenario: s.Name, Options: options, PeerCount: s.PeerCount,
		DurationSeconds: s.Timing.Duration.Seconds(), Streams: map[string]lookupFigures{},
	}
	var cpuTime time.Duration
	lookupsByStream := make([][]lookupResult, len(s.Streams))
	for _, result := range results {
		cpuTime += result.CPUTime
		r.MemoryMiB += result.MemoryBytes >> 20
		r.FailedProvideCount += result.FailedProvideCount
		r.MaxPeerEgressMbitPerSecond = max(r.MaxPeerEgressMbitPerSecond, result.PeakEgressBytesPerSecond*8/1e6)
		for _, lookup := range result.Lookups {
			lookupsByStream[lookup.StreamIndex] = append(lookupsByStream[lookup.StreamIndex], lookup)
		}
	}
	for index, lookups := range lookupsByStream {
		r.Streams[s.Streams[index].Name] = computeFigures(lookups, r.DurationSeconds)
	}
	r.lookupFigures = computeFigures(slices.Concat(lookupsByStream...), r.DurationSeconds)
	r.CPUMillisPerLookup = computeRatio(1000*cpuTime.Seconds(), r.CompleteCount)
	return r
}

func computeFigures(lookups []lookupResult, durationSeconds float64) lookupFigures {
	var latencies, oracleLatencies []time.Duration
	var providerCount, faultyCount, offlineCount, quorumCount, capturedCount int
	var expectedFaultyCount float64
	for _, lookup := range lookups {
		if !lookup.Complete {
			continue
		}
		latencies, oracleLatencies = append(latencies, lookup.Latency), append(oracleLatencies, lookup.OracleLatency)
		providerCount += lookup.ProviderCount
		faultyCount += lookup.FaultyCount
		offlineCount += lookup.OfflineCount
		expectedFaultyCount += lookup.PopulationFaultyShare * float64(lookup.ProviderCount)
		if lookup.ProviderCount >= quorumSize {
			if quorumCount++; 3*lookup.FaultyCount > lookup.ProviderCount {
				capturedCount++
			}
		}
	}
	return lookupFigures{
		LookupsPerSecond:    float64(len(lookups)) / durationSeconds,
		CompleteCount:       len(latencies),
		CompleteFraction:    computeRatio(len(latencies), len(lookups)),
		LatencyMillis:       computeLatency(latencies, len(lookups)),
		OracleLatencyMillis: computeLatency(oracleLatencies, len(lookups)),
		AttackerShare: checker.AttackerShare{
			Sample: computeRatio(faultyCount, providerCount), Population: computeRatio(expectedFaultyCount, providerCount),
		},
		CapturedFraction: computeRatio(capturedCount, quorumCount),
		OfflineFraction:  computeRatio(offlineCount, providerCount),
	}
}

// computeLatency returns the percentiles of lookupCount lookups. Those missing from latencies are infinitely slow.
func computeLatency(latencies []time.Duration, lookupCount int) checker.Latency {
	slices.Sort(latencies)
	findPercentile := func(fraction float64) *float64 {
		rank := int(math.Ceil(fraction * float64(lookupCount)))
		if rank == 0 || rank > len(latencies) {
			return nil
		}
		return new(float64(latencies[rank-1].Microseconds()) / 1000)
	}
	return checker.Latency{P50: findPercentile(0.5), P90: findPercentile(0.9), P99: findPercentile(0.99), P999: findPercentile(0.999)}
}

func computeRatio[Number int | float64](numerator Number, denominator int) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
