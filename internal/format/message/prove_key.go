package message

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
)

// ProveKeyRequest asks a member of Cohort what its latest snapshot of Shard, a leaf, holds at Position.
// It requires epoch.Version3.
type ProveKeyRequest struct {
	_        struct{} `cbor:",toarray"`
	Cohort   epoch.CohortID
	Shard    epoch.ShardID
	Position merkle.Key
}

// ProveKeyResponse proves a record, or its absence, under the certificate of the shard's own cohort.
type ProveKeyResponse struct {
	_     struct{} `cbor:",toarray"`
	Index snapshot.IndexProof
	Key   snapshot.KeyProof
}
