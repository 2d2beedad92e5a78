package legacy

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/authority/rules"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot/snapshotv1"
)

// maxReportCount limits a batch. The ledger ignores further reports.
const maxReportCount = 8

// Batch is everything that one authority has to say at one time.
type Batch struct {
	_ struct{} `cbor:",toarray"`
	// Claims holds the check-ins whose signature, source address, puzzle, invitation and proof of
	// possession the authority verified.
	Claims   []Claim
	Presence []rules.PresenceVote
	Reports  []snapshotv1.IndexProof

	Deal *beacon.Deal
	// AcknowledgedDeals has bit i set if the deal of authority i holds a valid share for the sender.
	AcknowledgedDeals uint64
	// SeedShares holds one share per qualified deal, or nil where the sender's key share is invalid.
	SeedShares      []*beacon.SignatureShare
	HeaderSignature *[ed25519.SignatureSize]byte
	// Replacement holds the sender's signature only.
	Replacement *epoch.Replacement
}

// getSequence returns the number of batches that the authority at index has had applied.
func (l *Ledger) getSequence(index int) uint64 { return l.state.Voters[index].Sequence }

func (l *Ledger) newVerifier() rules.Verifier {
	return rules.Verifier{Version: formatVersion, Network: l.genesis.NetworkID(), Authorities: l.state.Authorities, GetSequence: l.getSequence}
}

func (l *Ledger) applyTransaction(t *rules.Transaction) {
	s, sender := &l.state, int(t.Authority)
	s.Voters[sender].Sequence = t.Sequence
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
	for i := range min(len(batch.Reports), maxReportCount) {
		l.applyReport(&batch.Reports[i])
	}
	s.SeedKeys.AddDeal(s.Authorities, sender, batch.Deal)
	s.SeedKeys.AddAcknowledgements(s.Authorities, sender, batch.AcknowledgedDeals)
	if s.Shuffle != nil {
		s.Shuffle.AddShares(&s.SeedKeys, sender, batch.SeedShares)
	}
	rules.AddHeaderSignature(s.Authorities, s.Draft, sender, batch.HeaderSignature)
	l.applyReplacementVote(sender, batch.Replacement)
}
