package epoch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
)

// hashedSection is a section with its digest.
type hashedSection struct {
	Section
	digest merkle.Hash
}

// provenSections holds what proofs have shown of one header.
type provenSections struct {
	// proof is the latest one, with nothing omitted.
	proof *HeaderProof
	// reusable holds the sections other than cohorts, those of the latest proof first.
	reusable []hashedSection
	// cohorts is keyed by the index in Header.Cohorts, and stripes by that in Header.TopicStripes.
	cohorts map[int]*CohortInfo
	stripes map[int]*StripeSet
}

// GetProof returns a proof of v that omits nothing, or nil if v is whole. It need not cover all that v knows.
func (v *HeaderView) GetProof() *HeaderProof {
	if v.proven == nil {
		return nil
	}
	return v.proven.proof
}

// decodeView takes a verified proof and its sections.
func decodeView(proof *HeaderProof, sections []hashedSection) (view *HeaderView, err error) {
	digest := proof.Core.computeDigest()
	view = &HeaderView{
		HeaderScalars: proof.Core.HeaderScalars, Parameters: new(Parameters), Replacements: proof.Replacements, link: proof.Core.Link,
		getDigest: func() merkle.Hash { return digest },
		proven:    &provenSections{proof: proof, cohorts: map[int]*CohortInfo{}, stripes: map[int]*StripeSet{}},
	}
	if view.schedules, err = proof.Core.decodeScheduleTable(); err != nil {
		return nil, err
	}
	for _, kind := range requiredSections {
		if !slices.ContainsFunc(sections, func(section hashedSection) bool { return section.Kind == kind }) {
			return nil, fmt.Errorf("%w: the section with kind=%d is missing", codec.ErrMalformed, kind)
		}
	}
	for _, section := range sections {
		if err := view.addSection(&section.Section); err != nil {
			return nil, err
		}
		if section.Kind != sectionCohort {
			view.proven.reusable = append(view.proven.reusable, section)
		}
	}
	view.proven.trimStripes()
	return view, view.roots.validate(view.CountCohorts())
}

func (v *HeaderView) addSection(section *Section) error {
	switch index := int(section.Index); section.Kind {
	case sectionParameters:
		return decodeSection(section, v.Parameters)
	case sectionRoots:
		return decodeSection(section, &v.roots)
	case sectionRegions:
		return decodeSection(section, &v.Regions)
	case sectionSharedStripes:
		return decodeSection(section, &v.sharedStripes)
	case sectionCohort:
		v.proven.cohorts[index] = new(CohortInfo)
		return decodeSection(section, v.proven.cohorts[index])
	case sectionTopicStripes:
		v.proven.stripes[index] = new(StripeSet)
		return decodeSection(section, v.proven.stripes[index])
	default:
		return fmt.Errorf("%w: no lookup reads the section with kind=%d", codec.ErrMalformed, section.Kind)
	}
}

// trimStripes limits the stripe sets that later proofs cover.
func (p *provenSections) trimStripes() {
	setCount := 0
	p.reusable = slices.DeleteFunc(p.reusable, func(section hashedSection) bool {
		if section.Kind == sectionTopicStripes {
			setCount++
		}
		return section.Kind == sectionTopicStripes && setCount > maxKnownStripeSetCount
	})
}

// MergeKnown returns v with what other knows of its sections: the entries of the cohorts that both list and,
// for the same generation, the stripe sets. The views must not conflict. Only the same authorities vouch
// for each other's entries: superseded ones can sign the schedule of a current cohort with other keys.
func (v *HeaderView) MergeKnown(other *HeaderView) *HeaderView {
	if v.proven == nil || other.proven == nil || len(other.Replacements) != len(v.Replacements) {
		return v
	}
	merged, proven := *v, *v.proven
	merged.proven, proven.cohorts = &proven, maps.Clone(proven.cohorts)
	for index, info := range other.proven.cohorts {
		if v.HasCohort(CohortID{Generation: info.Generation, Index: index}) {
			proven.cohorts[index] = cmp.Or(proven.cohorts[index], info)
		}
	}
	if other.Generation == v.Generation {
		proven.stripes, proven.reusable = maps.Clone(proven.stripes), slices.Clone(proven.reusable)
		maps.Copy(proven.stripes, other.proven.stripes)
		for _, section := range other.proven.reusable {
			if section.Kind == sectionTopicStripes && v.proven.stripes[int(section.Index)] == nil {
				proven.reusable = append(proven.reusable, section)
			}
		}
		proven.trimStripes()
	}
	return &merged
}
