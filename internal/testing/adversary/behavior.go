// Package adversary injects Byzantine faults into local test networks.
//
// A Liar is an honest peer with an interceptor between it and the transport. The interceptor holds
// the peer's keys, so whatever it alters carries valid signatures. It also filters what the honest
// peer receives, which makes that peer propose and certify well-formed but censored states. As a
// coordinator, a Liar can replace its peer's rounds with the tactics of package attack.
// Protocol code therefore needs no knowledge of faults.
//
// A Liar sends only to addresses that its own peer contacts or that a verified descriptor lists.
package adversary

import (
	"fmt"
	"slices"
	"strings"
)

// Behavior names one way of lying, in every role to which it applies.
type Behavior string

// The behaviors. internal/testing/adversary/README.md describes each by role.
const (
	Silent               Behavior = "silent"
	Delay                Behavior = "delay"
	SelectiveAbort       Behavior = "selective_abort"
	InflateCounts        Behavior = "inflate_counts"
	DeflateCounts        Behavior = "deflate_counts"
	HideRivals           Behavior = "hide_rivals"
	DiscardWrites        Behavior = "discard_writes"
	IgnoreWithdrawals    Behavior = "ignore_withdrawals"
	StaleReplay          Behavior = "stale_replay"
	ForgeRecords         Behavior = "forge_records"
	ExpiredRecords       Behavior = "expired_records"
	Equivocate           Behavior = "equivocate"
	WithholdCertificates Behavior = "withhold_certificates"
	StaleManifest        Behavior = "stale_manifest"
	Misroute             Behavior = "misroute"
	RejoinCycling        Behavior = "rejoin_cycling"
	InvalidVotes         Behavior = "invalid_votes"
	Garbage              Behavior = "garbage"
	HideBatches          Behavior = "hide_batches"
	StarveMembers        Behavior = "starve_members"
	ForceIncomplete      Behavior = "force_incomplete"
	ClaimProximity       Behavior = "claim_proximity"

	// FloodProposals tries to exhaust members instead of deceiving them. Mix omits it, because the
	// liars' own traffic would dominate a run's CPU and egress figures. Select it by name to test the
	// limits on proposers. See journal/adversary-and-simulation.md.
	FloodProposals Behavior = "flood_proposals"
	// HideManifest and WithholdRecords attack the latency of lookups, and only as a whole coalition. Mix omits them,
	// because there each liar has a behavior of its own. Select one by name, in a phase that follows an honest one.
	// See journal/version-confirmation.md and journal/hedges.md.
	HideManifest    Behavior = "hide_manifest"
	WithholdRecords Behavior = "withhold_records"

	// Honest suspends lying.
	Honest Behavior = "honest"
	// FalsifySections omits and mixes the sections of header proofs and differences. Mix omits it, so that its measurements stay comparable.
	FalsifySections Behavior = "falsify_sections"

	// Mix stands for all of ListBehaviors except FloodProposals, HideManifest, WithholdRecords and FalsifySections.
	Mix Behavior = "mix"
	// LyingAuthority is the fixed behavior of Coalition.NewLyingAuthority.
	LyingAuthority Behavior = "lying_authority"
	// FloodWrites is the fixed behavior of Coalition.NewFlooder.
	FloodWrites Behavior = "flood_writes"
)

// ListBehaviors returns every way in which a peer can lie.
func ListBehaviors() []Behavior {
	return []Behavior{
		Silent, Delay, SelectiveAbort, InflateCounts, DeflateCounts, HideRivals, DiscardWrites,
		IgnoreWithdrawals, StaleReplay, ForgeRecords, ExpiredRecords, Equivocate, WithholdCertificates,
		StaleManifest, Misroute, RejoinCycling, InvalidVotes, Garbage, HideBatches, StarveMembers,
		ForceIncomplete, ClaimProximity, FloodProposals, HideManifest, WithholdRecords, FalsifySections,
	}
}

// ParseBehaviors converts names, ignoring letter case and accepting "-" for "_".
func ParseBehaviors(names ...string) ([]Behavior, error) {
	known := append(ListBehaviors(), Honest, Mix)
	behaviors := make([]Behavior, len(names))
	for i, name := range names {
		behaviors[i] = Behavior(strings.ReplaceAll(strings.ToLower(name), "-", "_"))
		if !slices.Contains(known, behaviors[i]) {
			return nil, fmt.Errorf("unknown liar behavior=%q, expected one of %v", name, known)
		}
	}
	return behaviors, nil
}
