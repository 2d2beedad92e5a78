package epoch

import (
	"cmp"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/codec"
)

// Protocol constants. Durations are in milliseconds.
const (
	// ClockAllowance is the assumed bound on an honest node's clock error.
	ClockAllowance = 1_000
	// MaxSnapshotAge is the oldest snapshot that yields a complete result: the promised 10 s of
	// visibility, less the clock errors of a member and of the seeker.
	MaxSnapshotAge = 10_000 - 2*ClockAllowance
	// ReadHorizon is how long after its timestamp a snapshot yields results: its maximum age, the
	// seeker's clock uncertainty and one second for the lookup. A complete snapshot holds no lease of
	// a renewing provider that ends earlier, unless ComputeReadHorizon is less for that lease.
	ReadHorizon = MaxSnapshotAge + ClockAllowance + 1_000
	// HandoverSlotCount is the length of a handover. Until its end the predecessor's seals serve as
	// snapshots, and the successors issue no receipts.
	HandoverSlotCount = 2
	// CoordinatorCount is the number of leading seats that take turns proposing checkpoints.
	// All of them lie with probability 0.2^12 = 4e-9.
	CoordinatorCount = 12

	// MaxCohortSize, MaxCohortCount, MaxReplicaPoolSize and MaxSplitCount bound headers and descriptors.
	MaxCohortSize      = 1024
	MaxCohortCount     = 256
	MaxReplicaPoolSize = 4096
	MaxSplitCount      = 2048
	// MaxTopicSlotCount bounds the directory's state per key.
	MaxTopicSlotCount = 4096
	// MaxPuzzleBits makes a key cost about ten minutes of one core.
	MaxPuzzleBits = 32
	// DefaultMaxKeysPerSubnet is also the least key count for which the ledger sizes a subnet's ticket units.
	DefaultMaxKeysPerSubnet = 256
)

// ComputeReadHorizon returns how long after its timestamp a complete snapshot is free of ending leases of this
// duration whose providers renew them. Under 30 s, the escalation of a renewal leaves less than ReadHorizon.
func ComputeReadHorizon(lease int64) int64 {
	// A short lease is renewed after a third, and escalated an eighth later. flagDelay covers the provider's queue, the delivery and the hold time.
	const minLongLease, flagDelay = 30 * second, 9_250
	if lease >= minLongLease {
		return ReadHorizon
	}
	return max(lease-lease/3-lease/8-flagDelay, 0)
}

// Parameters are the settings on which all nodes of a network agree.
type Parameters struct {
	// CohortSize is the number of seats per cohort, or the roster size if that is smaller. With
	// 20% liars, a cohort of 160 has a third or more liars with probability 3e-5.
	CohortSize int `json:"cohort_size"`
	// CohortCount is the initial and minimum number of cohorts.
	CohortCount int `json:"cohort_count"`
	// CohortCapacity is the number of units (see CountUnits) above which a cohort gives up shards.
	CohortCapacity int `json:"cohort_capacity"`
	// MinRosterSize is the number of reachable peers at which the directory forms the first cohorts.
	MinRosterSize int `json:"min_roster_size"`
	// SplitThreshold is the number of providers above which a shard splits four ways; see GetSplitThreshold.
	SplitThreshold int `json:"split_threshold"`
	// ReplicaPoolSize is the number of peers per cohort that can serve its topics as replicas.
	ReplicaPoolSize int `json:"replica_pool_size"`
	// RoundInterval is the time between a cohort's checkpoints.
	RoundInterval int64 `json:"round_interval_ms"`
	// EpochDuration is the time between two draws of a cohort.
	EpochDuration int64 `json:"epoch_duration_ms"`
	// HeaderLifetime is how long a generation continues if the directory issues no successor.
	HeaderLifetime int64 `json:"header_lifetime_ms"`
	// MinLease, DefaultLease and MaxLease govern the lifetime of a record.
	MinLease     int64 `json:"min_lease_ms"`
	DefaultLease int64 `json:"default_lease_ms"`
	MaxLease     int64 `json:"max_lease_ms"`
	// TicketLifetime is how long an admission lasts.
	TicketLifetime int64 `json:"ticket_lifetime_ms"`
	// TopicSlotCount is the number of topics for which one key can hold unexpired tickets.
	TopicSlotCount int `json:"topic_slot_count"`
	// PuzzleBits makes a key without an invitation cost 2^PuzzleBits SHA-256 hashes on average.
	PuzzleBits int `json:"puzzle_bits"`
	// MaxKeysPerAddress caps the uninvited keys of one IPv4 address or IPv6 /64. 0 means no cap.
	MaxKeysPerAddress int `json:"max_keys_per_address"`
	// MaxKeysPerSubnet caps the uninvited keys of one IPv4 /24 or IPv6 /48. 0 means no cap.
	MaxKeysPerSubnet int `json:"max_keys_per_subnet"`
	// RequireInvitation limits keys to those that the authorities invited, which bounds an attacker's
	// share by accounts instead of addresses. It is off by default because joining then needs
	// approval. Set it on a network that has accounts. See journal/admission.md.
	RequireInvitation bool `json:"require_invitation"`
	// AllowPrivateAddresses gives seats to loopback and private addresses. It is off by default
	// because dialing them from a public network triggers abuse alerts. Set it on a LAN or a
	// single machine. See journal/admission.md.
	AllowPrivateAddresses bool `json:"allow_private_addresses"`

	// The following are not encoded while zero, so a genesis without them keeps its network ID.

	// RequireSeatInvitation limits the roster to invited keys, while anyone may still advertise. It is off
	// by default because few hosts then carry all load. Set it if an attacker has many addresses. See journal/governance.md.
	RequireSeatInvitation bool `json:"require_seat_invitation,omitempty"`
	// CheckInInterval is the time between a peer's check-ins. 0 derives it from EpochDuration.
	CheckInInterval int64 `json:"check_in_interval_ms,omitempty"`
}

const (
	second = 1_000
	minute = 60 * second
	hour   = 60 * minute
)

// DefaultParameters returns the settings for an open network that must survive 20% liars.
func DefaultParameters() Parameters {
	return Parameters{
		CohortSize:        160,
		CohortCount:       16,
		MinRosterSize:     160,
		SplitThreshold:    2048,
		ReplicaPoolSize:   1024,
		RoundInterval:     1_500,
		EpochDuration:     5 * minute,
		HeaderLifetime:    hour,
		MinLease:          30 * second,
		DefaultLease:      5 * minute,
		MaxLease:          10 * minute,
		TicketLifetime:    4 * hour,
		CohortCapacity:    4096,
		TopicSlotCount:    64,
		PuzzleBits:        22,
		MaxKeysPerAddress: 16,
		MaxKeysPerSubnet:  DefaultMaxKeysPerSubnet,
	}
}

// LocalParameters returns the default parameters adapted to a network on one machine or LAN:
// private addresses hold seats, addresses have no caps and the puzzle is negligible.
func LocalParameters() Parameters {
	parameters := DefaultParameters()
	parameters.AllowPrivateAddresses = true
	parameters.MaxKeysPerAddress, parameters.MaxKeysPerSubnet = 0, 0
	parameters.PuzzleBits = 8
	return parameters
}

// Validate checks the range of each parameter and the relations between them.
func (p *Parameters) Validate() error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum int64
	}{
		{"cohort_size", int64(p.CohortSize), 1, MaxCohortSize},
		{"cohort_count", int64(p.CohortCount), 1, MaxCohortCount},
		{"min_roster_size", int64(p.MinRosterSize), 1, 1 << 20},
		{"split_threshold", int64(p.SplitThreshold), 4, 1 << 14},
		{"replica_pool_size", int64(p.ReplicaPoolSize), 0, MaxReplicaPoolSize},
		{"round_interval_ms", p.RoundInterval, 250, MaxSnapshotAge / 4},
		{"epoch_duration_ms", p.EpochDuration, 8 * second, 24 * hour},
		{"header_lifetime_ms", p.HeaderLifetime, 2 * p.EpochDuration, 48 * hour},
		{"min_lease_ms", p.MinLease, 4 * second, hour},
		{"max_lease_ms", p.MaxLease, p.MinLease, hour},
		{"default_lease_ms", p.DefaultLease, p.MinLease, p.MaxLease},
		{"ticket_lifetime_ms", p.TicketLifetime, p.MaxLease, 720 * hour},
		{"cohort_capacity", int64(p.CohortCapacity), 4, 1 << 20},
		{"topic_slot_count", int64(p.TopicSlotCount), 1, MaxTopicSlotCount},
		{"check_in_interval_ms", p.GetCheckInInterval().Milliseconds(), 2 * second, minute},
		{"puzzle_bits", int64(p.PuzzleBits), 0, MaxPuzzleBits},
		{"max_keys_per_address", int64(p.MaxKeysPerAddress), 0, 1 << 20},
		{"max_keys_per_subnet", int64(p.MaxKeysPerSubnet), 0, 1 << 20},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("%w: parameter %s=%d, expected %d to %d",
				codec.ErrMalformed, field.name, field.value, field.minimum, field.maximum)
		}
	}
	return nil
}

// GetCheckInInterval returns the time between a peer's check-ins with each authority.
func (p *Parameters) GetCheckInInterval() time.Duration {
	return time.Duration(cmp.Or(p.CheckInInterval, min(max(p.EpochDuration/5, 2*second), minute))) * time.Millisecond
}

// GetAbsenceTimeout returns the time without a check-in after which a peer counts as offline. It
// tolerates one lost check-in.
func (p *Parameters) GetAbsenceTimeout() time.Duration {
	return 2*p.GetCheckInInterval() + 3*time.Second
}

// GetInactivityTimeout returns the time without a check-in after which the tickets of a key count as
// unused. If the peer has left, its records have expired by then.
func (p *Parameters) GetInactivityTimeout() time.Duration {
	return p.GetAbsenceTimeout() + time.Duration(p.MaxLease)*time.Millisecond
}

// GetSplitThreshold returns the number of providers above which a shard of a topic with population
// providers splits. A topic with 16 even shards is spread widely enough, and more of them would only lengthen
// its manifest. Such shards therefore split only when they exceed CohortCapacity.
func (p *Parameters) GetSplitThreshold(population int) int {
	const minShareDivisor = 6 // between the shares of 4 and of 16 shards, also when a merge halves the threshold
	return max(p.SplitThreshold, population/minShareDivisor)
}

// IsDialable reports whether nodes may send to address. Unless AllowPrivateAddresses is set, it
// excludes the loopback, private and carrier-grade NAT ranges.
func (p *Parameters) IsDialable(address netip.AddrPort) bool {
	ip := address.Addr().Unmap()
	if p.AllowPrivateAddresses {
		return ip.IsGlobalUnicast() || ip.IsLoopback()
	}
	carrierGradeNAT := netip.PrefixFrom(netip.AddrFrom4([4]byte{100, 64}), 10)
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !carrierGradeNAT.Contains(ip)
}
