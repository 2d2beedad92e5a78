package message

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// MigrationRequest is addressed to the recipient's seat in Cohort, a cohort of protocol version 1.
// Without another field, it is answered with Stored and Seal.
type MigrationRequest struct {
	Cohort epoch.CohortID `cbor:"0,keyasint"`
	// Page is answered with Registrations, which is empty after the last page.
	Page *MigrationPage `cbor:"1,keyasint,omitempty"`
	// Proposal is answered with Vote.
	Proposal *MigrationProposal `cbor:"2,keyasint,omitempty"`
	// Seal announces a result.
	Seal *snapshot.Certificate `cbor:"3,keyasint,omitempty"`
}

// MigrationResponse is empty while the seat cannot answer.
type MigrationResponse struct {
	// Stored is the inventory digest of the records in the seat's log.
	Stored        *merkle.Hash            `cbor:"0,keyasint,omitempty"`
	Seal          *snapshot.Certificate   `cbor:"1,keyasint,omitempty"`
	Registrations []snapshot.Registration `cbor:"2,keyasint,omitempty"`
	Vote          *certificate.Signature  `cbor:"3,keyasint,omitempty"`
}

// MigrationPage asks for the registrations of the state with the digest Inventory, from Offset on.
type MigrationPage struct {
	_         struct{} `cbor:",toarray"`
	Inventory merkle.Hash
	Offset    int
}

// MigrationProposal asks a member to sign the seal of its stored records together with Additions.
type MigrationProposal struct {
	_           struct{} `cbor:",toarray"`
	Coordinator int
	// Inventory is the digest of the result.
	Inventory merkle.Hash
	Additions []snapshot.Registration
	Signature []byte
}

// ComputeDigest returns the message that the coordinator signs with its identity key.
func (p *MigrationProposal) ComputeDigest(network record.NetworkID, cohort epoch.CohortID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/migration/1", network[:], cohort, p.Coordinator, p.Inventory[:], p.Additions)
}
