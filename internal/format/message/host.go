package message

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// HostRequest carries the traffic between members that is not part of a cohort's lanes. Exactly one field is set.
type HostRequest struct {
	// Report and Manifest are sent one-way. A report proves a leaf shard to its topic's root cohort.
	Report   *ShardReport     `cbor:"0,keyasint,omitempty"`
	Manifest *ManifestMessage `cbor:"1,keyasint,omitempty"`
	// Witness is answered with Signature.
	Witness *epoch.WitnessStatement `cbor:"2,keyasint,omitempty"`
	// Aggregate is answered with Aggregate.
	Aggregate *AggregateRequest `cbor:"3,keyasint,omitempty"`
	// Migration is answered with Migration.
	Migration *MigrationRequest `cbor:"4,keyasint,omitempty"`
	// IsPing is answered with an empty response.
	IsPing bool `cbor:"5,keyasint,omitempty"`
}

// HostResponse has at most one field set. None is a refusal, which a later request may overcome.
type HostResponse struct {
	Signature *certificate.Signature      `cbor:"0,keyasint,omitempty"`
	Aggregate *certificate.Multisignature `cbor:"1,keyasint,omitempty"`
	Migration *MigrationResponse          `cbor:"2,keyasint,omitempty"`
}

// ShardReport is addressed to a coordinator of the cohort Recipient.
type ShardReport struct {
	_         struct{} `cbor:",toarray"`
	Recipient epoch.CohortID
	Proof     snapshot.IndexProof
}

// AggregateRequest asks a coordinator of the witness cohort at CohortIndex for its members'
// signatures of Statement. The first request starts their collection.
type AggregateRequest struct {
	_           struct{} `cbor:",toarray"`
	Statement   epoch.WitnessStatement
	CohortIndex int
}

// ManifestMessage is one step towards the manifest certificate with Timestamp, from the seat Sender
// to other seats of Cohort. Exactly one of Proposal, Vote and Decision is set.
type ManifestMessage struct {
	_         struct{} `cbor:",toarray"`
	Cohort    epoch.CohortID
	Sender    int
	Timestamp int64
	Proposal  *ManifestProposal
	Vote      *ManifestVote
	// Decision certifies the checkpoint that follows from the sender's proposal.
	Decision  *certificate.Multisignature
	Signature []byte
}

// ManifestVote signs the checkpoint that follows from a proposal. It names that checkpoint's digest,
// so that a copy sent to another coordinator cannot displace the sender's vote there.
type ManifestVote struct {
	_          struct{} `cbor:",toarray"`
	Checkpoint merkle.Hash
	Signature  certificate.Signature
}

// ManifestProposal holds the proofs of the leaf shards from which each member derives the manifests.
type ManifestProposal struct {
	_       struct{} `cbor:",toarray"`
	Reports []snapshot.IndexProof
}

// ComputeDigest returns the message that the sender signs with its identity key.
func (m *ManifestMessage) ComputeDigest(network record.NetworkID) merkle.Hash {
	unsigned := *m
	unsigned.Signature = nil
	return codec.ComputeDigest("cohortnet/manifest-message/1", network[:], &unsigned)
}
