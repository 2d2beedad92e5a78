package epoch

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Layout maps every provider of every topic to one leaf shard, and every shard to one cohort.
type Layout struct {
	CohortCount int `cbor:"1,keyasint"`
	// Splits lists the shards that are divided among their four children, sorted by
	// ShardID.Compare. It contains the parent of each element that has one.
	Splits []ShardID `cbor:"2,keyasint"`
	// ChildOwners holds, for each element of Splits, the cohorts of those of its children that are
	// leaves. If it is empty, a topic's shards follow its root shard round-robin in breadth-first order.
	ChildOwners [][4]uint8 `cbor:"3,keyasint,omitempty"`
	// Ranges assigns the root shards. It is in ascending order and starts at 0. If it is empty, the
	// cohorts own equal ranges in index order.
	Ranges []TopicRange `cbor:"4,keyasint,omitempty"`
}

// TopicRange gives Cohort the root shards of the topics from GetFirstTopic up to the next range.
type TopicRange struct {
	_ struct{} `cbor:",toarray"`
	// Start holds the leading bytes of the first topic; the others are zero. It can be a whole topic ID,
	// because a key can claim tickets for IDs that differ from another topic's only in the last byte.
	Start  []byte
	Cohort uint8
}

// GetFirstTopic returns the lowest topic ID of r.
func (r TopicRange) GetFirstTopic() (topic record.TopicID) {
	copy(topic[:], r.Start)
	return topic
}

// StartsAfter reports whether topic precedes r.
func (r TopicRange) StartsAfter(topic record.TopicID) bool {
	return bytes.Compare(r.Start, topic[:]) > 0
}

// ListRanges returns Ranges, or the equal ranges that an empty Ranges stands for.
func (l *Layout) ListRanges() []TopicRange {
	if len(l.Ranges) > 0 {
		return l.Ranges
	}
	count := uint64(l.CohortCount)
	ranges := make([]TopicRange, count)
	for index := range count {
		ranges[index] = TopicRange{Start: binary.BigEndian.AppendUint32(nil, uint32((index<<32+count-1)/count)), Cohort: uint8(index)}
	}
	return ranges
}

func (l *Layout) findRangeOwner(topic record.TopicID) int {
	if len(l.Ranges) == 0 {
		return int(uint64(binary.BigEndian.Uint32(topic[:])) * uint64(l.CohortCount) >> 32)
	}
	next := sort.Search(len(l.Ranges), func(i int) bool { return l.Ranges[i].StartsAfter(topic) })
	return int(l.Ranges[next-1].Cohort)
}

// IsSplit reports whether shard is divided among its children.
func (l *Layout) IsSplit(shard ShardID) bool {
	_, found := slices.BinarySearchFunc(l.Splits, shard, ShardID.Compare)
	return found
}

// IsLeaf reports whether shard holds records.
func (l *Layout) IsLeaf(shard ShardID) bool {
	return !l.IsSplit(shard) && (shard.Prefix == RootPrefix || l.IsSplit(shard.Parent()))
}

// FindShard returns the leaf shard of topic that contains position.
func (l *Layout) FindShard(topic record.TopicID, position merkle.Key) ShardID {
	shard := GetRootShard(topic)
	for l.IsSplit(shard) {
		shard.Prefix = GetPrefix(position, shard.Prefix.Depth()+1)
	}
	return shard
}

// FindCohort returns the index of the cohort that owns shard, which is a root or a leaf.
func (l *Layout) FindCohort(shard ShardID) int {
	if len(l.ChildOwners) > 0 && shard.Prefix != RootPrefix {
		if index, found := slices.BinarySearchFunc(l.Splits, shard.Parent(), ShardID.Compare); found {
			return int(l.ChildOwners[index][shard.Prefix%4])
		}
	}
	levelWidth := 1 << (2 * shard.Prefix.Depth())
	ordinal := (levelWidth-1)/3 + int(shard.Prefix)%levelWidth
	return (l.findRangeOwner(shard.Topic) + ordinal) % l.CohortCount
}

// ListLeaves returns the leaf shards of topic in position order.
func (l *Layout) ListLeaves(topic record.TopicID) []ShardID {
	return l.appendLeaves(nil, GetRootShard(topic))
}

func (l *Layout) appendLeaves(leaves []ShardID, shard ShardID) []ShardID {
	if !l.IsSplit(shard) {
		return append(leaves, shard)
	}
	for _, child := range shard.Children() {
		leaves = l.appendLeaves(leaves, child)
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

// overlap is a set of positions that two layouts each assign to one cohort.
type overlap struct {
	cohort, otherCohort int
	// isSameShard is false if the layouts divide the positions into different shards.
	isSameShard bool
}

// listOverlaps covers every root shard and every leaf of both layouts.
func (l *Layout) listOverlaps(other *Layout) (overlaps []overlap) {
	for _, topicRange := range slices.Concat(l.ListRanges(), other.ListRanges()) {
		topic := topicRange.GetFirstTopic()
		overlaps = append(overlaps, overlap{l.findRangeOwner(topic), other.findRangeOwner(topic), true})
	}
	for _, split := range slices.Concat(l.Splits, other.Splits) {
		for _, child := range split.Children() {
			if !l.IsSplit(child) && !other.IsSplit(child) {
				leaf, otherLeaf := l.findEnclosingLeaf(child), other.findEnclosingLeaf(child)
				overlaps = append(overlaps, overlap{l.FindCohort(leaf), other.FindCohort(otherLeaf), leaf == otherLeaf})
			}
		}
	}
	return overlaps
}

// findEnclosingLeaf returns the leaf that contains shard, which must not be split.
func (l *Layout) findEnclosingLeaf(shard ShardID) ShardID {
	for !l.IsLeaf(shard) {
		shard = shard.Parent()
	}
	return shard
}

// ListOverlappingCohorts returns, in ascending order, the cohorts of other that can own a position
// which l assigns to cohort. For consecutive generations these are its predecessors or successors.
func (l *Layout) ListOverlappingCohorts(cohort int, other *Layout) (indexes []int) {
	for _, shared := range l.listOverlaps(other) {
		if shared.cohort == cohort {
			indexes = append(indexes, shared.otherCohort)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// ListChangedCohorts returns, in ascending order, the cohorts of l that do not own the same shards in previous.
func (l *Layout) ListChangedCohorts(previous *Layout) (indexes []int) {
	isChanged := make([]bool, max(l.CohortCount, previous.CohortCount))
	for _, shared := range l.listOverlaps(previous) {
		if shared.cohort != shared.otherCohort || !shared.isSameShard {
			isChanged[shared.cohort] = true
			isChanged[shared.otherCohort] = true
		}
	}
	for index := range l.CohortCount {
		if isChanged[index] || index >= previous.CohortCount {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
