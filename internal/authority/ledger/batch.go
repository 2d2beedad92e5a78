package ledger

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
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
	Import   *History

	Deal *beacon.Deal
	// AcknowledgedDeals has bit i set if the deal of authority i holds a valid share for the sender.
	AcknowledgedDeals uint64
	// SeedShares holds one share per qualified deal, or nil where the sender's key share is invalid.
	SeedShares      []*beacon.SignatureShare
	HeaderSignature *[ed25519.SignatureSize]byte
	Ballot          *Ballot
}

// IsEmpty reports whether b has no effect.
func (b *Batch) IsEmpty() bool {
	return len(b.Claims)+len(b.Presence)+len(b.Activity)+len(b.SeedShares) == 0 &&
		b.Deal == nil && b.AcknowledgedDeals == 0 && b.HeaderSignature == nil && b.Ballot == nil && b.Import == nil
}

func (l *Ledger) applyTransaction(t *rules.Transaction) {
	sender := int(t.Authority)
	l.recordTransaction(t)
	var batch Batch
	if codec.Decode(t.Batch, &batch) != nil {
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
	l.applyContributions(sender, &batch)
	l.applyBallot(sender, batch.Ballot)
}
