// Package rules holds the parts of the directory's state machine that packages ledger and legacy share.
//
// Stored blocks of both versions carry the state hashes of these exact rules and encodings. A version
// that needs another rule must define its own.
package rules

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// Limits of one batch. The ledger ignores elements beyond them.
const (
	MaxClaimCount        = 2048
	MaxPresenceVoteCount = 4096
	// MaxTransactionLength exceeds the encoding of a batch at all limits.
	MaxTransactionLength = 1280 << 10
)

// ErrInvalidTransaction reports a transaction that is not the next one of a current authority.
var ErrInvalidTransaction = errors.New("invalid transaction")

// Transaction is a signed batch.
type Transaction struct {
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

// ComputeDigest returns the message that the sender signs.
func (t *Transaction) ComputeDigest(network record.NetworkID) []byte {
	digest := codec.ComputeDigest(fmt.Sprintf("cohortnet/batch/%d", t.Version), network[:], t.Sequence, t.Height, sha256.Sum256(t.Batch))
	return digest[:]
}

// Verifier decides which transactions can be part of a ledger's next block.
type Verifier struct {
	Version     uint8
	Network     record.NetworkID
	Authorities epoch.AuthoritySet
	// GetSequence returns the number of batches that the authority at index has had applied.
	GetSequence func(index int) uint64
}

// VerifyTransaction decodes encoded, or returns ErrInvalidTransaction.
func (v Verifier) VerifyTransaction(encoded []byte) (*Transaction, error) {
	var t Transaction
	if len(encoded) > MaxTransactionLength || codec.Decode(encoded, &t) != nil || t.Version != v.Version {
		return nil, fmt.Errorf("%w: %d bytes do not decode as version=%d", ErrInvalidTransaction, len(encoded), v.Version)
	}
	index := int(t.Authority)
	if index >= len(v.Authorities) || t.Sequence != v.GetSequence(index)+1 {
		return nil, fmt.Errorf("%w: sequence=%d is not the next one of authority=%d", ErrInvalidTransaction, t.Sequence, index)
	}
	if !v.Authorities[index].Key.VerifySignature(t.ComputeDigest(v.Network), t.Signature[:]) {
		return nil, fmt.Errorf("%w: %w: authority=%d", ErrInvalidTransaction, record.ErrInvalidSignature, index)
	}
	return &t, nil
}

// ApplyBlock calls apply for the first valid transaction of each authority, and returns their digests.
func (v Verifier) ApplyBlock(transactions [][]byte, apply func(*Transaction)) (digests []merkle.Hash) {
	hasSubmitted := make([]bool, len(v.Authorities))
	for _, encoded := range transactions[:min(len(transactions), len(v.Authorities))] {
		t, err := v.VerifyTransaction(encoded)
		if err != nil || hasSubmitted[t.Authority] {
			continue
		}
		hasSubmitted[t.Authority] = true
		apply(t)
		digests = append(digests, sha256.Sum256(encoded))
	}
	return digests
}
