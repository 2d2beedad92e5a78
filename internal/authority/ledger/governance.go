package ledger

import (
	"errors"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// ErrNotReady reports a proposal that is valid, but must wait for more peers or authorities.
var ErrNotReady = errors.New("not ready")

// governance is the state that proposals change.
type governance struct {
	Policy Policy
	banState
	// RevertedVersion is the newest protocol version from which the operators returned to an older one.
	RevertedVersion int `cbor:",omitempty"`
}

func newGovernance(genesis *epoch.Genesis) governance {
	return governance{Policy: newPolicy(genesis), banState: banState{Exclusions: make(map[record.PublicKey]exclusion)}}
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
		return err
	}
	if err := l.Policy().CheckProposal(proposal); err != nil || proposal.Action != ActionSet {
		return err
	}
	changed := *l.Policy()
	changed.applyProposal(proposal)
	return l.checkRemainingRoster(&changed)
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
			l.discardVotes(func(vote Vote) bool { return vote.Proposal == tally.Proposal })
			hasPolicyChanged = true
		}
	}
	if l.Policy().ProtocolVersion < previousVersion {
		l.state.Governance.RevertedVersion = max(l.state.Governance.RevertedVersion, previousVersion)
	}
	if hasPolicyChanged {
		l.enforcePolicy()
	}
	if replacement != nil {
		l.applyReplacement(replacement)
	}
}

// enforcePolicy applies a changed policy to the members, and starts the epoch that applies it to the cohorts.
func (l *Ledger) enforcePolicy() {
	memberCount, latest := l.MemberCount(), l.GetLatestHeader()
	previousRosterSize := l.RosterSize()
	l.removeBannedMembers()
	l.lowerExpectedRoster(max(previousRosterSize-l.RosterSize(), 0))
	affectsKeys := l.MemberCount() != memberCount
	if affectsKeys || latest != nil && (latest.Parameters != *l.Parameters() || latest.ProtocolVersion != l.Policy().ProtocolVersion) {
		l.startEpochEarly()
	}
}

// applyReplacement requires that tally has a quorum and that CheckProposal accepts its proposal.
func (l *Ledger) applyReplacement(tally *Tally) {
	previous, ticketsExpireAt := l.Authorities(), int64(0)
	for _, m := range l.state.Members {
		ticketsExpireAt = max(ticketsExpireAt, m.ExpiresAt)
	}
	l.changeAuthorities(tally, ticketsExpireAt)
	if tally.Proposal.Action != ActionMove {
		l.resetSeedKeys()
		l.reindexVotes(previous)
	}
}
