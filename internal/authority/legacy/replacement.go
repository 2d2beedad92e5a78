package legacy

import (
	"slices"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

const maxReplacementCount = 64

// succession is the history of the authority set.
type succession struct {
	Replacements []epoch.Replacement
	RetiredKeys  []retiredKey
}

type retiredKey struct {
	Key       record.PublicKey
	RetiredAt int64
}

// Replacements returns the chain that leads from the genesis authorities to the current ones.
func (l *Ledger) Replacements() []epoch.Replacement { return l.state.Succession.Replacements }

func (l *Ledger) computeReplacementDigest(r *epoch.Replacement) merkle.Hash {
	return r.ComputeDigest(l.genesis.NetworkID(), len(l.Replacements()))
}

func isSameReplacement(a, b *epoch.Replacement) bool {
	return a != nil && b != nil && a.Index == b.Index && a.Successor == b.Successor
}

// buildAuthoritySet returns a copy of the authorities with r applied.
func (l *Ledger) buildAuthoritySet(r *epoch.Replacement) epoch.AuthoritySet {
	authorities := slices.Clone(l.state.Authorities)
	authorities[r.Index] = r.Successor
	return authorities
}

func (l *Ledger) isPossibleReplacement(r *epoch.Replacement) bool {
	return int(r.Index) < len(l.state.Authorities) && len(l.Replacements()) < maxReplacementCount &&
		r.Successor.ConsensusKey != l.state.Authorities[r.Index].ConsensusKey &&
		!slices.Contains(l.genesis.ListTicketSigners(l.Replacements()), r.Successor.Key) &&
		ledger.ValidateAuthorities(l.buildAuthoritySet(r)) == nil
}

func (l *Ledger) applyReplacementVote(sender int, vote *epoch.Replacement) {
	if vote == nil || len(vote.Signatures) != 1 || int(vote.Signatures[0].Authority) != sender || !l.isPossibleReplacement(vote) {
		return
	}
	if digest := l.computeReplacementDigest(vote); l.state.Authorities[sender].Key.VerifySignature(digest[:], vote.Signatures[0].Signature[:]) {
		l.state.Voters[sender].Replacement = vote
	}
}

func (l *Ledger) findAgreedReplacement() *epoch.Replacement {
	for _, candidate := range l.state.Voters {
		var signatures []epoch.AuthoritySignature
		for _, v := range l.state.Voters {
			if isSameReplacement(candidate.Replacement, v.Replacement) {
				signatures = append(signatures, v.Replacement.Signatures...)
			}
			if len(signatures) == l.state.Authorities.QuorumSize() {
				return &epoch.Replacement{Index: v.Replacement.Index, Successor: v.Replacement.Successor, Signatures: signatures}
			}
		}
	}
	return nil
}

// applyAgreedReplacement discards the predecessor's votes and starts a new key generation.
func (l *Ledger) applyAgreedReplacement() {
	s, replacement := &l.state, l.findAgreedReplacement()
	if replacement == nil {
		return
	}
	s.Succession.Replacements = append(s.Succession.Replacements, *replacement)
	s.Succession.RetiredKeys = append(s.Succession.RetiredKeys, retiredKey{s.Authorities[replacement.Index].Key, s.Time})
	s.Authorities = l.buildAuthoritySet(replacement)
	s.SeedKeys = rules.NewSeedKeys(len(s.Authorities))
	s.Voters[replacement.Index] = newVoter()
	for i := range s.Voters {
		s.Voters[i].Replacement = nil
	}
	for key := range l.iterateReachableKeys(int(replacement.Index)) {
		l.applyPresenceVote(int(replacement.Index), rules.PresenceVote{Key: key})
	}
}

// listValidTicketSigners keeps a retired key while any cohort state can hold a record that it admitted.
func (l *Ledger) listValidTicketSigners() []record.PublicKey {
	parameters, signers := &l.genesis.Parameters, l.genesis.ListTicketSigners(l.Replacements())
	for _, retired := range l.state.Succession.RetiredKeys {
		if latest := l.getLatestHeader(); latest == nil || retired.RetiredAt+parameters.TicketLifetime+2*parameters.MaxLease+sweepInterval < latest.ActivatesAt {
			signers[slices.Index(signers, retired.Key)] = record.PublicKey{}
		}
	}
	return signers
}
