package sampling

import (
	"slices"

	"example.com/cohortnet/internal/format/snapshot"
)

// RankFilter applies the tag conditions of a Filter to positions, without their records. The zero value excludes none.
type RankFilter struct {
	required, excluded []*snapshot.TagRanks
	// alternatives is nil unless it has the ranks of all Filter.AnyTags.
	alternatives []*snapshot.TagRanks
}

// NewRankFilter returns the RankFilter of f for the verified tagRanks, which can lack any tag or shard.
func (f *Filter) NewRankFilter(tagRanks []snapshot.TagRanks) RankFilter {
	findRanks := func(tags []string) (found []*snapshot.TagRanks) {
		for i := range tagRanks {
			if slices.Contains(tags, tagRanks[i].Tag) {
				found = append(found, &tagRanks[i])
			}
		}
		return found
	}
	lacksRanks := func(tag string) bool {
		return !slices.ContainsFunc(tagRanks, func(ranks snapshot.TagRanks) bool { return ranks.Tag == tag })
	}
	filter := RankFilter{required: findRanks(f.RequiredTags), excluded: findRanks(f.ExcludedTags)}
	if !slices.ContainsFunc(f.AnyTags, lacksRanks) {
		filter.alternatives = findRanks(f.AnyTags)
	}
	return filter
}

// Excludes reports whether the tag ranks prove that the filter rejects the record at position.
func (r *RankFilter) Excludes(position Position) bool {
	isPresent := func(ranks *snapshot.TagRanks) bool {
		hasTag, isProven := ranks.HasTag(position.Shard, int(position.Rank))
		return isProven && hasTag
	}
	isAbsent := func(ranks *snapshot.TagRanks) bool {
		hasTag, isProven := ranks.HasTag(position.Shard, int(position.Rank))
		return isProven && !hasTag
	}
	return slices.ContainsFunc(r.required, isAbsent) || slices.ContainsFunc(r.excluded, isPresent) ||
		len(r.alternatives) > 0 && !slices.ContainsFunc(r.alternatives, func(ranks *snapshot.TagRanks) bool { return !isAbsent(ranks) })
}
