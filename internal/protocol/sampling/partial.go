package sampling

import (
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// ListCoveredShards returns shards, in which those certified before expiredAt are unreported. All of their leases
// have ended, and their counts may come from a much smaller topic, which would raise the other shards' share.
func ListCoveredShards(shards []snapshot.ManifestEntry, expiredAt int64) []snapshot.ManifestEntry {
	isExpired := func(entry snapshot.ManifestEntry) bool { return entry.IsReported() && entry.Timestamp < expiredAt }
	if !slices.ContainsFunc(shards, isExpired) {
		return shards
	}
	covered := slices.Clone(shards)
	for i, entry := range covered {
		if isExpired(entry) {
			covered[i] = snapshot.ManifestEntry{Prefix: entry.Prefix, Incomplete: true}
		}
	}
	return covered
}

// NewPartialSampler returns the sampler of query for query.Shards, of which some are stale, incomplete or unreported.
//
// If the reported shards hold a share φ of the positions, it draws φ × query.Count of their records in
// expectation, and replaces none that has lapsed. A record that matched the filter when its shard was certified
// is thus drawn with probability at most φ × query.Count / m, where m records did. See spec/partial-samples.md.
func NewPartialSampler(query Query) *Sampler {
	shardCounts := make([]uint64, len(query.Shards))
	for i := range query.Shards {
		if query.Shards[i].IsReported() {
			shardCounts[i] = uint64(query.Shards[i].Count)
		}
	}
	width := snapshot.ComputeReportedWidth(query.Shards)
	slotCount := scaleCount(query.Seed, query.Count+query.ReserveCount, width)
	query.Count = scaleCount(query.Seed, query.Count, width)
	query.ReserveCount = slotCount - query.Count
	query.UsesCertifiedCounts = true // A census would read every record, although no lapsed one leaves the sequence.
	sampler := NewSampler(query, shardCounts)
	sampler.isPartial = true
	return sampler
}

// scaleCount rounds count × width / snapshot.RootWidth at random, without changing its expectation.
// Rounding up would give each key that was ground into one narrow shard a multiple of its chance.
func scaleCount(seed Seed, count, width int) int {
	var random generator
	random.stream.Seed(codec.ComputeDigest("cohortnet/partial-count/1", seed[:]))
	return (count*width + int(random.drawBelow(snapshot.RootWidth))) / snapshot.RootWidth
}

// keepsPosition reports whether skipped, which the filter rejects at timestamp, counts toward the sample size.
// Replacing it would favor longer leases or endorsements.
func (s *Sampler) keepsPosition(shard int, skipped record.Record, timestamp int64) bool {
	if s.isPartial {
		return s.query.Filter.HasLapsed(skipped, s.query.Shards[shard].Timestamp, timestamp)
	}
	return s.query.KeepsRenewable && s.query.Filter.MayBeRenewed(skipped, s.query.Shards[shard].Timestamp, timestamp)
}

// MayBeRenewed reports whether candidate matched f through a lease or an endorsement that has ended by timestamp,
// and so long after certifiedAt that a complete snapshot of that time can lack its renewal.
func (f *Filter) MayBeRenewed(candidate record.Record, certifiedAt, timestamp int64) bool {
	return f.HasLapsed(candidate, certifiedAt+epoch.ComputeReadHorizon(candidate.Lease()), timestamp)
}

// CountMatches returns the number of held records that counted toward the sample size in the last Draw, and that size.
// The result is valid only for a sampler without a census.
func (s *Sampler) CountMatches() (matchCount, sampleSize int) {
	return len(s.selections) + s.keptCount, s.query.Count + s.query.ReserveCount
}
