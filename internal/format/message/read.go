package message

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// MaxRankCount bounds the ranks of one FetchRanksRequest, over all of its shards.
const MaxRankCount = 112

// PinRequest asks for the server's best snapshot of a topic, and for whatever the client lacks to
// verify it. It reveals neither ranks nor a seed.
type PinRequest struct {
	_     struct{} `cbor:",toarray"`
	Topic record.TopicID
	// KnownRoot is the index root of a snapshot that the client holds, and KnownTimestamp the
	// timestamp of its checkpoint. The server does not send that snapshot again.
	KnownRoot      merkle.Hash
	KnownTimestamp int64
	// PreferLatest is set by replicas. Seekers get a snapshot that the replicas have had time to load.
	PreferLatest bool
	// KnownGeneration is the generation of the client's latest header.
	KnownGeneration uint64
	// KnownEpochs lists the epochs for which the client holds the root cohort's descriptor.
	KnownEpochs []uint64
	// KnownKeys lists the keys of the root cohort of KeyEpoch for which the client needs no hint.
	KnownKeys certificate.Bitmap
	KeyEpoch  uint64
	// IncludeDescriptor is set on one of several raced requests, because descriptors are large.
	IncludeDescriptor bool
	// ReferralEpoch is the epoch for which the client knows members of every cohort.
	ReferralEpoch uint64
	// Weight is the number of servers that the client chose from, divided by the number that it
	// asked. Its sum at any one server estimates the topic's lookups in the whole network.
	Weight uint16
	// ReplicaCount is the number of pool peers that the client expects to follow the topic.
	// A server among them starts following it.
	ReplicaCount uint16
	// Padding lets a client without an address token receive a larger response.
	Padding []byte
}

// IsKnown reports whether the client already holds proof.
func (r *PinRequest) IsKnown(proof *snapshot.IndexProof) bool {
	checkpoint := &proof.Certificate.Checkpoint
	return checkpoint.Root == r.KnownRoot && checkpoint.Timestamp == r.KnownTimestamp
}

// PinResponse holds a snapshot or, if Proof is nil, only a referral. Proof, KeyHints, Headers and
// Descriptor are verifiable. The other fields are hints, which can affect latency but not results.
type PinResponse struct {
	_     struct{} `cbor:",toarray"`
	Proof *snapshot.IndexProof
	// KeyHints speeds up the check of the certificate of Proof.
	KeyHints certificate.KeyHints
	Headers  codec.List[epoch.SignedHeader]
	// Descriptor describes the topic's root cohort in DescriptorGeneration.
	Descriptor           []byte
	DescriptorGeneration uint64
	// AnnouncedDescriptor is the digest of that cohort's descriptor in the next epoch. It is set if the
	// client lacks it and the server has idle bandwidth to supply it.
	AnnouncedDescriptor *merkle.Hash
	// ServesRecords is set if the server holds every shard of Proof and has bandwidth to spare.
	ServesRecords bool
	// ReplicaCount is the number of peers of the replica pool that follow the topic.
	ReplicaCount uint16
	Referrals    Referrals
}

// ShardRanks selects records from the version of a shard that has Root. Ranks are strictly ascending.
type ShardRanks struct {
	_      struct{} `cbor:",toarray"`
	Prefix epoch.Prefix
	Root   merkle.Hash
	Ranks  []uint32
}

// FetchRanksRequest asks for the records at given ranks of one or more shards of Topic.
type FetchRanksRequest struct {
	_      struct{} `cbor:",toarray"`
	Topic  record.TopicID
	Shards []ShardRanks
	// Proof, if set, is the pinned snapshot. It lets a replica load a version that it missed.
	Proof *snapshot.IndexProof
	// Padding lets a client without an address token receive a larger response.
	Padding []byte
}

// FetchRanksResponse holds one proof per requested shard, in the same order.
type FetchRanksResponse struct {
	_      struct{} `cbor:",toarray"`
	Proofs []snapshot.RankProof
}

// FetchKeyRequest asks what the version of Shard that has Root holds at Position.
type FetchKeyRequest struct {
	_        struct{} `cbor:",toarray"`
	Shard    epoch.ShardID
	Root     merkle.Hash
	Position merkle.Key
}

// FetchShardDeltaRequest asks for one page of the changes that lead to the version of Shard that has Root.
type FetchShardDeltaRequest struct {
	_     struct{} `cbor:",toarray"`
	Shard epoch.ShardID
	Root  merkle.Hash
	// BaseRoot is the root of the client's version; the zero hash asks for the whole shard.
	BaseRoot merkle.Hash
	// BaseTimestamp is when that version was certified.
	BaseTimestamp int64
	// Fingerprints, if set, describes the client's version instead of BaseRoot.
	Fingerprints *snapshot.Fingerprints
	// Start is the Next field of the previous page, or zero.
	Start merkle.Key
}

// FetchShardDeltaResponse holds one page.
type FetchShardDeltaResponse struct {
	_    struct{} `cbor:",toarray"`
	Page *snapshot.DeltaPage
	// LacksBase is set if the server does not hold BaseRoot. Page then has only the renewals since
	// BaseTimestamp, and the client finds any other change with fingerprints.
	LacksBase bool
}

// RecruitRequest asks its recipient to follow Topic if it is among the first ReplicaCount peers of the pool.
type RecruitRequest struct {
	_            struct{} `cbor:",toarray"`
	Topic        record.TopicID
	ReplicaCount uint16
}
