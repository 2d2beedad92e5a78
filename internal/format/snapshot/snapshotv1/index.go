package snapshotv1

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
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
}

// Summary is one element of a cohort's index: a leaf shard with its Root and live Count, or the
// root shard of a split topic with its Manifest.
type Summary struct {
	_        struct{} `cbor:",toarray"`
	Shard    epoch.ShardID
	Root     merkle.Hash
	Count    uint32
	Manifest []ManifestEntry
}

func computeIndexKey(shard epoch.ShardID) merkle.Key {
	input := append(append(make([]byte, 0, sha256.BlockSize), "cohortnet/shard/1"...), shard.Topic[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint16(input, uint16(shard.Prefix)))
}

func (s *Summary) commit() merkle.Commitment {
	return merkle.Commitment{Key: computeIndexKey(s.Shard), Digest: codec.ComputeDigest("cohortnet/summary/1", s), Weight: s.Count}
}

// isEmpty reports whether the index omits s.
func (s *Summary) isEmpty() bool {
	return s.Root == merkle.Hash{} && s.Count == 0 && len(s.Manifest) == 0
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
	checkpoint, layout := &p.Certificate.Checkpoint, &header.Layout
	owner := epoch.CohortID{Generation: header.Generation, Index: layout.FindCohort(shard)}
	if p.Summary.Shard != shard || checkpoint.Cohort != owner || checkpoint.Sealed {
		return fmt.Errorf("%w: proof has shard=%s, cohort=%s, sealed=%t; expected shard=%s, cohort=%s",
			ErrInvalid, p.Summary.Shard, checkpoint.Cohort, checkpoint.Sealed, shard, owner)
	}
	if err := p.Summary.validate(layout); err != nil {
		return err
	}
	if p.Summary.isEmpty() {
		return merkle.VerifyAbsence(checkpoint.Root, computeIndexKey(shard), p.Path)
	}
	return merkle.VerifyInclusion(checkpoint.Root, p.Summary.commit(), p.Path)
}

// validate checks that s is a leaf of layout, or a split topic's root with a complete manifest.
func (s *Summary) validate(layout *epoch.Layout) error {
	if len(s.Manifest) == 0 && layout.IsLeaf(s.Shard) {
		return nil
	}
	prefixes := make([]epoch.Prefix, len(s.Manifest))
	for i := range s.Manifest {
		prefixes[i] = s.Manifest[i].Prefix
	}
	if s.Shard.Prefix != epoch.RootPrefix || !layout.IsSplit(s.Shard) || !epoch.IsCover(prefixes) || s.Root != (merkle.Hash{}) {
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
		Count:      p.Summary.Count,
		Timestamp:  checkpoint.Timestamp,
		Incomplete: !checkpoint.IsComplete(),
	}}
}
