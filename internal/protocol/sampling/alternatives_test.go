package sampling

import (
	"cmp"
	"math"
	"slices"
	"testing"
)

// allocateLargestRemainder is the deterministic rounding that journal/sampling.md rejects.
func allocateLargestRemainder(shardCounts []uint64, sampleSize uint64) []uint64 {
	population := sumCounts(shardCounts)
	allocation, order := make([]uint64, len(shardCounts)), make([]int, len(shardCounts))
	for shard, shardCount := range shardCounts {
		allocation[shard], order[shard] = sampleSize*shardCount/population, shard
	}
	slices.SortStableFunc(order, func(a, b int) int {
		return cmp.Compare(sampleSize*shardCounts[b]%population, sampleSize*shardCounts[a]%population)
	})
	for _, shard := range order[:sampleSize-sumCounts(allocation)] {
		allocation[shard]++
	}
	return allocation
}

// BenchmarkAllocation compares ways to divide a 50-sample among 16 shards. max-deviation is the
// largest distance of a shard from its share in one sample, in providers. bias-% is the largest
// relative error of a provider's inclusion probability.
func BenchmarkAllocation(b *testing.B) {
	const sampleSize = 50
	shardCounts := []uint64{1830, 1912, 1875, 1801, 1944, 1866, 1893, 1852, 1921, 1840, 1879, 1903, 1815, 1888, 1934, 1847}
	countDraws := func(trial, stratifiedCount int) []uint64 {
		allocation := make([]uint64, len(shardCounts))
		for _, position := range takePositions(NewSequence(deriveSeed(trial), shardCounts, stratifiedCount), sampleSize) {
			allocation[position.Shard]++
		}
		return allocation
	}
	for name, allocate := range map[string]func(trial int) []uint64{
		"pivotal":          func(trial int) []uint64 { return countDraws(trial, sampleSize) },
		"unstratified":     func(trial int) []uint64 { return countDraws(trial, 0) },
		"largestRemainder": func(int) []uint64 { return allocateLargestRemainder(shardCounts, sampleSize) },
	} {
		b.Run(name, func(b *testing.B) {
			maxDeviation, relativeErrors := 0.0, make([]float64, len(shardCounts))
			for trial := 0; b.Loop(); trial++ {
				for shard, drawCount := range allocate(trial) {
					share := sampleSize * float64(shardCounts[shard]) / float64(sumCounts(shardCounts))
					maxDeviation = max(maxDeviation, math.Abs(float64(drawCount)-share))
					relativeErrors[shard] += float64(drawCount)/share - 1
				}
			}
			b.ReportMetric(maxDeviation, "max-deviation")
			b.ReportMetric(100*max(slices.Max(relativeErrors), -slices.Min(relativeErrors))/float64(b.N), "bias-%")
		})
	}
}
