package message

import (
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// KnownState names the newest certified state that a client holds of the cohorts with one index.
type KnownState struct {
	_     struct{} `cbor:",toarray"`
	Index uint8
	// Timestamp is that of its checkpoint, or 0 if the client holds none.
	Timestamp int64
	// RootPrefix holds the first bytes of its root.
	RootPrefix uint64
	// NeedsIndex asks for the whole index instead of a difference.
	NeedsIndex bool
}

// StatePoll asks a member of the cohort with Generation and Known.Index for a later state than Known.
type StatePoll struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	Known      KnownState
}

// StateUpdate leads from a client's state to the one of Certificate.
type StateUpdate struct {
	_           struct{} `cbor:",toarray"`
	Certificate *snapshot.Certificate
	// IsWhole is set if Changes start from the empty index.
	IsWhole bool
	Changes []snapshot.SummaryChange
}

// StateBundleRequest asks a server of List for later states than Known, as soon as it has any.
type StateBundleRequest struct {
	_     struct{} `cbor:",toarray"`
	List  epoch.ListID
	Known []KnownState
}

// StateBundle holds at most one update per KnownState of its request.
type StateBundle struct {
	_       struct{} `cbor:",toarray"`
	Updates []StateUpdate
	// Generation is that of the server's latest header.
	Generation uint64
	// IsFull is set if the server has too many children, and IsTruncated if it has further updates.
	IsFull, IsTruncated bool
}

// EstimatorCount is the number of first slots of a shared stripe's list whose hosts estimate the region's demand.
const EstimatorCount = 8

// ServerGroupSize divides the number of servers. A seeker takes its servers from one aligned group of as many slots.
const ServerGroupSize = 8

// The first QuietServerCount slots of a list serve for QuietLifetime after any report, however low the demand is.
const (
	QuietServerCount = 8
	QuietLifetime    = 3 * time.Minute
)

// StripeProbe asks the host of a slot in List, which belongs to a shared stripe, for its StripeStatus.
type StripeProbe struct {
	_    struct{} `cbor:",toarray"`
	List epoch.ListID
	// Weight is the number of the region's lookups for which the probe stands at its recipient. Only estimators count it.
	Weight uint16
	// ExpectsServer makes a host that does not serve find out whether it should.
	ExpectsServer bool
}

// StripeStatus is a host's unverified statement about a list of a shared stripe.
type StripeStatus struct {
	_ struct{} `cbor:",toarray"`
	// ServerCount is the number of slots that should serve.
	ServerCount uint16
	// Capacity.ServesRecords is unset until the host has loaded the stripe, and Capacity.IsIdle if the client should prefer other servers.
	Capacity
}
