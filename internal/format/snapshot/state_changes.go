package snapshot

import (
	"fmt"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// A replica of a cohort holds its whole index, but only the records of unsplit topics. Its State has an opaque
// element, without Summary fields or records, for every other shard. See spec/shared-stripes.md.

// summaryChangeLength is the approximate size in bytes of a SummaryChange without TagRoot and Page.
const summaryChangeLength = 82

// CertifiedState is a State with its certificate.
type CertifiedState struct {
	Certificate *Certificate
	State       State
}

// SummaryChange inserts, replaces or removes one element of a cohort's index.
type SummaryChange struct {
	_     struct{} `cbor:",toarray"`
	Shard epoch.ShardID
	// Hash is Summary.Root for an unsplit topic, and otherwise the digest of the Summary. It is zero for a removal.
	Hash  merkle.Hash
	Count uint32
	// TagRoot is nil if it is that of the base, or Shard is not an unsplit topic.
	TagRoot *merkle.Hash
	// Page, if not nil, is the whole delta of an unsplit topic's records.
	Page *DeltaPage
}

// ComputeLength returns the approximate size of the encoded change, in bytes.
func (c *SummaryChange) ComputeLength() int {
	const pageOverhead = 8
	length := summaryChangeLength
	if c.TagRoot != nil {
		length += len(c.TagRoot)
	}
	if c.Page != nil {
		length += pageOverhead + c.Page.ComputeLength()
	}
	return length
}

func isUnsplitTopic(layout *epoch.Layout, id epoch.ShardID) bool {
	return id.Prefix == epoch.RootPrefix && layout.IsLeaf(id)
}

// hasRecords reports whether the records of i are those of its summary.
func (i *indexItem) hasRecords() bool { return i.shard.Root() == i.summary.Root }

// HasRecords reports whether s holds the records of the leaf shard with id. Only a replica can lack them.
func (s State) HasRecords(id epoch.ShardID) bool { return new(s.getItem(id)).hasRecords() }

// ComputeChanges returns the changes from base to s, a state under layout, and their length in bytes. They include each
// unsplit topic's delta if both states hold its records, as long as the deltas together fit maxPagesLength bytes.
func (s State) ComputeChanges(base State, layout *epoch.Layout, maxPagesLength int) (changes []SummaryChange, length int) {
	for before, after := range s.index.Diff(base.index) {
		var previous indexItem
		if before != nil {
			previous = before.Value
		}
		change := SummaryChange{Shard: previous.summary.Shard}
		if after != nil {
			change = SummaryChange{Shard: after.Value.summary.Shard, Hash: after.Digest, Count: after.Weight}
		}
		if after != nil && isUnsplitTopic(layout, change.Shard) {
			item := &after.Value
			if change.Hash = item.summary.Root; item.summary.TagRoot != previous.summary.TagRoot {
				change.TagRoot = &item.summary.TagRoot
			}
			if maxPagesLength > 0 && item.hasRecords() && previous.hasRecords() {
				page := item.shard.ComputeDeltaPage(previous.shard, merkle.Key{})
				if maxPagesLength -= page.ComputeLength(); maxPagesLength >= 0 && page.Next == nil {
					change.Page = page
				}
			}
		}
		changes, length = append(changes, change), length+change.ComputeLength()
	}
	return changes, length
}

// ApplyChanges returns the replica's state s with changes applied, under layout. The caller compares the result with a
// certified root. loadRecords returns the records of a changed unsplit topic, which are dropped unless their root is change.Hash.
func (s State) ApplyChanges(layout *epoch.Layout, changes []SummaryChange, loadRecords func(change *SummaryChange) Shard) (State, error) {
	indexChanges := merkle.Changes[indexItem]{}
	for i := range changes {
		change := &changes[i]
		key, item := computeIndexKey(change.Shard), indexItem{summary: Summary{Shard: change.Shard}}
		if _, isRepeated := indexChanges[key]; isRepeated {
			return State{}, fmt.Errorf("%w: shard=%s changes twice", ErrInvalid, change.Shard)
		}
		switch {
		case change.Hash == merkle.Hash{}:
			indexChanges[key] = nil
		case isUnsplitTopic(layout, change.Shard):
			item.summary.Root, item.summary.Count, item.summary.TagRoot = change.Hash, change.Count, s.GetSummary(change.Shard).TagRoot
			if change.TagRoot != nil {
				item.summary.TagRoot = *change.TagRoot
			}
			if records := loadRecords(change); records.Root() == change.Hash {
				item.shard = records
			}
			putItem(indexChanges, item)
		default:
			indexChanges.Put(&merkle.Leaf[indexItem]{Commitment: merkle.Commitment{Key: key, Digest: change.Hash, Weight: change.Count}, Value: item})
		}
	}
	return State{index: s.index.Update(indexChanges)}, nil
}

// SetRecords returns the replica's state s with the records of the shard with id, or s itself unless its summary has their root.
func (s State) SetRecords(id epoch.ShardID, records Shard) State {
	item := s.getItem(id)
	if item.hasRecords() || item.summary.Root != records.Root() {
		return s
	}
	changes := merkle.Changes[indexItem]{}
	putItem(changes, indexItem{summary: item.summary, shard: records})
	return State{index: s.index.Update(changes)}
}
