package seeker

import (
	"context"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
)

// fetchTagRanks returns the ranks that have the first required and excluded tags of filter, and its AnyTags, so that a lookup can skip the other records.
// It returns nothing for a topic that fits one request, where the round trip would cost more than the records.
func (s *Seeker) fetchTagRanks(ctx context.Context, pinned *Result, filter *sampling.Filter) []snapshot.TagRanks {
	tags := slices.DeleteFunc(slices.Concat(filter.RequiredTags, filter.ExcludedTags), func(tag string) bool { return len(tag) > record.MaxTagLength })
	tags = slices.Concat(tags[:min(len(tags), record.MaxTagCount)], filter.AnyTags)
	if len(tags) == 0 || pinned.Population <= message.MaxRankCount {
		return nil
	}
	return s.fetcher.FetchTags(ctx, pinned.Pin, tags)
}
