package message

import (
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
)

// FetchShardTreeRequest asks for the hashes of all shards in the snapshot.ShardTree of Topic that has TreeRoot.
type FetchShardTreeRequest struct {
	_        struct{} `cbor:",toarray"`
	Topic    record.TopicID
	TreeRoot merkle.Hash
}

// FetchShardTreeResponse holds the result of snapshot.ShardTree.EncodeHashes.
type FetchShardTreeResponse struct {
	_      struct{} `cbor:",toarray"`
	Hashes []byte
}
