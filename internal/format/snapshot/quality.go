package snapshot

import (
	"cmp"

	"example.com/cohortnet/internal/format/epoch"
)

// RootWidth is the Width of an entry that holds all positions.
const RootWidth = 1 << (2 * epoch.MaxDepth)

// Width returns the share of all positions that e holds, in units of 1/RootWidth.
func (e *ManifestEntry) Width() int { return RootWidth >> (2 * e.Prefix.Depth()) }

// IsReported reports whether e describes a certified shard. Other entries only complete a manifest's cover.
func (e *ManifestEntry) IsReported() bool { return e.Timestamp != 0 }

// IsBounded reports whether the shard held every connected provider: it is complete, or its only defect is a settled gap.
func (e *ManifestEntry) IsBounded() bool { return !e.Incomplete || e.IsGapSettled && !e.IsFlagged }

// ComputeReportedWidth returns the total Width of the entries that describe a certified shard.
func ComputeReportedWidth(entries []ManifestEntry) (width int) {
	for i := range entries {
		if entries[i].IsReported() {
			width += entries[i].Width()
		}
	}
	return width
}

// ComputeRecency returns the sum of Width × max(0, defaultLease - age) over the reported entries. It is proportional
// to the expected number of their leases that are still live at now. It ignores counts, which providers can inflate.
func ComputeRecency(entries []ManifestEntry, now, defaultLease int64) (recency int64) {
	for i := range entries {
		if entry := &entries[i]; entry.IsReported() {
			recency += int64(entry.Width()) * (defaultLease - min(max(now-entry.Timestamp, 0), defaultLease))
		}
	}
	return recency
}

// Quality orders snapshots of the same positions by how useful they are to a seeker.
type Quality struct {
	// UsableFraction is the share of all positions that lie in fresh, complete shards.
	UsableFraction float64
	// OldestTimestamp is the oldest timestamp of those shards, or 0 if there are none.
	OldestTimestamp int64
	// SettledFraction is the share that lies in fresh shards that are bounded, but not complete.
	SettledFraction float64
}

// RateEntries returns the quality of entries at the time now.
func RateEntries(entries []ManifestEntry, now int64) (quality Quality) {
	for i := range entries {
		switch entry := &entries[i]; {
		case !entry.IsBounded() || now-entry.Timestamp > epoch.MaxSnapshotAge:
		case entry.Incomplete:
			quality.SettledFraction += float64(entry.Width()) / RootWidth
		default:
			quality.UsableFraction += float64(entry.Width()) / RootWidth // exact: a power of two
			if quality.OldestTimestamp == 0 || entry.Timestamp < quality.OldestTimestamp {
				quality.OldestTimestamp = entry.Timestamp
			}
		}
	}
	return quality
}

// IsBetterThan reports whether q covers more than other, or as much with fresher data.
func (q Quality) IsBetterThan(other Quality) bool {
	return cmp.Or(q.CompareCoverage(other), cmp.Compare(q.OldestTimestamp, other.OldestTimestamp)) > 0
}

// CompareCoverage orders qualities by their usable fraction, and then by their settled fraction.
func (q Quality) CompareCoverage(other Quality) int {
	return cmp.Or(cmp.Compare(q.UsableFraction, other.UsableFraction), cmp.Compare(q.SettledFraction, other.SettledFraction))
}

// CompareEntries is positive if entries serve a seeker better than other at now, and negative if worse. It compares
// the usable and the settled fraction, then the recency unless both are complete, and then the oldest usable shard.
func CompareEntries(entries, other []ManifestEntry, now, defaultLease int64) int {
	quality, otherQuality := RateEntries(entries, now), RateEntries(other, now)
	order := quality.CompareCoverage(otherQuality)
	if order == 0 && quality.UsableFraction < 1 {
		order = cmp.Compare(ComputeRecency(entries, now, defaultLease), ComputeRecency(other, now, defaultLease))
	}
	return cmp.Or(order, cmp.Compare(quality.OldestTimestamp, otherQuality.OldestTimestamp))
}

// CompareQuality is CompareEntries for two proofs of one topic, with the later certificate as the last criterion.
// A lying proposer can certify a needlessly stale or incomplete state, so the newest is not always best.
func (p *IndexProof) CompareQuality(other *IndexProof, now, defaultLease int64) int {
	return cmp.Or(CompareEntries(p.ListEntries(), other.ListEntries(), now, defaultLease),
		cmp.Compare(p.Certificate.Checkpoint.Timestamp, other.Certificate.Checkpoint.Timestamp))
}
