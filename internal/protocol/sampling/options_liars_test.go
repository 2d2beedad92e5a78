package sampling

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/record"
)

func isSubsequence(part, whole []int) bool {
	return slices.Equal(part, slices.DeleteFunc(slices.Clone(whole), func(index int) bool { return !slices.Contains(part, index) }))
}

// Servers that withhold records only remove providers. They promote no reserve, and no later provider of an operator. Seeds 0 to 299.
func TestWithholdingRecordsAddsNoProvider(t *testing.T) {
	for _, providerCount := range []int{60, 200} {
		topic := newTestTopic(t, listRandomProviders(providerCount))
		for name, query := range listOptionQueries(8) {
			query.ReserveCount = 4
			returnedCount := 0
			for trial := range 300 {
				withheld := rand.New(rand.NewPCG(3, uint64(trial))).Perm(providerCount)[:1+trial%(providerCount/5)]
				members, reserves := topic.drawIndexes(query, trial, func(position Position) (record.Record, bool) {
					return topic.records[getIndex(position)], !slices.Contains(withheld, getIndex(position))
				})
				allMembers, allReserves := topic.drawIndexes(query, trial, topic.getRecord)
				if !isSubsequence(members, allMembers) || !isSubsequence(slices.Concat(members, reserves), slices.Concat(allMembers, allReserves)) {
					t.Fatalf("%s, trial=%d: members=%v, reserves=%v, expected subsequences of %v and %v", name, trial, members, reserves, allMembers, allReserves)
				}
				returnedCount += len(members) + len(reserves)
			}
			if t.Logf("%s: providerCount=%d, returnedCount=%d of 3600", name, providerCount, returnedCount); returnedCount == 0 {
				t.Errorf("%s: every sample is empty", name)
			}
		}
	}
}

// Servers choose which tag proofs a seeker gets. Seeds 0 to 199.
func TestWithholdingTagRanksChangesNoDraw(t *testing.T) {
	topic, random := newTestTopic(t, listRandomProviders(200)), rand.New(rand.NewPCG(4, 5))
	for _, name := range []string{"any_tag", "all"} {
		for trial := range 200 {
			query := listOptionQueries(8)[name]
			expected := slices.Concat(topic.drawIndexes(query, trial, topic.getRecord))
			query.TagRanks = topic.listTagRanks(query.Filter.AnyTags[trial%4/3:], func() bool { return trial%4 == 0 || random.IntN(4) > 0 })
			actual := slices.Concat(topic.drawIndexes(query, trial, func(position Position) (record.Record, bool) {
				if trial%4 == 0 && !query.Filter.acceptsTags(topic.records[getIndex(position)]) {
					t.Fatalf("%s, trial=%d: position=%v is read although all tag ranks exclude it", name, trial, position)
				}
				return topic.getRecord(position)
			}))
			if !slices.Equal(actual, expected) {
				t.Fatalf("%s, trial=%d: indexes=%v, expected %v", name, trial, actual, expected)
			}
		}
	}
}

// Liars stall a topic until the shorter leases have ended. The partial sample is then the sample of the snapshot's time
// without those. Seeds 0 to 199.
func TestOutlastingOtherLeasesAddsNoProvider(t *testing.T) {
	providers := listRandomProviders(200)
	for index := range providers {
		if index%5 != 0 {
			providers[index].editContent = func(_ record.PublicKey, content *record.Content) { content.ExpiresAt = certifiedAt + shortLease }
		}
	}
	topic := newTestTopic(t, providers)
	hasLapsed := func(index int) bool { return index%5 != 0 }
	for name, query := range listOptionQueries(8) {
		for trial := range 200 {
			selections, _ := NewPartialSampler(topic.completeQuery(query, trial)).Draw(sampledAt, topic.getRecord, 0)
			members, reserves := splitIndexes(selections)
			allMembers, allReserves := topic.drawIndexes(query, trial, topic.getRecord)
			if !slices.Equal(members, slices.DeleteFunc(allMembers, hasLapsed)) || !slices.Equal(reserves, slices.DeleteFunc(allReserves, hasLapsed)) {
				t.Fatalf("%s, trial=%d: members=%v, reserves=%v differ from the unexpired part of the complete sample", name, trial, members, reserves)
			}
		}
	}
}

// A lying coordinator lists one shard of four. Seeds 0 to 3,999; each mean has a standard deviation below 0.008.
func TestOmittedShardsScaleTheReserves(t *testing.T) {
	const trialCount = 4_000
	topic := newTestTopic(t, make([]testProvider, 200))
	for shard := 1; shard < 4; shard++ {
		omitShard(&topic.shards[shard], nil)
	}
	var memberCount, reserveCount float64
	for trial := range trialCount {
		selections, _ := NewPartialSampler(topic.completeQuery(Query{Count: 10, Options: Options{ReserveCount: 3}}, trial)).Draw(drawnAt, topic.getRecord, 0)
		members, reserves := SplitReserves(selections)
		memberCount, reserveCount = memberCount+float64(len(members))/trialCount, reserveCount+float64(len(reserves))/trialCount
	}
	if math.Abs(memberCount-2.5) > 0.05 || math.Abs(reserveCount-0.75) > 0.05 {
		t.Errorf("memberCount=%.3f, reserveCount=%.3f, expected 2.5 and 0.75", memberCount, reserveCount)
	}
}

// Attackers claim the largest capacity, every tag many times, or many keys of one operator. Seeds 0 to 9,999.
func TestFalseClaimsGainOnlyTheDocumentedShare(t *testing.T) {
	honest := func(index int) testProvider {
		return testProvider{capacity: 4, tags: []string{[]string{"0", "1", "2", "3"}[index%4]}, isReachable: index%2 == 0, operators: []string{string(rune('A' + index))}}
	}
	attacker := testProvider{capacity: math.MaxUint64, tags: []string{"0", "1", "0", "1"}, isReachable: true, operators: []string{"attacker"}}
	providers := slices.Repeat([]testProvider{attacker}, 10)
	for index := range 40 {
		providers = append(providers, honest(index))
	}
	topic := newTestTopic(t, providers)
	for name, expectedShare := range map[string]float64{"any_tag": 10.0 / (10 + 20), "reachable": 10.0 / (10 + 20), "weight_cap": 10.0 * 8 / (10*8 + 40*4)} {
		observed, query := map[bool]float64{}, listOptionQueries(1)[name]
		for trial := range 10_000 {
			members, _ := topic.drawIndexes(query, trial, topic.getRecord)
			observed[members[0] < 10]++
		}
		requireDistribution(t, observed, map[bool]float64{true: expectedShare, false: 1 - expectedShare})
	}
	query := listOptionQueries(20)["max_per_operator"]
	query.ReserveCount = 30
	for trial := range 200 {
		drawn := slices.Concat(topic.drawIndexes(query, trial, topic.getRecord))
		if honestCount := len(slices.DeleteFunc(slices.Clone(drawn), func(index int) bool { return index < 10 })); len(drawn) != 41 || honestCount != 40 {
			t.Fatalf("trial=%d: drawnCount=%d, honestCount=%d, expected 41 and 40", trial, len(drawn), honestCount)
		}
	}
}
