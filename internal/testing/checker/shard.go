package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// shard is one leaf of a result: positions [first, end) and the reported population.
type shard struct {
	prefix          string
	first, end      int
	populationCount int
}

// parseShards returns the shards in position order. With requireCover they must be a prefix-free, complete cover.
func parseShards(populationCounts map[string]int, requireCover bool) ([]shard, error) {
	shards := make([]shard, 0, len(populationCounts))
	for prefix, populationCount := range populationCounts {
		first, end, err := parsePrefix(prefix)
		if err != nil {
			return nil, err
		}
		shards = append(shards, shard{prefix, first, end, populationCount})
	}
	slices.SortFunc(shards, func(a, b shard) int { return cmp.Compare(a.first, b.first) })
	next, contiguous := 0, true
	for _, shard := range shards {
		next, contiguous = shard.end, contiguous && shard.first == next
	}
	if requireCover && (!contiguous || next != positionCount) {
		return nil, fmt.Errorf("shards=%v is not a prefix-free, complete cover", populationCounts)
	}
	return shards, nil
}

// checkShardCounts compares each reported population with the ground truth.
// Thus a sample reveals a lost or hidden registration without drawing it.
func (c *lookupCheck) checkShardCounts(shards []shard, population *population) {
	for _, shard := range shards {
		first, end := c.topic.findFirstIndex(shard.first), c.topic.findFirstIndex(shard.end)
		unsignedCount := population.unsigned.countRange(first, end)
		runningCount := population.required.countRange(first, end) + unsignedCount
		if minimum := population.saved.countRange(first, end); shard.populationCount < minimum {
			c.failf(CheckDeflatedCount, "prefix=%q population=%d, expected at least %d", shard.prefix, shard.populationCount, minimum)
		} else if shard.populationCount < runningCount || unsignedCount > 0 {
			c.failf(CheckExcludedProvider, "prefix=%q population=%d, but %d providers are saved or running, %d of them without a live signed record",
				shard.prefix, shard.populationCount, runningCount, unsignedCount)
		}
		if maximum := population.possible.countRange(first, end); shard.populationCount > maximum && !c.truth.options.LostHistories {
			c.failf(CheckInflatedCount, "prefix=%q population=%d, expected at most %d", shard.prefix, shard.populationCount, maximum)
		}
	}
}

// checkShardTolerance verifies that each shard is within one provider of its
// exact share, plus one for each lease that may have lapsed since the snapshot.
//
// That limit is loose on a large topic under churn, so it also tallies the
// sweeps beyond one provider against the probability of drawing a lapsed lease.
func (c *lookupCheck) checkShardTolerance(shards []shard, population *population, fairness *TopicTally) {
	var drawsBefore [positionCount + 1]int
	for _, record := range c.records {
		drawsBefore[record.position+1]++
	}
	for position := range positionCount {
		drawsBefore[position+1] += drawsBefore[position]
	}
	totalCount := 0
	for _, shard := range shards {
		totalCount += shard.populationCount
	}
	lapsingCount := population.lapsingCount
	if c.truth.options.LostHistories {
		lapsingCount = max(lapsingCount, totalCount-population.requiredCount)
	}
	maxDeviation := 0.0
	for _, shard := range shards {
		drawCount := drawsBefore[shard.end] - drawsBefore[shard.first]
		share := divide(len(c.records)*shard.populationCount, totalCount)
		deviation := math.Abs(float64(drawCount) - share)
		if deviation > float64(1+lapsingCount) {
			c.failf(CheckShardTolerance, "prefix=%q drawCount=%d, exactShare=%.2f, tolerance=%d", shard.prefix, drawCount, share, 1+lapsingCount)
		}
		maxDeviation = max(maxDeviation, deviation)
	}
	fairness.MaxShardDeviation = max(fairness.MaxShardDeviation, maxDeviation)
	fairness.MaxShardCount = max(fairness.MaxShardCount, len(shards))
	fairness.Replacements.addTrials(countIf(maxDeviation > 1), 1, min(1, divide(len(c.records)*lapsingCount, totalCount)))
}
