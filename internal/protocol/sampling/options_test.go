package sampling

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"gonum.org/v1/gonum/mathext"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/record"
)

// computeReferenceWeight returns the weight of the provider at index in the draw that follows drawn, from the documented rules alone.
func computeReferenceWeight(providers []testProvider, query *Query, drawn []int, index int) float64 {
	provider := providers[index]
	isOperatorFull := func(operator string) bool {
		others := slices.DeleteFunc(slices.Clone(drawn), func(other int) bool { return !slices.Contains(providers[other].operators, operator) })
		return len(others) >= query.MaxPerOperator
	}
	switch {
	case slices.Contains(drawn, index),
		query.Filter.Reachable && !provider.isReachable,
		query.Filter.AnyTags != nil && !slices.ContainsFunc(provider.tags, func(tag string) bool { return slices.Contains(query.Filter.AnyTags, tag) }),
		query.Filter.Issuers != nil && provider.operators == nil,
		query.MaxPerOperator > 0 && slices.ContainsFunc(provider.operators, isOperatorFull):
		return 0
	case query.WeightCap > 0:
		return float64(min(provider.capacity, query.WeightCap))
	}
	return 1
}

// addOutcomes adds to outcomes the probability of each ordered sample that starts with drawn, which has probability.
func addOutcomes(outcomes map[string]float64, providers []testProvider, query *Query, drawn []int, probability float64) {
	weights, totalWeight := make([]float64, len(providers)), 0.0
	for index := range providers {
		weights[index] = computeReferenceWeight(providers, query, drawn, index)
		totalWeight += weights[index]
	}
	if totalWeight == 0 || len(drawn) == query.Count+query.ReserveCount {
		outcomes[fmt.Sprint(drawn)] = probability
		return
	}
	for index, weight := range weights {
		if weight > 0 {
			addOutcomes(outcomes, providers, query, append(slices.Clone(drawn), index), probability*weight/totalWeight)
		}
	}
}

// requireDistribution fails if the chi-square test of observed against the probabilities in expected has p < 1e-9.
func requireDistribution[Outcome comparable](t *testing.T, observed, expected map[Outcome]float64) {
	t.Helper()
	var trialCount, chiSquare float64
	for outcome, count := range observed {
		if trialCount += count; expected[outcome] == 0 {
			t.Fatalf("outcome=%v is impossible, but occurred %.0f times", outcome, count)
		}
	}
	for outcome, probability := range expected {
		deviation := observed[outcome] - trialCount*probability
		chiSquare += deviation * deviation / (trialCount * probability)
	}
	pValue := mathext.GammaIncRegComp(float64(len(expected)-1)/2, chiSquare/2)
	if t.Logf("outcomeCount=%d, chiSquare=%.1f, pValue=%.3g", len(expected), chiSquare, pValue); pValue < 1e-9 {
		t.Fail()
	}
}

// The reference enumerates every ordered sample with its exact probability. Seeds 0 to 19,999.
func TestOptionsMatchTheReferenceDistribution(t *testing.T) {
	providers := []testProvider{
		{capacity: 2, tags: []string{"0"}, isReachable: true, operators: []string{"a"}},
		{capacity: 3, tags: []string{"0", "1"}, isReachable: true, operators: []string{"a"}},
		{capacity: 8, tags: []string{"1"}, isReachable: true, operators: []string{"a", "b"}},
		{capacity: 20, tags: []string{"2"}, isReachable: true, operators: []string{"b"}},
		{capacity: 5, tags: []string{"2", "3"}, isReachable: true, operators: []string{""}},
		{capacity: 0, tags: []string{"1"}, isReachable: true, operators: []string{""}},
		{capacity: 4, tags: []string{"3"}, isReachable: true},
		{capacity: 6, tags: []string{"0"}, operators: []string{"c"}},
	}
	for name, query := range listOptionQueries(2) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if query.IsUnconditional() {
				query.Count, query.ReserveCount = 1, 2 // Two members would be stratified.
			}
			topic, expected, observed := newTestTopic(t, providers), map[string]float64{}, map[string]float64{}
			addOutcomes(expected, providers, &query, nil, 1)
			for trial := range 20_000 {
				observed[fmt.Sprint(slices.Concat(topic.drawIndexes(query, trial, topic.getRecord)))]++
			}
			requireDistribution(t, observed, expected)
		})
	}
}

// Seeds 0 to 9,999, with and without a census.
func TestReservesOfAStratifiedSampleAreUniform(t *testing.T) {
	for _, providerCount := range []int{13, maxCensusPopulation + 1} {
		topic, expected, observed := newTestTopic(t, make([]testProvider, providerCount)), map[int]float64{}, map[int]float64{}
		for index := range providerCount {
			expected[index] = 1 / float64(providerCount)
		}
		for trial := range 10_000 {
			_, reserves := topic.drawIndexes(Query{Count: 6, Options: Options{ReserveCount: 3}}, trial, topic.getRecord)
			observed[reserves[trial%3]]++
		}
		requireDistribution(t, observed, expected)
	}
}

func TestMoreReservesOnlyExtendADraw(t *testing.T) {
	for _, providerCount := range []int{60, 200} {
		topic := newTestTopic(t, listRandomProviders(providerCount))
		for name, query := range listOptionQueries(5) {
			for trial := range 50 {
				query.ReserveCount = providerCount
				expectedMembers, allReserves := topic.drawIndexes(query, trial, topic.getRecord)
				for _, query.ReserveCount = range []int{0, 1, 7} {
					members, reserves := topic.drawIndexes(query, trial, topic.getRecord)
					if len(members) != 5 || !slices.Equal(members, expectedMembers) || !slices.Equal(reserves, allReserves[:min(query.ReserveCount, len(allReserves))]) {
						t.Fatalf("%s, trial=%d: members=%v, reserves=%v, expected a prefix of %v and %v", name, trial, members, reserves, expectedMembers, allReserves)
					}
				}
			}
		}
	}
}

func TestOperatorsFollowFromVerifiedEndorsements(t *testing.T) {
	const expiresAt = certifiedAt + longestLease
	type claim struct {
		issuerIndex int
		operator    string
		expiresAt   int64
		isForged    bool
	}
	// Each provider has one list of claims. A limit of 1 admits both only if their operators differ.
	for name, test := range map[string]struct {
		first, second []claim
		expectedCount int
	}{
		"one name of two issuers":       {[]claim{{0, "a", expiresAt, false}}, []claim{{1, "a", expiresAt, false}}, 1},
		"unnamed, of one issuer":        {[]claim{{0, "", expiresAt, false}}, []claim{{0, "", expiresAt, false}}, 1},
		"unnamed, of two issuers":       {[]claim{{0, "", expiresAt, false}}, []claim{{1, "", expiresAt, false}}, 2},
		"a name supersedes no name":     {[]claim{{0, "", expiresAt, false}}, []claim{{0, "", expiresAt, false}, {0, "b", expiresAt, false}}, 2},
		"every name counts":             {[]claim{{0, "a", expiresAt, false}}, []claim{{0, "b", expiresAt, false}, {1, "a", expiresAt, false}}, 1},
		"forged name to evade":          {[]claim{{0, "", expiresAt, false}}, []claim{{0, "", expiresAt, false}, {0, "b", expiresAt, true}}, 1},
		"expired name to evade":         {[]claim{{0, "", expiresAt, false}}, []claim{{0, "", expiresAt, false}, {0, "b", certifiedAt, false}}, 1},
		"unlisted issuer to evade":      {[]claim{{0, "", expiresAt, false}}, []claim{{0, "", expiresAt, false}, {2, "b", expiresAt, false}}, 1},
		"forged name to displace":       {[]claim{{0, "a", expiresAt, false}}, []claim{{0, "b", expiresAt, false}, {0, "a", expiresAt, true}}, 2},
		"expired name to displace":      {[]claim{{0, "a", expiresAt, false}}, []claim{{0, "b", expiresAt, false}, {0, "a", certifiedAt, false}}, 2},
		"unlisted issuer to displace":   {[]claim{{0, "a", expiresAt, false}}, []claim{{0, "b", expiresAt, false}, {2, "a", expiresAt, false}}, 2},
		"name expires during the delay": {[]claim{{0, "a", expiresAt, false}}, []claim{{0, "b", expiresAt, false}, {0, "a", certifiedAt + 1, false}}, 1},
	} {
		var providers []testProvider
		for _, claims := range [][]claim{test.first, test.second} {
			providers = append(providers, testProvider{editContent: func(provider record.PublicKey, content *record.Content) {
				for _, c := range claims {
					endorsement := endorse(c.issuerIndex, provider, c.operator, c.expiresAt)
					if c.isForged {
						endorsement.Signature[0]++
					}
					content.Endorsements = append(content.Endorsements, endorsement)
				}
			}})
		}
		topic := newTestTopic(t, providers)
		query := Query{Count: 2, Options: Options{MaxPerOperator: 1}, Filter: Filter{Issuers: []record.PublicKey{getIssuer(0), getIssuer(1)}}}
		for trial := range 8 {
			if members, _ := topic.drawIndexes(query, trial, topic.getRecord); len(members) != test.expectedCount {
				t.Errorf("%s, trial=%d: members=%v, expected %d", name, trial, members, test.expectedCount)
			}
		}
	}
}

// Stored proofs replay the weighted order, so it must never change.
func TestWeightedOrderMatchesTestVector(t *testing.T) {
	providers := make([]testProvider, 40)
	for index := range providers {
		providers[index].capacity = uint64(index)
	}
	topic, expected := newTestTopic(t, providers), []int{30, 36, 34, 33, 18, 10, 23, 26, 19, 37}
	if actual, _ := topic.drawIndexes(Query{Count: 10, Options: Options{WeightCap: 32}}, 1, topic.getRecord); !slices.Equal(actual, expected) {
		t.Errorf("indexes=%v, expected %v", actual, expected)
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expectedText, query := range map[string]Query{
		"reserve_count=-1":                  {Count: 1, Options: Options{ReserveCount: -1}},
		"reserve_count=7, expected 0 to 6":  {Count: 4, Options: Options{ReserveCount: 7}},
		"expected 0 to 9 with count=1":      {Count: 1, Options: Options{ReserveCount: math.MaxInt}},
		"max_per_operator=-1":               {Count: 1, Options: Options{MaxPerOperator: -1}},
		"max_per_operator=1 requires":       {Count: 1, Options: Options{MaxPerOperator: 1}},
		`any_tag="" has 0 bytes`:            {Count: 1, Filter: Filter{AnyTags: []string{""}}},
		"has 65 bytes":                      {Count: 1, Filter: Filter{AnyTags: []string{strings.Repeat("x", 65)}}},
		"not UTF-8":                         {Count: 1, Filter: Filter{AnyTags: []string{"\xff"}}},
		"any_tag has 33 values, limit is 3": {Count: 1, Filter: Filter{AnyTags: slices.Repeat([]string{"x"}, 33)}},
	} {
		if err := query.ValidateFor(query.Count, 10, &query.Filter); !errors.Is(err, codec.ErrMalformed) || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("err=%v, expected %q", err, expectedText)
		}
	}
}

// BenchmarkOptions draws 50 from held records, with the tag ranks and without a cache of endorsements.
func BenchmarkOptions(b *testing.B) {
	providers := listRandomProviders(2_000)
	records := newTestTopic(b, providers).records
	for _, population := range []int{200, 250_000} {
		topic := &testTopic{providers: slices.Repeat(providers, 125), shardCounts: slices.Repeat([]uint64{uint64(population / 4)}, 4)}
		queries := listOptionQueries(50)
		queries["none"] = Query{Count: 50}
		queries["absent any_tag"] = Query{Count: 50, Filter: Filter{AnyTags: []string{"absent", "unused"}}}
		for name, query := range queries {
			query.TagRanks = topic.listTagRanks(query.Filter.AnyTags, func() bool { return true })
			b.Run(fmt.Sprint(name, "/", population), func(b *testing.B) {
				examined := map[Position]bool{}
				for trial := 0; b.Loop(); trial++ {
					query.Seed, query.Filter = deriveSeed(trial), query.Filter.WithCache()
					Draw(query, topic.shardCounts, drawnAt, func(position Position) (record.Record, bool) {
						if trial == 0 {
							examined[position] = true
						}
						return records[getIndex(position)%len(records)], true
					})
				}
				b.ReportMetric(float64(len(examined)), "records")
			})
		}
	}
}
