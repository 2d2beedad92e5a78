package checker

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// certificationSeconds bounds the time from a shard's timestamp until its records are fixed.
const certificationSeconds = 8

// PartialTally accumulates the bounded, unfiltered samples of one topic that have a stale or missing shard, or a settled gap.
//
// Each record of the covered shards may be drawn with the chance that the result states, and returned if its
// lease lasts. Both counters compare the returned records with that upper limit.
type PartialTally struct {
	Providers Counter `json:"providers"`
	Attackers Counter `json:"attackers"`
}

func (t *PartialTally) merge(other *PartialTally) {
	t.Providers.merge(&other.Providers)
	t.Attackers.merge(&other.Attackers)
}

func (f *testFamily) addPartialTests(tallies map[string]*PartialTally) {
	for name, tally := range tallies {
		f.addCounter(CheckPartialBound, fmt.Sprintf("topic=%q, providers", name), tally.Providers, (*Counter).computeUpperPValue)
		f.addCounter(CheckPartialBound, fmt.Sprintf("topic=%q, attackers", name), tally.Attackers, (*Counter).computeUpperPValue)
	}
}

// checkPartial verifies what a partial result states about its bias.
func (c *lookupCheck) checkPartial() {
	shards, err := parseShards(c.Shards, true)
	if err != nil {
		c.failf(CheckMalformedResult, "%v", err)
		return
	}
	covered := slices.DeleteFunc(shards, func(s shard) bool { return c.Bound.CoveredShards[s.prefix] == 0 })
	c.checkCoverage(covered)
	if !c.Bound.IsBounded {
		return
	}
	for _, s := range covered {
		second := c.truth.getSecond(c.Bound.CoveredShards[s.prefix])
		if population := c.truth.getPopulation(c.topic, Interval{second, second + certificationSeconds}); slices.Contains(c.Bound.SettledShards, s.prefix) {
			c.checkSettledCount(s, population, second)
		} else {
			c.checkShardCounts([]shard{s}, population)
		}
	}
	// A complete snapshot's lapsed leases are replaced, even if its sample ends partial.
	isIncomplete := func(s shard) bool {
		return c.Start.Sub(c.Bound.CoveredShards[s.prefix]) > visibilityDelay+clockAllowance || slices.Contains(c.Bound.SettledShards, s.prefix)
	}
	if !c.Filtered && c.Count > 0 && !c.truth.options.LostHistories && (c.Bound.Coverage < 1 || slices.ContainsFunc(covered, isIncomplete)) {
		c.tallyPartial(covered)
	}
}

// checkSettledCount is checkShardCounts for a shard with a settled gap, dated in second. It need not
// reflect the writes that a predecessor saved, but it must list every connected provider.
func (c *lookupCheck) checkSettledCount(s shard, population *population, second int) {
	first, end := c.topic.findFirstIndex(s.first), c.topic.findFirstIndex(s.end)
	if runningCount := population.running.countRange(first, end); s.populationCount < runningCount {
		c.failf(CheckExcludedProvider, "prefix=%q has a settled gap and population=%d, but %d providers are running", s.prefix, s.populationCount, runningCount)
	}
	maximum := c.truth.countSurvivors(c.topic, survivorKey{s.first, s.end, second, second}).providerCount
	if s.populationCount > maximum && !c.truth.options.LostHistories {
		c.failf(CheckInflatedCount, "prefix=%q population=%d, expected at most %d", s.prefix, s.populationCount, maximum)
	}
}

// checkCoverage verifies that the stated figures describe covered, and that the result takes only their share.
func (c *lookupCheck) checkCoverage(covered []shard) {
	width := 0
	for _, s := range covered {
		width += s.end - s.first
		if certifiedAt := c.Bound.CoveredShards[s.prefix]; certifiedAt < c.SnapshotTime {
			c.failf(CheckPartialCoverage, "prefix=%q is %v older than the snapshot time", s.prefix, c.SnapshotTime.Sub(certifiedAt))
		}
	}
	coverage := divide(width, positionCount)
	if c.Bound.Coverage != coverage {
		c.failf(CheckPartialCoverage, "coverage=%g, but the covered shards have %g", c.Bound.Coverage, coverage)
	}
	if c.Count == 0 { // A listing joins pages of several snapshots.
		return
	}
	if limit := int(math.Ceil(coverage * float64(c.Count))); len(c.records) > limit {
		c.failf(CheckPartialCoverage, "recordCount=%d, expected at most %d for count=%d and coverage=%g", len(c.records), limit, c.Count, coverage)
	}
	for _, record := range c.records {
		if !slices.ContainsFunc(covered, func(s shard) bool { return s.first <= record.position && record.position < s.end }) {
			c.failf(CheckPartialCoverage, "provider=%.8x is in no covered shard", record.Provider)
		}
	}
}

func (c *lookupCheck) tallyPartial(covered []shard) {
	var populationCount, providerLimit, attackerLimit, attackerCount int
	for _, s := range covered {
		limits := c.truth.countSurvivors(c.topic, survivorKey{s.first, s.end, c.truth.getSecond(c.Bound.CoveredShards[s.prefix]), c.truth.getSecond(c.End)})
		populationCount += s.populationCount
		providerLimit += min(limits.providerCount, s.populationCount)
		attackerLimit += min(limits.attackerCount, s.populationCount)
	}
	for _, record := range c.records {
		attackerCount += countIf(record.provider != nil && record.provider.faulty)
	}
	chance := min(1, divide(c.Bound.Coverage*float64(c.Count), populationCount))
	// The Poisson variance exceeds that of the draw together with the random rounding of its size.
	newCounter := func(observedCount, limit int) Counter {
		return Counter{Observed: float64(observedCount), Expected: chance * float64(limit), Variance: chance * float64(limit)}
	}
	getOrCreate(c.tally.Partials, c.Topic).merge(&PartialTally{newCounter(len(c.records), providerLimit), newCounter(attackerCount, attackerLimit)})
}

// survivorKey names the positions [first, end) of a shard, and the seconds of its timestamp and of a lookup's return.
type survivorKey struct{ first, end, certifiedSecond, returnedSecond int }

// survivors counts the providers of which a shard can hold a record that is live at the return.
type survivors struct{ providerCount, attackerCount int }

func (t *Truth) countSurvivors(topic *topic, key survivorKey) (counts survivors) {
	if cached, found := topic.survivors.Load(key); found {
		counts, _ = cached.(survivors)
		return counts
	}
	_, fixedAt := t.getVisibilityBounds(0, t.getTime(key.certifiedSecond+1).Add(certificationSeconds*time.Second))
	returnedAt := t.getTime(key.returnedSecond).Add(-recordingDelay - t.getClockError())
	survives := func(w *write) bool { return !w.withdrawal && w.issuedAt <= fixedAt && w.expiresAt > returnedAt }
	for _, provider := range topic.providers[topic.findFirstIndex(key.first):topic.findFirstIndex(key.end)] {
		if slices.ContainsFunc(provider.writes, survives) {
			counts.providerCount++
			counts.attackerCount += countIf(provider.faulty)
		}
	}
	topic.survivors.Store(key, counts)
	return counts
}
