package seeker

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
)

// minSelectedShardCount is the population that each covered shard needs if others are missing. A lying coordinator
// can choose the covered ones, and among sparse shards it finds some without any honest provider.
const minSelectedShardCount = 32

// describePin is newResult with the shards that can still hold a live lease at now.
func (s *Seeker) describePin(pin *Pin, now int64) *Result {
	result := newResult(pin, now)
	result.covered = pin.Shards
	if len(result.Faults) > 0 {
		result.covered = sampling.ListCoveredShards(pin.Shards, now-s.fetcher.Config().Genesis.Parameters.MaxLease)
	}
	return result
}

// newSampler returns the sampler of query for the snapshot that r describes before any draw.
func (r *Result) newSampler(query sampling.Query) *sampling.Sampler {
	query.Shards, query.KeepsRenewable = r.covered, true
	if len(r.Faults) > 0 {
		return sampling.NewPartialSampler(query)
	}
	return sampling.NewSampler(query, r.Pin.ListShardCounts())
}

// IsCovered reports whether r.Shards[shard] counts toward the Coverage of a partial result.
func (r *Result) IsCovered(shard int) bool { return r.covered[shard].IsReported() }

// HasSettledGap reports whether r.Shards[shard] is covered, and can lack records only because of a settled gap or a flag.
func (r *Result) HasSettledGap(shard int) bool { return r.covered[shard].IsGapSettled }

// setBound sets SnapshotAge, Coverage and IsBounded from the final faults of r.
func (r *Result) setBound() {
	r.SnapshotAge = max(r.CheckedAt-epoch.ClockAllowance-r.SnapshotTime, 0)
	r.Coverage, r.IsBounded = 1, true
	if len(r.Faults) == 0 {
		return
	}
	r.Coverage = float64(snapshot.ComputeReportedWidth(r.covered)) / snapshot.RootWidth
	// Liars can have kept the other providers out of a flagged shard or an open gap, and a corrupt cohort can certify any count.
	// The counts do not show how many providers of a shard match a filter.
	mayLackProviders := func(entry snapshot.ManifestEntry) bool {
		isSparse := r.isFiltered || entry.Count < minSelectedShardCount
		return entry.IsReported() && (!entry.IsBounded() || r.Coverage < 1 && isSparse)
	}
	r.IsBounded = !slices.ContainsFunc(r.covered, mayLackProviders) &&
		!slices.ContainsFunc(r.Faults, func(fault Fault) bool { return fault.Reason == ReasonInvalid })
}
