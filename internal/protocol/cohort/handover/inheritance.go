// Package handover computes what a cohort's state still lacks of its predecessors.
//
// A cohort starts with one gap per predecessor. Batches add imports and fences, which form a set, so
// the gaps are a function of the vector and the timestamp. A seal replaces its cohort's gap with the
// gaps of that seal. Without a seal, a gap ends once every lease that it can hide has expired.
// All times are Unix milliseconds.
package handover

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// ImportKind says how much an import knows of its source.
type ImportKind uint8

// Values of ImportKind.
const (
	// KindSeal holds every record that the source saved.
	KindSeal ImportKind = iota
	// KindCheckpoint holds the records that the source had saved at some time.
	KindCheckpoint
	// KindAncestry only names the predecessors of the source.
	KindAncestry
)

// ImportKey identifies an import. A state has at most one import per key.
type ImportKey struct {
	_      struct{} `cbor:",toarray"`
	Source epoch.CohortID
	Kind   ImportKind
	Lane   uint8
}

func (k ImportKey) compare(other ImportKey) int {
	return cmp.Or(compareCohorts(k.Source, other.Source), cmp.Compare(k.Kind, other.Kind), cmp.Compare(k.Lane, other.Lane))
}

func compareCohorts(a, b epoch.CohortID) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Index, b.Index))
}

// ImportSummary is what a state retains of a message.Import besides its records.
type ImportSummary struct {
	_   struct{} `cbor:",toarray"`
	Key ImportKey
	// Timestamp is that of the imported checkpoint, or 0.
	Timestamp int64
	// IsIncomplete is set if more than f members flagged a seal, and IsComplete if it is a complete one.
	IsIncomplete, IsComplete bool
	Gaps                     []message.Gap
}

func summarizeImport(lane uint8, imported *message.Import) ImportSummary {
	summary := ImportSummary{
		Key:          ImportKey{Source: imported.Source, Kind: KindAncestry, Lane: lane},
		IsIncomplete: imported.IsIncomplete,
		Gaps:         imported.Gaps,
	}
	if imported.Certificate != nil {
		summary.Timestamp = imported.Certificate.Checkpoint.Timestamp
		summary.Key.Kind = KindCheckpoint
		if imported.Certificate.Checkpoint.IsSealed() {
			summary.Key.Kind = KindSeal
			summary.IsComplete = imported.Certificate.IsCompleteSeal()
		}
	}
	return summary
}

// FenceSummary is what a state retains of a message.ImportedFence. It has at most one per term and lane.
type FenceSummary struct {
	_        struct{} `cbor:",toarray"`
	Term     epoch.Term
	Lane     uint8
	FencedAt int64
}

// Inheritance is the immutable set of a state's imports and fences. The zero value is empty.
type Inheritance struct {
	_       struct{} `cbor:",toarray"`
	Imports []ImportSummary
	Fences  []FenceSummary
}

// Add returns h with the entries of a batch in lane. The result does not depend on the order of calls.
func (h Inheritance) Add(lane uint8, entries *message.Handover) Inheritance {
	for index := range entries.Imports {
		h.Imports = append(slices.Clip(h.Imports), summarizeImport(lane, &entries.Imports[index]))
		slices.SortFunc(h.Imports, func(a, b ImportSummary) int { return a.Key.compare(b.Key) })
	}
	for _, fence := range entries.Fences {
		h.Fences = append(slices.Clip(h.Fences), FenceSummary{Term: fence.Term, Lane: lane, FencedAt: fence.FencedAt})
		slices.SortFunc(h.Fences, func(a, b FenceSummary) int {
			return cmp.Or(cmp.Compare(a.Term.Generation, b.Term.Generation), cmp.Compare(a.Term.EndsAt, b.Term.EndsAt), cmp.Compare(a.Lane, b.Lane))
		})
	}
	return h
}

// HasImport reports whether h has the import with key.
func (h Inheritance) HasImport(key ImportKey) bool {
	return slices.ContainsFunc(h.Imports, func(summary ImportSummary) bool { return summary.Key == key })
}

// HasImportSince reports whether any lane has an import of source with this kind, dated minTimestamp or later.
func (h Inheritance) HasImportSince(source epoch.CohortID, kind ImportKind, minTimestamp int64) bool {
	return slices.ContainsFunc(h.Imports, func(summary ImportSummary) bool {
		return summary.Key.Source == source && summary.Key.Kind == kind && summary.Timestamp >= minTimestamp
	})
}

// HasFence reports whether lane has imported a fence of term.
func (h Inheritance) HasFence(term epoch.Term, lane uint8) bool {
	return slices.ContainsFunc(h.Fences, func(fence FenceSummary) bool { return fence.Term == term && fence.Lane == lane })
}

// HasIncompleteSeal reports whether an honest member flagged an imported seal whose source has no complete
// one among the imports. A complete seal leaves the successor's timers enough time, whereas any provider can
// have the last seals flagged, by escalating a renewal just before the handover.
func (h Inheritance) HasIncompleteSeal() bool {
	return slices.ContainsFunc(h.Imports, func(summary ImportSummary) bool {
		return summary.IsIncomplete && !h.hasCompleteSeal(summary.Key.Source)
	})
}

// LacksCompleteSeal reports whether some source has imported seals, but no complete one. A single flag can
// be true: a seal may have only one honest signer among the members that hold an overdue write.
func (h Inheritance) LacksCompleteSeal() bool {
	return slices.ContainsFunc(h.Imports, func(summary ImportSummary) bool {
		return summary.Key.Kind == KindSeal && !h.hasCompleteSeal(summary.Key.Source)
	})
}

func (h Inheritance) hasCompleteSeal(source epoch.CohortID) bool {
	return slices.ContainsFunc(h.Imports, func(summary ImportSummary) bool { return summary.Key.Source == source && summary.IsComplete })
}

// applyFences returns gap with the earliest fence of its term. A fence says nothing about the ancestors
// of the source, which can belong to other terms.
func (h Inheritance) applyFences(gap message.Gap) message.Gap {
	for _, fence := range h.Fences {
		if gap.IsExpanded && fence.Term == gap.Term {
			gap.FencedAt = min(gap.FencedAt, fence.FencedAt)
		}
	}
	return gap
}
