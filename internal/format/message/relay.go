package message

import (
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// RelayRequest asks a peer to send the request Frame to Destination.
type RelayRequest struct {
	_           struct{} `cbor:",toarray"`
	Destination netip.AddrPort
	Frame       []byte
}

// RelayResponse holds the destination's response frame, unverified.
type RelayResponse struct {
	_     struct{} `cbor:",toarray"`
	Frame []byte
	// NeedsToken asks for the same request with the address token that accompanies this response.
	NeedsToken bool
}

// AttestedRequest asks a member to handle the request Frame and to sign the response.
type AttestedRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
	Frame []byte
}

// AttestedResponse is a response frame with a signature by the member's identity key.
type AttestedResponse struct {
	_         struct{} `cbor:",toarray"`
	Frame     []byte
	Signature []byte
}

// ComputeDigest returns the message that a member signs in its response to r.
func (r *AttestedRequest) ComputeDigest(network record.NetworkID, responseFrame []byte) []byte {
	digest := codec.ComputeDigest("cohortnet/attested-response/1", network[:], r.Nonce[:], r.Frame, responseFrame)
	return digest[:]
}
