package snapshot

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// leafIndex is the part of an index that holds the leaves of split topics. A checkpoint of protocol version 4 also
// signs its root, so that the length of a report depends neither on the number of unsplit topics nor on their IDs.
type leafIndex = merkle.Tree[struct{}]

// LeafRoot returns the value of Checkpoint.LeafRoot.
func (s State) LeafRoot() merkle.Hash { return s.leaves.Root() }

// update returns s with changes applied to its index and its leaf index.
func (s State) update(changes merkle.Changes[indexItem]) State {
	leafChanges := merkle.Changes[struct{}]{}
	for key, item := range changes {
		switch {
		case item == nil && s.leaves.Get(key) != nil:
			leafChanges[key] = nil
		case item != nil && item.Value.summary.Shard.Prefix != epoch.RootPrefix:
			leafChanges.Put(&merkle.Leaf[struct{}]{Commitment: item.Commitment})
		}
	}
	return State{s.index.Update(changes), s.leaves.Update(leafChanges)}
}

// buildLeafIndex returns the leaf index that holds the summaries of reports.
func buildLeafIndex(reports []IndexProof) leafIndex {
	changes := merkle.Changes[struct{}]{}
	for i := range reports {
		if summary := &reports[i].Summary; !summary.isEmpty() {
			changes.Put(&merkle.Leaf[struct{}]{Commitment: summary.commit()})
		}
	}
	return leafIndex{}.Update(changes)
}

// usesLeafIndex reports whether the path of shard leads to LeafRoot instead of Root.
func (c *Checkpoint) usesLeafIndex(shard epoch.ShardID) bool {
	return c.IsVersion4 && c.LeafRoot != merkle.Hash{} && shard.Prefix != epoch.RootPrefix
}
