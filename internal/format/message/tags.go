package message

import (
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
}

// FetchTagResponse holds one proof per requested shard, in the same order.
type FetchTagResponse struct {
	_      struct{} `cbor:",toarray"`
	Proofs []snapshot.TagProof
}
