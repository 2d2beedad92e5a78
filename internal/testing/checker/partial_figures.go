package checker

import "fmt"

// usableFraction is the share of the requested providers from which a partial sample counts as usable.
const usableFraction = 0.9

// PartialOutcomes accumulates the samples with status partial.
type PartialOutcomes struct {
	SampleCount    int64     `json:"samples"`
	UsableCount    int64     `json:"usable"`
	RequestedCount int64     `json:"requested"`
	ReturnedCount  int64     `json:"returned"`
	Latencies      Histogram `json:"latencies"`
}

func (p *PartialOutcomes) merge(other *PartialOutcomes) {
	p.SampleCount += other.SampleCount
	p.UsableCount += other.UsableCount
	p.RequestedCount += other.RequestedCount
	p.ReturnedCount += other.ReturnedCount
	if len(other.Latencies) > 0 {
		p.Latencies = addCounts(p.Latencies, other.Latencies)
	}
}

// getPartialOutcome describes a lookup with status partial. It is zero unless that is a sample.
func (c *lookupCheck) getPartialOutcome() PartialOutcomes {
	if c.Count == 0 {
		return PartialOutcomes{}
	}
	return PartialOutcomes{
		SampleCount: 1, UsableCount: int64(countIf(divide(len(c.records), c.Count) >= usableFraction)),
		RequestedCount: int64(c.Count), ReturnedCount: int64(len(c.records)), Latencies: Histogram{findBucket(c.End.Sub(c.Scheduled)): 1},
	}
}

// PartialFigures describes the partial samples among a set of lookups.
type PartialFigures struct {
	// MeanSize is the mean number of providers, and ReturnedFraction their share of the requested ones.
	MeanSize         float64 `json:"mean_size"`
	ReturnedFraction float64 `json:"returned_fraction"`
	// UsableFraction is the share of partial samples with at least 90% of the requested providers.
	UsableFraction float64 `json:"usable_fraction"`
	LatencyMillis  Latency `json:"latency_ms"`
}

// computeFigures returns nil if there was no partial sample.
func (p *PartialOutcomes) computeFigures() *PartialFigures {
	if p.SampleCount == 0 {
		return nil
	}
	return &PartialFigures{
		MeanSize: divide(p.ReturnedCount, p.SampleCount), ReturnedFraction: divide(p.ReturnedCount, p.RequestedCount),
		UsableFraction: divide(p.UsableCount, p.SampleCount), LatencyMillis: p.Latencies.computeLatency(p.SampleCount),
	}
}

// String formats the size and the latency.
func (p *PartialFigures) String() string {
	return fmt.Sprintf("%.1f providers, %.1f%% usable, %s", p.MeanSize, 100*p.UsableFraction, p.LatencyMillis)
}
