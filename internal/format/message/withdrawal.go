package message

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// FindWithdrawalRequest asks an authority whether Key has withdrawn from Topic.
type FindWithdrawalRequest struct {
	_     struct{} `cbor:",toarray"`
	Key   record.PublicKey
	Topic record.TopicID
	// Nonce is random. It binds the response to this request.
	Nonce [16]byte
}

// FindWithdrawalResponse is one authority's view. A peer believes what f+1 authorities agree on.
type FindWithdrawalResponse struct {
	_ struct{} `cbor:",toarray"`
	// WithdrawnAt is the ledger's time at the release of the ticket, or 0 if the key has claimed it since.
	WithdrawnAt int64
	// LedgerTime is the time of the latest block that the authority has applied.
	LedgerTime int64
	Signature  []byte
}

// ComputeDigest returns the message that the authority signs in its response to request.
func (r *FindWithdrawalResponse) ComputeDigest(network record.NetworkID, request *FindWithdrawalRequest) []byte {
	digest := codec.ComputeDigest("cohortnet/withdrawal/1", network[:], request, r.WithdrawnAt, r.LedgerTime)
	return digest[:]
}
