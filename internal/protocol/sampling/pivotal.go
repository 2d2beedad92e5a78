package sampling

import "math/bits"

// allocateSample divides sampleSize among shards by the ordered pivotal method
// of Deville and Tillé, in O(len(shardCounts)) time.
//
// Shard i receives the floor or the ceiling of its exact share
// sampleSize*shardCounts[i]/population, and that share in expectation. Fractional
// parts are numerators over population, so the arithmetic has no rounding error.
// population must equal the sum of shardCounts and be at least sampleSize > 0.
func allocateSample(random *generator, shardCounts []uint64, population, sampleSize uint64) []uint64 {
	allocation := make([]uint64, len(shardCounts))
	pivot, pivotFraction := 0, uint64(0)
	for shard, shardCount := range shardCounts {
		high, low := bits.Mul64(sampleSize, shardCount)
		quotient, fraction := bits.Div64(high, low, population)
		allocation[shard] = quotient
		if fraction == 0 {
			continue
		}
		sum := pivotFraction + fraction
		if sum < population {
			// One of the two shards is rounded down; the other carries the sum.
			if random.drawBelow(sum) < fraction {
				pivot = shard
			}
			pivotFraction = sum
			continue
		}
		// One of the two shards is rounded up; the other carries the excess.
		if random.drawBelow(2*population-sum) < population-fraction {
			allocation[pivot]++
			pivot = shard
		} else {
			allocation[shard]++
		}
		pivotFraction = sum - population
	}
	return allocation
}
