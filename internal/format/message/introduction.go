package message

import (
	"crypto/ed25519"

	"example.com/cohortnet/internal/format/record"
)

// IntroductionRequest asks one authority for peers. Only a client that knows no working peer sends it.
type IntroductionRequest struct {
	_ struct{} `cbor:",toarray"`
	// Topic, if not nil, selects the servers of that topic.
	Topic *record.TopicID
	// Padding lets a client without an address token receive the response.
	Padding []byte
}

// IntroductionResponse holds no header: the client fetches that from the peers.
type IntroductionResponse struct {
	_ struct{} `cbor:",toarray"`
	// Timestamp is the authority's time, unsigned. It lets the client continue until its TimeProof arrives.
	Timestamp int64
	// Referrals names one cohort, and either some of its members or replicas of the requested topic.
	Referrals Referrals
}

// TimeProofRequest accompanies the IntroductionRequest of a client whose clock is not synchronized. It has a
// response of its own, because that waits for other authorities.
type TimeProofRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
	// Padding is as in IntroductionRequest.
	Padding []byte
}

// TimeProof shows that authorities signed their times after a nonce was drawn.
type TimeProof struct {
	_ struct{} `cbor:",toarray"`
	// Path concatenates the sibling hashes from the nonce to the root of a Merkle tree of nonces.
	Path []byte
	// Timestamps answer the TimestampRequest whose nonce is a prefix of that root.
	Timestamps []SignedTimestamp
}

// SignedTimestamp is the TimestampResponse of an authority whose key starts with KeyPrefix.
type SignedTimestamp struct {
	_         struct{} `cbor:",toarray"`
	KeyPrefix byte
	Timestamp int64
	Signature [ed25519.SignatureSize]byte
}
