package scenario

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// requirePoissonCount allows five standard deviations. All tests use seed 1; another seed would
// fail one such comparison with probability 6e-7.
func requirePoissonCount(t *testing.T, description string, count int, expected float64) {
	t.Helper()
	if math.Abs(float64(count)-expected) > 5*math.Sqrt(expected) {
		t.Errorf("%s: count=%d, expected about %.0f", description, count, expected)
	}
}

func countProviders(peers []Peer, topic string, at time.Duration) (total, faulty int) {
	for _, peer := range peers {
		for _, registration := range peer.Registrations {
			if registration.Topic == topic && registration.Advertise <= at && at < min(registration.Withdraw, peer.Leave) {
				total++
				if peer.Faulty {
					faulty++
				}
			}
		}
	}
	return total, faulty
}

func TestScheduleDependsOnlyOnTheScenario(t *testing.T) {
	planRun := func(seed string) []any {
		s := parseMinimal(t, seed, "churn.hourly_fraction=10", "topics.0.turnover_per_second=1")
		peers := s.PlanPeers()
		return []any{peers, slices.Collect(s.GenerateLookups(0, 1, 2)), s.DeriveKey(&peers[0])}
	}
	first, repeated, other := planRun("seed=1"), planRun("seed=1"), planRun("seed=2")
	for index := range first {
		if !reflect.DeepEqual(first[index], repeated[index]) || reflect.DeepEqual(first[index], other[index]) {
			t.Errorf("%T is not a function of the seed", first[index])
		}
	}
}

func TestChurnKeepsRateAndPopulation(t *testing.T) {
	peers := parseMinimal(t, "peer_count=20000", "topics.0.provider_count=3000", "liars.fraction=0.2",
		"churn.hourly_fraction=0.15", "timing.duration=3h").PlanPeers()
	var departureCounts [3]int
	for _, peer := range peers {
		if peer.Leave != Never {
			departureCounts[peer.Leave/time.Hour]++
		}
	}
	for hour, count := range departureCounts {
		requirePoissonCount(t, "departures per hour", count, 3000)
		if total, faulty := countProviders(peers, "hot", time.Duration(hour)*time.Hour); total != 3000 || faulty != 600 {
			t.Errorf("hour=%d: total=%d, faulty=%d, expected 3000 and 600", hour, total, faulty)
		}
	}
}

func TestPopulationFollowsItsPoints(t *testing.T) {
	peers := parseMinimal(t, "topics.0.turnover_per_second=3",
		`topics.0.population=[{"at":"10s","provider_count":100},{"at":"30s","provider_count":0}]`).PlanPeers()
	for second, expected := range map[time.Duration]int{0: 50, 5: 75, 10: 100, 20: 50, 40: 0} {
		if total, _ := countProviders(peers, "hot", second*time.Second-time.Millisecond); total != expected {
			t.Errorf("second=%d: population=%d, expected %d", second, total, expected)
		}
	}
}

func TestGroupPopulationsFollowZipf(t *testing.T) {
	peers := parseMinimal(t, "topics.0.provider_count=55", "topics.0.topic_count=3", "topics.0.zipf_exponent=1", "liars.fraction=0.2").PlanPeers()
	for topic, expected := range map[string]int{"hot-1": 30, "hot-2": 15, "hot-3": 10} {
		if total, faulty := countProviders(peers, topic, 0); total != expected || faulty != expected/5 {
			t.Errorf("topic=%s: total=%d, faulty=%d, expected %d and %d", topic, total, faulty, expected, expected/5)
		}
	}
}

func TestKeySkewGrindsLiarsIntoPrefix(t *testing.T) {
	s := parseMinimal(t, "liars.fraction=0.2", `topics.0.key_skew={"prefix":"031","fraction":1,"liars_only":true}`)
	topic, _ := record.NewTopicID("hot")
	matchCounts := map[bool]int{}
	for _, peer := range s.PlanPeers() {
		position := epoch.ComputePosition(topic, record.GetPublicKey(s.DeriveKey(&peer)))
		if len(peer.Registrations) > 0 && epoch.GetPrefix(position, 3).String() == "031" {
			matchCounts[peer.Faulty]++
		}
	}
	if matchCounts[true] != 10 || matchCounts[false] > 7 {
		t.Errorf("matchCounts=%v, expected all 10 liars and about 1 of 64 others", matchCounts)
	}
}

func TestSlicesAddUpToTheVaryingRate(t *testing.T) {
	const sliceCount = 3
	s := parseMinimal(t, "rate_scale=2", `streams.0.rate=[{"at":"20s"},{"at":"40s","per_second":100}]`)
	var counts [3]int
	for sliceIndex := range sliceCount {
		isWarm := map[int]bool{}
		previous := -time.Duration(s.Timing.Warmup)
		for lookup := range s.GenerateLookups(0, sliceIndex, sliceCount) {
			isWarmup := lookup.At < 0
			if lookup.At < previous || lookup.Seeker%sliceCount != sliceIndex ||
				isWarm[lookup.Seeker] == isWarmup || (lookup.Operation == OperationBootstrap) != isWarmup {
				t.Fatalf("sliceIndex=%d: unexpected lookup %+v after offset %v", sliceIndex, lookup, previous)
			}
			previous, isWarm[lookup.Seeker] = lookup.At, true
			if !isWarmup {
				counts[lookup.At/(20*time.Second)]++
			}
		}
	}
	for index, count := range counts {
		requirePoissonCount(t, "lookups in 20 s", count, 2000*float64(index))
	}
}

func TestFirstTimeSeekersFollowTheMixes(t *testing.T) {
	s := parseMinimal(t, "topics.0.topic_count=2", "streams.0.zipf_exponent=1", "streams.0.seekers=first_time",
		`streams.0.sample_sizes=[{"count":5,"weight":3},{"count":50,"weight":1}]`)
	seekerCounts, topicCounts, sizeCounts := map[int]int{}, map[string]int{}, map[int]int{}
	for lookup := range s.GenerateLookups(0, 0, 1) {
		if seekerCounts[lookup.Seeker]++; seekerCounts[lookup.Seeker] > 1 || lookup.At < 0 {
			t.Fatalf("lookup=%+v, expected a new seeker and no warmup", lookup)
		}
		topicCounts[lookup.Topic]++
		sizeCounts[lookup.Count]++
	}
	requirePoissonCount(t, "lookups of the second topic", topicCounts["hot-2"], 2000)
	requirePoissonCount(t, "samples of 50", sizeCounts[50], 1500)
}
