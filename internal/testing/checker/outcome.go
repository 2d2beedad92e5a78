package checker

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

const (
	// bucketRatio is the ratio of consecutive histogram bounds, so a percentile
	// is overstated by at most 1%.
	bucketRatio = 1.01
	// recoveryTarget is the time after a fault's end that its figures include.
	recoveryTarget = 15 * time.Second
	// maxReasonCount bounds the distinct reasons that one batch tallies.
	maxReasonCount = 64
)

// Histogram counts durations: bucket i holds those up to bucketRatio^i microseconds.
type Histogram map[int]int64

func findBucket(duration time.Duration) int {
	return int(math.Ceil(math.Log(float64(max(duration.Microseconds(), 1))) / math.Log(bucketRatio)))
}

// Latency holds percentiles in milliseconds. An operation that failed counts as
// infinitely slow, and an infinite percentile is nil.
type Latency struct {
	P50  *float64 `json:"p50"`
	P90  *float64 `json:"p90"`
	P99  *float64 `json:"p99"`
	P999 *float64 `json:"p999"`
}

// computeLatency returns the percentiles of totalCount operations, of which h holds the successful ones.
func (h Histogram) computeLatency(totalCount int64) Latency {
	buckets := slices.Sorted(maps.Keys(h))
	findPercentile := func(fraction float64) *float64 {
		remaining := int64(math.Ceil(fraction * float64(totalCount)))
		for _, bucket := range buckets {
			if remaining -= h[bucket]; remaining <= 0 {
				return new(math.Round(math.Pow(bucketRatio, float64(bucket))) / 1000)
			}
		}
		return nil
	}
	return Latency{findPercentile(0.5), findPercentile(0.9), findPercentile(0.99), findPercentile(0.999)}
}

// StatusCounts counts lookups by outcome.
type StatusCounts struct {
	CompleteCount int64 `json:"complete_count"`
	PartialCount  int64 `json:"partial_count"`
	RefusedCount  int64 `json:"refused_count"`
}

func (s *StatusCounts) countLookups() int64 { return s.CompleteCount + s.PartialCount + s.RefusedCount }

func (s *StatusCounts) merge(other *StatusCounts) {
	s.CompleteCount += other.CompleteCount
	s.PartialCount += other.PartialCount
	s.RefusedCount += other.RefusedCount
}

// Outcomes accumulates a set of lookups of the measured interval.
type Outcomes struct {
	StatusCounts
	Latencies    Histogram       `json:"latencies"`
	RecordCount  int64           `json:"records"`
	OfflineCount int64           `json:"offline"`
	ByteCount    int64           `json:"bytes"`
	Partial      PartialOutcomes `json:"partial,omitzero"`
}

func (o *Outcomes) merge(other *Outcomes) {
	o.StatusCounts.merge(&other.StatusCounts)
	o.Latencies = addCounts(o.Latencies, other.Latencies)
	o.RecordCount += other.RecordCount
	o.OfflineCount += other.OfflineCount
	o.ByteCount += other.ByteCount
	o.Partial.merge(&other.Partial)
}

func (o *Outcomes) computeLatency() Latency { return o.Latencies.computeLatency(o.countLookups()) }

// tallyOutcome adds the lookup to the second, window, time ranges and faults in which it was scheduled.
func (c *lookupCheck) tallyOutcome() {
	if !c.truth.isMeasured(c.Scheduled) {
		return
	}
	outcome, second := c.getOutcome(), c.truth.getSecond(c.Scheduled)
	getOrCreate(c.tally.Seconds, second).merge(&outcome.StatusCounts)
	getOrCreate(c.tally.Windows, second/c.truth.run.WindowSeconds).getStream(c.Stream).merge(outcome)
	c.tallyTiming(outcome, second)
	for index, fault := range c.truth.faults {
		if fault.Start <= c.Scheduled && c.Scheduled < fault.End.Add(recoveryTarget) {
			getOrCreate(c.tally.Faults, index).merge(outcome)
		}
	}
	if c.Status != history.StatusComplete {
		reason := c.Reason
		if c.tally.Reasons[reason] == 0 && len(c.tally.Reasons) >= maxReasonCount {
			reason = "other"
		}
		c.tally.Reasons[reason]++
	}
}

func (c *lookupCheck) getOutcome() *Outcomes {
	outcome := &Outcomes{RecordCount: int64(len(c.records)), ByteCount: c.ByteCount}
	switch c.Status {
	case history.StatusComplete:
		outcome.CompleteCount = 1
		outcome.Latencies = Histogram{findBucket(c.End.Sub(c.Scheduled)): 1}
	case history.StatusPartial:
		outcome.PartialCount, outcome.Partial = 1, c.getPartialOutcome()
	default:
		outcome.RefusedCount = 1
	}
	for _, record := range c.records {
		if record.provider != nil && !c.truth.isOnline(record.provider, c.End) {
			outcome.OfflineCount++
		}
	}
	return outcome
}

// LookupFigures describes a set of lookups of the measured interval.
type LookupFigures struct {
	StatusCounts
	// LookupsPerSecond counts lookups of every outcome.
	LookupsPerSecond float64 `json:"lookups_per_second"`
	CompleteFraction float64 `json:"complete_fraction"`
	// LatencyMillis counts from the scheduled time.
	LatencyMillis Latency `json:"latency_ms"`
	// OfflineFraction is the share of returned providers that were offline at return.
	OfflineFraction float64 `json:"offline_fraction"`
	// BytesPerLookup is the seekers' traffic in both directions, if recorded.
	BytesPerLookup float64 `json:"bytes_per_lookup,omitempty"`
	// Partial is nil if no sample was partial.
	Partial *PartialFigures `json:"partial,omitempty"`
}

func (o *Outcomes) computeFigures(duration time.Duration) LookupFigures {
	lookupCount := o.countLookups()
	return LookupFigures{
		StatusCounts:     o.StatusCounts,
		LookupsPerSecond: divide(lookupCount, duration.Seconds()),
		CompleteFraction: divide(o.CompleteCount, lookupCount),
		LatencyMillis:    o.computeLatency(),
		OfflineFraction:  divide(o.OfflineCount, o.RecordCount),
		BytesPerLookup:   divide(o.ByteCount, lookupCount),
		Partial:          o.Partial.computeFigures(),
	}
}
