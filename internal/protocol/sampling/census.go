package sampling

import "slices"

// maxCensusPopulation is the largest split topic whose samples examine every record. It fits one request.
//
// A larger topic is stratified by its certified counts, and a lapsed lease is replaced by a uniform draw from
// the rest. That favors the live records of a shard with many lapses: the shard's share of the samples is off
// by up to about 1/(4 × population), which is 0.22 percentage points just above this limit. See journal/bugs/a7-lapsed-lease-share.md.
const maxCensusPopulation = 112

// drawFromCensus stratifies by each shard's records that are live at timestamp, so all of those are exactly equally
// likely. It reports every position that getRecord does not hold as missing, and counts it as live.
func drawFromCensus(query Query, shardCounts []uint64, timestamp int64, getRecord RecordSource) (selections []Selection, missing []Position) {
	candidates, liveCounts := make([][]Selection, len(shardCounts)), make([]uint64, len(shardCounts))
	for shard, shardCount := range shardCounts {
		for rank := range shardCount {
			held, isHeld := getRecord(Position{shard, rank})
			if !isHeld {
				missing = append(missing, Position{shard, rank})
			}
			if !isHeld || held.IsLive(timestamp) {
				candidates[shard] = append(candidates[shard], Selection{Position{shard, rank}, held})
				liveCounts[shard]++
			}
		}
	}
	sequence := NewSequence(query.Seed, liveCounts, query.Count)
	for _, topicRank := range sequence.stratified {
		position := sequence.locateRank(topicRank)
		if selection := candidates[position.Shard][position.Rank]; !slices.Contains(missing, selection.Position) {
			selections = append(selections, selection)
		}
	}
	return selections, missing
}
