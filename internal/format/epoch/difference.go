package epoch

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
)

// HeaderDifference turns any header of the generations FirstBase to LastBase into that of Generation.
type HeaderDifference struct {
	_                   struct{} `cbor:",toarray"`
	Generation          uint64
	FirstBase, LastBase uint64
	// CohortCount and StripeSetCount are the lengths of Header.Cohorts and Header.TopicStripes.
	CohortCount, StripeSetCount uint16
	// Sections starts with the remainder.
	Sections []Section
	// Replacements is empty if every base has the same chain.
	Replacements []Replacement
	Signatures   []AuthoritySignature
}

// ComputeDifference returns what a holder of any of bases lacks of s, whose header must have sections.
// bases must not be empty, and must hold consecutive generations in ascending order.
func (s *SignedHeader) ComputeDifference(bases ...*Header) *HeaderDifference {
	h := &s.Header
	difference := &HeaderDifference{
		Generation: h.Generation, FirstBase: bases[0].Generation, LastBase: bases[len(bases)-1].Generation,
		CohortCount: uint16(len(h.Cohorts)), StripeSetCount: uint16(len(h.TopicStripes)), Sections: h.listSections(bases...), Signatures: s.Signatures,
	}
	if slices.ContainsFunc(bases, func(base *Header) bool { return !ExtendsChain(base.Replacements, h.Replacements) }) {
		difference.Replacements = h.Replacements
	}
	return difference
}

// HasBase reports whether d applies to the header of generation.
func (d *HeaderDifference) HasBase(generation uint64) bool {
	return d.FirstBase <= generation && generation <= d.LastBase
}

// Apply returns the header that d makes of base. It is unverified, and shares its unchanged fields with base.
func (d *HeaderDifference) Apply(base *Header) (*SignedHeader, error) {
	maxSectionCount := int(d.CohortCount) + int(d.StripeSetCount) + len(fieldSections) + 2
	// Every element that base lacks has a section, so a short difference cannot make its receiver hash a large header.
	minSectionCount := 1 + max(int(d.CohortCount)-len(base.Cohorts), 0) + max(int(d.StripeSetCount)-len(base.TopicStripes), 0)
	if d.CohortCount > MaxCohortCount || d.StripeSetCount > MaxSplitCount || len(d.Sections) < minSectionCount || len(d.Sections) > maxSectionCount {
		return nil, fmt.Errorf("%w: header difference has cohortCount=%d, stripeSetCount=%d, sectionCount=%d",
			codec.ErrMalformed, d.CohortCount, d.StripeSetCount, len(d.Sections))
	}
	signed := &SignedHeader{Signatures: d.Signatures}
	h := &signed.Header
	if err := decodeSection(&d.Sections[0], (*headerFields)(h)); err != nil {
		return nil, err
	}
	if !h.HasSections || h.Generation != d.Generation {
		return nil, fmt.Errorf("%w: header difference of generation=%d yields generation=%d, hasSections=%t", codec.ErrMalformed, d.Generation, h.Generation, h.HasSections)
	}
	for _, field := range fieldSections {
		field.copyField(h, base)
	}
	if _, decisions := base.splitExtensions(); len(h.Extensions) > 0 { // A header without a link has no decisions.
		h.Extensions = slices.Concat(h.Extensions, decisions)
	}
	h.Cohorts, h.TopicStripes = copyResized(base.Cohorts, d.CohortCount), copyResized(base.TopicStripes, d.StripeSetCount)
	if h.Replacements = d.Replacements; len(d.Replacements) == 0 {
		h.Replacements = base.Replacements
	}
	for i := 1; i < len(d.Sections); i++ {
		if err := h.applySection(&d.Sections[i]); err != nil {
			return nil, err
		}
	}
	return signed, h.validateEncoding()
}

func copyResized[Element any](elements []Element, length uint16) []Element {
	if length == 0 {
		return nil
	}
	resized := make([]Element, length)
	copy(resized, elements)
	return resized
}
