package epoch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

const (
	// maxKnownStripeSetCount bounds the topics whose replica lists a client keeps proven.
	maxKnownStripeSetCount = 8
	// maxProvenSectionCount covers the required sections, the known stripe sets, and two sections of one topic.
	maxProvenSectionCount = len(requiredSections) + maxKnownStripeSetCount + 2
)

// requiredSections are part of every HeaderProof.
var requiredSections = [...]SectionKind{sectionParameters, sectionRoots, sectionRegions, sectionSharedStripes}

// ErrMissingBase reports a proof or a difference that omits something which its receiver does not hold.
// An honest sender causes it if the receiver has evicted a header since its request.
var ErrMissingBase = errors.New("the header refers to one that is not cached")

// Fingerprint is the start of a digest. It only selects what to send; the receiver verifies the whole digest.
type Fingerprint uint64

// GetFingerprint abbreviates digest.
func GetFingerprint(digest merkle.Hash) Fingerprint {
	return Fingerprint(binary.BigEndian.Uint64(digest[:]))
}

// KnownSection names a section that a client holds. Later proofs cover it, without its content while that is unchanged.
type KnownSection struct {
	_ struct{} `cbor:",toarray"`
	SectionID
	Fingerprint Fingerprint
}

// ProvenSection has either Content, or the Fingerprint of a KnownSection.
type ProvenSection struct {
	_ struct{} `cbor:",toarray"`
	Section
	Fingerprint Fingerprint
	Rank        uint32
}

// HeaderProof is the part of a header that the lookups of one topic need.
type HeaderProof struct {
	_          struct{} `cbor:",toarray"`
	Core       HeaderCore
	Signatures []AuthoritySignature
	// Replacements is empty if the receiver has the chain of Core.ChainDigest.
	Replacements []Replacement
	// Sections is in rank order, and Path proves it under Core.SectionRoot.
	Sections []ProvenSection
	Path     []byte
}

// HeaderProver creates the proofs of one header with sections. It is safe for concurrent use.
type HeaderProver struct {
	view  *HeaderView
	core  HeaderCore
	tree  sectionTree
	ranks map[SectionID]uint32
}

// NewHeaderProver takes O(n) hashes for n sections. view must be whole, and its header must have sections.
func NewHeaderProver(view *HeaderView) *HeaderProver {
	header := &view.whole.Header
	p := &HeaderProver{view: view, tree: header.buildSectionTree(), ranks: map[SectionID]uint32{}}
	p.core = header.buildCore(p.tree.Root())
	for leaf := range p.tree.All() {
		p.ranks[leaf.Value.SectionID] = uint32(len(p.ranks))
	}
	return p
}

// BuildProof proves the required sections, those of known and, unless topic is nil, its root cohort and its stripes.
// knownChain is the ComputeChainDigest of the client's replacements.
func (p *HeaderProver) BuildProof(topic *record.TopicID, known []KnownSection, knownChain []byte) *HeaderProof {
	known = known[:min(len(known), len(requiredSections)+maxKnownStripeSetCount)]
	var ranks []uint32
	addSection := func(kind SectionKind, index int) {
		if rank, found := p.ranks[SectionID{kind, uint16(index)}]; found {
			ranks = append(ranks, rank)
		}
	}
	for _, section := range known {
		if section.Kind == sectionTopicStripes && len(ranks) < maxKnownStripeSetCount {
			addSection(section.Kind, int(section.Index))
		}
	}
	for _, kind := range requiredSections {
		addSection(kind, 0)
	}
	if topic != nil {
		addSection(sectionCohort, p.view.FindRootCohort(*topic).Index)
		if index, found := findDivision(p.view.roots.Stripes, *topic); found {
			addSection(sectionTopicStripes, index)
		}
	}
	slices.Sort(ranks)
	ranks = slices.Compact(ranks)
	leaves, path, _ := p.tree.ProveRanks(ranks) // The ranks are ascending and in range.
	proof := &HeaderProof{Core: p.core, Signatures: p.view.whole.Signatures, Path: path}
	if !bytes.Equal(knownChain, p.core.ChainDigest) {
		proof.Replacements = p.view.Replacements
	}
	for i, leaf := range leaves {
		section := ProvenSection{Section: leaf.Value, Rank: ranks[i]}
		if fingerprint := GetFingerprint(leaf.Digest); slices.ContainsFunc(known, func(k KnownSection) bool { return k.Fingerprint == fingerprint }) {
			section.Content, section.Fingerprint = nil, fingerprint
		}
		proof.Sections = append(proof.Sections, section)
	}
	return proof
}

// HasStripes reports whether topic has stripes of its own.
func (v *HeaderView) HasStripes(topic record.TopicID) bool {
	_, found := findDivision(v.roots.Stripes, topic)
	return found
}

// LacksStripes reports whether topic has stripes, and a client that names known has proofs, but none at their index.
func (v *HeaderView) LacksStripes(topic record.TopicID, known []KnownSection) bool {
	index, found := findDivision(v.roots.Stripes, topic)
	return found && len(known) >= len(requiredSections) && !slices.ContainsFunc(known, func(k KnownSection) bool { return k.SectionID == SectionID{sectionTopicStripes, uint16(index)} })
}

// listReusableSections returns the sections that a proof for a client with view, which can be nil, may omit.
func (g *Genesis) listReusableSections(view *HeaderView) []hashedSection {
	if view != nil && view.proven != nil {
		return view.proven.reusable
	}
	parameters := newSection(sectionParameters, 0, g.Parameters)
	return []hashedSection{{parameters, parameters.computeDigest()}}
}

// ListKnownSections returns the argument of BuildProof for a client whose latest header is view, which can be nil.
func (g *Genesis) ListKnownSections(view *HeaderView) (known []KnownSection) {
	for _, section := range g.listReusableSections(view) {
		known = append(known, KnownSection{SectionID: section.SectionID, Fingerprint: GetFingerprint(section.digest)})
	}
	return known
}

// VerifyProof checks proof against the genesis and returns its view. It ignores expiry. cached holds verified views,
// which supply what proof omits; otherwise the error is ErrMissingBase.
func (g *Genesis) VerifyProof(proof *HeaderProof, cached []*HeaderView) (*HeaderView, error) {
	view, err := g.openProof(proof, cached)
	if err != nil {
		return nil, fmt.Errorf("verify header proof: generation=%d: %w", proof.Core.Generation, err)
	}
	return view, nil
}

func (g *Genesis) openProof(received *HeaderProof, cached []*HeaderView) (*HeaderView, error) {
	if len(received.Sections) > maxProvenSectionCount {
		return nil, fmt.Errorf("%w: sectionCount=%d, limit is %d", codec.ErrMalformed, len(received.Sections), maxProvenSectionCount)
	}
	proof := new(*received)
	proof.Sections = slices.Clone(received.Sections)
	if err := g.verifyCore(proof, cached); err != nil {
		return nil, err
	}
	sections, ranks, leaves := make([]hashedSection, len(proof.Sections)), make([]uint32, len(proof.Sections)), make([]merkle.Commitment, len(proof.Sections))
	for i := range proof.Sections {
		section := &proof.Sections[i]
		if len(section.Content) == 0 {
			if section.Content = g.findContent(section.Fingerprint, cached); section.Content == nil {
				return nil, fmt.Errorf("%w: section with kind=%d, index=%d", ErrMissingBase, section.Kind, section.Index)
			}
		}
		sections[i], ranks[i], section.Fingerprint = hashedSection{section.Section, section.computeDigest()}, section.Rank, 0
		leaves[i] = merkle.Commitment{Key: section.getKey(), Digest: sections[i].digest, Weight: 1}
	}
	if err := merkle.VerifyRanks(proof.Core.SectionRoot, ranks, leaves, proof.Path); err != nil {
		return nil, err
	}
	return decodeView(proof, sections)
}

// verifyCore also sets proof.Replacements and proof.Signatures to verified ones.
func (g *Genesis) verifyCore(proof *HeaderProof, cached []*HeaderView) error {
	digest, chains := proof.Core.computeDigest(), [][]Replacement{proof.Replacements, g.Replacements}
	for _, view := range cached {
		if view.Generation == proof.Core.Generation && view.GetDigest() == digest {
			proof.Replacements, proof.Signatures = view.Replacements, view.getSignatures()
			return nil
		}
		chains = append(chains, view.Replacements)
	}
	if len(proof.Replacements) > MaxReplacementCount {
		return fmt.Errorf("%w: replacementCount=%d, limit is %d", codec.ErrMalformed, len(proof.Replacements), MaxReplacementCount)
	}
	index := slices.IndexFunc(chains, func(chain []Replacement) bool { return bytes.Equal(ComputeChainDigest(chain), proof.Core.ChainDigest) })
	if index < 0 {
		return fmt.Errorf("%w: the changes of the authorities", ErrMissingBase)
	}
	proof.Replacements = chains[index]
	return g.verifySignatures(proof.Core.Network, proof.Replacements, digest, proof.Signatures)
}

func (v *HeaderView) getSignatures() []AuthoritySignature {
	if v.whole != nil {
		return v.whole.Signatures
	}
	return v.proven.proof.Signatures
}

// findContent returns nil unless a reusable section of cached or of the genesis has fingerprint.
func (g *Genesis) findContent(fingerprint Fingerprint, cached []*HeaderView) []byte {
	for _, view := range slices.Backward(slices.Concat([]*HeaderView{nil}, cached)) {
		for _, section := range g.listReusableSections(view) {
			if GetFingerprint(section.digest) == fingerprint {
				return section.Content
			}
		}
	}
	return nil
}

// validate keeps FindRootCohort in range, whatever superseded authorities have signed.
func (r *topicRoots) validate(cohortCount int) error {
	if r.CohortCount != cohortCount || len(r.Ranges) > 0 && r.Ranges[0].StartsAfter(record.TopicID{}) {
		return fmt.Errorf("%w: the topic ranges do not cover all topics with cohortCount=%d", codec.ErrMalformed, cohortCount)
	}
	return nil
}
