package message

import (
	"crypto/sha256"

	"example.com/cohortnet/internal/format/snapshot"
)

// MaxVersionCount bounds VersionList.Versions. It covers epoch.MaxSnapshotAge at the default round interval twice.
const MaxVersionCount = 12

// VersionID names the records of a snapshot: snapshots with equal shard roots have the same one. It is only a hint.
type VersionID [8]byte

// ComputeVersionID returns the ID of the snapshot that proof describes.
func ComputeVersionID(proof *snapshot.IndexProof) VersionID {
	if treeRoot := proof.Summary.Tree.Root(); proof.Summary.Tree != nil {
		return VersionID(treeRoot[:])
	}
	hash, shards := sha256.New(), proof.ListEntries()
	for i := range shards {
		hash.Write(shards[i].Root[:])
	}
	return VersionID(hash.Sum(nil))
}

// VersionList is a server's unverified statement of the versions of a topic whose records it can serve.
type VersionList struct {
	_ struct{} `cbor:",toarray"`
	Capacity
	// Versions holds a replica's fresh versions, newest first. It is empty for any other server.
	Versions []VersionID
}
