package snapshot

import (
	"fmt"
	"math"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
)

// basicSummary encodes a Summary without tag roots and gaps. It is also the format of version 1.
type basicSummary Summary

// extendedSummary adds the tag root of the summary, followed by that of each manifest entry, and the
// indexes of the entries that have a gap.
type extendedSummary struct {
	_          struct{} `cbor:",toarray"`
	Summary    basicSummary
	TagRoots   []merkle.Hash
	GapIndexes []uint16
}

// The length of its CBOR array identifies an encoding. A summary with a ShardTree is
// [topic, prefix, shard table, whether the hashes follow, the hashes or the tree's root].
const extendedSummaryFieldCount, compactSummaryFieldCount = 3, 5

// MarshalCBOR implements cbor.Marshaler.
func (s Summary) MarshalCBOR() ([]byte, error) {
	if s.Tree != nil {
		return s.encodeCompact(), nil
	}
	needsExtension := func(entry ManifestEntry) bool { return entry.HasGap || entry.TagRoot != merkle.Hash{} }
	if s.TagRoot == (merkle.Hash{}) && !slices.ContainsFunc(s.Manifest, needsExtension) {
		return codec.Encode(basicSummary(s)), nil
	}
	extended := extendedSummary{Summary: basicSummary(s), TagRoots: []merkle.Hash{s.TagRoot}}
	for i := range s.Manifest {
		extended.TagRoots = append(extended.TagRoots, s.Manifest[i].TagRoot)
		if s.Manifest[i].HasGap {
			extended.GapIndexes = append(extended.GapIndexes, uint16(i))
		}
	}
	return codec.Encode(extended), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Summary) UnmarshalCBOR(data []byte) error {
	*s = Summary{}
	if codec.IsArrayOf(data, compactSummaryFieldCount) {
		return s.decodeCompact(data)
	}
	if !codec.IsArrayOf(data, extendedSummaryFieldCount) {
		return codec.Decode(data, (*basicSummary)(s))
	}
	var extended extendedSummary
	if err := codec.Decode(data, &extended); err != nil {
		return err
	}
	if len(extended.TagRoots) != 1+len(extended.Summary.Manifest) {
		return fmt.Errorf("%w: tagRootCount=%d, manifestLength=%d", codec.ErrMalformed, len(extended.TagRoots), len(extended.Summary.Manifest))
	}
	*s = Summary(extended.Summary)
	s.TagRoot = extended.TagRoots[0]
	for i := range s.Manifest {
		s.Manifest[i].TagRoot = extended.TagRoots[1+i]
	}
	for _, index := range extended.GapIndexes {
		if int(index) >= len(s.Manifest) {
			return fmt.Errorf("%w: gapIndex=%d, manifestLength=%d", codec.ErrMalformed, index, len(s.Manifest))
		}
		s.Manifest[index].HasGap = true
	}
	return nil
}

func (s *Summary) encodeCompact() []byte {
	const maxOverhead = 48
	table, hashes := encodeShardTable(s.Manifest), s.Tree.root[:]
	if s.Tree.HasHashes() {
		hashes = encodeHashes(s.Manifest)
	}
	w := make(codec.Writer, 0, maxOverhead+len(table)+len(hashes)).AppendArray(compactSummaryFieldCount)
	return w.AppendBytes(s.Shard.Topic[:]).AppendUint(uint64(s.Shard.Prefix)).AppendBytes(table).AppendBool(s.Tree.HasHashes()).AppendBytes(hashes)
}

func (s *Summary) decodeCompact(data []byte) (err error) {
	r := codec.NewReader(data)
	r.ReadArray(compactSummaryFieldCount)
	r.CopyBytes(s.Shard.Topic[:])
	s.Shard.Prefix = epoch.Prefix(r.ReadUint(math.MaxUint16))
	table, hasHashes, hashes := r.ViewBytes(), r.ReadBool(), r.ViewBytes()
	if err := r.Finish(); err != nil {
		return err
	}
	switch s.Manifest, err = decodeShardTable(table); {
	case err != nil:
	case hasHashes:
		s.Tree, err = decodeShardTree(s.Manifest, hashes)
	case len(hashes) == len(merkle.Hash{}):
		s.Tree = &ShardTree{root: merkle.Hash(hashes), shards: s.Manifest}
	default:
		err = fmt.Errorf("%w: the shard tree's root has %d bytes", codec.ErrMalformed, len(hashes))
	}
	return err
}
