package sampling

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

// Times of the attacks, in milliseconds. At sampledAt, a lease of shortLease has ended, and one of longestLease has not.
const (
	certifiedAt              = 1_000_000
	sampledAt                = certifiedAt + 400_000
	shortLease, longestLease = 300_000, 600_000
	attackSeedCount          = 10_000
)

// attack describes a topic of 4^depth shards with honestCount honest providers each.
type attack struct {
	depth, honestCount, attackerCount, count int
	honestLease                              int64
	// isGround puts all attackers into the first shard. Otherwise each shard has the same number.
	isGround bool
	filter   Filter
	// editEntry, unless it is nil, is the lying coordinator's choice for each shard other than the first.
	editEntry func(entry *snapshot.ManifestEntry, random *rand.Rand)
}

func omitShard(entry *snapshot.ManifestEntry, _ *rand.Rand) {
	*entry = snapshot.ManifestEntry{Prefix: entry.Prefix, Incomplete: true}
}

// countAttackers returns the attackers in the samples of attackSeedCount seeds, the sum of the stated bounds,
// and the attackers that as many complete samples would hold in expectation.
func (a attack) countAttackers() (observed, statedBound, fairBound float64) {
	directory, shardCount := fixture.NewDirectory(), 1<<(2*a.depth)
	honest := directory.NewEntry(0, record.TopicID{1}, certifiedAt, a.honestLease).Record
	attacker := directory.NewEntry(1, record.TopicID{1}, certifiedAt, longestLease).Record
	getRecord := func(position Position) (record.Record, bool) {
		if position.Rank < uint64(a.honestCount) {
			return honest, true
		}
		return attacker, true
	}
	random, entries := rand.New(rand.NewPCG(1, 1)), make([]snapshot.ManifestEntry, shardCount)
	for trial := range attackSeedCount {
		for i := range entries {
			entries[i] = snapshot.ManifestEntry{Prefix: epoch.Prefix(shardCount + i), Count: uint32(a.honestCount), Timestamp: certifiedAt}
			if !a.isGround {
				entries[i].Count += uint32(a.attackerCount / shardCount)
			} else if i == 0 {
				entries[i].Count += uint32(a.attackerCount)
			}
			if i > 0 && a.editEntry != nil {
				a.editEntry(&entries[i], random)
			}
		}
		covered := ListCoveredShards(entries, sampledAt-longestLease)
		selections, _ := NewPartialSampler(Query{Seed: deriveSeed(trial), Count: a.count, Filter: a.filter, Shards: covered}).Draw(sampledAt, getRecord, 0)
		for _, selection := range selections {
			if selection.Position.Rank >= uint64(a.honestCount) {
				observed++
			}
		}
		population := 0.0
		for _, entry := range covered {
			population += float64(entry.Count)
		}
		statedBound += float64(a.attackerCount*a.count*snapshot.ComputeReportedWidth(covered)) / snapshot.RootWidth / population
	}
	return observed, statedBound, float64(attackSeedCount*a.count*a.attackerCount) / float64(a.attackerCount+shardCount*a.honestCount)
}

// Each attack runs on seeds 0 to 9,999. The attackers' count is at most Poisson-distributed around the stated bound,
// which every attack attains. By Bernstein's inequality, a correct sampler deviates from it by over 6 standard
// deviations with probability below 1e-7 per attack.
func TestAttackersStayWithinTheStatedBound(t *testing.T) {
	omitRandomly := func(entry *snapshot.ManifestEntry, random *rand.Rand) {
		if random.IntN(2) == 0 {
			omitShard(entry, random)
		}
	}
	replayEmptyShard := func(entry *snapshot.ManifestEntry, _ *rand.Rand) {
		entry.Count, entry.Timestamp = 0, sampledAt-longestLease-1
	}
	filter := Filter{ExcludedTags: []string{"absent"}}
	for name, a := range map[string]attack{
		"longest leases":                  {depth: 0, honestCount: 16, attackerCount: 4, count: 4, honestLease: shortLease},
		"longest leases, census size":     {depth: 1, honestCount: 16, attackerCount: 16, count: 10, honestLease: shortLease},
		"longest leases, split":           {depth: 2, honestCount: 400, attackerCount: 1_600, count: 50, honestLease: shortLease},
		"longest leases, filtered":        {depth: 1, honestCount: 400, attackerCount: 400, count: 20, honestLease: shortLease, filter: filter},
		"ground keys":                     {depth: 1, honestCount: 400, attackerCount: 400, count: 50, honestLease: shortLease, isGround: true},
		"coordinator lists 1 of 4":        {depth: 1, honestCount: 400, attackerCount: 400, count: 50, honestLease: longestLease, isGround: true, editEntry: omitShard},
		"coordinator lists 1 of 256":      {depth: 4, honestCount: 117, attackerCount: 3_000, count: 50, honestLease: longestLease, isGround: true, editEntry: omitShard},
		"coordinator lists 1, filtered":   {depth: 2, honestCount: 5, attackerCount: 20, count: 10, honestLease: shortLease, isGround: true, editEntry: omitShard, filter: filter},
		"coordinator lists random shards": {depth: 2, honestCount: 100, attackerCount: 400, count: 50, honestLease: shortLease, isGround: true, editEntry: omitRandomly},
		"coordinator replays empty ones":  {depth: 1, honestCount: 400, attackerCount: 400, count: 50, honestLease: shortLease, isGround: true, editEntry: replayEmptyShard},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			observed, statedBound, fairBound := a.countAttackers()
			t.Logf("attackers per sample: observed=%.3f, statedBound=%.3f, fairBound=%.3f", observed/attackSeedCount, statedBound/attackSeedCount, fairBound/attackSeedCount)
			if math.Abs(observed-statedBound) > 6*math.Sqrt(statedBound) || statedBound > fairBound*(1+1e-9) {
				t.Fail()
			}
		})
	}
}

// Proofs replay a complete sample without KeepsRenewable. Seeds 0 to 999.
func TestKeepingRenewableLeasesChangesOnlyStaleDraws(t *testing.T) {
	const checkedAt = certifiedAt + 2*epoch.ReadHorizon
	directory := fixture.NewDirectory()
	newRecord := func(expiresAt, lease int64) record.Record {
		return directory.NewEntry(0, record.TopicID{1}, expiresAt-lease, lease).Record
	}
	live, unrenewed := newRecord(checkedAt+1, shortLease), newRecord(certifiedAt+epoch.ReadHorizon, shortLease)
	// The second lease is so short that its renewal can be missing even within epoch.ReadHorizon.
	for _, renewable := range []record.Record{newRecord(checkedAt, shortLease), newRecord(certifiedAt+1_000, 9_000)} {
		records := slices.Concat([]record.Record{renewable, unrenewed, unrenewed}, slices.Repeat([]record.Record{live}, 37))
		getRecord := func(position Position) (record.Record, bool) { return records[position.Rank], true }
		for _, recordCount := range []uint64{10, 40} { // with and without a census
			shortCount := 0
			for trial := range 1_000 {
				query := Query{Seed: deriveSeed(trial), Count: 8, Shards: slices.Repeat([]snapshot.ManifestEntry{{Timestamp: certifiedAt}}, 4)}
				shardCounts := slices.Repeat([]uint64{recordCount}, 4)
				replaced, _ := Draw(query, shardCounts, checkedAt, getRecord)
				query.KeepsRenewable = true
				sampler := NewSampler(query, shardCounts)
				kept, _ := sampler.Draw(checkedAt, getRecord, 0)
				isStale := slices.ContainsFunc(sampler.ListSkipped(), func(position Position) bool { return position.Rank == 0 })
				if !isStale && !slices.EqualFunc(kept, replaced, func(a, b Selection) bool { return a.Position == b.Position }) {
					t.Fatalf("recordCount=%d, trial=%d: a draw that skips no renewable lease has changed", recordCount, trial)
				}
				shortCount += query.Count - len(kept)
			}
			// Each of the four renewable records is drawn as often as a live one, and is not replaced.
			if expected := 1_000 * 8 / float64(recordCount-2); math.Abs(float64(shortCount)-expected) > 6*math.Sqrt(expected) {
				t.Errorf("recordCount=%d, lease=%d ms: unreplacedCount=%d, expected %.0f", recordCount, renewable.Lease(), shortCount, expected)
			}
		}
	}
}

func TestPartialSampleOfASmallTopicFetchesOnlyItsDraws(t *testing.T) {
	var shards []snapshot.ManifestEntry
	for _, prefix := range epoch.RootPrefix.Children() {
		shards = append(shards, snapshot.ManifestEntry{Prefix: prefix, Count: 10, Timestamp: certifiedAt})
	}
	_, missing := NewPartialSampler(Query{Count: 8, Shards: shards}).Draw(sampledAt, func(Position) (record.Record, bool) { return record.Record{}, false }, 0)
	if len(missing) != 8 {
		t.Errorf("missingCount=%d, expected 8", len(missing))
	}
}
