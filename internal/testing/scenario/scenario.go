// Package scenario defines the JSON description of a test run, and expands it into a schedule of
// peers, registrations and open-loop lookups. The schedule is a pure function of the scenario, so
// processes on different hosts compute it independently. scenarios/README.md documents the format.
//
// Every time in a scenario or a schedule is an offset from the start of the measured interval.
// The setup phases have negative offsets:
//
//	| join | registration | settle | warmup | duration |
//	                                        0
package scenario

import (
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/fetch"
)

// FormatVersion is the version of the scenario format that this package reads.
const FormatVersion = 1

// Scenario describes a network, its workload and its faults.
type Scenario struct {
	Version     int    `json:"version"`
	Name        string `json:"name"`
	Description string `json:"description"`
	// Seed determines every random choice of the schedule, and all keys.
	Seed uint64 `json:"seed"`

	// PeerCount is the number of serving peers that are online at any time.
	PeerCount int `json:"peer_count"`
	// UnreachablePeerCount adds peers that advertise but never hold a seat, as behind NAT.
	UnreachablePeerCount int `json:"unreachable_peer_count"`
	AuthorityCount       int `json:"authority_count"`
	// Parameters are the genesis parameters. MinRosterSize defaults to 95% of PeerCount, so that
	// the first cohorts are drawn from the whole network instead of from the first peers to join.
	// Admission defaults to a cheap puzzle and no caps, because the peers share few addresses.
	Parameters epoch.Parameters `json:"parameters"`
	// StripeCapacity and RosterSampleSize are those of the genesis.
	StripeCapacity   int `json:"stripe_capacity,omitempty"`
	RosterSampleSize int `json:"roster_sample_size,omitempty"`
	// Seeker selects how lookups are routed and transported.
	Seeker fetch.Options `json:"seeker"`

	Timing  Timing       `json:"timing"`
	Topics  []TopicGroup `json:"topics"`
	Leases  []Lease      `json:"leases"`
	Tags    []Tag        `json:"tags"`
	Streams []Stream     `json:"streams"`
	// RateScale multiplies the lookup rate of every stream.
	RateScale float64 `json:"rate_scale"`
	// Saturate makes bench/compare search for the highest RateScale that each system sustains.
	Saturate bool `json:"saturate"`

	// ServerCoreCount limits the CPU time of all peer processes together during the measured interval. Zero is unlimited.
	ServerCoreCount float64 `json:"server_cores"`

	Churn        Churn         `json:"churn"`
	Network      Network       `json:"network"`
	ClockOffsets []ClockOffset `json:"clock_offsets"`
	Liars        Liars         `json:"liars"`
	Faults       []Fault       `json:"faults"`
}

// Timing holds the lengths of the consecutive phases of a run.
type Timing struct {
	// Join is the phase over which the initial peers start.
	Join Duration `json:"join"`
	// Registration is the phase over which the initial providers advertise.
	Registration Duration `json:"registration"`
	// Settle is an idle phase in which topics finish splitting.
	Settle Duration `json:"settle"`
	// Warmup is the phase in which each returning seeker makes its first lookup.
	Warmup Duration `json:"warmup"`
	// Duration is the measured interval.
	Duration Duration `json:"duration"`
	// Window is the length of the report's time windows.
	Window Duration `json:"window"`
}

// GetSetupDuration returns the time from the first peer's start to the measured interval.
func (t Timing) GetSetupDuration() time.Duration {
	return time.Duration(t.Join + t.Registration + t.Settle + t.Warmup)
}

// TopicGroup is one topic, or TopicCount topics named Name-1, Name-2 and so on.
type TopicGroup struct {
	Name       string `json:"name"`
	TopicCount int    `json:"topic_count"`
	// ProviderCount is the initial population of the whole group.
	ProviderCount int `json:"provider_count"`
	// ZipfExponent makes the population of the topic of rank k proportional to k^-ZipfExponent.
	ZipfExponent float64 `json:"zipf_exponent"`
	// Population changes linearly from ProviderCount at offset 0 through these points.
	Population []PopulationPoint `json:"population"`
	// TurnoverPerSecond is the rate at which one provider withdraws and another advertises.
	TurnoverPerSecond float64 `json:"turnover_per_second"`
	KeySkew           KeySkew `json:"key_skew"`
	// Floods makes each provider of the group send every write to all members of its cohort, as an escalation.
	Floods bool `json:"flood"`
}

// PopulationPoint is the population of a topic group at an offset.
type PopulationPoint struct {
	At            Duration `json:"at"`
	ProviderCount int      `json:"provider_count"`
}

// KeySkew makes Fraction of a group's providers grind their keys into one prefix.
type KeySkew struct {
	// Prefix is a string of base-4 digits.
	Prefix   string  `json:"prefix"`
	Fraction float64 `json:"fraction"`
	// LiarsOnly restricts the skew to the attacker's providers.
	LiarsOnly bool `json:"liars_only"`
}

// Lease is one entry of the weighted mix from which each registration draws its lease.
type Lease struct {
	Duration Duration `json:"duration"`
	Weight   float64  `json:"weight"`
}

// Tag makes each peer advertise Name with probability Fraction.
type Tag struct {
	Name     string  `json:"name"`
	Fraction float64 `json:"fraction"`
}

// DrawTags returns the tags that the peer with peerIndex advertises.
func (s *Scenario) DrawTags(peerIndex int) (names []string) {
	for index, tag := range s.Tags {
		if s.NewRandom("tag", index, peerIndex).Float64() < tag.Fraction {
			names = append(names, tag.Name)
		}
	}
	return names
}

// Churn describes silent departures. A new peer with the same role replaces each one at once.
type Churn struct {
	// HourlyFraction is the number of departures per hour, divided by the number of peers.
	HourlyFraction float64 `json:"hourly_fraction"`
	// ParetoShape is the tail index of the lifetimes. Values near 1 give the heaviest tail.
	ParetoShape float64 `json:"pareto_shape"`
}

// ClockOffset gives Fraction of the peers and of the seekers a clock that is wrong by Offset.
type ClockOffset struct {
	Fraction float64  `json:"fraction"`
	Offset   Duration `json:"offset"`
}

// Liars describes the colluding attacker.
type Liars struct {
	// Fraction is the attacker's share of the peers and of each topic's providers.
	Fraction float64 `json:"fraction"`
	// AuthorityCount is the number of lying authorities.
	AuthorityCount int `json:"authority_count"`
	// Lease, unless it is 0, replaces Scenario.Leases for the liars.
	Lease Duration `json:"lease,omitzero"`
	// Phases select the behaviors over time. The first phase also covers the setup. Without
	// phases, the liars use a mix of all behaviors.
	Phases []LiarPhase `json:"phases"`
}

// LiarPhase spreads Behaviors evenly over the liars, from At until the next phase.
type LiarPhase struct {
	At        Duration `json:"at"`
	Behaviors []string `json:"behaviors"`
}
