package epoch

import (
	"bytes"
	"slices"

	"example.com/cohortnet/internal/format/codec"
)

// ExtendsChain reports whether chain starts with the changes of prefix. Their signatures may differ.
// A longer chain alone proves nothing, because a superseded set can sign another one from its own position.
func ExtendsChain(chain, prefix []Replacement) bool {
	return len(chain) >= len(prefix) && slices.EqualFunc(chain[:len(prefix)], prefix, func(a, b Replacement) bool {
		return a.Index == b.Index && a.Successor == b.Successor
	})
}

// ComputeChainDigest identifies the changes of chain without their signatures. It returns nil for an empty chain.
func ComputeChainDigest(chain []Replacement) (digest []byte) {
	for _, replacement := range chain {
		next := codec.ComputeDigest("cohortnet/replacement-chain/1", digest, replacement.Index, replacement.Successor)
		digest = next[:]
	}
	return digest
}

// LinkTo makes h commit to previous, the header of the generation before it. Version 3 introduces the link.
func (h *Header) LinkTo(previous *Header) {
	digest := previous.ComputeDigest()
	h.Extensions = codec.Extensions{digest[:]}
}

// MarkAsBarrier states that no header of the generation before h exists. The directory issues a barrier to
// end every earlier history. Its own cohorts never start.
func (h *Header) MarkAsBarrier() { h.Extensions = codec.Extensions{{}} }

// IsBarrier reports whether MarkAsBarrier was called.
func (h *Header) IsBarrier() bool { return len(h.Extensions) > 0 && !h.HasLink() }

// HasLink reports whether h commits to the header of the generation before it.
func (h *Header) HasLink() bool { return len(h.Extensions) > 0 && len(h.Extensions[0]) > 0 }

// SetDecisions adds the directory's encoded decisions, which only authorities read, to a header that has a link or is a barrier.
func (h *Header) SetDecisions(encoded []byte) {
	if len(h.Extensions) > 0 {
		h.Extensions = codec.Extensions{h.Extensions[0], encoded}
	}
}

// GetDecisions returns the argument of SetDecisions, or nil.
func (h *Header) GetDecisions() []byte {
	if len(h.Extensions) < 2 {
		return nil
	}
	return h.Extensions[1]
}

// IsIndependentOf reports whether the header of generation lists no predecessor or witness of the cohorts of h.
func (h *Header) IsIndependentOf(generation uint64) bool {
	return !slices.ContainsFunc(h.Cohorts, func(info CohortInfo) bool { return info.Term.Generation <= generation+1 })
}

// IsIndependentOf is Header.IsIndependentOf.
func (v *HeaderView) IsIndependentOf(generation uint64) bool {
	return !slices.ContainsFunc(v.schedules.schedules, func(schedule CohortSchedule) bool { return schedule.Term.Generation <= generation+1 })
}

// IsBarrier is Header.IsBarrier.
func (v *HeaderView) IsBarrier() bool { return len(v.link) > 0 && !v.HasLink() }

// HasLink is Header.HasLink.
func (v *HeaderView) HasLink() bool { return len(v.link) > 0 && len(v.link[0]) > 0 }

// ConflictsWith reports whether h and other cannot both belong to one history of the directory.
func (h *Header) ConflictsWith(other *Header) bool { return h.View().ConflictsWith(other.View()) }

// ConflictsWith is Header.ConflictsWith, judged by the cores and by the cohorts' entries that both views know.
func (v *HeaderView) ConflictsWith(other *HeaderView) bool {
	switch {
	case v.Generation == other.Generation:
		return v.GetDigest() != other.GetDigest()
	case v.Generation > other.Generation:
		return !v.canFollow(other)
	default:
		return !other.canFollow(v)
	}
}

// canFollow reports whether a directory can issue v at some time after earlier, which has a lower generation.
func (v *HeaderView) canFollow(earlier *HeaderView) bool {
	if v.ActivatesAt < earlier.ActivatesAt || !ExtendsChain(v.Replacements, earlier.Replacements) {
		return false
	}
	for index := range v.CountCohorts() {
		if id := v.GetCohortID(index); id.Generation <= earlier.Generation && !v.hasSameCohort(id, earlier) {
			return false
		}
	}
	if slices.ContainsFunc(earlier.schedules.schedules, func(schedule CohortSchedule) bool { return schedule.Generation > earlier.Generation }) {
		return false
	}
	if v.Generation != earlier.Generation+1 || !v.HasLink() {
		return true
	}
	digest := earlier.GetDigest()
	return bytes.Equal(v.link[0], digest[:])
}

// hasSameCohort reports whether other lists the cohort with id as v does, as far as both know its entry.
func (v *HeaderView) hasSameCohort(id CohortID, other *HeaderView) bool {
	if !other.HasCohort(id) || *other.GetSchedule(id.Index) != *v.GetSchedule(id.Index) {
		return false
	}
	info, isKnown := v.FindCohortInfo(id)
	otherInfo, isOtherKnown := other.FindCohortInfo(id)
	return !isKnown || !isOtherKnown || *info == *otherInfo
}
