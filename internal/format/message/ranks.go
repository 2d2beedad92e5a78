package message

import (
	"cmp"
	"encoding/binary"
	"math"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// MaxRankCount bounds the ranks of one FetchRanksRequest, over all of its shards.
const MaxRankCount = 112

// ShardRanks selects records from the version of a shard that has Root. Ranks are strictly ascending.
type ShardRanks struct {
	_      struct{} `cbor:",toarray"`
	Prefix epoch.Prefix
	Root   merkle.Hash
	Ranks  []uint32
}

// FetchRanksRequest asks for the records at given ranks of one or more shards of Topic. The server needs only those shards.
//
//	compact request = [topic, tree root or null, shards, proof or null, padding]
//	shard           = uvarint prefix, root unless there is a tree root, uvarint count, uvarint difference from the previous rank...
type FetchRanksRequest struct {
	_      struct{} `cbor:",toarray"`
	Topic  record.TopicID
	Shards []ShardRanks
	// Proof, if set, is the pinned snapshot. It lets a replica load a version that it missed.
	Proof *snapshot.IndexProof
	// Padding lets a client without an address token receive a larger response.
	Padding []byte
	// IsCompact selects the encodings of protocol version 4 for the request and its response.
	IsCompact bool `cbor:"-"`
	// TreeRoot, unless it is zero, names a snapshot.ShardTree whose leaves replace each Root.
	// It requires IsCompact, and Shards in position order.
	TreeRoot merkle.Hash `cbor:"-"`
}

type basicRanksRequest FetchRanksRequest

const compactRanksRequestFieldCount = 5

// MarshalCBOR implements cbor.Marshaler.
func (r *FetchRanksRequest) MarshalCBOR() ([]byte, error) {
	if !r.IsCompact {
		return codec.Encode((*basicRanksRequest)(r)), nil
	}
	const maxOverhead = 80
	treeRoot, shards := encodeTreeRoot(&r.TreeRoot), make([]byte, 0, 1<<10)
	for i := range r.Shards {
		if shards = binary.AppendUvarint(shards, uint64(r.Shards[i].Prefix)); treeRoot == nil {
			shards = append(shards, r.Shards[i].Root[:]...)
		}
		shards = binary.AppendUvarint(shards, uint64(len(r.Shards[i].Ranks)))
		var previous uint32
		for _, rank := range r.Shards[i].Ranks {
			shards, previous = binary.AppendUvarint(shards, uint64(rank-previous)), rank
		}
	}
	w := make(codec.Writer, 0, maxOverhead+len(shards)+len(r.Padding)).AppendArray(compactRanksRequestFieldCount)
	if w = w.AppendBytes(r.Topic[:]).AppendBytes(treeRoot).AppendBytes(shards); r.Proof == nil {
		w = w.AppendBytes(nil)
	} else {
		w = codec.EncodeAfter(w, r.Proof)
	}
	return w.AppendBytes(r.Padding), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *FetchRanksRequest) UnmarshalCBOR(data []byte) error {
	if *r = (FetchRanksRequest{IsCompact: codec.IsArrayOf(data, compactRanksRequestFieldCount)}); !r.IsCompact {
		return codec.Decode(data, (*basicRanksRequest)(r))
	}
	reader := codec.NewReader(data)
	reader.ReadArray(compactRanksRequestFieldCount)
	reader.CopyBytes(r.Topic[:])
	var rootErr, proofErr error
	r.TreeRoot, rootErr = decodeTreeRoot(reader.ViewBytes())
	shardsErr := r.decodeShards(reader.ViewBytes())
	if !reader.SkipNull() {
		proofErr = codec.Decode(reader.ReadRaw(), &r.Proof)
	}
	r.Padding = reader.ReadBytes()
	return cmp.Or(reader.Finish(), rootErr, shardsErr, proofErr)
}

func (r *FetchRanksRequest) decodeShards(data []byte) error {
	const minShardLength = 3
	input, ranks := codec.NewPackedReader(data), make([]uint32, 0, min(len(data), MaxRankCount))
	r.Shards = make([]ShardRanks, 0, min(len(data)/minShardLength, MaxRankCount))
	for input.Len() > 0 && len(r.Shards) < MaxRankCount {
		shard, start := ShardRanks{Prefix: epoch.Prefix(input.ReadUvarint(math.MaxUint16))}, len(ranks)
		if r.TreeRoot == (merkle.Hash{}) {
			input.CopyBytes(shard.Root[:])
		}
		var rank uint32
		for range input.ReadUvarint(uint64(MaxRankCount - start)) {
			rank += uint32(input.ReadUvarint(math.MaxUint32))
			ranks = append(ranks, rank)
		}
		shard.Ranks = ranks[start:len(ranks):len(ranks)]
		r.Shards = append(r.Shards, shard)
	}
	return input.Finish("list of ranks")
}

// FetchRanksResponse holds one proof per requested shard, in the same order.
//
//	compact response = [leaves, proofs]
//	proofs           = uvarint proof count, uvarint record count, proof...
//	proof            = packed path, uvarint record count, compact record...
type FetchRanksResponse struct {
	_      struct{} `cbor:",toarray"`
	Proofs RankProofs
	// IsCompact is that of the request.
	IsCompact bool `cbor:"-"`
	// Leaves proves the shards' roots, which follow from Proofs, under the request's TreeRoot.
	Leaves []byte `cbor:"-"`
}

type basicRanksResponse FetchRanksResponse

const compactRanksResponseFieldCount = 2

// MarshalCBOR implements cbor.Marshaler.
func (r *FetchRanksResponse) MarshalCBOR() ([]byte, error) {
	if !r.IsCompact {
		return codec.Encode((*basicRanksResponse)(r)), nil
	}
	const maxOverhead = 32
	length, recordCount := maxOverhead+len(r.Leaves), 0
	for i := range r.Proofs {
		length, recordCount = length+r.Proofs[i].ComputeLength(), recordCount+len(r.Proofs[i].Records)
	}
	return make(codec.Writer, 0, length).AppendArray(compactRanksResponseFieldCount).AppendBytes(r.Leaves).AppendBytesFrom(func(output []byte) []byte {
		var encoder record.CompactEncoder
		output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(len(r.Proofs))), uint64(recordCount))
		for i := range r.Proofs {
			output = binary.AppendUvarint(merkle.AppendPacked(output, r.Proofs[i].Path), uint64(len(r.Proofs[i].Records)))
			for _, encoded := range r.Proofs[i].Records {
				output = encoder.AppendRecord(output, encoded)
			}
		}
		return output
	}), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *FetchRanksResponse) UnmarshalCBOR(data []byte) error {
	if *r = (FetchRanksResponse{IsCompact: codec.IsArrayOf(data, compactRanksResponseFieldCount)}); !r.IsCompact {
		return codec.Decode(data, (*basicRanksResponse)(r))
	}
	reader := codec.NewReader(data)
	reader.ReadArray(compactRanksResponseFieldCount)
	r.Leaves = reader.ReadBytes()
	err := r.decodeProofs(reader.ViewBytes())
	return cmp.Or(reader.Finish(), err)
}

func (r *FetchRanksResponse) decodeProofs(data []byte) error {
	// A typical record grows by recordGrowth bytes, and a path by 1/pathGrowthDivisor.
	const recordGrowth, pathGrowthDivisor = 150, 20
	input, limit := codec.NewPackedReader(data), uint64(min(len(data), MaxRankCount))
	r.Proofs = make(RankProofs, input.ReadUvarint(limit))
	records := make([][]byte, input.ReadUvarint(limit))
	memory := make([]byte, 0, len(data)+len(data)/pathGrowthDivisor+min(recordGrowth*len(records), 2*len(data)))
	var decoder record.CompactDecoder
	for i := range r.Proofs {
		proof, start := &r.Proofs[i], len(memory)
		memory = merkle.AppendUnpacked(memory, &input)
		recordCount := input.ReadUvarint(uint64(len(records)))
		proof.Path, proof.Records, records = memory[start:len(memory):len(memory)], records[:recordCount:recordCount], records[recordCount:]
		for j := 0; j < len(proof.Records) && !input.HasFailed(); j++ {
			start = len(memory)
			memory = decoder.AppendRecord(memory, &input)
			proof.Records[j] = memory[start:len(memory):len(memory)]
		}
	}
	if len(records) > 0 {
		input.Fail()
	}
	return input.Finish("list of rank proofs")
}
