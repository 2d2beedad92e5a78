package ledger

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/authority/beacon"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// Limits of one batch. The ledger ignores elements beyond them.
const (
	MaxClaimCount        = 2048
	MaxPresenceVoteCount = 4096
	MaxActivityVoteCount = 1024
	// MaxTransactionLength exceeds the encoding of a batch at all limits.
	MaxTransactionLength = 1280 << 10
)

// ErrInvalidTransaction reports a transaction that is not the next one of a current authority.
var ErrInvalidTransaction = errors.New("invalid transaction")

// Batch is everything that one authority has to say at one time.
type Batch struct {
	_ struct{} `cbor:",toarray"`
	// Claims holds the check-ins whose signature, source address, puzzle, invitation and proof of
	// possession the authority verified.
	Claims   []Claim
	Presence []PresenceVote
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
	digest := codec.ComputeDigest("cohortnet/batch/2", network[:], t.Sequence, t.Height, sha256.Sum256(t.Batch))
	return digest[:]
}

// GetSequence returns the number of batches that the authority at index has had applied.
func (l *Ledger) GetSequence(index int) uint64 { return l.state.Voters[index].Sequence }

// CheckTransaction returns the index of the sender if encoded can be part of the next block.
func (l *Ledger) CheckTransaction(encoded []byte) (senderIndex int, _ error) {
	t, err := l.verifyTransaction(encoded)
	if err != nil {
		return 0, err
	}
	return int(t.Authority), nil
}

func (l *Ledger) verifyTransaction(encoded []byte) (*transaction, error) {
	var t transaction
	if len(encoded) > MaxTransactionLength || codec.Decode(encoded, &t) != nil || t.Version != formatVersion {
		return nil, fmt.Errorf("%w: %d bytes do not decode as version=%d", ErrInvalidTransaction, len(encoded), formatVersion)
	}
	index := int(t.Authority)
	if index >= len(l.state.Authorities) || t.Sequence != l.GetSequence(index)+1 {
		return nil, fmt.Errorf("%w: sequence=%d is not the next one of authority=%d", ErrInvalidTransaction, t.Sequence, index)
	}
	if !l.state.Authorities[index].Key.VerifySignature(t.computeDigest(l.genesis.NetworkID()), t.Signature[:]) {
		return nil, fmt.Errorf("%w: %w: authority=%d", ErrInvalidTransaction, record.ErrInvalidSignature, index)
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
	for i := range min(len(batch.Claims), MaxClaimCount) {
		l.applyClaimVote(sender, &batch.Claims[i])
	}
	for i := range min(len(batch.Presence), MaxPresenceVoteCount) {
		l.applyPresenceVote(sender, batch.Presence[i])
	}
	for i := range min(len(batch.Activity), MaxActivityVoteCount) {
		l.applyActivityVote(sender, batch.Activity[i])
	}
	l.applyImport(sender, batch.Import)
	l.applyDeal(sender, batch.Deal)
	l.applyDealAcknowledgements(sender, batch.AcknowledgedDeals)
	l.applySeedShares(sender, batch.SeedShares)
	l.applyHeaderSignature(sender, batch.HeaderSignature)
	l.applyBallot(sender, batch.Ballot)
}
