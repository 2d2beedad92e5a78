package resolver

import (
	"math"
	"math/rand/v2"
	"time"
)

// samplePollCount polls fit into the lead of a roster sample. A host that misses the header of its sample
// leaves its share of the seats to the liars that have withheld it.
const samplePollCount = 6

// getSamplePollInterval returns the time from polledAt to the next poll for a roster sample that is due. It exceeds every other interval
// if none is, or if the sample is late by more than its lead, so an outage of the directory adds no polls.
func (r *Resolver) getSamplePollInterval(polledAt time.Time) time.Duration {
	header := r.GetLatestHeader()
	if header == nil || header.Sample == nil {
		return math.MaxInt64
	}
	lead := header.Parameters.GetSampleLead()
	dueIn := time.UnixMilli(header.Sample.FrozenAt).Add(header.Parameters.GetSamplePeriod()).Sub(r.config.Now())
	if dueIn < -lead {
		return math.MaxInt64
	}
	step := lead / samplePollCount
	return max(time.Since(polledAt)+dueIn, 0) + step/2 + rand.N(step/2)
}
