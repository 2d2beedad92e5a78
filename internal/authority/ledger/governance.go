package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ErrNotReady reports a proposal that is valid, but must wait for more peers or authorities.
var ErrNotReady = errors.New("not ready")

// governance is the state that proposals change.
type governance struct {
	Policy     Policy
	Exclusions map[record.PublicKey]exclusion
	// HasUnpublishedBans reports that no header lists the newest exclusions. Cohorts need one at once.
	HasUnpublishedBans bool
	// HasDeferredBans is HasUnpublishedBans for the exclusions that claims caused, which wait until NextDeferredBanAt.
	HasDeferredBans   bool  `cbor:",omitempty"`
	NextDeferredBanAt int64 `cbor:",omitempty"`
	// FormerHolders holds the keys that can have a live record by a ticket that is in no member's slot: one from before an
	// unban, or one that has just expired with its key's admission. A ban turns such an entry into an exclusion.
	FormerHolders map[record.PublicKey]exclusion `cbor:",omitempty"`
	// Version1RecordsExpireAt is not 0 while any key can have a record with a ticket that the ledger does not
	// know: one of version 1, or one of the history before a restart.
	Version1RecordsExpireAt int64 `cbor:",omitempty"`
	// RevertedVersion is the newest protocol version from which the operators returned to an older one.
	RevertedVersion int `cbor:",omitempty"`
	// ReactivatedAt is when version 3 last became active after such a return, or 0.
	ReactivatedAt int64 `cbor:",omitempty"`
	// Decisions is the result of mergeDecisions. HasRestoredDecisions reports that Policy does not reflect all of them yet.
	Decisions            []decision `cbor:",omitempty"`
	HasRestoredDecisions bool       `cbor:",omitempty"`
}

func newGovernance(genesis *epoch.Genesis) governance {
	return governance{Policy: newPolicy(genesis), Exclusions: make(map[record.PublicKey]exclusion)}
}

// Policy returns the decisions in force. Cohorts follow them from the next epoch.
func (l *Ledger) Policy() *Policy { return &l.state.Governance.Policy }

// Parameters returns the parameters of Policy.
func (l *Ledger) Parameters() *epoch.Parameters { return &l.Policy().Parameters }

// CheckProposal returns nil if a quorum of votes would apply proposal now. Otherwise it returns
// ErrInForce, ErrNotReady or the reason why proposal is invalid.
func (l *Ledger) CheckProposal(proposal *Proposal) error {
	if proposal.ChangesAuthorities() {
		_, err := l.BuildReplacement(proposal)
		return cmp.Or(err, l.checkPendingRestart(proposal))
	}
	if err := l.Policy().CheckProposal(proposal); err != nil || proposal.Action != ActionSet {
		return cmp.Or(err, l.checkPendingRestart(proposal))
	}
	if err := l.Policy().CheckVersionReturn(proposal); err != nil && l.Policy().HasVersion4() { // Earlier ledgers apply a return.
		return err
	}
	return l.checkRemainingRoster(l.previewAssignment(proposal), l.Policy().HasVersion3())
}

// CheckVote returns why an authority must not vote for proposal now, or nil. It adds to CheckProposal the
// conditions that are no replicated rules, because ledgers of earlier versions apply a proposal without them.
func (l *Ledger) CheckVote(proposal *Proposal) error {
	if err := cmp.Or(l.Policy().CheckVersionReturn(proposal), l.CheckProposal(proposal), l.checkVersion2Ban(proposal)); err != nil || proposal.Action != ActionSet {
		return err
	}
	// The checks of a Policy compare names, whereas its assignments follow the laxer rules of JSON.
	if name, value, err := epoch.ParseAssignment(proposal.Name + "=" + proposal.Value); err != nil || name != proposal.Name || value != proposal.Value {
		return fmt.Errorf("%w: %.80q does not have the canonical spelling", codec.ErrMalformed, proposal)
	}
	changed := l.previewAssignment(proposal)
	return cmp.Or(l.checkRemainingRoster(changed, true), l.checkHeaderLifetime(changed), l.CheckAuthorityVersions(changed.ProtocolVersion))
}

// previewAssignment returns the policy after the valid ActionSet proposal.
func (l *Ledger) previewAssignment(proposal *Proposal) *Policy {
	changed := *l.Policy()
	changed.applyProposal(proposal)
	return &changed
}

// checkRemainingRoster keeps a stricter seat policy from handing the cohorts to the few hosts that meet it first.
// Without countsHosts, which is the rule of version 2, each key counts as a host.
func (l *Ledger) checkRemainingRoster(changed *Policy, countsHosts bool) error {
	var minSize int
	switch {
	case changed.ProtocolVersion != l.Policy().ProtocolVersion:
		minSize = (3*l.RosterSize() + 3) / 4 // 20% liars can neither withhold it nor become a third
	case changed.Parameters.RequireSeatInvitation && !l.Parameters().RequireSeatInvitation:
		minSize = min(l.RosterSize(), changed.Parameters.CohortSize)
	default:
		return nil
	}
	size, hosts := 0, make(map[host]bool)
	for _, m := range l.state.Members {
		if changed.allowsSeat(m) && l.findAgreedPort(m) != 0 {
			size++
			hosts[l.getHost(m)] = true
		}
	}
	if countsHosts {
		size = len(hosts)
	}
	if size < minSize {
		return fmt.Errorf("%w: %d of %d hosts would stay on the roster, expected at least %d", ErrNotReady, size, l.RosterSize(), minSize)
	}
	return nil
}

func (p *Policy) allowsSeat(m *member) bool {
	return m.Versions.Contains(p.ProtocolVersion) && (m.Invitation != nil || !p.Parameters.RequireSeatInvitation)
}

// applyAgreedProposals must not run while a shuffle or a draft is pending, whose inputs it changes.
func (l *Ledger) applyAgreedProposals() {
	var replacement *Tally
	hasPolicyChanged, previousVersion := false, l.Policy().ProtocolVersion
	for _, tally := range l.ListTallies() {
		switch {
		case len(tally.Votes) < l.state.Authorities.QuorumSize() || l.CheckProposal(&tally.Proposal) != nil:
		case tally.Proposal.ChangesAuthorities():
			replacement = tally
		default:
			l.Policy().applyProposal(&tally.Proposal)
			l.recordDecision(&tally.Proposal)
			l.discardVotes(func(vote Vote) bool { return vote.Proposal == tally.Proposal })
			hasPolicyChanged = true
		}
	}
	l.recordVersionReturn(previousVersion)
	if previousVersion < epoch.Version3 && l.Policy().HasVersion3() && len(l.state.Headers) > 0 && l.state.Headers[0].Header.IsVersion1() {
		l.state.Governance.Version1RecordsExpireAt = l.state.Time + l.genesis.Parameters.TicketLifetime + l.genesis.Parameters.MaxLease
	}
	if hasPolicyChanged {
		l.enforcePolicy()
	}
	if replacement != nil {
		l.applyReplacement(replacement)
	}
}

// publishDecisions adds the authorities, the bans and the other decisions to header, whose Seed must be final.
func (l *Ledger) publishDecisions(header *epoch.Header) {
	if decisions := l.state.Governance.Decisions; len(decisions) > 0 {
		header.SetDecisions(codec.Encode(decisions))
	}
	header.Replacements = l.Replacements()
	l.setTicketSigners(header)
	header.SetBannedKeys(l.listExcludedKeys())
	l.state.Governance.HasUnpublishedBans = false
}

// enforcePolicy applies a changed policy to the members, and starts the epoch that applies it to the cohorts.
func (l *Ledger) enforcePolicy() {
	memberCount, latest := l.MemberCount(), l.GetLatestHeader()
	previousRosterSize := l.EstimateHostCount()
	l.excludeBannedKeys()
	l.recountMembers()
	l.state.ExpectedRosterSize -= max(previousRosterSize-l.EstimateHostCount(), 0)
	if l.Policy().HasVersion3() && l.EstimateHostCount() == 0 && previousRosterSize > 0 { // The first host to join would get all cohorts.
		l.state.ExpectedRosterSize, l.state.NoticeCount = l.Parameters().MinRosterSize, 0
	}
	affectsKeys := l.MemberCount() != memberCount
	if affectsKeys || latest != nil && (latest.Parameters != *l.Parameters() || latest.ProtocolVersion != l.Policy().ProtocolVersion) {
		l.startEpochEarly()
	}
}

// HasSolvedPuzzle reports whether key is admitted without an invitation.
func (l *Ledger) HasSolvedPuzzle(key record.PublicKey) bool {
	m := l.state.Members[key]
	return m != nil && m.Invitation == nil
}
