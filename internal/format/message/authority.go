package message

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// LedgerOffer describes an authority's latest ledger snapshot. Honest authorities make identical
// offers for one height.
type LedgerOffer struct {
	_      struct{} `cbor:",toarray"`
	Height int64
	Length int64
	Digest merkle.Hash
	// ConsensusState and Commit are CometBFT's protocol buffers for the block at Height.
	ConsensusState []byte
	Commit         []byte
}

// ComputeDigest returns the message that an authority signs.
func (o *LedgerOffer) ComputeDigest(network record.NetworkID) merkle.Hash {
	return codec.ComputeDigest("cohortnet/ledger-offer/1", network[:], o)
}

// LedgerOfferResponse holds a signed offer, or none if the authority has no snapshot.
type LedgerOfferResponse struct {
	_            struct{} `cbor:",toarray"`
	Replacements []epoch.Replacement
	Offer        *LedgerOffer
	Signature    []byte
}

// LedgerChunkRequest asks for part of the snapshot at Height. Only an authority may ask.
type LedgerChunkRequest struct {
	_         struct{} `cbor:",toarray"`
	Height    int64
	Offset    int64
	Key       record.PublicKey
	Signature []byte
}

// ComputeDigest returns the message that the requesting authority signs.
func (r *LedgerChunkRequest) ComputeDigest(network record.NetworkID) []byte {
	digest := codec.ComputeDigest("cohortnet/ledger-chunk/1", network[:], r.Height, r.Offset)
	return digest[:]
}
