package ledger

import (
	"crypto/ed25519"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

const (
	// maxVoteCount bounds a ballot. An authority's further approvals follow as earlier ones apply.
	maxVoteCount  = 256
	maxVoteLength = 1024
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
func (s *Signer) AddBallot(l *Ledger, batch *Batch, proposals []Proposal) {
	index, ballot := s.FindIndex(l), Ballot{{Proposal: newVersionProposal(actionSupport, epoch.ProtocolVersion)}}
	for _, proposal := range proposals[:min(len(proposals), maxVoteCount-len(ballot))] {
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

func (a *authorityRegistry) applyBallot(sender int, ballot *Ballot) {
	if ballot != nil && len(*ballot) <= maxVoteCount {
		a.state.Voters[sender].Ballot = slices.DeleteFunc(*ballot, func(vote Vote) bool { return !a.isValidVote(sender, &vote) })
	}
}

func (a *authorityRegistry) isValidVote(sender int, vote *Vote) bool {
	if len(codec.Encode(vote)) > maxVoteLength {
		return false
	}
	if !vote.Proposal.ChangesAuthorities() {
		return true
	}
	replacement, err := a.BuildReplacement(&vote.Proposal)
	if err != nil {
		return false
	}
	digest := a.computeReplacementDigest(replacement)
	return a.state.Authorities[sender].Key.VerifySignature(digest[:], vote.Signature[:])
}

// ListTallies returns the proposals that have votes, in an order that is the same on all replicas.
func (a *authorityRegistry) ListTallies() (tallies []*Tally) {
	byProposal := make(map[Proposal]*Tally)
	for index, v := range a.state.Voters {
		for _, vote := range v.Ballot {
			if vote.Proposal.Action == actionSupport {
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

func (a *authorityRegistry) discardVotes(isObsolete func(Vote) bool) {
	for i := range a.state.Voters {
		a.state.Voters[i].Ballot = slices.DeleteFunc(a.state.Voters[i].Ballot, isObsolete)
	}
}
