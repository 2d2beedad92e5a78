package snapshot

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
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

// extendedSummaryHead starts a CBOR array of three elements.
const extendedSummaryHead = 0x83

// MarshalCBOR implements cbor.Marshaler.
func (s Summary) MarshalCBOR() ([]byte, error) {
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
	if len(data) == 0 || data[0] != extendedSummaryHead {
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
