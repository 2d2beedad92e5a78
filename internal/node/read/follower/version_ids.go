package follower

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// ListVersionIDs returns message.VersionList.Versions: the retained versions that a seeker may still find complete.
func (f *Follower) ListVersionIDs() (ids []message.VersionID) {
	earliestNow := f.config.Client.Now() - 2*epoch.ClockAllowance
	f.findVersion(func(v *Version) bool {
		if v.Pin.Proof.Certificate.Checkpoint.Timestamp >= earliestNow-epoch.MaxSnapshotAge && !slices.Contains(ids, v.Pin.VersionID) {
			ids = append(ids, v.Pin.VersionID)
		}
		return len(ids) == message.MaxVersionCount
	})
	return ids
}

// FindCompleteVersion returns the best retained version with id that is complete for any seeker, or nil.
func (f *Follower) FindCompleteVersion(id message.VersionID) *Version {
	latestNow := f.config.Client.Now() + epoch.ClockAllowance
	return f.findVersion(func(v *Version) bool { return v.Pin.VersionID == id && v.Pin.IsComplete(latestNow) })
}
