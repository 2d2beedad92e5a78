package ledger

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/authority/rules"
)

// MaxActivityVoteCount limits a batch. The ledger ignores further votes.
const MaxActivityVoteCount = 1024

// Batch is everything that one authority has to say at one time.
type Batch struct {
	_ struct{} `cbor:",toarray"`
	// Claims holds the check-ins whose signature, source address, puzzle, invitation and proof of
	// possession the authority verified.
	Claims   []Claim
	Presence []rules.PresenceVote
	Activity []ActivityVote
	// Import holds headers of version 1 or one that the ledger lacks.
	Import *History

	Deal *beacon.Deal
	// AcknowledgedDeals has bit i set if the deal of authority i holds a valid share for the sender.
	AcknowledgedDeals uint64
	// SeedShares holds one share per qualified deal, or nil where the sender's key share is invalid.
	SeedShares      []*beacon.SignatureShare
	HeaderSignature *[ed25519.SignatureSize]byte
	Ballot          *Ballot
	Stalls          *StallVote `cbor:"-"`
}

// IsEmpty reports whether b has no effect.
func (b *Batch) IsEmpty() bool {
	return len(b.Claims)+len(b.Presence)+len(b.Activity)+len(b.SeedShares) == 0 &&
		b.Deal == nil && b.AcknowledgedDeals == 0 && b.HeaderSignature == nil && b.Ballot == nil && b.Import == nil && b.Stalls == nil
}

// GetSequence returns the number of batches that the authority at index has had applied.
func (l *Ledger) GetSequence(index int) uint64 { return l.state.Voters[index].Sequence }

// CheckTransaction returns the index of the sender if encoded can be part of the next block.
func (l *Ledger) CheckTransaction(encoded []byte) (senderIndex int, _ error) {
	t, err := l.newVerifier().VerifyTransaction(encoded)
	if err != nil {
		return 0, err
	}
	return int(t.Authority), nil
}

func (l *Ledger) newVerifier() rules.Verifier {
	return rules.Verifier{Version: formatVersion, Network: l.genesis.NetworkID(), Authorities: l.state.Authorities, GetSequence: l.GetSequence}
}

func (l *Ledger) applyTransaction(t *rules.Transaction) {
	s, sender := &l.state, int(t.Authority)
	s.Voters[sender].Sequence = t.Sequence
	var batch Batch
	if l.decodeBatch(t.Batch, &batch) != nil {
		return
	}
	for i := range min(len(batch.Claims), rules.MaxClaimCount) {
		l.applyClaimVote(sender, &batch.Claims[i])
	}
	for i := range min(len(batch.Presence), rules.MaxPresenceVoteCount) {
		l.applyPresenceVote(sender, batch.Presence[i])
	}
	for i := range min(len(batch.Activity), MaxActivityVoteCount) {
		l.applyActivityVote(sender, batch.Activity[i])
	}
	l.applyImport(sender, batch.Import)
	l.applyMissingHeader(batch.Import)
	s.SeedKeys.AddDeal(s.Authorities, sender, batch.Deal)
	s.SeedKeys.AddAcknowledgements(s.Authorities, sender, batch.AcknowledgedDeals)
	if s.Shuffle != nil {
		s.Shuffle.AddShares(&s.SeedKeys, sender, batch.SeedShares)
	}
	rules.AddHeaderSignature(s.Authorities, s.Draft, sender, batch.HeaderSignature)
	l.applyBallot(sender, batch.Ballot)
	l.applyStallVote(sender, batch.Stalls)
}
