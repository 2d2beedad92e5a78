package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// ManifestEntry describes one leaf shard as its own cohort certified it.
type ManifestEntry struct {
	_      struct{} `cbor:",toarray"`
	Prefix epoch.Prefix
	// Cohort certified the shard and serves it. Around a handover its generation can differ from
	// that of the manifest.
	Cohort    epoch.CohortID
	Root      merkle.Hash
	Count     uint32
	Timestamp int64
	// Incomplete is set unless the shard's checkpoint was complete.
	Incomplete bool
	// HasGap is Checkpoint.HasGap. Without a gap, even an incomplete shard holds every saved record.
	// The enclosing Summary encodes it.
	HasGap bool `cbor:"-"`
	// TagRoot is the root of the shard's TagIndex. The enclosing Summary encodes it.
	TagRoot merkle.Hash `cbor:"-"`
	// IsFlagged is set if signers flagged the checkpoint, and IsGapSettled if its gap is settled. Only a shard
	// table encodes them. Without one, a gap is never settled, and Incomplete alone may stand for the flag.
	IsFlagged, IsGapSettled bool `cbor:"-"`
	// HasDerivedKeys is set if the TagIndex has derived keys. Only a shard table encodes it.
	HasDerivedKeys bool `cbor:"-"`
}

// CountBucket returns Count rounded down to three significant bits, which is at most 20% lower.
// Buckets are stable figures for planning and display; sampling uses Count.
func (e *ManifestEntry) CountBucket() uint32 {
	shift := max(bits.Len32(e.Count)-3, 0)
	return e.Count >> shift << shift
}

// Summary is one element of a cohort's index: a leaf shard with its Root and live Count, or the
// root shard of a split topic with its Manifest.
type Summary struct {
	_        struct{} `cbor:",toarray"`
	Shard    epoch.ShardID
	Root     merkle.Hash
	Count    uint32
	Manifest []ManifestEntry
	// TagRoot is the root of a leaf shard's TagIndex. MarshalCBOR encodes it.
	TagRoot merkle.Hash `cbor:"-"`
	// Tree commits to the hashes of Manifest in protocol version 4, and is nil otherwise. Unless HasHashes
	// holds, each reported entry has a Root and a TagRoot that match no tree.
	Tree *ShardTree `cbor:"-"`
}

// HasHashes reports whether s includes the Root and TagRoot of its shards.
func (s *Summary) HasHashes() bool { return s.Tree == nil || s.Tree.HasHashes() }

func computeIndexKey(shard epoch.ShardID) merkle.Key {
	input := append(append(make([]byte, 0, sha256.BlockSize), "cohortnet/shard/1"...), shard.Topic[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint16(input, uint16(shard.Prefix)))
}

func (s *Summary) commit() merkle.Commitment {
	if s.Tree != nil {
		digest := codec.ComputeDigest("cohortnet/summary/2", &s.Shard, encodeShardTable(s.Manifest), s.Tree.root[:])
		return merkle.Commitment{Key: computeIndexKey(s.Shard), Digest: digest}
	}
	return merkle.Commitment{Key: computeIndexKey(s.Shard), Digest: codec.ComputeDigest("cohortnet/summary/1", s), Weight: s.Count}
}

// isEmpty reports whether the index omits s.
func (s *Summary) isEmpty() bool {
	return s.Root == merkle.Hash{} && s.TagRoot == merkle.Hash{} && s.Count == 0 && len(s.Manifest) == 0
}

// IndexProof proves one shard's summary under a certificate. A shard without records has a summary
// with a zero Root, and Path is then an absence proof.
type IndexProof struct {
	_           struct{} `cbor:",toarray"`
	Certificate Certificate
	Summary     Summary
	Path        []byte
}

// Verify checks that the cohort which owns shard under header certified p as a readable snapshot.
// Age and completeness are left to the caller; see ListEntries.
func (p *IndexProof) Verify(header *epoch.Header, cohort *epoch.Cohort, shard epoch.ShardID) error {
	if err := p.VerifyPath(header, shard); err != nil {
		return err
	}
	return p.Certificate.Verify(header, cohort)
}

// VerifyPath is the part of Verify that excludes Certificate.Verify.
func (p *IndexProof) VerifyPath(header *epoch.Header, shard epoch.ShardID) error {
	return p.verifyPath(shard, header.FindOwner(shard), header.Layout.IsLeaf(shard), header.Layout.IsSplit(shard))
}

// VerifyTopic is Verify for the root shard of topic. It fails unless view knows the entry of the topic's root cohort.
func (p *IndexProof) VerifyTopic(view *epoch.HeaderView, cohort *epoch.Cohort, topic record.TopicID) error {
	if err := p.VerifyTopicPath(view, topic); err != nil {
		return err
	}
	info, _ := view.FindCohortInfo(p.Certificate.Checkpoint.Cohort)
	claims, err := p.Certificate.buildClaims(view.Network, info, cohort)
	if err != nil {
		return err
	}
	return certificate.Verify(claims...)
}

// VerifyTopicPath is VerifyTopic without the signatures. Anyone can construct a proof that passes it.
func (p *IndexProof) VerifyTopicPath(view *epoch.HeaderView, topic record.TopicID) error {
	isSplit := view.IsSplit(topic)
	return p.verifyPath(epoch.GetRootShard(topic), view.FindRootCohort(topic), !isSplit, isSplit)
}

// verifyPath takes what the header states of shard.
func (p *IndexProof) verifyPath(shard epoch.ShardID, owner epoch.CohortID, isLeaf, isSplit bool) error {
	checkpoint := &p.Certificate.Checkpoint
	if p.Summary.Shard != shard || checkpoint.Cohort != owner || !checkpoint.IsReadable() {
		return fmt.Errorf("%w: proof has shard=%s, cohort=%s, kind=%d; expected shard=%s, cohort=%s",
			ErrInvalid, p.Summary.Shard, checkpoint.Cohort, checkpoint.Kind, shard, owner)
	}
	if checkpoint.Kind == KindManifest && len(p.Summary.Manifest) == 0 {
		return fmt.Errorf("%w: a manifest certificate does not prove the records of shard=%s", ErrInvalid, shard)
	}
	if err := p.Summary.validate(isLeaf, isSplit); err != nil {
		return err
	}
	root := checkpoint.Root
	if checkpoint.usesLeafIndex(shard) {
		root = checkpoint.LeafRoot
	}
	if p.Summary.isEmpty() {
		return merkle.VerifyAbsence(root, computeIndexKey(shard), p.Path)
	}
	return merkle.VerifyInclusion(root, p.Summary.commit(), p.Path)
}

// validate checks that s is a leaf, or a split topic's root with a complete manifest.
func (s *Summary) validate(isLeaf, isSplit bool) error {
	if len(s.Manifest) == 0 && isLeaf {
		return nil
	}
	prefixes := make([]epoch.Prefix, len(s.Manifest))
	for i := range s.Manifest {
		prefixes[i] = s.Manifest[i].Prefix
	}
	if s.Shard.Prefix != epoch.RootPrefix || !isSplit || !epoch.IsCover(prefixes) || s.Root != (merkle.Hash{}) {
		return fmt.Errorf("%w: shard=%s is neither a leaf nor a split root whose manifest covers the topic", ErrInvalid, s.Shard)
	}
	return nil
}

// ListEntries returns the leaf shards that a verified proof describes, in position order: the
// manifest, or the proven shard itself. An entry yields complete results if it is not Incomplete
// and its Timestamp is at most epoch.MaxSnapshotAge old.
func (p *IndexProof) ListEntries() []ManifestEntry {
	if len(p.Summary.Manifest) > 0 {
		return p.Summary.Manifest
	}
	checkpoint := &p.Certificate.Checkpoint
	return []ManifestEntry{{
		Prefix:     p.Summary.Shard.Prefix,
		Cohort:     checkpoint.Cohort,
		Root:       p.Summary.Root,
		TagRoot:    p.Summary.TagRoot,
		Count:      p.Summary.Count,
		Timestamp:  checkpoint.Timestamp,
		Incomplete: !p.Certificate.IsComplete(),
		HasGap:     checkpoint.HasGap,

		IsFlagged:    p.Certificate.IsFlagged(),
		IsGapSettled: checkpoint.GetGapState() == GapSettled,
	}}
}

// OmitHashes returns p as seekers receive it: if it has a shard tree, with only the root of that.
func (p *IndexProof) OmitHashes() *IndexProof {
	if p == nil || p.Summary.Tree == nil {
		return p
	}
	omitted := *p
	omitted.Summary.Tree = &ShardTree{root: p.Summary.Tree.root, shards: p.Summary.Manifest}
	return &omitted
}

// AttachHashes returns p, which must have a shard tree, with the result of ShardTree.EncodeHashes.
func (p *IndexProof) AttachHashes(hashes []byte) (*IndexProof, error) {
	tree, err := decodeShardTree(slices.Clone(p.Summary.Manifest), hashes)
	if err != nil {
		return nil, err
	}
	if tree.root != p.Summary.Tree.root {
		return nil, fmt.Errorf("%w: shard hashes do not lead to treeRoot=%x", ErrInvalid, p.Summary.Tree.root[:8])
	}
	attached := *p
	attached.Summary.Manifest, attached.Summary.Tree = tree.shards, tree
	return &attached, nil
}

// EstimateIndexProofLength returns the typical size in bytes of the pinned proof of a topic with shardCount shards.
func EstimateIndexProofLength(shardCount int, hasVersion4 bool) int {
	const fixedLength, entryLength = 600, 56
	if hasVersion4 && shardCount > 1 {
		return fixedLength + entryLength + typicalRowLength*shardCount
	}
	return fixedLength + entryLength*shardCount
}

// IsComplete reports whether every shard that p describes yields complete results at now.
func (p *IndexProof) IsComplete(now int64) bool {
	return RateEntries(p.ListEntries(), now).UsableFraction == 1
}

// GetLatestTimestamp returns the latest timestamp of p's certificate and of the shards in its manifest.
func (p *IndexProof) GetLatestTimestamp() int64 {
	latest := p.Certificate.Checkpoint.Timestamp
	for i := range p.Summary.Manifest {
		latest = max(latest, p.Summary.Manifest[i].Timestamp)
	}
	return latest
}

// IsFromFuture reports whether p or one of its shards is further ahead of now than honest clocks can differ. IsComplete
// holds for such a shard until after its timestamp, although it lacks every write that is saved meanwhile.
func (p *IndexProof) IsFromFuture(now int64) bool {
	return p.GetLatestTimestamp() > now+2*epoch.ClockAllowance
}
