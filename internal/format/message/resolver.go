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
	MaxReferralCohortCount = 16
	// MaxReferralCount bounds each list of addresses. With five regions and 20% liars, it holds an
	// honest peer of the client's region with probability 98.5%.
	MaxReferralCount = 24
)

// Referrals is an unverified hint: random samples of the peers that serve reads.
type Referrals struct {
	_ struct{} `cbor:",toarray"`
	// Members[i] holds members of Cohorts[i].
	Cohorts []epoch.CohortID
	Members []epoch.AddressList
	// Replicas is drawn from the ReplicaCount pool peers that follow the requested topic.
	Replicas     epoch.AddressList
	ReplicaCount uint16
}

// ResolveRequest asks any peer or authority for headers, referrals and at most one descriptor.
type ResolveRequest struct {
	_ struct{} `cbor:",toarray"`
	// KnownGeneration is the client's latest generation, or 0. The server sends those of its two
	// latest headers that are newer, with referrals to their new cohorts.
	KnownGeneration uint64
	// Generation asks for the whole header of one generation, unless it is 0.
	Generation uint64
	// Descriptor asks for the descriptor with this digest.
	Descriptor *merkle.Hash
	// Cohorts asks for referrals to their members.
	Cohorts []epoch.CohortID
	// Topic asks for referrals to its servers, and limits the rest to what its lookup needs.
	Topic *record.TopicID
	// ReplicaCount is the least number of pool peers from which the replicas of Topic are drawn.
	ReplicaCount uint16
	// Padding lets a client without an address token receive a larger response. It can start with a HeaderQuery.
	Padding []byte
}

// ResolveResponse holds what the server had cached. The server never waits for a third party.
type ResolveResponse struct {
	_          struct{} `cbor:",toarray"`
	Headers    []epoch.HeaderUpdate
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

// BoundedTimestampResponse is a TimestampResponse that also states how well the member knows the time.
type BoundedTimestampResponse struct {
	_         struct{} `cbor:",toarray"`
	Timestamp int64
	// ErrorBound is the largest distance of Timestamp from the true time, in milliseconds. It is 0 if the member's
	// time does not derive from the authorities.
	ErrorBound uint16
	Signature  []byte
}

// ComputeDigest returns the message that a member signs in its response r to request.
func (r *BoundedTimestampResponse) ComputeDigest(network record.NetworkID, request *TimestampRequest) []byte {
	digest := codec.ComputeDigest("cohortnet/bounded-timestamp/1", network[:], request.Nonce[:], r.Timestamp, r.ErrorBound)
	return digest[:]
}
