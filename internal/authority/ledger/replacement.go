package ledger

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// formerIssuerPeriod is the time in milliseconds for which invitations that were signed before a
// change of the authorities still admit new keys. It is an invitation's default lifetime.
const formerIssuerPeriod = 90 * 24 * 3_600_000

const maxHostLength = 253

// succession is the history of the authority set.
type succession struct {
	Replacements []epoch.Replacement
	// Retirements[i] is the end of the authority set that signed Replacements[i].
	Retirements []retirement `cbor:"RetiredKeys"`
}

type retirement struct {
	RetiredAt int64
	Height    int64
	// TicketsExpireAt is the latest expiry of a ticket that the set can have signed.
	TicketsExpireAt int64
}

// ValidateAuthorities checks that every authority has all of its keys and addresses, and shares none.
func ValidateAuthorities(authorities epoch.AuthoritySet) error {
	type field struct {
		name  string
		value any
		isSet bool
	}
	isUsed := make(map[field]bool)
	for index, a := range authorities {
		if max(len(a.Host), len(a.ConsensusHost)) > maxHostLength {
			return fmt.Errorf("%w: authorities[%d] has a host name of more than %d bytes", codec.ErrMalformed, index, maxHostLength)
		}
		for _, f := range []field{
			{"key", a.Key, a.Key != record.PublicKey{}},
			{"address", a.Address, a.Address.Port() != 0 && !a.Address.Addr().IsUnspecified()},
			{"consensus_key", a.ConsensusKey, a.ConsensusKey != record.PublicKey{}},
			{"consensus_address", a.ConsensusAddress, a.ConsensusAddress.Port() != 0 && !a.ConsensusAddress.Addr().IsUnspecified()},
			{"encryption_key", fmt.Sprintf("%x", a.EncryptionKey[:]), a.EncryptionKey != epoch.EncryptionKey{}},
		} {
			if !f.isSet || isUsed[f] {
				return fmt.Errorf("%w: authorities[%d] has %s=%v, which is unspecified or not unique", codec.ErrMalformed, index, f.name, f.value)
			}
			isUsed[f] = true
		}
	}
	return nil
}

// Replacements returns the chain that leads from the genesis authorities to the current ones.
func (l *Ledger) Replacements() []epoch.Replacement { return l.state.Succession.Replacements }

// HasReplacementSince reports whether the authorities have changed at or after timestamp.
func (l *Ledger) HasReplacementSince(timestamp int64) bool {
	return slices.ContainsFunc(l.state.Succession.Retirements, func(retired retirement) bool { return retired.RetiredAt >= timestamp })
}

func (l *Ledger) computeReplacementDigest(r *epoch.Replacement) merkle.Hash {
	return r.ComputeDigest(l.genesis.NetworkID(), len(l.Replacements()))
}

// BuildReplacement returns the unsigned replacement that applies proposal to the current authorities.
func (l *Ledger) BuildReplacement(proposal *Proposal) (*epoch.Replacement, error) {
	return BuildReplacement(l.genesis, l.Replacements(), proposal)
}

// BuildReplacement returns the unsigned replacement that applies proposal after the verified chain.
// It returns ErrInForce if there is nothing to change.
func BuildReplacement(genesis *epoch.Genesis, chain []epoch.Replacement, proposal *Proposal) (*epoch.Replacement, error) {
	authorities, knownKeys := genesis.ListAuthoritySets(chain)[len(chain)], genesis.ListTicketSigners(chain)
	index, successor := authorities.FindIndex(proposal.Key), proposal.Successor
	if proposal.Action == ActionAdd {
		index = len(authorities)
	}
	switch isRemoval := proposal.Action == ActionRemove; {
	case isRemoval != (successor == epoch.Authority{}):
		return nil, fmt.Errorf("%w: the successor does not match action=%s", codec.ErrMalformed, proposal.Action)
	case index < 0 && slices.Contains(knownKeys, proposal.Key) && (isRemoval || slices.Contains(authorities, successor)),
		proposal.Key == successor.Key && slices.Contains(authorities, successor):
		return nil, ErrInForce
	case index < 0:
		return nil, fmt.Errorf("key=%s is not an authority", proposal.Key)
	case proposal.Action == ActionMove && !hasSameKeys(successor, authorities[index]):
		return nil, fmt.Errorf("the description does not have the keys of authority %s", proposal.Key)
	case proposal.Action != ActionMove && (slices.Contains(knownKeys, successor.Key) ||
		slices.ContainsFunc(authorities, func(a epoch.Authority) bool { return a.ConsensusKey == successor.ConsensusKey })):
		return nil, fmt.Errorf("key=%s is or was an authority; a new authority needs new keys", successor.Key)
	case len(chain) >= epoch.MaxReplacementCount:
		return nil, fmt.Errorf("the authorities have changed %d times, which is the limit", len(chain))
	}
	replacement := &epoch.Replacement{Index: uint8(index), Successor: successor}
	result := authorities.ApplyReplacement(replacement)
	if len(result) < 1 || len(result) > epoch.MaxAuthorityCount {
		return nil, fmt.Errorf("there would be %d authorities, expected 1 to %d", len(result), epoch.MaxAuthorityCount)
	}
	return replacement, ValidateAuthorities(result)
}

func hasSameKeys(a, b epoch.Authority) bool {
	return a.Key == b.Key && a.ConsensusKey == b.ConsensusKey && a.EncryptionKey == b.EncryptionKey
}

// applyReplacement requires that tally has a quorum and that CheckProposal accepts its proposal.
func (l *Ledger) applyReplacement(tally *Tally) {
	replacement, _ := l.BuildReplacement(&tally.Proposal)
	replacement.Signatures = tally.Votes[:l.state.Authorities.QuorumSize()]
	l.appendReplacement(replacement)
}

// appendReplacement changes the authorities by the verified replacement.
func (l *Ledger) appendReplacement(replacement *epoch.Replacement) {
	s := &l.state
	retired := retirement{RetiredAt: s.Time, Height: s.Height}
	for _, m := range s.Members {
		retired.TicketsExpireAt = max(retired.TicketsExpireAt, m.ExpiresAt)
	}
	s.Succession.Replacements = append(s.Succession.Replacements, *replacement)
	s.Succession.Retirements = append(s.Succession.Retirements, retired)
	l.discardVotes(func(vote Vote) bool { return vote.Proposal.ChangesAuthorities() }) // they sign the previous chain

	previous := s.Authorities
	s.Authorities = previous.ApplyReplacement(replacement)
	if slices.EqualFunc(previous, s.Authorities, hasSameKeys) { // a move
		return
	}
	s.SeedKeys = rules.NewSeedKeys(len(s.Authorities))
	s.Voters = reindexByAuthority(s.Voters, previous, s.Authorities, newVoter())
	for _, m := range s.Members {
		m.Ports = reindexByAuthority(m.Ports, previous, s.Authorities, 0)
		m.InactivityVotes = reindexByAuthority(m.InactivityVotes, previous, s.Authorities, false)
	}
	s.Measurements.reindex(previous, s.Authorities)
	s.Lists.reindex(previous, s.Authorities)
	l.recountMembers()
}

// reindexByAuthority converts values from the indexes of previous to those of current. A new authority gets initial.
func reindexByAuthority[Value any](values []Value, previous, current epoch.AuthoritySet, initial Value) []Value {
	reindexed := slices.Repeat([]Value{initial}, len(current))
	for i := range current {
		if index := previous.FindIndex(current[i].Key); index >= 0 {
			reindexed[i] = values[index]
		}
	}
	return reindexed
}

// listRecentSets returns the former authority sets that isRecent selects, oldest first, and then the current one.
func (l *Ledger) listRecentSets(isRecent func(retirement) bool) (recent []epoch.AuthoritySet) {
	sets := l.genesis.ListAuthoritySets(l.Replacements())
	for i, retired := range l.state.Succession.Retirements {
		if isRecent(retired) {
			recent = append(recent, sets[i])
		}
	}
	return append(recent, l.state.Authorities)
}

// ListAuthoritiesSince returns the authorities of all blocks from height on, oldest first and with repetitions.
func (l *Ledger) ListAuthoritiesSince(height int64) epoch.AuthoritySet {
	return slices.Concat(l.listRecentSets(func(retired retirement) bool { return retired.Height >= height })...)
}

// setTicketSigners makes header accept the tickets of each authority set while any cohort can hold a
// record that they admitted.
func (l *Ledger) setTicketSigners(header *epoch.Header) {
	parameters, latest := l.Parameters(), l.GetLatestHeader()
	sets := l.listRecentSets(func(retired retirement) bool {
		ticketsExpireAt := max(retired.TicketsExpireAt, retired.RetiredAt+parameters.TicketLifetime)
		return latest == nil || latest.ActivatesAt <= ticketsExpireAt+2*parameters.MaxLease+sweepInterval
	})
	header.TicketQuorumSize = slices.MinFunc(sets, func(a, b epoch.AuthoritySet) int { return len(a) - len(b) }).WeakQuorumSize()
	header.TicketSigners = l.genesis.ListTicketSigners(l.Replacements())
	signers := slices.Concat(sets...)
	for i, key := range header.TicketSigners {
		if signers.FindIndex(key) < 0 {
			header.TicketSigners[i] = record.PublicKey{}
		}
	}
}

// hasValidInvitation checks the invitation of claim. The issuers matter only when a key first presents it.
func (l *Ledger) hasValidInvitation(m *member, claim *Claim) bool {
	isKnown := m != nil && isEqualOptional(m.Invitation, claim.Invitation)
	return claim.Invitation.ExpiresAt > l.state.Time && (isKnown || l.includesHonestAuthority(claim.Issuers))
}

// includesHonestAuthority reports whether keys holds f+1 authorities of the current or a recent set.
// Banned keys do not count, which is how the authorities disown a leaked one.
func (l *Ledger) includesHonestAuthority(keys []record.PublicKey) bool {
	for _, set := range l.listRecentSets(func(retired retirement) bool { return l.state.Time < retired.RetiredAt+formerIssuerPeriod }) {
		issuerCount := 0
		for _, authority := range set {
			if slices.Contains(keys, authority.Key) && !l.Policy().BannedKeys[authority.Key] {
				issuerCount++
			}
		}
		if issuerCount >= set.WeakQuorumSize() {
			return true
		}
	}
	return false
}
