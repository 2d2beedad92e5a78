package snapshot

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
)

// untaggedSummary encodes a Summary whose tag roots are all zero. It is also the format of version 1.
type untaggedSummary Summary

// taggedSummary adds the tag root of the summary, followed by that of each manifest entry.
type taggedSummary struct {
	_        struct{} `cbor:",toarray"`
	Summary  untaggedSummary
	TagRoots []merkle.Hash
}

// taggedSummaryHead starts a CBOR array of two elements.
const taggedSummaryHead = 0x82

// MarshalCBOR implements cbor.Marshaler.
func (s Summary) MarshalCBOR() ([]byte, error) {
	hasTags := func(entry ManifestEntry) bool { return entry.TagRoot != merkle.Hash{} }
	if s.TagRoot == (merkle.Hash{}) && !slices.ContainsFunc(s.Manifest, hasTags) {
		return codec.Encode(untaggedSummary(s)), nil
	}
	tagged := taggedSummary{Summary: untaggedSummary(s), TagRoots: []merkle.Hash{s.TagRoot}}
	for i := range s.Manifest {
		tagged.TagRoots = append(tagged.TagRoots, s.Manifest[i].TagRoot)
	}
	return codec.Encode(tagged), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Summary) UnmarshalCBOR(data []byte) error {
	*s = Summary{}
	if len(data) == 0 || data[0] != taggedSummaryHead {
		return codec.Decode(data, (*untaggedSummary)(s))
	}
	var tagged taggedSummary
	if err := codec.Decode(data, &tagged); err != nil {
		return err
	}
	if len(tagged.TagRoots) != 1+len(tagged.Summary.Manifest) {
		return fmt.Errorf("%w: tagRootCount=%d, manifestLength=%d", codec.ErrMalformed, len(tagged.TagRoots), len(tagged.Summary.Manifest))
	}
	*s = Summary(tagged.Summary)
	s.TagRoot = tagged.TagRoots[0]
	for i := range s.Manifest {
		s.Manifest[i].TagRoot = tagged.TagRoots[1+i]
	}
	return nil
}
