package sampling

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// maxCensusPopulation is the largest split topic whose samples examine every record. It fits one request.
//
// A larger topic is stratified by its certified counts, and a lapsed lease is replaced by a uniform draw from
// the rest. That favors the live records of a shard with many lapses: the shard's share of the samples is off
// by up to about 1/(4 × population), which is 0.22 percentage points just above this limit. See journal/bugs/a7-lapsed-lease-share.md.
const maxCensusPopulation = 112

// drawFromCensus stratifies by each shard's records that are live at timestamp or may have been renewed, so all of those
// are exactly equally likely. It reports every position that getRecord does not hold as missing, and counts it as live.
func (s *Sampler) drawFromCensus(timestamp int64, getRecord RecordSource) (selections []Selection, missing []Position) {
	candidates, liveCounts := make([][]Selection, len(s.censusCounts)), make([]uint64, len(s.censusCounts))
	for shard, shardCount := range s.censusCounts {
		cutoff := timestamp
		if s.query.Shards != nil {
			cutoff = min(timestamp, s.query.Shards[shard].Timestamp+epoch.ReadHorizon)
		}
		for rank := range shardCount {
			held, isHeld := getRecord(Position{shard, rank})
			if !isHeld {
				missing = append(missing, Position{shard, rank})
			} else if !held.IsLive(cutoff) {
				s.skipped = append(s.skipped, Position{shard, rank})
				if !s.keepsPosition(shard, held, timestamp) {
					continue
				}
			}
			candidates[shard] = append(candidates[shard], Selection{Position: Position{shard, rank}, Record: held})
			liveCounts[shard]++
		}
	}
	sequence := NewSequence(s.query.Seed, liveCounts, s.query.Count)
	for drawnCount := 0; drawnCount < s.query.Count+s.query.ReserveCount; {
		position, ok := sequence.Next()
		if !ok {
			break
		}
		switch selection := candidates[position.Shard][position.Rank]; {
		case slices.Contains(missing, selection.Position):
			drawnCount++
		case selection.Record.IsLive(timestamp):
			selection.IsReserve = drawnCount >= s.query.Count
			drawnCount++
			selections = append(selections, selection)
		default:
			if !slices.Contains(s.skipped, selection.Position) {
				s.skipped = append(s.skipped, selection.Position)
			}
			if s.keepsPosition(selection.Position.Shard, selection.Record, timestamp) {
				drawnCount++
			}
		}
	}
	return selections, missing
}
