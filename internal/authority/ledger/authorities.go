package ledger

import (
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
)

// voter is what the ledger records of one authority.
type voter struct {
	// Sequence is that of the latest applied batch.
	Sequence uint64
	Claims   rules.OpenVotes
	Ballot   Ballot
}

func newVoter() voter { return voter{Claims: make(rules.OpenVotes)} }

type authorityState struct {
	Authorities epoch.AuthoritySet
	Voters      []voter // by authority index
	Succession  succession
}

func newAuthorityState(genesis *epoch.Genesis) authorityState {
	initial := authorityState{Authorities: slices.Clone(genesis.Authorities)}
	for range genesis.Authorities {
		initial.Voters = append(initial.Voters, newVoter())
	}
	return initial
}

// authorityRegistry holds the present and former authorities, and their open votes.
type authorityRegistry struct {
	state *authorityState

	genesis *epoch.Genesis
	block   *blockState
	policy  *Policy
}

// addClaimVote records the vote of sender, and reports whether f+1 authorities agree on claim.
func (a *authorityRegistry) addClaimVote(sender int, claim *Claim) (isAgreed bool) {
	getVotes := func(index int) rules.OpenVotes { return a.state.Voters[index].Claims }
	return rules.AddClaimVote(a.state.Authorities, getVotes, sender, claim, a.block.Time)
}

func (a *authorityRegistry) removeExpiredVotes() {
	for _, v := range a.state.Voters {
		v.Claims.RemoveExpired(a.block.Time)
	}
}

func (a *authorityRegistry) recordTransaction(t *rules.Transaction) {
	a.state.Voters[t.Authority].Sequence = t.Sequence
}

// Authorities returns the current authorities.
func (a *authorityRegistry) Authorities() epoch.AuthoritySet { return a.state.Authorities }

// GetSequence returns the number of batches that the authority at index has had applied.
func (a *authorityRegistry) GetSequence(index int) uint64 { return a.state.Voters[index].Sequence }

// CheckTransaction returns the index of the sender if encoded can be part of the next block.
func (a *authorityRegistry) CheckTransaction(encoded []byte) (senderIndex int, _ error) {
	t, err := a.newVerifier().VerifyTransaction(encoded)
	if err != nil {
		return 0, err
	}
	return int(t.Authority), nil
}

func (a *authorityRegistry) newVerifier() rules.Verifier {
	return rules.Verifier{Version: formatVersion, Network: a.genesis.NetworkID(), Authorities: a.state.Authorities, GetSequence: a.GetSequence}
}
