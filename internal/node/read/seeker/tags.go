package seeker

import (
	"context"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
)

// Sizes in bytes, which decide only whether a lookup reads tag ranks or records.
const (
	typicalTagProofLength = 250
	typicalRecordLength   = 400 // with its Merkle proof
	// maxEagerTagLength is what several AnyTags can cost before a sample first measures how many records match.
	maxEagerTagLength = 100_000
)

// listIndexedTags returns the first required and excluded tags of filter, and its AnyTags.
func listIndexedTags(filter *sampling.Filter) []string {
	tags := slices.DeleteFunc(slices.Concat(filter.RequiredTags, filter.ExcludedTags), func(tag string) bool { return len(tag) > record.MaxTagLength })
	return slices.Concat(tags[:min(len(tags), record.MaxTagCount)], filter.AnyTags)
}

// fetchTagRanks returns the ranks that have the indexed tags of filter, so that a lookup can skip the other records.
// It returns nothing for a topic that fits one request, where the round trip would cost more than the records.
func (s *Seeker) fetchTagRanks(ctx context.Context, pinned *Result, filter *sampling.Filter) []snapshot.TagRanks {
	tags := listIndexedTags(filter)
	if len(tags) == 0 || pinned.Population <= message.MaxRankCount {
		return nil
	}
	return s.fetcher.FetchTags(ctx, pinned.Pin, tags)
}

func estimateTagLength(pinned *Result, filter *sampling.Filter) int {
	return len(listIndexedTags(filter)) * len(pinned.Shards) * typicalTagProofLength
}

// estimateDeferredTagLength returns the size of the tag ranks of filter if a sample should start without them, and
// otherwise 0. Each further alternative costs a proof per shard, and makes the matches more common.
func estimateDeferredTagLength(pinned *Result, filter *sampling.Filter) int {
	if len(filter.AnyTags) < 2 {
		return 0
	}
	if length := estimateTagLength(pinned, filter); length > maxEagerTagLength {
		return length
	}
	return 0
}

// needsDeferredTagRanks reports whether the remaining records, with those to prefetch, would cost more than the tag ranks.
func (l *Lookup) needsDeferredTagRanks() bool {
	return l.deferredTagLength > 0 && len(l.fetched) > 0 && 2*l.estimateRemainingCount()*typicalRecordLength > l.deferredTagLength
}

// addDeferredTagRanks restarts the draw with the same seed, so its selections stay the same.
func (s *Seeker) addDeferredTagRanks(ctx context.Context, l *Lookup) {
	tagRanks := s.fetchTagRanks(ctx, &l.pinned, &l.query.Filter)
	for i, earlier := range l.query.TagRanks {
		for shard, proof := range earlier.Shards {
			if len(proof.Path) > 0 {
				tagRanks[i].Shards[shard] = proof
			}
		}
	}
	l.query.TagRanks, l.deferredTagLength = tagRanks, 0
	l.sampler = l.pinned.newSampler(l.query)
	// The records that the tag ranks exclude would inflate countPrefetch.
	rankFilter := l.query.Filter.NewRankFilter(tagRanks)
	maps.DeleteFunc(l.fetched, func(position sampling.Position, _ record.Record) bool { return rankFilter.Excludes(position) })
}

// deferUnprovenTagRanks lets a resumed lookup repeat a failed fetch of tag ranks. Without them, a sample of
// rare matches could not finish on its pinned ranks.
func (l *Lookup) deferUnprovenTagRanks() {
	isUnproven := func(proof snapshot.TagProof) bool { return len(proof.Path) == 0 }
	if slices.ContainsFunc(l.query.TagRanks, func(ranks snapshot.TagRanks) bool { return slices.ContainsFunc(ranks.Shards, isUnproven) }) {
		l.deferredTagLength = estimateTagLength(&l.pinned, &l.query.Filter)
	}
}
