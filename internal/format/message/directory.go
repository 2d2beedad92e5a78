package message

import (
	"crypto/ed25519"
	"net/netip"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ReplicaSlot is the index Slot in the replica pool of a cohort.
type ReplicaSlot struct {
	_      struct{} `cbor:",toarray"`
	Cohort int
	Slot   int
}

// HeaderRequestGeneration in an Announcement of a check-in response asks the peer to report its latest header,
// which the authority lacks. No header has this generation, so earlier releases ignore the request.
const HeaderRequestGeneration = 0

// AnnounceResponse acknowledges an Announcement.
type AnnounceResponse struct {
	_ struct{} `cbor:",toarray"`
	// NeedsHeader asks for the same announcement with more of its header: a difference instead of none, or the whole instead of a difference.
	NeedsHeader bool
}

// Cookie is an authority's short-lived proof that a peer receives datagrams at its source address.
type Cookie [16]byte

// SeatOffer volunteers a peer for seats.
type SeatOffer struct {
	_               struct{} `cbor:",toarray"`
	Key             certificate.PublicKey
	PossessionProof certificate.Signature
	// Port is the peer's public UDP port, or 0 for the request's source port.
	Port uint16
}

// InvitationGrant states that the holder of Key may admit MaxKeyCount keys. It needs f+1 authorities as issuers.
type InvitationGrant struct {
	_           struct{} `cbor:",toarray"`
	Key         record.PublicKey
	MaxKeyCount uint32
	ExpiresAt   int64
	Signatures  []IssuerSignature
}

// IssuerSignature names its signer by key, because an invitation can outlast an authority's index.
type IssuerSignature struct {
	_         struct{} `cbor:",toarray"`
	Issuer    record.PublicKey
	Signature [ed25519.SignatureSize]byte
}

// ListIssuers returns the keys that signed g.
func (g *InvitationGrant) ListIssuers() (issuers []record.PublicKey) {
	for _, signature := range g.Signatures {
		issuers = append(issuers, signature.Issuer)
	}
	return issuers
}

// InvitationProof applies a grant to one peer key without revealing the invitation's secret.
type InvitationProof struct {
	_         struct{} `cbor:",toarray"`
	Grant     InvitationGrant
	Signature [ed25519.SignatureSize]byte
}

// TicketRequest asks for a ticket with UnitCount units. With 0 units it releases the slot of Topic.
type TicketRequest struct {
	_         struct{} `cbor:",toarray"`
	Topic     record.TopicID
	UnitCount uint8
	// WithdrawnAt is the issue time of the withdrawal behind a release, or 0. With units, it is
	// that of a change, and the request asks for no ticket. It requires epoch.Version3.
	WithdrawnAt int64
	// HasLongLease accepts a ticket that admits no lease below epoch.LongLease. It requires epoch.Version4.
	HasLongLease bool
}

// CheckInRequest asks one authority to admit Key, and shows that the peer is online.
type CheckInRequest struct {
	_           struct{} `cbor:",toarray"`
	Key         record.PublicKey
	Cookie      Cookie
	PuzzleNonce uint64
	Invitation  *InvitationProof
	Seat        *SeatOffer
	// Ticket asks for a ticket instead of announcements.
	Ticket *TicketRequest
	// KnownGeneration is the latest generation that this authority reported to the peer.
	KnownGeneration uint64
	// CachedGeneration is that of the peer's latest header. The response omits the headers up to it.
	CachedGeneration uint64
	// KnownReplacementCount is the length of the peer's chain of authority replacements.
	KnownReplacementCount int
	// Nonce is random. It binds the response to this request.
	Nonce    [16]byte
	Versions epoch.VersionRange
	// RunID is random, and constant until the peer restarts.
	RunID     uint32
	Signature [ed25519.SignatureSize]byte
}

// ComputeDigest returns the message that the peer signs. It names the authority, so that a lying
// authority cannot relay the request to another one from an address of its choice.
func (r CheckInRequest) ComputeDigest(network record.NetworkID, authority record.PublicKey) []byte {
	clear(r.Signature[:])
	digest := codec.ComputeDigest("cohortnet/check-in/1", network[:], authority[:], r)
	return digest[:]
}

// Outcome is an authority's answer to a check-in.
type Outcome uint8

// Outcomes after OutcomeGranted are refusals.
const (
	// OutcomeRetry asks for the same request with the response's Cookie and Replacements applied.
	OutcomeRetry Outcome = iota
	// OutcomePending means that the request is valid and not yet committed.
	OutcomePending
	OutcomeGranted
	OutcomeAddressLimit
	OutcomeSubnetLimit
	OutcomeInvitationLimit
	OutcomeInvitationInvalid
	OutcomeTopicLimit
	OutcomeDirectoryFull
	OutcomeBanned
	// OutcomeUnitLimit means that the key has as many units as the network's spare capacity allows.
	OutcomeUnitLimit
	// OutcomeDeferred means that the ticket waits for its issue time, or until its cohort has been relieved.
	OutcomeDeferred
)

// CheckInResponse is one authority's view. A peer believes what f+1 authorities agree on.
type CheckInResponse struct {
	_               struct{} `cbor:",toarray"`
	Outcome         Outcome
	Cookie          Cookie
	ObservedAddress netip.AddrPort
	// RetryAfter estimates, in milliseconds, how long a pending or deferred request waits.
	RetryAfter uint16
	// ExpiresAt is the end of the key's admission.
	ExpiresAt int64
	// Reachable reports whether the peer would be on a roster agreed now.
	Reachable bool
	// IsSeatNeeded tells a peer without a seat offer that a depleted cohort may need it to seal.
	IsSeatNeeded bool
	// IsKeyShared reports that requests of the key have recently alternated between two values of RunID.
	IsKeyShared bool
	// Ticket holds this authority's signature only.
	Ticket *epoch.Ticket
	// Announcements covers the recent generations after KnownGeneration in which the peer has a role, in ascending order.
	Announcements []Announcement
	// Replacements is the whole chain, if it is longer than KnownReplacementCount.
	Replacements []epoch.Replacement
	// Timestamp is the authority's time.
	Timestamp int64
	// Signature is absent with OutcomeRetry, so that a spoofed request costs the authority none.
	Signature []byte
}

// ComputeDigest returns the message that the authority signs in its response to request.
func (r CheckInResponse) ComputeDigest(network record.NetworkID, request *CheckInRequest) []byte {
	r.Signature = nil
	digest := codec.ComputeDigest("cohortnet/check-in-response/1", network[:], request.Key[:], request.Nonce[:], r)
	return digest[:]
}

// ProbeRequest tests whether a peer accepts datagrams from an address that it has not contacted.
type ProbeRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce [32]byte
}

// ComputeDigest returns the message that the peer signs with its identity key.
func (r *ProbeRequest) ComputeDigest(network record.NetworkID) []byte {
	digest := codec.ComputeDigest("cohortnet/probe/1", network[:], r.Nonce[:])
	return digest[:]
}

// ProbeResponse answers a ProbeRequest.
type ProbeResponse struct {
	_         struct{} `cbor:",toarray"`
	Signature []byte
}
