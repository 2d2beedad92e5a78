package message

// HostToken is one authority's record of a host, which the host keeps for it. The zero value is no token.
type HostToken struct {
	_           struct{} `cbor:",toarray"`
	FirstSeenAt int64
	// SampleNumber is that of the latest epoch.RosterSample at the token's renewal.
	SampleNumber uint32
	MAC          [16]byte
}

// PeerRole decides how often a peer checks in with the authority that has stated it. A higher one checks in more often.
type PeerRole uint8

const (
	// RoleIdle is that of a peer that the ledger does not store.
	RoleIdle PeerRole = iota
	// RoleProvider is that of a peer with tickets that is outside the roster.
	RoleProvider
	// RoleRosterHost is that of a peer that is on the roster, or about to join it.
	RoleRosterHost
)

// SampledCheckInRequest is the check-in of a network whose headers have an epoch.RosterSample.
type SampledCheckInRequest struct {
	_       struct{} `cbor:",toarray"`
	CheckIn CheckInRequest
	Token   HostToken
	// IsReachable states that the ProbeNotices of f+1 authorities have arrived. Other peers do not join the roster.
	IsReachable bool
	// ProbeNonce, unless it is 0, asks for a ProbeNotice.
	ProbeNonce uint64
}

// SampledCheckInResponse answers a SampledCheckInRequest. Only CheckIn is signed: whoever can alter the other
// fields can also drop the response, which has the same effect.
type SampledCheckInResponse struct {
	_       struct{} `cbor:",toarray"`
	CheckIn CheckInResponse
	Token   HostToken
	Role    PeerRole
}

// ProbeNotice shows a peer that it accepts datagrams from an address that it has not contacted.
type ProbeNotice struct {
	_     struct{} `cbor:",toarray"`
	Nonce uint64
}
