package message

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

// FetchKeyRequest asks what the version of Shard that has Root holds at Position.
type FetchKeyRequest struct {
	_        struct{} `cbor:",toarray"`
	Shard    epoch.ShardID
	Root     merkle.Hash
	Position merkle.Key
	// TreeRoot is as in FetchRanksRequest.
	TreeRoot merkle.Hash `cbor:"-"`
}

type basicKeyRequest FetchKeyRequest

// MarshalCBOR implements cbor.Marshaler.
func (r *FetchKeyRequest) MarshalCBOR() ([]byte, error) {
	return encodeExtended((*basicKeyRequest)(r), encodeTreeRoot(&r.TreeRoot)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *FetchKeyRequest) UnmarshalCBOR(data []byte) error {
	extension, err := decodeExtended(data, (*basicKeyRequest)(r))
	if err == nil {
		r.TreeRoot, err = decodeTreeRoot(extension)
	}
	return err
}

// FetchKeyResponse proves the content of one position.
type FetchKeyResponse struct {
	snapshot.KeyProof
	// Leaves proves the shard's hashes under the request's TreeRoot, or is nil.
	Leaves []byte
}

// MarshalCBOR implements cbor.Marshaler.
func (r *FetchKeyResponse) MarshalCBOR() ([]byte, error) {
	return encodeExtended(&r.KeyProof, r.Leaves), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *FetchKeyResponse) UnmarshalCBOR(data []byte) (err error) {
	r.Leaves, err = decodeExtended(data, &r.KeyProof)
	return err
}
