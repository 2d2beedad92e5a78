package message

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// MaxEnvelopeLength is the limit on an encoded Envelope, in bytes. It fits one datagram message.
const MaxEnvelopeLength = 64_000

// IdentitySignature is an Ed25519 signature by a member's identity key.
type IdentitySignature [ed25519.SignatureSize]byte

// Envelope is a one-way message between two seats of Cohort. A recipient checks the signature before
// it decodes Body. Anyone can replay an envelope, so handling one is idempotent.
type Envelope struct {
	_      struct{} `cbor:",toarray"`
	Cohort epoch.CohortID
	Sender int
	// Body is an encoded SeatMessage.
	Body      []byte
	Signature IdentitySignature
}

// SignEnvelope returns body as a message from the seat sender, whose identity key is key.
func SignEnvelope(network record.NetworkID, cohort epoch.CohortID, sender int, key ed25519.PrivateKey, body *SeatMessage) *Envelope {
	envelope := &Envelope{Cohort: cohort, Sender: sender, Body: codec.Encode(body)}
	digest := envelope.computeDigest(network)
	envelope.Signature = IdentitySignature(record.SignMessage(key, digest[:]))
	return envelope
}

// IsSignedBy reports whether key signed e.
func (e *Envelope) IsSignedBy(network record.NetworkID, key record.PublicKey) bool {
	digest := e.computeDigest(network)
	return key.VerifySignature(digest[:], e.Signature[:])
}

func (e *Envelope) computeDigest(network record.NetworkID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/envelope/2", network[:], e.Cohort, e.Sender, e.Body)
}

// SeatMessage has exactly one field set.
type SeatMessage struct {
	Request *VoteRequest `cbor:"1,keyasint,omitempty"`
	Vote    *Vote        `cbor:"2,keyasint,omitempty"`
	Refusal *Refusal     `cbor:"3,keyasint,omitempty"`
	// Certificate announces the result of a request.
	Certificate *snapshot.Certificate `cbor:"4,keyasint,omitempty"`
	// Writes forwards registrations to a coordinator.
	Writes     *ForwardedWrites `cbor:"5,keyasint,omitempty"`
	LaneQuery  *LaneQuery       `cbor:"6,keyasint,omitempty"`
	LaneStatus *LaneStatus      `cbor:"7,keyasint,omitempty"`
}

// VoteRequest asks for a signature of the checkpoint that each member computes from Timestamp and Vector.
type VoteRequest struct {
	_         struct{} `cbor:",toarray"`
	Timestamp int64
	// Attempt distinguishes the sender's requests for one timestamp. A member answers each attempt once.
	Attempt uint8
	// Relays holds the seats that pass the envelope on, each to the group with its index.
	Relays []int
	IsSeal bool
	Vector snapshot.Vector
	// Certificates holds the certificates of the batches in Vector that members may not have seen.
	Certificates []snapshot.Certificate
	// Batch is the next batch of the sender's lane, or nil.
	Batch *SignedBatchID
	// Content is the content of Batch. It is nil in a repeated request.
	Content *ProposedContent
	// IsNotice tells the other coordinators of a request that waits for the sender's disk or uplink. A notice
	// asks for no vote, and has neither Content nor a signature in Batch.
	IsNotice bool
	// Claims, in a notice, keeps other coordinators from repeating the records of the batch. It has the first
	// four bytes of each record's position.
	Claims []byte
}

// SignedBatchID is a batch ID with the signature of its lane's coordinator.
type SignedBatchID struct {
	_         struct{} `cbor:",toarray"`
	ID        snapshot.BatchID
	Signature IdentitySignature
}

// ProposedContent is a batch whose entries are compressed against the state of its request.
type ProposedContent struct {
	_        struct{} `cbor:",toarray"`
	Entries  snapshot.CompressedEntries
	Handover Handover
}

// BatchContent is a batch as members store and serve it.
type BatchContent struct {
	_        struct{} `cbor:",toarray"`
	Entries  snapshot.EntryList
	Handover Handover
}

// Vote answers a VoteRequest.
type Vote struct {
	_ struct{} `cbor:",toarray"`
	// Checkpoint is the digest of the signed checkpoint.
	Checkpoint   merkle.Hash
	IsIncomplete bool
	Signature    certificate.Signature
}

// Refusal answers a VoteRequest that its sender can repair.
type Refusal struct {
	_         struct{} `cbor:",toarray"`
	Timestamp int64
	// NeedsContent asks for the request with the content of its batch.
	NeedsContent bool
	// Certificates holds the member's highest certificate of each lane that is above the request's vector.
	Certificates []snapshot.Certificate
}

// LaneQuery asks for a LaneStatus after the sender's restart.
type LaneQuery struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
	// SentAt lets recipients ignore replays.
	SentAt int64
	// Known holds the sequences whose certificates the sender has.
	Known snapshot.Vector
}

// LaneStatus reports what a restarted member may have signed together with the sender.
type LaneStatus struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
	// Certificates holds the highest certificate of each lane that is above the query's Known.
	Certificates []snapshot.Certificate
	// Votes holds the last uncertified batch of each lane, or two batches that conflict at that sequence.
	Votes []SignedBatchID
	// IsSealed is set once the sender signs only seals.
	IsSealed bool
}
