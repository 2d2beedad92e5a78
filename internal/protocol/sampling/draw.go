package sampling

import (
	"slices"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// ResumeWindow is the time from the start of a sample within which it must finish, in milliseconds.
const ResumeWindow = 25_000

// Query holds every input of a draw that the seeker chooses.
type Query struct {
	Seed  Seed
	Count int
	Options
	Filter Filter
	// TagRanks, which the caller has verified, spares the draw some records. It never changes the selections.
	TagRanks []snapshot.TagRanks
	// UsesCertifiedCounts stratifies by the certified counts even within maxCensusPopulation.
	UsesCertifiedCounts bool
	// Shards, unless it is nil, holds the shards' timestamps. Within maxCensusPopulation, a lease that outlasts its
	// shard's timestamp by epoch.ReadHorizon keeps its position after it ends, because it may have been renewed.
	Shards []snapshot.ManifestEntry
	// KeepsRenewable, which requires Shards, replaces no record for which Filter.MayBeRenewed holds.
	// It does not change a draw that skips no such record.
	KeepsRenewable bool
}

// IsUnconditional reports whether q selects every live record with the same probability, and so can be stratified.
func (q *Query) IsUnconditional() bool { return q.Filter.IsEmpty() && q.WeightCap == 0 }

// Selection is one member or reserve of a sample.
type Selection struct {
	Position Position
	Record   record.Record
	// IsReserve is set after the first Query.Count slots. A reserve never takes the slot of a missing member.
	IsReserve bool
}

// SplitReserves returns the members and the reserves among the selections of a draw.
func SplitReserves(selections []Selection) (members, reserves []Selection) {
	memberCount := slices.IndexFunc(selections, func(selection Selection) bool { return selection.IsReserve })
	if memberCount < 0 {
		return selections, nil
	}
	return selections[:memberCount], selections[memberCount:]
}

// RecordSource returns the record at a position, or false if the caller does not hold it.
type RecordSource func(Position) (record.Record, bool)

// Draw returns the first query.Count + query.ReserveCount records of the query's order that its filter accepts at
// timestamp. The members of an unconditional draw are stratified by shard. Other draws are not, because the shares
// of the matching providers are unknown. Within maxCensusPopulation, the sequence omits lapsed leases; see Query.Shards.
//
// A position that getRecord does not hold is reported in missing and counts as accepted. The
// selections thus never replace a missing record, and are the full sample if missing is empty.
func Draw(query Query, shardCounts []uint64, timestamp int64, getRecord RecordSource) (selections []Selection, missing []Position) {
	return NewSampler(query, shardCounts).Draw(timestamp, getRecord, 0)
}

// Sampler repeats the draw of one query, and generates its sequence only once. It is not safe for concurrent use.
type Sampler struct {
	query    Query
	sequence *Sequence
	// censusCounts holds the certified counts if the draw examines every record, and is otherwise nil.
	censusCounts []uint64
	// candidates holds the positions of sequence so far, without those that rankFilter excludes.
	candidates []Position
	rankFilter RankFilter
	// weighted is nil without query.WeightCap.
	weighted   *weightedOrder
	selections []Selection
	missing    []Position
	skipped    []Position
	// keptCount held records take a slot without being selected.
	keptCount int
	isPartial bool
}

// NewSampler returns the sampler of query for shards with the populations shardCounts.
func NewSampler(query Query, shardCounts []uint64) *Sampler {
	stratifiedCount := 0
	if query.IsUnconditional() {
		stratifiedCount = query.Count
	}
	const spareDivisor = 8 // leaves room for prefetched positions
	sequence := NewSequence(query.Seed, shardCounts, stratifiedCount)
	capacity := len(sequence.stratified) + len(sequence.stratified)/spareDivisor
	sampler := &Sampler{
		query: query, sequence: sequence, rankFilter: query.Filter.NewRankFilter(query.TagRanks),
		candidates: make([]Position, 0, capacity), selections: make([]Selection, 0, capacity), missing: make([]Position, 0, capacity),
	}
	if stratifiedCount > 0 && !query.UsesCertifiedCounts && len(shardCounts) > 1 && slices.Max(sequence.shardEnds) <= maxCensusPopulation {
		sampler.censusCounts = shardCounts
	}
	if query.WeightCap > 0 {
		sampler.weighted = newWeightedOrder(query.Seed, query.WeightCap, sequence.tail.remaining)
	}
	return sampler
}

// Draw is the function Draw, continued along the same sequence for extraCount more records. Those can be
// prefetched in case the filter rejects earlier ones. The next call overwrites both results.
func (s *Sampler) Draw(timestamp int64, getRecord RecordSource, extraCount int) (selections []Selection, missing []Position) {
	s.skipped, s.keptCount = s.skipped[:0], 0
	if s.censusCounts != nil {
		return s.drawFromCensus(timestamp, getRecord)
	}
	s.selections, s.missing = s.selections[:0], s.missing[:0]
	quotas := newOperatorQuotas(&s.query, timestamp)
	if s.weighted != nil {
		s.weighted.restart()
	}
	for index := 0; s.countSlots() < s.query.Count+s.query.ReserveCount+extraCount; index++ {
		position, ok := s.findPosition(index, getRecord)
		if !ok {
			break
		}
		candidate, isHeld := getRecord(position)
		if !isHeld {
			s.missing = append(s.missing, position)
			continue
		}
		isAccepted := s.query.Filter.Accepts(candidate, timestamp)
		if !isAccepted {
			s.skipped = append(s.skipped, position)
			if !s.keepsPosition(position.Shard, candidate, timestamp) {
				continue
			}
		}
		switch verdict := quotas.chargeRecord(position.Shard, candidate, len(s.missing)); {
		case verdict == withinQuota && isAccepted:
			s.selections = append(s.selections, Selection{position, candidate, s.countSlots() >= s.query.Count})
		case verdict != overQuota:
			s.keptCount++
		}
	}
	return s.selections, s.missing
}

// countSlots returns how much of the sample size the current Draw has used.
func (s *Sampler) countSlots() int { return len(s.selections) + len(s.missing) + s.keptCount }

// findPosition returns the position at index of the query's order, or false at its end. One Draw must pass consecutive indexes.
func (s *Sampler) findPosition(index int, getRecord RecordSource) (Position, bool) {
	if s.weighted != nil {
		return s.findNextByWeight(getRecord)
	}
	if index == len(s.candidates) && !s.addCandidate() {
		return Position{}, false
	}
	return s.candidates[index], true
}

// ListSkipped returns the positions of the records that the last Draw rejected, or omitted from its sequence as lapsed.
// The next Draw overwrites the result.
func (s *Sampler) ListSkipped() []Position { return s.skipped }

// addCandidate reports false at the end of the sequence.
func (s *Sampler) addCandidate() bool {
	for position, ok := s.sequence.Next(); ok; position, ok = s.sequence.Next() {
		isCandidate := !s.rankFilter.Excludes(position)
		if s.weighted != nil {
			s.weighted.addArrival(isCandidate)
		}
		if isCandidate {
			s.candidates = append(s.candidates, position)
			return true
		}
	}
	return false
}

// CountCandidates returns the most records that a draw can examine, in time linear in the population.
func (s *Sampler) CountCandidates() (candidateCount int) {
	var shardStart uint64
	for shard, shardEnd := range s.sequence.shardEnds {
		for rank := range shardEnd - shardStart {
			if !s.rankFilter.Excludes(Position{shard, rank}) {
				candidateCount++
			}
		}
		shardStart = shardEnd
	}
	return candidateCount
}
