package resolver

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// The shared servers also follow up to maxSharedSplitCount split topics of at most maxSharedShardCount shards, which
// have up to about 9,000 records each by default. See spec/shared-stripes.md.
const maxSharedSplitCount, maxSharedShardCount = 6, 4

// ListSharedSplitTopics returns the split topics of header that its shared servers follow.
func ListSharedSplitTopics(header *epoch.HeaderView) []record.TopicID {
	topics := slices.DeleteFunc(header.ListSplitTopics(), func(topic record.TopicID) bool {
		return header.CountShards(topic) > maxSharedShardCount || len(header.ListStripes(topic)) > 1
	})
	return topics[:min(len(topics), maxSharedSplitCount)]
}
