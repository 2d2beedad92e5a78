package message

import (
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// AddressRequest asks a member to sign the source address of the request.
type AddressRequest struct {
	_     struct{} `cbor:",toarray"`
	Nonce [16]byte
}

// AddressResponse is signed with the member's identity key.
type AddressResponse struct {
	_         struct{} `cbor:",toarray"`
	Address   netip.AddrPort
	Signature []byte
}

// ComputeDigest returns the message that a member signs in its response to r.
func (r *AddressRequest) ComputeDigest(network record.NetworkID, address netip.AddrPort) []byte {
	digest := codec.ComputeDigest("cohortnet/address/1", network[:], r.Nonce[:], address)
	return digest[:]
}
