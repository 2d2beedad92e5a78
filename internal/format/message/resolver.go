package message

import (
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Limits on Referrals.
const (
	// MaxReferralCohortCount is the largest cohort count for which servers send referrals.
	MaxReferralCohortCount = 32
	// ReferralsPerCohort is the number of addresses per cohort.
	ReferralsPerCohort = 4
)

// Referrals is an unverified hint: a few members of each cohort of Epoch, by cohort index.
type Referrals struct {
	_       struct{} `cbor:",toarray"`
	Epoch   uint64
	Members [][]netip.AddrPort
}

// ResolveRequest asks any peer or authority for headers and at most one descriptor.
type ResolveRequest struct {
	_ struct{} `cbor:",toarray"`
	// KnownGeneration is the client's latest generation, or 0. The server sends
	// those of its two latest headers that are newer, and if Topic is set, still in use.
	KnownGeneration uint64
	// Generation asks for one older header, unless it is 0.
	Generation uint64
	// Descriptor asks for the descriptor with this digest.
	Descriptor *merkle.Hash
	// IsOptional marks a seeker's prefetch of Descriptor, which uses only idle bandwidth.
	IsOptional bool
	// Topic asks for the descriptor of the topic's root cohort in the active
	// generation, which saves a round trip for a client without a header.
	Topic *record.TopicID
	// PreferReferrals asks for referrals to the cohorts that serve reads, instead of a descriptor.
	PreferReferrals bool
	// ReferralGeneration asks for referrals to the cohorts of this generation, unless it is 0.
	ReferralGeneration uint64
}

// ResolveResponse holds what the server had cached. The server never waits for a third party.
type ResolveResponse struct {
	_          struct{} `cbor:",toarray"`
	Headers    codec.List[epoch.SignedHeader]
	Descriptor []byte
	// Holders is an unverified hint: peers that should have the requested descriptor.
	Holders []netip.AddrPort
	// Peers is an unverified hint: other peers to ask.
	Peers     []netip.AddrPort
	Referrals Referrals
}

// TimestampRequest asks a member for its time.
type TimestampRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
}

// TimestampResponse is a member's time, signed with its identity key.
type TimestampResponse struct {
	_         struct{} `cbor:",toarray"`
	Timestamp int64
	Signature []byte
}

// ComputeDigest returns the message that a member signs in its response to r.
func (r *TimestampRequest) ComputeDigest(network record.NetworkID, timestamp int64) []byte {
	digest := codec.ComputeDigest("cohortnet/timestamp/1", network[:], r.Nonce[:], timestamp)
	return digest[:]
}
