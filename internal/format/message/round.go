package message

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// SeatRequest is addressed to the recipient's seat in Cohort. Exactly one other field is set.
type SeatRequest struct {
	Cohort epoch.CohortID `cbor:"0,keyasint"`

	// Registrations, Decision and Report are sent one-way.
	Registrations codec.List[snapshot.Registration] `cbor:"1,keyasint,omitempty"`
	Decision      *Decision                         `cbor:"2,keyasint,omitempty"`
	Report        *snapshot.IndexProof              `cbor:"3,keyasint,omitempty"`

	// Proposal is answered with Vote or Missing.
	Proposal *Proposal `cbor:"4,keyasint,omitempty"`
	// Version and Handover are answered with Transfer.
	Version  *VersionRequest  `cbor:"5,keyasint,omitempty"`
	Handover *HandoverRequest `cbor:"6,keyasint,omitempty"`
	// StatusNonce is answered with Status.
	StatusNonce *Nonce `cbor:"7,keyasint,omitempty"`
	// GetCertificate is answered with the seat's latest Certificate.
	GetCertificate bool `cbor:"8,keyasint,omitempty"`
}

// SeatResponse has at most one answer. None means that the seat cannot answer yet.
type SeatResponse struct {
	// Vote is the seat's signature of the proposed checkpoint's digest.
	Vote *certificate.Signature `cbor:"0,keyasint,omitempty"`
	// Missing lists registrations that the seat signed earlier and the proposal does not cover.
	Missing  codec.List[snapshot.Registration] `cbor:"1,keyasint,omitempty"`
	Transfer *Transfer                         `cbor:"2,keyasint,omitempty"`
	Status   *SeatStatus                       `cbor:"3,keyasint,omitempty"`
	// IsCatchingUp tells a proposer not to resend.
	IsCatchingUp bool                  `cbor:"5,keyasint,omitempty"`
	Certificate  *snapshot.Certificate `cbor:"4,keyasint,omitempty"`
	// NeedsInputs asks for the proposal with its inputs, and RejectsRenewals for whole registrations in it.
	NeedsInputs     bool `cbor:"6,keyasint,omitempty"`
	RejectsRenewals bool `cbor:"9,keyasint,omitempty"`
	// RequiredRoot accompanies Missing, and names a state that would cover all of it.
	RequiredRoot *merkle.Hash `cbor:"8,keyasint,omitempty"`
	// LocalTime is the seat's clock when it received a proposal.
	LocalTime int64 `cbor:"7,keyasint,omitempty"`
}

// Proposal asks for votes on Checkpoint. It carries the inputs from which each member recomputes
// the root: the state with BaseRoot, plus Registrations and Renewals, plus manifests built from Reports.
type Proposal struct {
	_          struct{} `cbor:",toarray"`
	Proposer   int
	Checkpoint snapshot.Checkpoint
	// OmitsInputs refers the recipient to another copy of the proposal, which has the next four fields.
	OmitsInputs   bool
	BaseRoot      merkle.Hash
	Registrations codec.List[snapshot.Registration]
	Renewals      codec.List[snapshot.RenewalGroup]
	Reports       codec.List[snapshot.IndexProof]
	// Route asks the first of its seats to relay this copy to the others.
	Route     []int
	Signature []byte
}

// ComputeDigest returns the message that the proposer signs with its identity key.
func (p *Proposal) ComputeDigest(network record.NetworkID) merkle.Hash {
	unsigned := *p
	unsigned.Signature = nil
	return codec.ComputeDigest("cohortnet/proposal/1", network[:], &unsigned)
}

// OmitInputs returns an unsigned proposal of the same checkpoint without inputs.
func (p *Proposal) OmitInputs() Proposal {
	return Proposal{Proposer: p.Proposer, Checkpoint: p.Checkpoint, OmitsInputs: true}
}

// CountEntries returns the number of registrations and renewals.
func (p *Proposal) CountEntries() int {
	count := len(p.Registrations)
	for _, group := range p.Renewals {
		count += len(group.Renewals)
	}
	return count
}

// Decision distributes the certificate, or the fence, that a proposal obtained.
type Decision struct {
	_           struct{} `cbor:",toarray"`
	Proposer    int
	Certificate snapshot.Certificate
	Signature   []byte
}

// ComputeDigest returns the message that the proposer signs with its identity key.
func (d *Decision) ComputeDigest(network record.NetworkID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/decision/1", network[:], d.Proposer, &d.Certificate)
}

// VersionRequest asks a seat of the same cohort for the state with Root.
type VersionRequest struct {
	_     struct{} `cbor:",toarray"`
	Root  merkle.Hash
	Offer TransferOffer
}

// HandoverRequest asks for the shards that Successor inherits. A seat that names its own cohort
// receives the latest certified state.
type HandoverRequest struct {
	_         struct{} `cbor:",toarray"`
	Successor epoch.CohortID
	Offer     TransferOffer
}

// TransferOffer describes the deltas that a requester accepts.
type TransferOffer struct {
	_ struct{} `cbor:",toarray"`
	// BaseRoots lists states that the requester holds, the most recent first.
	BaseRoots []merkle.Hash
	// AllowsBulk is clear while the requester waits for another transfer that can be large.
	AllowsBulk bool
}

// Transfer is a state, as a delta from one of the requested bases or from the empty state.
type Transfer struct {
	_        struct{} `cbor:",toarray"`
	BaseRoot merkle.Hash
	Delta    snapshot.Delta
	// Certificate certifies the state. It is nil for a version, and for a handover before the seal.
	Certificate *snapshot.Certificate
	// Fence is a sealed checkpoint with the signatures of 60% of the members, short of a quorum.
	Fence *snapshot.Certificate
}

// Nonce binds a SeatStatus to one restart of the requester.
type Nonce [16]byte

// SeatStatus names the state that covers everything a seat has signed.
type SeatStatus struct {
	_         struct{} `cbor:",toarray"`
	Root      merkle.Hash
	Sealed    bool
	Signature []byte
}

// ComputeDigest returns the message that the seat signs with its identity key.
func (s *SeatStatus) ComputeDigest(network record.NetworkID, cohort epoch.CohortID, nonce Nonce) merkle.Hash {
	return codec.ComputeDigest("cohortnet/status/1", network[:], cohort, nonce[:], s.Root[:], s.Sealed)
}
