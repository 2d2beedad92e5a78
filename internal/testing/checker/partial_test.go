package checker

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.com/cohortnet/internal/testing/history"
)

// partialSampler describes a seeker that samples a snapshot of t=20 s at t=80 s, when half of the honest leases have ended.
type partialSampler struct {
	// coveredCount is the number of leading shards that the manifest reports.
	coveredCount                                   int
	replacesLapses, drawsWholeCount, prefersFaulty bool
	// modify, unless it is nil, changes each lookup before it is written.
	modify func(*history.Lookup)
}

func (s partialSampler) writeSample(m *model, snapshot *modelSnapshot) {
	const certifiedAt, sampledAt = 20, 80
	lookup := snapshot.newLookup(sampledAt)
	lookup.Status, lookup.AllowPartial, lookup.Reason, lookup.AffectedPrefixes = history.StatusPartial, true, "stale", []string{"00"}
	lookup.SnapshotTime = getModelTime(certifiedAt)
	lookup.Bound = &history.Bound{Coverage: divide(s.coveredCount, modelShardCount), IsBounded: true, CoveredShards: map[string]history.Time{}}
	for shard := range s.coveredCount {
		lookup.Bound.CoveredShards[fmt.Sprintf("%d%d", shard/4, shard%4)] = lookup.SnapshotTime
	}
	remaining, drawCount := slices.Concat(snapshot[:s.coveredCount]...), int(lookup.Bound.Coverage*modelSampleSize+m.random.Float64())
	if s.drawsWholeCount {
		drawCount = modelSampleSize
	}
	var sample []*modelRecord
	for drawCount > 0 {
		record := removeRandom(m.random, &remaining)
		isLive := record.expiresAt > sampledAt+1
		if s.prefersFaulty && isLive && !record.provider.faulty && m.random.IntN(3) == 0 || s.replacesLapses && !isLive {
			continue
		}
		if drawCount--; isLive {
			sample = append(sample, record)
		}
	}
	if s.modify != nil {
		s.modify(lookup)
	}
	m.writeLookup(lookup, sample...)
}

// Seed 1, 500 samples of 500 providers. A correct sampler fails with probability at most FalseFailureProbability.
func TestPartialSamplesMustKeepTheirBound(t *testing.T) {
	t.Parallel()
	deflateCount := func(lookup *history.Lookup) { lookup.Shards["00"]-- }
	for name, test := range map[string]struct {
		sampler  partialSampler
		expected CheckName
	}{
		"all shards":              {partialSampler{coveredCount: 16}, ""},
		"three shards":            {partialSampler{coveredCount: 3}, ""},
		"replaces lapsed leases":  {partialSampler{coveredCount: 16, replacesLapses: true}, CheckPartialBound},
		"prefers attackers":       {partialSampler{coveredCount: 16, prefersFaulty: true}, CheckPartialBound},
		"bounded with a lost one": {partialSampler{coveredCount: 16, modify: deflateCount}, CheckDeflatedCount},
		"unbounded with a lost one": {partialSampler{coveredCount: 16, replacesLapses: true, modify: func(lookup *history.Lookup) {
			deflateCount(lookup)
			lookup.Bound.IsBounded = false
		}}, ""},
		"whole count from four shards": {
			partialSampler{coveredCount: 4, drawsWholeCount: true, modify: func(lookup *history.Lookup) { lookup.Bound.IsBounded = false }}, CheckPartialCoverage,
		},
		"false coverage":      {partialSampler{coveredCount: 4, modify: func(lookup *history.Lookup) { lookup.Bound.Coverage = 1 }}, CheckPartialCoverage},
		"false snapshot time": {partialSampler{coveredCount: 4, modify: func(lookup *history.Lookup) { lookup.SnapshotTime++ }}, CheckPartialCoverage},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(t, 1)
			for index := range 500 {
				m.saveRecord(m.addProvider(index%5 == 0), 0, map[bool]float64{true: modelLease, false: modelLease / 2}[index%5 < 3])
			}
			snapshot := m.takeSnapshot(20)
			for range 500 {
				test.sampler.writeSample(m, &snapshot)
			}
			report := m.checkHistory(Options{})
			if expected := []CheckName{test.expected}[:countIf(test.expected != "")]; !slices.Equal(slices.Collect(maps.Keys(report.Violations)), expected) {
				t.Errorf("expected violations of %q:\n%s", expected, formatSummary(report))
			}
		})
	}
}

func TestSettledGapMayLackOnlyDisconnectedProviders(t *testing.T) {
	t.Parallel()
	// omitProvider lists a bounded shard without a fourth, saved provider.
	omitProvider := func(isSettled, isRunning bool) func(*listingFixture) {
		return func(f *listingFixture) {
			provider := f.addProvider(false)
			if f.saveRecord(provider, 0, modelLease); isRunning {
				f.writeIntent(provider, 0, true)
				for _, listed := range f.providers[:3] {
					f.writeIntent(listed, 0, true)
				}
			}
			f.markPartial()
			f.lookup.Bound = &history.Bound{Coverage: 1, IsBounded: true, CoveredShards: map[string]history.Time{"": f.lookup.SnapshotTime}}
			if isSettled {
				f.lookup.Bound.SettledShards = []string{""}
			}
		}
	}
	runListingTests(t, []listingTest{
		{"disconnected provider", "", omitProvider(true, false)},
		{"without a settled gap", CheckDeflatedCount, omitProvider(false, false)},
		{"connected provider", CheckExcludedProvider, omitProvider(true, true)},
		{"inflated count", CheckInflatedCount, func(f *listingFixture) {
			omitProvider(true, false)(f)
			f.lookup.Shards[""] = 5
		}},
	})
}
