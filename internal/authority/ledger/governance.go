package ledger

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

const (
	// maxVoteCount bounds a ballot. An authority with more approvals selects others every selectionPeriod milliseconds.
	maxVoteCount    = 256
	selectionPeriod = 4_000
	maxVoteLength   = 1024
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

// Vote is an authority's approval of a proposal.
type Vote struct {
	_        struct{} `cbor:",toarray"`
	Proposal Proposal
	// Signature signs the epoch.Replacement of a proposal that changes the authorities.
	Signature [ed25519.SignatureSize]byte
}

// Ballot holds all votes of one authority. It supersedes that authority's previous ballot.
type Ballot = []Vote

// Tally is a proposal with the indexes of the authorities that vote for it, in ascending order.
type Tally struct {
	Proposal Proposal
	Votes    []epoch.AuthoritySignature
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

// AddBallot adds to batch the signer's votes for proposals and its protocol version, unless l already has exactly those.
// Unless lapsesAt is 0, the votes count until that time, even if the signer has stopped.
func (s *Signer) AddBallot(l *Ledger, batch *Batch, proposals []Proposal, lapsesAt int64) {
	index, ballot := s.FindIndex(l), Ballot{{Proposal: newVersionProposal(actionSupport, epoch.ProtocolVersion)}}
	if lapsesAt != 0 {
		ballot = append(ballot, Vote{Proposal: Proposal{Action: actionLapse, Value: strconv.FormatInt(lapsesAt, 10)}})
	}
	for _, proposal := range l.selectProposals(proposals, maxVoteCount-len(ballot)) {
		if !proposal.ChangesAuthorities() {
			ballot = append(ballot, Vote{Proposal: proposal})
		} else if replacement, err := l.BuildReplacement(&proposal); err == nil {
			signature := epoch.SignAsAuthority(index, s.SigningKey, l.computeReplacementDigest(replacement))
			ballot = append(ballot, Vote{Proposal: proposal, Signature: signature.Signature})
		}
	}
	if !slices.Equal(ballot, l.state.Voters[index].Ballot) {
		batch.Ballot = &ballot
	}
}

// selectProposals returns at most maxCount of proposals. The order of preference is the same on all authorities and changes with
// each selectionPeriod, so a proposal that a quorum approves soon is on all their ballots, whatever else they approve.
func (l *Ledger) selectProposals(proposals []Proposal, maxCount int) []Proposal {
	if len(proposals) <= maxCount {
		return proposals
	}
	ranks := make(map[Proposal]uint64, len(proposals))
	for _, proposal := range proposals {
		digest := codec.ComputeDigest("cohortnet/ballot-rank/1", l.state.Time/selectionPeriod, proposal)
		ranks[proposal] = binary.BigEndian.Uint64(digest[:])
	}
	return slices.SortedFunc(slices.Values(proposals), func(a, b Proposal) int { return cmp.Compare(ranks[a], ranks[b]) })[:maxCount]
}

func (l *Ledger) applyBallot(sender int, ballot *Ballot) {
	if ballot != nil && len(*ballot) <= maxVoteCount {
		l.state.Voters[sender].Ballot = slices.DeleteFunc(*ballot, func(vote Vote) bool { return !l.isValidVote(sender, &vote) })
	}
}

func (l *Ledger) isValidVote(sender int, vote *Vote) bool {
	if len(codec.Encode(vote)) > maxVoteLength {
		return false
	}
	if !vote.Proposal.ChangesAuthorities() {
		return true
	}
	replacement, err := l.BuildReplacement(&vote.Proposal)
	if err != nil {
		return false
	}
	digest := l.computeReplacementDigest(replacement)
	return l.state.Authorities[sender].Key.VerifySignature(digest[:], vote.Signature[:])
}

func (l *Ledger) hasLapsed(lapse *Proposal) bool {
	lapsesAt, err := strconv.ParseInt(lapse.Value, 10, 64)
	return err == nil && l.Policy().HasVersion3() && lapsesAt <= l.state.Time
}

// ListTallies returns the proposals that have votes, in an order that is the same on all replicas.
func (l *Ledger) ListTallies() (tallies []*Tally) {
	byProposal := make(map[Proposal]*Tally)
	for index, v := range l.state.Voters {
		for _, vote := range v.Ballot {
			if vote.Proposal.Action == actionLapse && l.hasLapsed(&vote.Proposal) {
				break
			}
			if vote.Proposal.Action == actionSupport || vote.Proposal.Action == actionLapse {
				continue
			}
			tally := byProposal[vote.Proposal]
			if tally == nil {
				tally = &Tally{Proposal: vote.Proposal}
				byProposal[vote.Proposal] = tally
				tallies = append(tallies, tally)
			}
			if _, hasVoted := rules.FindSignature(tally.Votes, index); !hasVoted {
				tally.Votes = append(tally.Votes, epoch.AuthoritySignature{Authority: uint8(index), Signature: vote.Signature})
			}
		}
	}
	return tallies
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

func (l *Ledger) discardVotes(isObsolete func(Vote) bool) {
	for i := range l.state.Voters {
		l.state.Voters[i].Ballot = slices.DeleteFunc(l.state.Voters[i].Ballot, isObsolete)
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
