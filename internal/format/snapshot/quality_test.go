package snapshot_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

func TestManifestsAreRatedByUsableFractionThenRecency(t *testing.T) {
	const now, defaultLease, unreported = 1_000_000, 300_000, -1
	newProof := func(certificateAge int64, shardAges ...int64) *snapshot.IndexProof {
		proof := &snapshot.IndexProof{}
		proof.Certificate.Checkpoint.Timestamp = now - certificateAge
		for i, age := range shardAges {
			entry := snapshot.ManifestEntry{Prefix: epoch.RootPrefix.Children()[i], Timestamp: now - age}
			if age == unreported {
				entry.Timestamp, entry.Incomplete = 0, true
			}
			proof.Summary.Manifest = append(proof.Summary.Manifest, entry)
		}
		return proof
	}
	descending := []*snapshot.IndexProof{
		newProof(3_000, 3_000, 3_000, 3_000, 3_000),
		newProof(0, 0, 0, 0, 4_000), // The oldest shard decides among complete manifests.
		newProof(0, 5_000, 60_000, 60_000, 60_000),
		newProof(0, 0, unreported, unreported, unreported),
		newProof(60_000, 60_000, 60_000, 60_000, 60_000),
		newProof(0, 9_000, 9_000, unreported, unreported),
		newProof(0, 9_000, unreported, unreported, unreported),
		newProof(0, 240_000, 240_000, 240_000, 240_000),
		newProof(0, 299_000, 400_000, 400_000, 400_000),
		newProof(0, unreported, unreported, unreported, unreported),
	}
	for i, better := range descending {
		for j := i + 1; j < len(descending); j++ {
			if better.CompareQuality(descending[j], now, defaultLease) <= 0 || descending[j].CompareQuality(better, now, defaultLease) >= 0 {
				t.Errorf("proof=%d is not rated above proof=%d", i, j)
			}
		}
	}
}

// During a handover, the seal with a settled gap competes with the successor's first checkpoint, whose gap is open.
func TestFreshSettledGapOutranksNewerUnboundedShard(t *testing.T) {
	const now, defaultLease = 100_000, 300_000
	settled := snapshot.ManifestEntry{Prefix: epoch.RootPrefix, Timestamp: now - epoch.MaxSnapshotAge, Incomplete: true, HasGap: true, IsGapSettled: true}
	open, flagged, stale := settled, settled, settled
	open.Timestamp, open.IsGapSettled = now, false
	flagged.Timestamp, flagged.IsFlagged = now, true
	stale.Timestamp--
	complete := snapshot.ManifestEntry{Prefix: epoch.RootPrefix, Timestamp: settled.Timestamp}
	for _, pair := range [][2]snapshot.ManifestEntry{{settled, open}, {settled, flagged}, {open, stale}, {complete, settled}} {
		if snapshot.CompareEntries(pair[:1], pair[1:], now, defaultLease) <= 0 {
			t.Errorf("expected %+v to outrank %+v", pair[0], pair[1])
		}
	}
}
