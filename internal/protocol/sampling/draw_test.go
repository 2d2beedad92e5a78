package sampling

import (
	"math"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/fixture"
)

// checkShareWithLapses draws from four shards of recordCount records, of which the first has lapsedCount leases that ended
// after the snapshot. Over 200,000 fixed seeds, its share must be within the documented 0.5 points of its live share.
func checkShareWithLapses(t *testing.T, recordCount, lapsedCount uint64, sampleSize int) {
	const trialCount, checkedAt, tolerancePoints = 200_000, 100_000, 0.5
	directory := fixture.NewDirectory()
	live, lapsed := directory.NewEntry(0, record.TopicID{1}, 0, 2*checkedAt).Record, directory.NewEntry(0, record.TopicID{1}, 0, checkedAt).Record
	getRecord := func(position Position) (record.Record, bool) {
		if position.Shard == 0 && position.Rank < lapsedCount {
			return lapsed, true
		}
		return live, true
	}
	firstShardDrawCount := 0
	for trial := range trialCount {
		selections, _ := Draw(Query{Seed: deriveSeed(trial), Count: sampleSize}, slices.Repeat([]uint64{recordCount}, 4), checkedAt, getRecord)
		for _, selection := range selections {
			if selection.Position.Shard == 0 {
				firstShardDrawCount++
			}
		}
	}
	share := 100 * float64(firstShardDrawCount) / float64(trialCount*sampleSize)
	if expected := 100 * float64(recordCount-lapsedCount) / float64(4*recordCount-lapsedCount); math.Abs(share-expected) > tolerancePoints {
		t.Errorf("recordCount=%d, lapsedCount=%d, sampleSize=%d: share=%.3f%%, expected %.3f%%", recordCount, lapsedCount, sampleSize, share, expected)
	}
}

func TestLapsedLeasesKeepSharesOfSmallTopic(t *testing.T) {
	checkShareWithLapses(t, 2, 0, 4)
	checkShareWithLapses(t, 2, 1, 4)
	checkShareWithLapses(t, 4, 2, 10)
}
