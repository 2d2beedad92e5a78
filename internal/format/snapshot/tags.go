package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/merkle"
)

// TagIndex maps each tag to the ascending ranks of a shard's live records that have it. A renewal
// changes no rank, so it leaves the index as it is. The zero value has no tags.
type TagIndex struct{ tree merkle.Tree[[]uint32] }

// BuildTagIndex returns the index of s, in time linear in its records and their tags.
func (s Shard) BuildTagIndex() TagIndex {
	ranksByTag := map[string][]uint32{}
	var rank uint32
	for leaf := range s.All() {
		for _, tag := range listLiveTags(leaf) {
			ranksByTag[tag] = append(ranksByTag[tag], rank)
		}
		rank += leaf.Weight
	}
	changes := make(merkle.Changes[[]uint32], len(ranksByTag))
	for tag, ranks := range ranksByTag {
		ranks = slices.Compact(ranks)
		changes.Put(&merkle.Leaf[[]uint32]{Commitment: commitTag(tag, ranks), Value: ranks})
	}
	return TagIndex{merkle.Tree[[]uint32]{}.Update(changes)}
}

// updateTagRoot returns the root of the tag index of s, given that of an earlier version.
func (s Shard) updateTagRoot(base Shard, baseRoot merkle.Hash) merkle.Hash {
	for before, after := range s.Diff(base.Tree) {
		shiftsTaggedRanks := baseRoot != merkle.Hash{} && isLiveLeaf(before) != isLiveLeaf(after)
		if shiftsTaggedRanks || !slices.Equal(listLiveTags(before), listLiveTags(after)) {
			return s.BuildTagIndex().Root()
		}
	}
	return baseRoot
}

func isLiveLeaf(leaf *merkle.Leaf[Entry]) bool { return leaf != nil && leaf.Weight > 0 }

func listLiveTags(leaf *merkle.Leaf[Entry]) []string {
	if !isLiveLeaf(leaf) {
		return nil
	}
	return leaf.Value.Record.Tags()
}

func commitTag(tag string, ranks []uint32) merkle.Commitment {
	encoded := make([]byte, 0, 4*len(ranks))
	for _, rank := range ranks {
		encoded = binary.BigEndian.AppendUint32(encoded, rank)
	}
	return merkle.Commitment{Key: sha256.Sum256([]byte("cohortnet/tag/1" + tag)), Digest: sha256.Sum256(encoded)}
}

// Root returns the hash that a Summary commits to. It is zero if no live record has a tag.
func (t TagIndex) Root() merkle.Hash { return t.tree.Root() }

// TagProof shows exactly which ranks of a shard have one tag.
type TagProof struct {
	_     struct{}           `cbor:",toarray"`
	Ranks certificate.Bitmap // empty in an absence proof
	Path  []byte
}

// ProveTag returns the proof for tag.
func (t TagIndex) ProveTag(tag string) (proof TagProof) {
	leaf, path := t.tree.ProveKey(commitTag(tag, nil).Key)
	proof.Path = path
	if leaf != nil {
		proof.Ranks = certificate.NewBitmap(int(slices.Max(leaf.Value)) + 1)
		for _, rank := range leaf.Value {
			proof.Ranks.Add(int(rank))
		}
	}
	return proof
}

// Verify checks p for tag against the shard that entry describes.
func (p *TagProof) Verify(entry *ManifestEntry, tag string) error {
	if len(p.Ranks) > (int(entry.Count)+7)/8 {
		return fmt.Errorf("%w: tag bitmap has %d bytes for count=%d", ErrInvalid, len(p.Ranks), entry.Count)
	}
	var ranks []uint32
	for rank := range 8 * len(p.Ranks) {
		if p.Ranks.Contains(rank) {
			ranks = append(ranks, uint32(rank))
		}
	}
	leaf := commitTag(tag, ranks)
	if len(ranks) == 0 {
		return merkle.VerifyAbsence(entry.TagRoot, leaf.Key, p.Path)
	}
	return merkle.VerifyInclusion(entry.TagRoot, leaf, p.Path)
}

// TagRanks holds the proof of Tag for each shard of a snapshot. A proof without a Path says nothing.
type TagRanks struct {
	_      struct{} `cbor:",toarray"`
	Tag    string
	Shards []TagProof
}

// Verify checks r against the snapshot's entries.
func (r *TagRanks) Verify(entries []ManifestEntry) error {
	if len(r.Shards) != len(entries) {
		return fmt.Errorf("%w: tag proofCount=%d, shardCount=%d", ErrInvalid, len(r.Shards), len(entries))
	}
	for i, proof := range r.Shards {
		if len(proof.Path) == 0 {
			continue
		}
		if err := proof.Verify(&entries[i], r.Tag); err != nil {
			return err
		}
	}
	return nil
}

// HasTag reports whether the record at rank of shard has the tag, and whether r covers that shard.
func (r *TagRanks) HasTag(shard, rank int) (hasTag, isProven bool) {
	return r.Shards[shard].Ranks.Contains(rank), len(r.Shards[shard].Path) > 0
}
