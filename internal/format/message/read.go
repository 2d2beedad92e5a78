package message

import (
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// MaxKnownCohortCount bounds PinRequest.KnownCohorts: a cohort and its successor.
const MaxKnownCohortCount = 2

// KnownCohort names a root cohort of the topic for which the client holds a header.
type KnownCohort struct {
	_          struct{} `cbor:",toarray"`
	Generation uint64
	// Keys lists the seats whose keys the client has decompressed, as in certificate.KeyHints.
	Keys          certificate.Bitmap
	HasDescriptor bool
}

// PinRequest asks for the server's best snapshot of a topic, and for whatever the client lacks to
// verify it. It reveals neither ranks nor a seed.
type PinRequest struct {
	_     struct{} `cbor:",toarray"`
	Topic record.TopicID
	// KnownRoot is the index root of a snapshot that the client holds, and KnownTimestamp the
	// timestamp of its checkpoint. The server does not send that snapshot again. Without a timestamp, see RequestVersion.
	KnownRoot      merkle.Hash
	KnownTimestamp int64
	// KnownGeneration is the generation of the client's latest header.
	KnownGeneration uint64
	KnownCohorts    []KnownCohort
	// NeedsMembers asks for referrals to the cohorts, and NeedsReplicas for referrals to the topic's replicas.
	NeedsMembers, NeedsReplicas bool
	// ReplicaCount is the number of pool peers that the client expects to follow the topic.
	// A server among them starts following it.
	ReplicaCount uint16
	// Padding lets a client without an address token receive a larger response. It can start with a HeaderQuery.
	Padding []byte
}

// IsKnown reports whether the client already holds proof.
func (r *PinRequest) IsKnown(proof *snapshot.IndexProof) bool {
	checkpoint := &proof.Certificate.Checkpoint
	return checkpoint.Root == r.KnownRoot && checkpoint.Timestamp == r.KnownTimestamp
}

// RequestVersion asks a replica for the snapshot with id instead of its best one. A client that holds no snapshot
// does not need KnownRoot, which carries id.
func (r *PinRequest) RequestVersion(id VersionID) {
	r.KnownRoot, r.KnownTimestamp = merkle.Hash{}, 0
	copy(r.KnownRoot[:], id[:])
}

// GetRequestedVersion returns the argument of RequestVersion, or false.
func (r *PinRequest) GetRequestedVersion() (id VersionID, isRequested bool) {
	id = VersionID(r.KnownRoot[:len(id)])
	return id, r.KnownTimestamp == 0 && id != VersionID{}
}

// FindCohort returns the element of KnownCohorts for id, or nil.
func (r *PinRequest) FindCohort(id epoch.CohortID) *KnownCohort {
	for i := range min(len(r.KnownCohorts), MaxKnownCohortCount) {
		if r.KnownCohorts[i].Generation == id.Generation {
			return &r.KnownCohorts[i]
		}
	}
	return nil
}

// AbsentKeys lets a client without a descriptor verify a certificate. Proof holds the keys of Seats,
// which did not sign it.
type AbsentKeys struct {
	_     struct{} `cbor:",toarray"`
	Seats []uint32
	Proof epoch.SeatKeyProof
	Hints certificate.KeyHints
}

// Capacity is a server's unverified statement of how well it can serve a topic's records.
type Capacity struct {
	_ struct{} `cbor:",toarray"`
	// ServesRecords is set if it holds every shard and has bandwidth to spare. A PinResponse that omits a redundant proof ignores the bandwidth.
	ServesRecords bool
	// IsIdle invites redundant requests, which shorten the slowest lookups.
	IsIdle bool
	// BitsPerSecond is the rate of an uplink that is slower than the server's budget, or 0.
	BitsPerSecond uint32
}

// PinResponse holds a snapshot or, if Proof is nil, only referrals. Proof, Keys and Headers are
// verifiable. The other fields are hints, which can affect latency but not results.
type PinResponse struct {
	_         struct{} `cbor:",toarray"`
	Proof     *snapshot.IndexProof
	Keys      AbsentKeys
	Headers   []epoch.HeaderUpdate
	Referrals Referrals
	Capacity
	// IsOverloaded is set if the server has omitted Proof for lack of bandwidth.
	IsOverloaded bool
}

// ServerProbe measures the round trip to a server, and reports one lookup of Topic to it.
type ServerProbe struct {
	_     struct{} `cbor:",toarray"`
	Topic record.TopicID
	// Weight is the number of servers from which the recipient was drawn at random, divided by the
	// number drawn, or 0. Its sum at any one server estimates the topic's lookups in the whole network.
	Weight uint16
	// ReplicaCount is as in PinRequest.
	ReplicaCount uint16
}

// FetchShardDeltaRequest asks for one page of the changes that lead to the version of Shard that has Root.
type FetchShardDeltaRequest struct {
	_     struct{} `cbor:",toarray"`
	Shard epoch.ShardID
	Root  merkle.Hash
	// BaseRoot is the root of the client's version; the zero hash asks for the whole shard.
	BaseRoot merkle.Hash
	// BaseTimestamp is when that version was certified, or PacedDownload.
	BaseTimestamp int64
	// Fingerprints, if set, describes the client's version instead of BaseRoot.
	Fingerprints *snapshot.Fingerprints
	// Start is the Next field of the previous page, or zero.
	Start merkle.Key
}

// PacedDownload is the BaseTimestamp with which a new replica asks for a whole shard. The server sends it
// within its share for downloads, and may use snapshot.Shard.ComputeDownloadPage.
const PacedDownload = -1

// FetchShardDeltaResponse holds one page.
type FetchShardDeltaResponse struct {
	_    struct{} `cbor:",toarray"`
	Page *snapshot.DeltaPage
	// LacksBase is set if the server does not hold BaseRoot. Page then has only the renewals since
	// BaseTimestamp, and the client finds any other change with fingerprints.
	LacksBase bool
}

// ReplicaActivation asks its recipient to follow Topic if it is among the first ReplicaCount of its candidates.
type ReplicaActivation struct {
	_            struct{} `cbor:",toarray"`
	Topic        record.TopicID
	ReplicaCount uint16
}

// BundleRequest asks a replica for its first version after Poll.KnownTimestamp, as soon as it has one.
type BundleRequest struct {
	_    struct{} `cbor:",toarray"`
	Poll PinRequest
	// BaseRoots holds the root of each of the client's shards, in position order.
	BaseRoots []merkle.Hash
}

// BundleResponse holds a snapshot and, for each shard, the whole delta from the client's version, or nil.
// Poll.IsOverloaded is set if deltas are omitted for lack of room. Poll.ServesRecords is unset if the server has too many children.
type BundleResponse struct {
	_     struct{} `cbor:",toarray"`
	Poll  PinResponse
	Pages []*snapshot.DeltaPage
}
