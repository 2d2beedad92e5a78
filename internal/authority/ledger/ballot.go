package ledger

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"strconv"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

const (
	// maxVoteCount bounds a ballot. An authority with more approvals selects others every selectionPeriod milliseconds.
	maxVoteCount    = 256
	selectionPeriod = 4_000
	maxVoteLength   = 1024
)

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

func (l *Ledger) discardVotes(isObsolete func(Vote) bool) {
	for i := range l.state.Voters {
		l.state.Voters[i].Ballot = slices.DeleteFunc(l.state.Voters[i].Ballot, isObsolete)
	}
}
