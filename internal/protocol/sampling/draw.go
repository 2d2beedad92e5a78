package sampling

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"unicode/utf8"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// Filter restricts a sample to some providers. The zero value matches all of them.
type Filter struct {
	// RequiredTags must all be present, and ExcludedTags must all be absent.
	RequiredTags []string `json:"required_tags,omitzero"`
	ExcludedTags []string `json:"excluded_tags,omitzero"`
	MinCapacity  uint64   `json:"min_capacity,omitzero"`
	// ExcludedProviders never match.
	ExcludedProviders []record.PublicKey `json:"excluded_ids,omitzero"`
	// Issuers, unless it is empty, requires an unexpired endorsement by any one of these keys.
	Issuers []record.PublicKey `json:"issuers,omitzero"`

	// endorsementExpiries is indexed by record digest. It is nil without WithCache.
	endorsementExpiries map[[sha256.Size]byte]int64
}

// WithCache returns a copy of f that verifies the endorsements of each record once. The copy is not
// safe for concurrent use.
func (f *Filter) WithCache() Filter {
	cached := *f
	if len(f.Issuers) > 0 {
		cached.endorsementExpiries = map[[sha256.Size]byte]int64{}
	}
	return cached
}

// Validate rejects a tag that no record can have, and that JSON would replace by another one.
func (f *Filter) Validate() error {
	for _, tag := range slices.Concat(f.RequiredTags, f.ExcludedTags) {
		if !utf8.ValidString(tag) {
			return fmt.Errorf("%w: tag %.64q is not UTF-8", codec.ErrMalformed, tag)
		}
	}
	return nil
}

// IsEmpty reports whether f has no condition.
func (f *Filter) IsEmpty() bool {
	return f.MinCapacity == 0 && len(f.RequiredTags)+len(f.ExcludedTags)+len(f.ExcludedProviders)+len(f.Issuers) == 0
}

// Accepts reports whether candidate is live at timestamp and meets every condition of f.
func (f *Filter) Accepts(candidate record.Record, timestamp int64) bool {
	return candidate.IsLive(timestamp) && timestamp < f.ComputeMatchExpiry(candidate)
}

// ComputeMatchExpiry returns the end of the lease or endorsement through which candidate matches f, or 0 if it never does.
func (f *Filter) ComputeMatchExpiry(candidate record.Record) int64 {
	switch {
	case candidate.IsWithdrawal(), candidate.Capacity() < f.MinCapacity,
		slices.Contains(f.ExcludedProviders, candidate.Provider()), !f.acceptsTags(candidate):
		return 0
	case len(f.Issuers) > 0:
		return min(candidate.ExpiresAt(), f.getEndorsementExpiry(candidate))
	}
	return candidate.ExpiresAt()
}

// HasLapsed reports whether candidate matches f through a lease or an endorsement that ends
// after from and no later than until.
func (f *Filter) HasLapsed(candidate record.Record, from, until int64) bool {
	if !candidate.IsLive(until) {
		return f.Accepts(candidate, from)
	}
	endsInInterval := func(e record.Endorsement) bool { return from < e.ExpiresAt && e.ExpiresAt <= until }
	return len(f.Issuers) > 0 && slices.ContainsFunc(candidate.Endorsements(), endsInInterval) && f.Accepts(candidate, from) && !f.Accepts(candidate, until)
}

func (f *Filter) getEndorsementExpiry(candidate record.Record) int64 {
	digest := candidate.ComputeDigest()
	expiresAt, isCached := f.endorsementExpiries[digest]
	if !isCached {
		expiresAt = candidate.ComputeEndorsementExpiry(f.Issuers)
	}
	if f.endorsementExpiries != nil {
		f.endorsementExpiries[digest] = expiresAt
	}
	return expiresAt
}

func (f *Filter) acceptsTags(candidate record.Record) bool {
	if len(f.RequiredTags)+len(f.ExcludedTags) == 0 {
		return true
	}
	tags := candidate.Tags()
	return !slices.ContainsFunc(f.RequiredTags, func(tag string) bool { return !slices.Contains(tags, tag) }) &&
		!slices.ContainsFunc(f.ExcludedTags, func(tag string) bool { return slices.Contains(tags, tag) })
}

// Excludes reports whether the verified tagRanks show that f rejects the record at position.
func (f *Filter) Excludes(tagRanks []snapshot.TagRanks, position Position) bool {
	for i := range tagRanks {
		hasTag, isProven := tagRanks[i].HasTag(position.Shard, int(position.Rank))
		conflictingTags := f.RequiredTags
		if hasTag {
			conflictingTags = f.ExcludedTags
		}
		if isProven && slices.Contains(conflictingTags, tagRanks[i].Tag) {
			return true
		}
	}
	return false
}

// ResumeWindow is the time from the start of a sample within which it must finish, in milliseconds.
const ResumeWindow = 25_000

// Query holds every input of a draw that the seeker chooses.
type Query struct {
	Seed   Seed
	Count  int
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

// Selection is one member of a sample.
type Selection struct {
	Position Position
	Record   record.Record
}

// RecordSource returns the record at a position, or false if the caller does not hold it.
type RecordSource func(Position) (record.Record, bool)

// Draw returns the first query.Count records of the query's sequence that its filter accepts at
// timestamp. An unfiltered draw is stratified by shard. A filtered one is not, because the shares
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
	// candidates holds the positions of sequence so far, without those that query.TagRanks excludes.
	candidates []Position
	selections []Selection
	missing    []Position
	skipped    []Position
	// keptCount of the skipped positions are not replaced.
	keptCount int
	isPartial bool
}

// NewSampler returns the sampler of query for shards with the populations shardCounts.
func NewSampler(query Query, shardCounts []uint64) *Sampler {
	stratifiedCount := 0
	if query.Filter.IsEmpty() {
		stratifiedCount = query.Count
	}
	const spareDivisor = 8 // leaves room for prefetched positions
	sequence := NewSequence(query.Seed, shardCounts, stratifiedCount)
	capacity := len(sequence.stratified) + len(sequence.stratified)/spareDivisor
	sampler := &Sampler{
		query: query, sequence: sequence,
		candidates: make([]Position, 0, capacity), selections: make([]Selection, 0, capacity), missing: make([]Position, 0, capacity),
	}
	if stratifiedCount > 0 && !query.UsesCertifiedCounts && len(shardCounts) > 1 && slices.Max(sequence.shardEnds) <= maxCensusPopulation {
		sampler.censusCounts = shardCounts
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
	for index := 0; len(s.selections)+len(s.missing)+s.keptCount < s.query.Count+extraCount; index++ {
		if index == len(s.candidates) && !s.addCandidate() {
			break
		}
		position := s.candidates[index]
		if candidate, isHeld := getRecord(position); !isHeld {
			s.missing = append(s.missing, position)
		} else if s.query.Filter.Accepts(candidate, timestamp) {
			s.selections = append(s.selections, Selection{position, candidate})
		} else {
			s.skipped = append(s.skipped, position)
			if s.keepsPosition(position.Shard, candidate, timestamp) {
				s.keptCount++
			}
		}
	}
	return s.selections, s.missing
}

// ListSkipped returns the positions of the records that the last Draw rejected, or omitted from its sequence as lapsed.
// The next Draw overwrites the result.
func (s *Sampler) ListSkipped() []Position { return s.skipped }

// addCandidate reports false at the end of the sequence.
func (s *Sampler) addCandidate() bool {
	for position, ok := s.sequence.Next(); ok; position, ok = s.sequence.Next() {
		if !s.query.Filter.Excludes(s.query.TagRanks, position) {
			s.candidates = append(s.candidates, position)
			return true
		}
	}
	return false
}
