package snapshot

import (
	"bytes"
	"cmp"
	"iter"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Scope is the set of shards that one cohort owns in one generation.
type Scope struct {
	Parameters *epoch.Parameters
	Header     *epoch.Header
	Index      int
}

// FindShard returns the leaf shard of entry, and whether the scope owns it.
func (s Scope) FindShard(entry Entry) (shard epoch.ShardID, isOwned bool) {
	shard = s.Header.Layout.FindShard(entry.Record.Topic(), entry.ComputePosition())
	return shard, s.Header.Layout.FindCohort(shard) == s.Index
}

// ListManifestTopics returns the split topics whose root shard the scope owns.
func (s Scope) ListManifestTopics() (topics []record.TopicID) {
	for _, topic := range s.Header.Layout.ListSplitTopics() {
		if s.Header.Layout.FindCohort(epoch.GetRootShard(topic)) == s.Index {
			topics = append(topics, topic)
		}
	}
	return topics
}

// indexItem is a summary with the records below it. shard is empty for a manifest.
type indexItem struct {
	summary Summary
	shard   Shard
}

// State is one immutable version of a cohort's shards. The zero value is empty.
type State struct {
	index  merkle.Tree[indexItem]
	leaves leafIndex
}

// Root returns the hash that a checkpoint commits to.
func (s State) Root() merkle.Hash { return s.index.Root() }

// RecordCount returns the number of live records.
func (s State) RecordCount() uint32 { return s.index.Weight() }

func (s State) getItem(id epoch.ShardID) indexItem {
	if leaf := s.index.Get(computeIndexKey(id)); leaf != nil {
		return leaf.Value
	}
	return indexItem{summary: Summary{Shard: id}}
}

// GetShard returns the records of the shard with id.
func (s State) GetShard(id epoch.ShardID) Shard { return s.getItem(id).shard }

// GetSummary returns the index element of the shard with id.
func (s State) GetSummary(id epoch.ShardID) Summary { return s.getItem(id).summary }

// Summaries iterates over the index.
func (s State) Summaries() iter.Seq[*Summary] {
	return func(yield func(*Summary) bool) {
		s.index.All()(func(leaf *merkle.Leaf[indexItem]) bool { return yield(&leaf.Value.summary) })
	}
}

// DiffLeaves iterates over the (base, s) leaf pairs whose record, weight or grant can differ. A missing
// leaf is nil. Its cost follows the number of changes since the two states' common ancestor.
func (s State) DiffLeaves(base State) iter.Seq2[*merkle.Leaf[Entry], *merkle.Leaf[Entry]] {
	return func(yield func(before, after *merkle.Leaf[Entry]) bool) {
		absent := &merkle.Leaf[indexItem]{}
		for baseItem, item := range s.index.DiffValues(base.index) {
			for before, after := range cmp.Or(item, absent).Value.shard.DiffValues(cmp.Or(baseItem, absent).Value.shard.Tree) {
				if !yield(before, after) {
					return
				}
			}
		}
	}
}

// Shards iterates over the shards in the order of the index.
func (s State) Shards() iter.Seq2[epoch.ShardID, Shard] {
	return func(yield func(epoch.ShardID, Shard) bool) {
		s.index.All()(func(leaf *merkle.Leaf[indexItem]) bool { return yield(leaf.Value.summary.Shard, leaf.Value.shard) })
	}
}

// FindExpiring yields at least the leases that expire after since and by until, some of them twice. It visits only the
// subtrees whose weights are wrong at either time, so its cost does not grow with the other entries.
func (s State) FindExpiring(since, until int64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, timestamp := range [...]int64{since, until} {
			for item := range s.index.FindInvalid(timestamp) {
				for leaf := range item.Value.shard.FindInvalid(timestamp) {
					if !yield(leaf.Value) {
						return
					}
				}
			}
		}
	}
}

// Entries iterates over the entries of all shards.
func (s State) Entries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, shard := range s.Shards() {
			for leaf := range shard.All() {
				if !yield(leaf.Value) {
					return
				}
			}
		}
	}
}

// Prove returns the proof of the shard with id under certificate, which must certify s.
func (s State) Prove(certificate *Certificate, id epoch.ShardID) *IndexProof {
	var path []byte
	if key := computeIndexKey(id); certificate.Checkpoint.usesLeafIndex(id) {
		_, path = s.leaves.ProveKey(key)
	} else {
		_, path = s.index.ProveKey(key)
	}
	return &IndexProof{Certificate: *certificate, Summary: s.GetSummary(id), Path: path}
}

// Find returns the entry that s holds for the topic and provider of entry.
func (s State) Find(layout *epoch.Layout, entry Entry) (Entry, bool) {
	position := entry.ComputePosition()
	if leaf := s.GetShard(layout.FindShard(entry.Record.Topic(), position)).Get(position); leaf != nil {
		return leaf.Value, true
	}
	return Entry{}, false
}

// Covers reports whether s holds the record of entry or one that supersedes it.
func (s State) Covers(layout *epoch.Layout, entry Entry) bool {
	held, found := s.Find(layout, entry)
	return found && !entry.Record.Supersedes(held.Record)
}

// Merge returns s with those entries added that scope owns, its header does not ban and s does not cover,
// weighted at timestamp. The result does not depend on the order of entries or of calls.
func (s State) Merge(scope Scope, entries []Entry, timestamp int64) State {
	changesByShard := map[epoch.ShardID]merkle.Changes[Entry]{}
	for _, entry := range entries {
		id, isOwned := scope.FindShard(entry)
		if !isOwned || scope.Header.IsBanned(entry.Record.Provider()) {
			continue
		}
		leaf := entry.newLeaf(scope.Parameters, entry.Record.IsLive(timestamp))
		if held := cmp.Or(changesByShard[id][leaf.Key], s.GetShard(id).Get(leaf.Key)); held != nil && !entry.supersedes(held.Value) {
			continue
		}
		if changesByShard[id] == nil {
			changesByShard[id] = merkle.Changes[Entry]{}
		}
		changesByShard[id].Put(leaf)
	}
	indexChanges := merkle.Changes[indexItem]{}
	for id, changes := range changesByShard {
		putItem(indexChanges, s.getItem(id).applyChanges(changes))
	}
	return s.update(indexChanges)
}

// Advance returns s as of timestamp: leases decide the weights, and entries whose retention
// has ended are removed.
func (s State) Advance(parameters *epoch.Parameters, timestamp int64) State {
	indexChanges := merkle.Changes[indexItem]{}
	for item := range s.index.FindInvalid(timestamp) {
		changes := merkle.Changes[Entry]{}
		for leaf := range item.Value.shard.FindInvalid(timestamp) {
			changes[leaf.Key] = nil
			if entry := leaf.Value; timestamp < entry.getDeletionTime(parameters) {
				changes.Put(entry.newLeaf(parameters, entry.Record.IsLive(timestamp)))
			}
		}
		putItem(indexChanges, item.Value.applyChanges(changes))
	}
	return s.update(indexChanges)
}

// SetManifest returns s with the manifest of the split topic replaced.
func (s State) SetManifest(topic record.TopicID, manifest []ManifestEntry) State {
	return s.setSummary(Summary{Shard: epoch.GetRootShard(topic), Manifest: manifest})
}

// SetCompactManifest is SetManifest for a cohort of protocol version 4, which signs a shard table and
// a ShardTree. manifest must cover all positions.
func (s State) SetCompactManifest(topic record.TopicID, manifest []ManifestEntry) State {
	return s.setSummary(Summary{Shard: epoch.GetRootShard(topic), Manifest: manifest, Tree: buildShardTree(manifest)})
}

// SetManifestUnder sets the manifest in the format of the cohorts that header creates.
func (s State) SetManifestUnder(header *epoch.Header, topic record.TopicID, manifest []ManifestEntry) State {
	if header.HasVersion4() {
		return s.SetCompactManifest(topic, manifest)
	}
	return s.SetManifest(topic, manifest)
}

func (s State) setSummary(summary Summary) State {
	changes := merkle.Changes[indexItem]{}
	putItem(changes, indexItem{summary: summary})
	return s.update(changes)
}

func (i indexItem) applyChanges(changes merkle.Changes[Entry]) indexItem {
	shard := Shard{i.shard.Update(changes)}
	tagRoot := shard.updateTagRoot(i.shard, i.summary.TagRoot)
	return indexItem{Summary{Shard: i.summary.Shard, Root: shard.Root(), Count: shard.Weight(), TagRoot: tagRoot}, shard}
}

func putItem(changes merkle.Changes[indexItem], item indexItem) {
	commitment := item.summary.commit()
	changes[commitment.Key] = nil
	if !item.summary.isEmpty() {
		changes.Put(&merkle.Leaf[indexItem]{Commitment: commitment, Validity: item.shard.Validity(), Value: item})
	}
}

// Equals reports whether e and other have the same record and the same ticket.
func (e Entry) Equals(other Entry) bool {
	return bytes.Equal(e.Record.Bytes(), other.Record.Bytes()) && bytes.Equal(e.Ticket, other.Ticket)
}
