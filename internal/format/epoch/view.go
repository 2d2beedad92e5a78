package epoch

import (
	"iter"
	"math/bits"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// HeaderView is what a lookup reads of a header. It comes from a whole header or from HeaderProofs, and is immutable.
//
// A section without a proof is unknown, never empty. A view therefore exposes no field that it can lack, such as the
// bans or the owners of shards, and each method that can lack its answer also returns isKnown. All others are exact.
type HeaderView struct {
	HeaderScalars
	Parameters   *Parameters
	Replacements []Replacement
	Regions      []Region

	getDigest     func() merkle.Hash
	link          [][]byte
	schedules     scheduleTable
	roots         topicRoots
	sharedStripes *StripeSet
	// Exactly one of whole and proven is set.
	whole  *SignedHeader
	proven *provenSections
}

// View returns the view of s, which must not be modified afterwards.
func (s *SignedHeader) View() *HeaderView { return newView(&s.Header, s) }

// View returns the view of a copy of h that has no signatures.
func (h *Header) View() *HeaderView { return (&SignedHeader{Header: *h}).View() }

func newView(h *Header, whole *SignedHeader) *HeaderView {
	link, _ := h.splitExtensions()
	return &HeaderView{
		HeaderScalars: h.getScalars(), Parameters: &h.Parameters, Replacements: h.Replacements, Regions: h.Regions,
		getDigest: sync.OnceValue(h.ComputeDigest), link: link, schedules: h.buildScheduleTable(), roots: h.describeRoots(),
		sharedStripes: h.SharedStripes, whole: whole,
	}
}

// GetWhole returns the header of v, or nil if v is nil or comes from proofs.
func (v *HeaderView) GetWhole() *SignedHeader {
	if v == nil {
		return nil
	}
	return v.whole
}

// GetDigest returns the message that the authorities have signed.
func (v *HeaderView) GetDigest() merkle.Hash { return v.getDigest() }

// HasVersion4 is Header.HasVersion4.
func (v *HeaderView) HasVersion4() bool { return v.ProtocolVersion >= Version4 }

// CountCohorts returns the length of Header.Cohorts.
func (v *HeaderView) CountCohorts() int { return len(v.schedules.indexes) }

// GetSchedule returns the schedule of the cohort at index, which must be in range.
func (v *HeaderView) GetSchedule(index int) *CohortSchedule {
	return &v.schedules.schedules[v.schedules.indexes[index]]
}

// IterateSchedules yields each distinct schedule of the cohorts once.
func (v *HeaderView) IterateSchedules() iter.Seq[CohortSchedule] {
	return slices.Values(v.schedules.schedules)
}

// GetCohortID returns the ID of the cohort at index, which must be in range.
func (v *HeaderView) GetCohortID(index int) CohortID {
	return CohortID{Generation: v.GetSchedule(index).Generation, Index: index}
}

// HasCohort reports whether the header lists id.
func (v *HeaderView) HasCohort(id CohortID) bool {
	return id.Index >= 0 && id.Index < v.CountCohorts() && v.GetSchedule(id.Index).Generation == id.Generation
}

// FindCohortInfo returns the entry of id. isKnown is false if the header does not list id, or v lacks that section.
func (v *HeaderView) FindCohortInfo(id CohortID) (info *CohortInfo, isKnown bool) {
	switch {
	case !v.HasCohort(id):
	case v.whole != nil:
		info = &v.whole.Header.Cohorts[id.Index]
	default:
		info = v.proven.cohorts[id.Index]
	}
	return info, info != nil
}

// FindDescriptor returns the ID and the entry of the cohort whose descriptor has digest. info is nil if v knows none.
func (v *HeaderView) FindDescriptor(digest merkle.Hash) (id CohortID, info *CohortInfo) {
	if v.whole != nil {
		if index := v.whole.Header.FindDescriptor(digest); index >= 0 {
			return v.GetCohortID(index), &v.whole.Header.Cohorts[index]
		}
		return CohortID{}, nil
	}
	for index, info := range v.proven.cohorts {
		if info.Descriptor == digest {
			return CohortID{Generation: info.Generation, Index: index}, info
		}
	}
	return CohortID{}, nil
}

// FindRootCohort returns the cohort that certifies the snapshots of topic.
func (v *HeaderView) FindRootCohort(topic record.TopicID) CohortID {
	layout := Layout{CohortCount: v.roots.CohortCount, Ranges: v.roots.Ranges}
	return v.GetCohortID(layout.FindCohort(GetRootShard(topic)))
}

// CountShards returns the number of leaf shards of topic.
func (v *HeaderView) CountShards(topic record.TopicID) int {
	if index, found := findDivision(v.roots.Splits, topic); found {
		return v.roots.Splits[index].PartCount
	}
	return 1
}

// ListSplitTopics returns the topics that have a manifest.
func (v *HeaderView) ListSplitTopics() (topics []record.TopicID) {
	for _, split := range v.roots.Splits {
		topics = append(topics, split.Topic)
	}
	return topics
}

// IsSplit reports whether topic has a manifest.
func (v *HeaderView) IsSplit(topic record.TopicID) bool { return v.CountShards(topic) > 1 }

// ListStripes returns the stripes whose replicas serve topic: all of its own, or else the shared one that contains
// an unsplit topic. It returns nil if the header has neither.
func (v *HeaderView) ListStripes(topic record.TopicID) (stripes []StripeID) {
	if index, found := findDivision(v.roots.Stripes, topic); found {
		stripeCount := min(v.roots.Stripes[index].PartCount, 1<<MaxStripeDepth)
		for stripe := range stripeCount {
			stripes = append(stripes, StripeID{Topic: topic, Depth: uint8(bits.TrailingZeros(uint(stripeCount))), Index: uint8(stripe)})
		}
	} else if shared, found := v.FindSharedStripe(topic); found && !v.IsSplit(topic) {
		stripes = append(stripes, shared)
	}
	return stripes
}

// FindStripeLists is Header.GetStripeLists. isKnown is false if stripe belongs to a topic whose section v lacks.
func (v *HeaderView) FindStripeLists(stripe StripeID) (lists []ListInfo, isKnown bool) {
	index, hasStripes := findDivision(v.roots.Stripes, stripe.Topic)
	switch {
	case v.whole != nil:
		return v.whole.Header.GetStripeLists(stripe), true
	case stripe.IsShared || !hasStripes:
		return (&Header{SharedStripes: v.sharedStripes}).GetStripeLists(stripe), true
	case v.proven.stripes[index] == nil:
		return nil, false
	}
	return (&Header{TopicStripes: []StripeSet{*v.proven.stripes[index]}}).GetStripeLists(stripe), true
}

// FindListInfo is Header.GetListInfo, with isKnown as in FindStripeLists.
func (v *HeaderView) FindListInfo(id ListID) (info ListInfo, isKnown bool) {
	lists, isKnown := v.FindStripeLists(id.Stripe)
	if int(id.Region) < len(lists) {
		info = lists[id.Region]
	}
	return info, isKnown
}
