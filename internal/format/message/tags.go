package message

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"example.com/cohortnet/internal/format/certificate"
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

// maxListedRank bounds the bitmap that a list of ranks expands to.
const maxListedRank = 1<<14 - 1

// MarshalCBOR implements cbor.Marshaler. With Leaves, the extension starts with one byte string per proof, prefixed by its
// uvarint length. Unless it is empty, it replaces the proof's bitmap: it has the uvarint number of ranks skipped before each tagged one.
func (r *FetchTagResponse) MarshalCBOR() ([]byte, error) {
	if r.Leaves == nil {
		return encodeExtended((*basicTagResponse)(r), nil), nil
	}
	base, extension := basicTagResponse{Proofs: slices.Clone(r.Proofs)}, []byte{}
	for i := range base.Proofs {
		var list []byte
		if i < MaxTagShardCount {
			list = encodeRankList(base.Proofs[i].Ranks)
		}
		if extension = codec.AppendPrefixedBytes(extension, list); list != nil {
			base.Proofs[i].Ranks = nil
		}
	}
	return encodeExtended(&base, append(extension, r.Leaves...)), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *FetchTagResponse) UnmarshalCBOR(data []byte) error {
	*r = FetchTagResponse{}
	extension, err := decodeExtended(data, (*basicTagResponse)(r))
	if err != nil || extension == nil {
		return err
	}
	input := codec.NewPackedReader(extension)
	for i := range r.Proofs {
		list := input.ReadPrefixedBytes()
		if len(list) == 0 {
			continue
		}
		if i >= MaxTagShardCount || r.Proofs[i].Ranks != nil {
			input.Fail()
		} else if r.Proofs[i].Ranks, err = decodeRankList(list); err != nil {
			return err
		}
	}
	r.Leaves = input.ReadBytes(input.Len())
	return input.Finish("list of tagged ranks")
}

// encodeRankList returns nil unless the list is shorter than ranks, and decodes to the same bytes.
func encodeRankList(ranks certificate.Bitmap) (list []byte) {
	if len(ranks) == 0 || 8*len(ranks) > maxListedRank+1 || ranks[len(ranks)-1] == 0 || ranks.Count() >= len(ranks) {
		return nil
	}
	nextRank := 0
	for index, remaining := range ranks {
		for ; remaining != 0; remaining &= remaining - 1 {
			rank := 8*index + bits.TrailingZeros8(remaining)
			list, nextRank = binary.AppendUvarint(list, uint64(rank-nextRank)), rank+1
		}
	}
	if len(list) >= len(ranks) {
		return nil
	}
	return list
}

func decodeRankList(list []byte) (ranks certificate.Bitmap, _ error) {
	input := codec.NewPackedReader(list)
	for rank := 0; input.Len() > 0; rank++ {
		if rank += int(input.ReadUvarint(maxListedRank)); rank > maxListedRank {
			input.Fail()
			break
		}
		ranks = append(ranks, make([]byte, rank/8+1-len(ranks))...)
		ranks.Add(rank)
	}
	return ranks, input.Finish("list of tagged ranks")
}
