package epoch

import (
	"encoding/binary"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Layout maps every provider of every topic to one leaf shard, and every shard to one cohort.
type Layout struct {
	CohortCount int `cbor:"1,keyasint"`
	// Splits lists the shards that are divided among their four children, sorted by
	// ShardID.Compare. It contains the parent of each element that has one.
	Splits codec.List[ShardID] `cbor:"2,keyasint"`
}

// IsSplit reports whether shard is divided among its children.
func (l *Layout) IsSplit(shard ShardID) bool {
	_, found := slices.BinarySearchFunc(l.Splits, shard, ShardID.Compare)
	return found
}

// IsLeaf reports whether shard holds records.
func (l *Layout) IsLeaf(shard ShardID) bool {
	parent := ShardID{Topic: shard.Topic, Prefix: shard.Prefix.Parent()}
	return !l.IsSplit(shard) && (shard.Prefix == RootPrefix || l.IsSplit(parent))
}

// FindShard returns the leaf shard of topic that contains position.
func (l *Layout) FindShard(topic record.TopicID, position merkle.Key) ShardID {
	shard := GetRootShard(topic)
	for l.IsSplit(shard) {
		shard.Prefix = GetPrefix(position, shard.Prefix.Depth()+1)
	}
	return shard
}

// FindCohort returns the index of the cohort that owns shard. Cohorts own contiguous ranges of
// topic IDs. The other shards of a topic follow its root shard round-robin in breadth-first order,
// which spreads a hot topic evenly where hashing would put several shards on one cohort.
func (l *Layout) FindCohort(shard ShardID) int {
	rootIndex := int(uint64(binary.BigEndian.Uint32(shard.Topic[:])) * uint64(l.CohortCount) >> 32)
	levelWidth := 1 << (2 * shard.Prefix.Depth())
	ordinal := (levelWidth-1)/3 + int(shard.Prefix)%levelWidth
	return (rootIndex + ordinal) % l.CohortCount
}

// ListLeaves returns the leaf shards of topic in position order.
func (l *Layout) ListLeaves(topic record.TopicID) []ShardID {
	return l.appendLeaves(nil, GetRootShard(topic))
}

func (l *Layout) appendLeaves(leaves []ShardID, shard ShardID) []ShardID {
	if !l.IsSplit(shard) {
		return append(leaves, shard)
	}
	for _, child := range shard.Prefix.Children() {
		leaves = l.appendLeaves(leaves, ShardID{Topic: shard.Topic, Prefix: child})
	}
	return leaves
}

// ListSplitTopics returns the topics that have a manifest.
func (l *Layout) ListSplitTopics() (topics []record.TopicID) {
	for _, shard := range l.Splits {
		if shard.Prefix == RootPrefix {
			topics = append(topics, shard.Topic)
		}
	}
	return topics
}

// OwnsPartOf reports whether l assigns to cohort any position of shard, which can come from
// another layout.
func (l *Layout) OwnsPartOf(cohort int, shard ShardID) bool {
	return slices.ContainsFunc(l.ListLeaves(shard.Topic), func(leaf ShardID) bool {
		return leaf.Prefix.Overlaps(shard.Prefix) && l.FindCohort(leaf) == cohort
	})
}

// ListOverlappingCohorts returns, in ascending order, the cohorts of other that can own a position
// which l assigns to cohort. For consecutive generations these are its predecessors or successors.
func (l *Layout) ListOverlappingCohorts(cohort int, other *Layout) (indexes []int) {
	for index := range other.CohortCount {
		if index*l.CohortCount < (cohort+1)*other.CohortCount && cohort*other.CohortCount < (index+1)*l.CohortCount {
			indexes = append(indexes, index)
		}
	}
	for _, topic := range append(l.ListSplitTopics(), other.ListSplitTopics()...) {
		for _, leaf := range other.ListLeaves(topic) {
			if l.OwnsPartOf(cohort, leaf) {
				indexes = append(indexes, other.FindCohort(leaf))
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// ListChangedCohorts returns, in ascending order, the cohorts of l that do not own the same shards in previous.
func (l *Layout) ListChangedCohorts(previous *Layout) (indexes []int) {
	isChanged := make([]bool, max(l.CohortCount, previous.CohortCount))
	for _, topic := range append(l.ListSplitTopics(), previous.ListSplitTopics()...) {
		for _, pair := range [][2]*Layout{{l, previous}, {previous, l}} {
			for _, leaf := range pair[0].ListLeaves(topic) {
				if !pair[1].IsLeaf(leaf) {
					isChanged[pair[0].FindCohort(leaf)] = true
				}
			}
		}
	}
	for index := range l.CohortCount {
		if isChanged[index] || l.CohortCount != previous.CohortCount {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
