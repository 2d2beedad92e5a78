package message

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// Handover holds the entries of a batch that concern the cohort's predecessors.
type Handover struct {
	_       struct{} `cbor:",toarray"`
	Imports []Import
	Fences  []ImportedFence
}

// IsEmpty reports whether h has no entry.
func (h *Handover) IsEmpty() bool { return len(h.Imports) == 0 && len(h.Fences) == 0 }

// Gap names an earlier cohort whose seal a state lacks.
type Gap struct {
	_      struct{} `cbor:",toarray"`
	Source epoch.CohortID
	Term   epoch.Term
	// FencedAt is a time from which no cohort that the gap stands for issues a receipt.
	FencedAt int64
	// RecoversAt is the earliest end of the gap. After a long outage it lets providers register again.
	// The gap settles one longest lease later.
	RecoversAt int64
	// IsExpanded is set if the gaps of Source itself are accounted for. Otherwise this gap also stands
	// for all ancestors of Source, and a fence of Term does not apply to it.
	IsExpanded bool
}

// Import adds what is known of an earlier cohort to the state.
type Import struct {
	_      struct{} `cbor:",toarray"`
	Source epoch.CohortID
	// Certificate is a seal or another checkpoint of Source, whose records become part of the batch.
	// It is nil if none is known.
	Certificate *snapshot.Certificate
	// IsIncomplete is set if Certificate is a seal that more than f members flagged.
	IsIncomplete bool
	// Gaps holds the gaps of Certificate, or else the predecessors of Source, as far as they concern the importer.
	Gaps []Gap
}

// ImportedFence proves that no cohort of Term issues a receipt from FencedAt.
type ImportedFence struct {
	_           struct{} `cbor:",toarray"`
	Term        epoch.Term
	FencedAt    int64
	Attestation []byte
}
