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

// ConflictsWith reports whether h and other cannot both belong to one history of the directory.
func (h *Header) ConflictsWith(other *Header) bool {
	switch {
	case h.Generation == other.Generation:
		return h.ComputeDigest() != other.ComputeDigest()
	case h.Generation > other.Generation:
		return !h.canFollow(other)
	default:
		return !other.canFollow(h)
	}
}

// canFollow reports whether a directory can issue h at some time after earlier, which has a lower generation.
func (h *Header) canFollow(earlier *Header) bool {
	if h.ActivatesAt < earlier.ActivatesAt || !ExtendsChain(h.Replacements, earlier.Replacements) {
		return false
	}
	for index := range h.Cohorts {
		if info := &h.Cohorts[index]; info.Generation <= earlier.Generation && (index >= len(earlier.Cohorts) || earlier.Cohorts[index] != *info) {
			return false
		}
	}
	if slices.ContainsFunc(earlier.Cohorts, func(info CohortInfo) bool { return info.Generation > earlier.Generation }) {
		return false
	}
	if h.Generation != earlier.Generation+1 || !h.HasLink() {
		return true
	}
	digest := earlier.ComputeDigest()
	return bytes.Equal(h.Extensions[0], digest[:])
}
