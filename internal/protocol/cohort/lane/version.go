package lane

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

const (
	// versionRetention, in milliseconds, exceeds the voting window, so each request finds a recent ancestor.
	versionRetention = 5_000
	maxVersionCount  = 64
)

// Version is the state of the batches in Vector, with leases and gaps judged at Timestamp.
type Version struct {
	Vector    snapshot.Vector
	Timestamp int64
	State     snapshot.State
	transfer.Metadata

	inventory merkle.Hash // zero until computed
}

// IsAncestorOf reports whether the version with vector and timestamp can be computed from v. Time only
// deletes records, so no earlier version can.
func (v *Version) IsAncestorOf(vector snapshot.Vector, timestamp int64) bool {
	return v.Timestamp <= timestamp && vector.Covers(v.Vector)
}

// BuildImage returns v in the form in which it is transferred and logged.
func (v *Version) BuildImage() *transfer.Image { return transfer.NewImage(v.State, v.Metadata) }

// BuildImage is version.BuildImage without the sort, for a version that is similar to the last one that the seat signed.
func (s *Store) BuildImage(version *Version) *transfer.Image {
	return s.listing.BuildImage(version.State, version.Metadata)
}

// BuildCheckpoint returns the checkpoint of version that has this kind and names batch.
func (s *Store) BuildCheckpoint(version *Version, kind snapshot.Kind, batch snapshot.BatchID) snapshot.Checkpoint {
	if version.inventory == (merkle.Hash{}) {
		version.inventory = s.listing.ComputeDigest(version.State, version.Metadata)
	}
	checkpoint := snapshot.NewCheckpoint(s.scope.Header, s.scope.Index, version.Timestamp, version.State.Root())
	checkpoint.Kind, checkpoint.HasGap = kind, len(version.Gaps) > 0
	if checkpoint.IsVersion4 {
		checkpoint.IsGapSettled, checkpoint.LeafRoot = s.ancestry.AreSettled(version.Gaps, version.Timestamp), version.State.LeafRoot()
	}
	checkpoint.RecordCount, checkpoint.Vector, checkpoint.Batch, checkpoint.Inventory = version.State.RecordCount(), version.Vector, batch, version.inventory
	return checkpoint
}

// ComputeVersion returns the version with vector and timestamp. It returns nil unless Held covers vector
// and the base is an ancestor. Its cost follows the difference from the nearest recent version.
func (s *Store) ComputeVersion(vector snapshot.Vector, timestamp int64) *Version {
	if !s.held.Covers(vector) || !s.base.IsAncestorOf(vector, timestamp) {
		return nil
	}
	ancestor := s.findNearestAncestor(vector, timestamp)
	if ancestor.Vector == vector && ancestor.Timestamp == timestamp {
		return ancestor
	}
	version := s.deriveVersion(ancestor, vector, timestamp)
	s.versions = slices.DeleteFunc(s.versions, func(v *Version) bool { return v.Timestamp < timestamp-versionRetention && v != ancestor })
	s.versions = append(slices.Delete(s.versions, 0, max(len(s.versions)+1-maxVersionCount, 0)), version)
	return version
}

func (s *Store) findNearestAncestor(vector snapshot.Vector, timestamp int64) *Version {
	nearest := s.base
	for _, v := range s.versions {
		if v.IsAncestorOf(vector, timestamp) && v.Vector.Covers(s.base.Vector) &&
			cmp.Or(cmp.Compare(v.Vector.CountBatches(), nearest.Vector.CountBatches()), cmp.Compare(v.Timestamp, nearest.Timestamp)) > 0 {
			nearest = v
		}
	}
	return nearest
}

func (s *Store) deriveVersion(ancestor *Version, vector snapshot.Vector, timestamp int64) *Version {
	var entries []snapshot.Entry
	var images []merkle.Hash
	inheritance := ancestor.Inheritance
	for lane, sequence := range vector {
		for _, batch := range s.getBatches(lane, ancestor.Vector[lane], sequence) {
			entries = append(entries, batch.Content.Entries...)
			inheritance = inheritance.Add(batch.ID.Lane, &batch.Content.Handover)
			for _, image := range batch.Images {
				if !slices.Contains(images, image.Digest()) {
					images = append(images, image.Digest())
					entries = append(entries, image.ListEntries()...)
				}
			}
		}
	}
	version := &Version{
		Vector:    vector,
		Timestamp: timestamp,
		State:     ancestor.State.Merge(s.scope, entries, timestamp).Advance(s.scope.Parameters, timestamp),
		Metadata:  transfer.Metadata{Gaps: s.ancestry.ListGaps(inheritance, timestamp), Inheritance: inheritance},
	}
	if vector == ancestor.Vector && version.State.Root() == ancestor.State.Root() && slices.Equal(version.Gaps, ancestor.Gaps) {
		version.inventory = ancestor.inventory
	}
	return version
}
