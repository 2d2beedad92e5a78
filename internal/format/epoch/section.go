package epoch

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"reflect"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// SectionKind is the first four bits of a section's key. The kinds that no lookup reads have the first bit set,
// so a HeaderProof replaces all of them with one hash.
type SectionKind uint8

// See spec/headers.md.
const (
	sectionCohort        SectionKind = 0
	sectionTopicStripes  SectionKind = 2
	sectionParameters    SectionKind = 4
	sectionRoots         SectionKind = 5
	sectionRegions       SectionKind = 6
	sectionSharedStripes SectionKind = 7
	sectionRemainder     SectionKind = 8
	sectionLayout        SectionKind = 9
	sectionTicketSigners SectionKind = 10
	sectionBans          SectionKind = 11
	sectionDecisions     SectionKind = 12
	sectionRosterSample  SectionKind = 13
)

// SectionID names a section within one header. Index is 0 except for an element of Header.Cohorts or Header.TopicStripes.
type SectionID struct {
	Kind  SectionKind
	Index uint16
}

// getKey reverses the bits of the index, so that any number of sections forms a balanced trie. The key
// ends with the whole kind, because a received one can exceed four bits.
func (id SectionID) getKey() (key merkle.Key) {
	binary.BigEndian.PutUint32(key[:], uint32(id.Kind)<<28|uint32(bits.Reverse16(id.Index))<<12|uint32(id.Kind))
	return key
}

// Section is a separately provable part of a header.
type Section struct {
	_ struct{} `cbor:",toarray"`
	SectionID
	Content []byte
}

func (s *Section) computeDigest() merkle.Hash {
	return codec.ComputeDigest("cohortnet/section/1", s.Content)
}

// sectionContent gives an empty and a nil value one encoding, because the whole header may omit either.
type sectionContent[Value any] struct {
	Value Value `cbor:"1,keyasint,omitempty"`
}

func newSection[Value any](kind SectionKind, index int, value Value) Section {
	return Section{SectionID: SectionID{kind, uint16(index)}, Content: codec.Encode(sectionContent[Value]{value})}
}

func decodeSection[Value any](section *Section, target *Value) error {
	var decoded sectionContent[Value]
	if err := codec.Decode(section.Content, &decoded); err != nil {
		return fmt.Errorf("decode section: kind=%d, index=%d: %w", section.Kind, section.Index, err)
	}
	*target = decoded.Value
	return nil
}

// fieldSection stores one field of Header in a section of its own.
type fieldSection struct {
	kind      SectionKind
	encode    func(*Header) Section
	decode    func(*Section, *Header) error
	isEqual   func(a, b *Header) bool
	copyField func(target, source *Header)
}

func newFieldSection[Value any](kind SectionKind, getField func(*Header) *Value) fieldSection {
	return fieldSection{
		kind:      kind,
		encode:    func(h *Header) Section { return newSection(kind, 0, *getField(h)) },
		decode:    func(section *Section, h *Header) error { return decodeSection(section, getField(h)) },
		isEqual:   func(a, b *Header) bool { return reflect.DeepEqual(getField(a), getField(b)) },
		copyField: func(target, source *Header) { *getField(target) = *getField(source) },
	}
}

// fieldSections lists the fields that are large or that lookups read. Every field that has no section is
// part of the remainder, so the digest covers a new field without a change here.
var fieldSections = []fieldSection{
	newFieldSection(sectionParameters, func(h *Header) *Parameters { return &h.Parameters }),
	newFieldSection(sectionRegions, func(h *Header) *[]Region { return &h.Regions }),
	newFieldSection(sectionSharedStripes, func(h *Header) **StripeSet { return &h.SharedStripes }),
	newFieldSection(sectionLayout, func(h *Header) *Layout { return &h.Layout }),
	newFieldSection(sectionTicketSigners, func(h *Header) *[]record.PublicKey { return &h.TicketSigners }),
	newFieldSection(sectionBans, func(h *Header) *[]uint64 { return &h.BannedKeys }),
	newFieldSection(sectionRosterSample, func(h *Header) **RosterSample { return &h.Sample }),
}

// splitExtensions separates the link, which changes with every header, from the decisions and later extensions.
func (h *Header) splitExtensions() (link, others codec.Extensions) {
	linkCount := min(len(h.Extensions), 1)
	return h.Extensions[:linkCount], h.Extensions[linkCount:]
}

// encodeRemainder returns the fields that no other section holds, except Replacements, whose signatures can vary.
func (h *Header) encodeRemainder() Section {
	remainder := *h
	remainder.Cohorts, remainder.TopicStripes, remainder.Replacements = nil, nil, nil
	remainder.Extensions, _ = h.splitExtensions()
	for _, field := range fieldSections {
		field.copyField(&remainder, &Header{})
	}
	return newSection(sectionRemainder, 0, headerFields(remainder))
}

// listSections returns the sections of h that at least one of bases lacks, or all of them if there is no base.
// Together with Replacements they determine h.
func (h *Header) listSections(bases ...*Header) []Section {
	isChanged := func(isEqual func(base *Header) bool) bool {
		return len(bases) == 0 || slices.ContainsFunc(bases, func(base *Header) bool { return !isEqual(base) })
	}
	sections := []Section{h.encodeRemainder()}
	for _, field := range fieldSections {
		if isChanged(func(base *Header) bool { return field.isEqual(base, h) }) {
			sections = append(sections, field.encode(h))
		}
	}
	_, decisions := h.splitExtensions()
	if isChanged(func(base *Header) bool {
		_, baseDecisions := base.splitExtensions()
		return slices.EqualFunc(baseDecisions, decisions, bytes.Equal)
	}) {
		sections = append(sections, newSection(sectionDecisions, 0, decisions))
	}
	for index := range h.Cohorts {
		if isChanged(func(base *Header) bool { return index < len(base.Cohorts) && base.Cohorts[index] == h.Cohorts[index] }) {
			sections = append(sections, newSection(sectionCohort, index, &h.Cohorts[index]))
		}
	}
	for index := range h.TopicStripes {
		if isChanged(func(base *Header) bool {
			return index < len(base.TopicStripes) && reflect.DeepEqual(&base.TopicStripes[index], &h.TopicStripes[index])
		}) {
			sections = append(sections, newSection(sectionTopicStripes, index, &h.TopicStripes[index]))
		}
	}
	return sections
}

// applySection replaces the part of h that section holds. h must own the memory of Cohorts and TopicStripes.
func (h *Header) applySection(section *Section) error {
	index := int(section.Index)
	switch {
	case section.Kind == sectionCohort && index < len(h.Cohorts):
		return decodeSection(section, &h.Cohorts[index])
	case section.Kind == sectionTopicStripes && index < len(h.TopicStripes):
		return decodeSection(section, &h.TopicStripes[index])
	case section.Kind == sectionDecisions:
		var decisions codec.Extensions
		err := decodeSection(section, &decisions)
		link, _ := h.splitExtensions()
		h.Extensions = slices.Concat(link, decisions)
		return err
	}
	for _, field := range fieldSections {
		if field.kind == section.Kind {
			return field.decode(section, h)
		}
	}
	return fmt.Errorf("%w: unexpected section: kind=%d, index=%d", codec.ErrMalformed, section.Kind, section.Index)
}

// sectionTree is the trie of a header's sections, each of weight 1.
type sectionTree = merkle.Tree[Section]

// buildSectionTree adds the section of the topics' roots, which is derived from other fields.
func (h *Header) buildSectionTree() sectionTree {
	sections := append(h.listSections(), newSection(sectionRoots, 0, h.describeRoots()))
	leaves, changes := make([]merkle.Leaf[Section], len(sections)), make(merkle.Changes[Section], len(sections))
	for i, section := range sections {
		leaves[i].Commitment, leaves[i].Value = merkle.Commitment{Key: section.getKey(), Digest: section.computeDigest(), Weight: 1}, section
		changes.Put(&leaves[i])
	}
	return sectionTree{}.Update(changes)
}
