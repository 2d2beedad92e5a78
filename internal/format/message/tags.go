package message

import (
	"encoding/binary"
	"math"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// MaxTagShardCount bounds the shards of one FetchTagRequest.
const MaxTagShardCount = 32

// TaggedShard names a version of a shard, and the tag index that its snapshot commits to.
type TaggedShard struct {
	_       struct{} `cbor:",toarray"`
	Prefix  epoch.Prefix
	Root    merkle.Hash
	TagRoot merkle.Hash
}

// FetchTagRequest asks which ranks of each of Shards have Tag.
type FetchTagRequest struct {
	_      struct{} `cbor:",toarray"`
	Topic  record.TopicID
	Tag    []byte
	Shards []TaggedShard
	// TreeRoot is as in FetchRanksRequest. With it, the extension holds that root and the uvarint prefix of each shard.
	TreeRoot merkle.Hash `cbor:"-"`
}

type basicTagRequest FetchTagRequest

// MarshalCBOR implements cbor.Marshaler.
func (r *FetchTagRequest) MarshalCBOR() ([]byte, error) {
	base, extension := basicTagRequest(*r), encodeTreeRoot(&r.TreeRoot)
	if extension != nil {
		base.Shards = nil
		for i := range r.Shards {
			extension = binary.AppendUvarint(extension, uint64(r.Shards[i].Prefix))
		}
	}
	return encodeExtended(&base, extension), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *FetchTagRequest) UnmarshalCBOR(data []byte) error {
	*r = FetchTagRequest{}
	extension, err := decodeExtended(data, (*basicTagRequest)(r))
	if err != nil || extension == nil {
		return err
	}
	input := codec.NewPackedReader(extension)
	for input.CopyBytes(r.TreeRoot[:]); input.Len() > 0 && len(r.Shards) < MaxTagShardCount; {
		r.Shards = append(r.Shards, TaggedShard{Prefix: epoch.Prefix(input.ReadUvarint(math.MaxUint16))})
	}
	return input.Finish("list of tagged shards")
}

// FetchTagResponse holds one proof per requested shard, in the same order.
type FetchTagResponse struct {
	_      struct{} `cbor:",toarray"`
	Proofs []snapshot.TagProof
	// Leaves proves the shards' hashes under the request's TreeRoot, or is nil.
	Leaves []byte `cbor:"-"`
}

type basicTagResponse FetchTagResponse

// MarshalCBOR implements cbor.Marshaler.
func (r *FetchTagResponse) MarshalCBOR() ([]byte, error) {
	return encodeExtended((*basicTagResponse)(r), r.Leaves), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *FetchTagResponse) UnmarshalCBOR(data []byte) (err error) {
	r.Leaves, err = decodeExtended(data, (*basicTagResponse)(r))
	return err
}
