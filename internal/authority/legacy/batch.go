package legacy

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot/snapshotv1"
)

// Limits of one batch. The ledger ignores elements beyond them.
const (
	maxClaimCount        = 2048
	maxPresenceVoteCount = 4096
	maxReportCount       = 8
	// maxTransactionLength exceeds the encoding of a batch at all limits.
	maxTransactionLength = 1280 << 10
)

// errInvalidTransaction reports a transaction that is not the next one of a current authority.
var errInvalidTransaction = errors.New("invalid transaction")

// Batch is everything that one authority has to say at one time.
type Batch struct {
	_ struct{} `cbor:",toarray"`
	// Claims holds the check-ins whose signature, source address, puzzle, invitation and proof of
	// possession the authority verified.
	Claims   []Claim
	Presence []PresenceVote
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

// transaction is a signed batch.
type transaction struct {
	_         struct{} `cbor:",toarray"`
	Version   uint8
	Authority uint8
	// Sequence grows by one with each applied batch of the authority, which rules out replays.
	Sequence uint64
	// Height is the sender's ledger height. It makes a resubmitted batch a new mempool entry.
	Height    int64
	Batch     []byte
	Signature [ed25519.SignatureSize]byte
}

func (t *transaction) computeDigest(network record.NetworkID) []byte {
	digest := codec.ComputeDigest("cohortnet/batch/1", network[:], t.Sequence, t.Height, sha256.Sum256(t.Batch))
	return digest[:]
}

// getSequence returns the number of batches that the authority at index has had applied.
func (l *Ledger) getSequence(index int) uint64 { return l.state.Voters[index].Sequence }

func (l *Ledger) verifyTransaction(encoded []byte) (*transaction, error) {
	var t transaction
	if len(encoded) > maxTransactionLength || codec.Decode(encoded, &t) != nil || t.Version != formatVersion {
		return nil, fmt.Errorf("%w: %d bytes do not decode as version=%d", errInvalidTransaction, len(encoded), formatVersion)
	}
	index := int(t.Authority)
	if index >= len(l.state.Authorities) || t.Sequence != l.getSequence(index)+1 {
		return nil, fmt.Errorf("%w: sequence=%d is not the next one of authority=%d", errInvalidTransaction, t.Sequence, index)
	}
	if !l.state.Authorities[index].Key.VerifySignature(t.computeDigest(l.genesis.NetworkID()), t.Signature[:]) {
		return nil, fmt.Errorf("%w: %w: authority=%d", errInvalidTransaction, record.ErrInvalidSignature, index)
	}
	return &t, nil
}

func (l *Ledger) applyTransaction(t *transaction) {
	sender := int(t.Authority)
	l.state.Voters[sender].Sequence = t.Sequence
	var batch Batch
	if codec.Decode(t.Batch, &batch) != nil {
		return
	}
	for i := range min(len(batch.Claims), maxClaimCount) {
		l.applyClaimVote(sender, &batch.Claims[i])
	}
	for i := range min(len(batch.Presence), maxPresenceVoteCount) {
		l.applyPresenceVote(sender, batch.Presence[i])
	}
	for i := range min(len(batch.Reports), maxReportCount) {
		l.applyReport(&batch.Reports[i])
	}
	l.applyDeal(sender, batch.Deal)
	l.applyDealAcknowledgements(sender, batch.AcknowledgedDeals)
	l.applySeedShares(sender, batch.SeedShares)
	l.applyHeaderSignature(sender, batch.HeaderSignature)
	l.applyReplacementVote(sender, batch.Replacement)
}
