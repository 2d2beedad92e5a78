package sampling

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"
)

// deriveSeed returns the fixed seed of a trial.
func deriveSeed(trial int) Seed {
	return sha256.Sum256(fmt.Append(nil, trial))
}

func takePositions(sequence *Sequence, limit int) []Position {
	var positions []Position
	for len(positions) < limit {
		position, ok := sequence.Next()
		if !ok {
			break
		}
		positions = append(positions, position)
	}
	return positions
}

func sumCounts(shardCounts []uint64) (population uint64) {
	for _, shardCount := range shardCounts {
		population += shardCount
	}
	return population
}

func TestSequenceIsPermutation(t *testing.T) {
	for _, shardCounts := range [][]uint64{nil, {0}, {1}, {0, 7, 0}, {40, 1, 0, 13}} {
		for _, stratifiedCount := range []int{0, 1, 10, 1000} {
			positions := takePositions(NewSequence(deriveSeed(0), shardCounts, stratifiedCount), math.MaxInt)
			seen := make(map[Position]bool)
			for _, position := range positions {
				if seen[position] || position.Rank >= shardCounts[position.Shard] {
					t.Fatalf("shardCounts=%v: position=%v is repeated or out of range", shardCounts, position)
				}
				seen[position] = true
			}
			if expected := sumCounts(shardCounts); uint64(len(positions)) != expected {
				t.Errorf("shardCounts=%v: positionCount=%d, expected %d", shardCounts, len(positions), expected)
			}
		}
	}
}

func TestEveryShardIsWithinOneOfItsShare(t *testing.T) {
	const sampleSize = 50
	for _, shardCounts := range [][]uint64{{1900, 3, 0, 777, 2048, 1, 60}, {25, 25, 50}, {1 << 61, 3 << 59, 5}} {
		for trial := range 2000 {
			drawCounts := make([]float64, len(shardCounts))
			for _, position := range takePositions(NewSequence(deriveSeed(trial), shardCounts, sampleSize), sampleSize) {
				drawCounts[position.Shard]++
			}
			for shard, drawCount := range drawCounts {
				share := sampleSize * float64(shardCounts[shard]) / float64(sumCounts(shardCounts))
				if math.Abs(drawCount-share) >= 1 {
					t.Fatalf("trial=%d shard=%d: drawCount=%v, share=%v", trial, shard, drawCount, share)
				}
			}
		}
	}
}

// Each cell counts one position at one index over 60,000 fixed seeds and must lie
// within 5.5 binomial standard deviations. With 2 x 144 cells, a correct sampler
// fails for about one set of seeds in 100,000.
func TestEveryPositionIsEquallyLikelyAtEveryIndex(t *testing.T) {
	const trialCount, population = 60_000, 12
	shardCounts := []uint64{1, 6, 0, 2, 3}
	type cell struct {
		index    int
		position Position
	}
	for _, stratifiedCount := range []int{0, 5} {
		observed := make(map[cell]float64)
		for trial := range trialCount {
			for index, position := range takePositions(NewSequence(deriveSeed(trial), shardCounts, stratifiedCount), population) {
				observed[cell{index, position}]++
			}
		}
		if len(observed) != population*population {
			t.Fatalf("cellCount=%d, expected %d", len(observed), population*population)
		}
		const expected = float64(trialCount) / population
		tolerance := 5.5 * math.Sqrt(expected*(1-1.0/population))
		for key, count := range observed {
			if math.Abs(count-expected) > tolerance {
				t.Errorf("stratifiedCount=%d %+v: count=%v, expected %v ± %.0f", stratifiedCount, key, count, expected, tolerance)
			}
		}
	}
}

// Stored sample proofs replay the sequence, so its output must never change.
func TestSequenceMatchesTestVector(t *testing.T) {
	expected := []Position{{0, 40}, {1, 59}, {1, 144}, {1, 58}, {2, 18}, {2, 2}, {1, 75}, {2, 38}}
	if actual := takePositions(NewSequence(deriveSeed(1), []uint64{100, 250, 50}, 5), 8); !slices.Equal(actual, expected) {
		t.Errorf("positions=%v, expected %v", actual, expected)
	}
}

func BenchmarkSequence(b *testing.B) {
	shardCounts := slices.Repeat([]uint64{1875}, 16)
	for b.Loop() {
		takePositions(NewSequence(NewSeed(), shardCounts, 50), 50)
	}
}
