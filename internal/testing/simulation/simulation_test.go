package simulation_test

import (
	"flag"
	"io"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/simulation"
)

var (
	iterationCount    = flag.Int("iterations", 0, "number of iterations of TestSearch")
	firstSeed         = flag.Uint64("seed", 1, "first seed")
	seedCount         = flag.Int("seeds", 8, "number of seeds of TestSeeds; 1 also prints the trace")
	maxViolationCount = flag.Int64("max-violations", 20, "number of violations after which no further run starts")
	cohortSize        = flag.Int("cohort-size", 5, "cohort size of TestEachBehaviorAlone, of which a fifth lie")
	duration          = flag.Duration("duration", 40*time.Second, "period with generation changes in TestEachBehaviorAlone")
)

// runPlans runs plans on all cores and reports each violation.
func runPlans(t *testing.T, plans []simulation.Plan) []simulation.Result {
	t.Helper()
	var trace io.Writer
	if len(plans) == 1 {
		trace = t.Output()
	}
	results := make([]simulation.Result, len(plans))
	var startedCount, violationCount atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for violationCount.Load() < *maxViolationCount {
				i := startedCount.Add(1) - 1
				if i >= int64(len(plans)) {
					return
				}
				if results[i] = simulation.Run(plans[i], trace); results[i].Violation != nil {
					violationCount.Add(1)
					t.Errorf("seed=%d: %v\nplan=%+v", plans[i].Seed, results[i].Violation, plans[i])
				}
			}
		})
	}
	workers.Wait()
	return results
}

func logQuantiles(t *testing.T, name string, values []int64) {
	t.Helper()
	if slices.Sort(values); len(values) > 0 {
		t.Logf("%s: count=%d p50=%d p99=%d max=%d ms", name, len(values), values[len(values)/2], values[len(values)*99/100], values[len(values)-1])
	}
}

func TestSeeds(t *testing.T) {
	plans := make([]simulation.Plan, *seedCount)
	for i := range plans {
		plans[i] = simulation.DrawPlan(*firstSeed + uint64(i))
	}
	seedCounts := map[string]int{}
	var recoveryTimes []int64
	for i, result := range runPlans(t, plans) {
		for name, count := range result.Coverage {
			seedCounts[name] += min(count, 1)
		}
		if plans[i].FaultCount > 0 && !plans[i].DestroysPeers {
			recoveryTimes = append(recoveryTimes, result.RecoveryTime)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(seedCounts)) {
		t.Logf("%5d seeds covered %q", seedCounts[name], name)
	}
	logQuantiles(t, "recovery time", recoveryTimes)
}

func TestReplayIsExact(t *testing.T) {
	plan := simulation.DrawPlan(3)
	plan.FaultCount, plan.LiarCount, plan.Behaviors = 8, 1, []adversary.Behavior{adversary.Equivocate, adversary.Garbage}
	other := plan
	other.Seed++
	results := runPlans(t, []simulation.Plan{plan, plan, other})
	if !reflect.DeepEqual(results[0], results[1]) || results[0].Checksum == results[2].Checksum {
		t.Errorf("checksums are %x, %x and %x; expected only the first two runs to be equal", results[0].Checksum, results[1].Checksum, results[2].Checksum)
	}
}

// Without machine faults, a single incomplete lookup or overdue receipt is a violation.
func TestEachBehaviorAlone(t *testing.T) {
	// Rejoin cycling concerns only the directory.
	behaviors := slices.DeleteFunc(adversary.ListBehaviors(), func(b adversary.Behavior) bool { return b == adversary.RejoinCycling })
	var plans []simulation.Plan
	for _, behavior := range append(behaviors, adversary.Honest) {
		plans = append(plans, simulation.Plan{
			Seed: *firstSeed, PeerCount: *cohortSize, CohortSize: *cohortSize, MaxCohortCount: 2,
			TopicCount: 1, ProviderCount: 2 * *cohortSize, MaxLease: 24_000,
			LiarCount: *cohortSize / 5, Behaviors: []adversary.Behavior{behavior},
			MaxLinkDelay: 50, LossRate: 0.005, MaxClockOffset: 50, Duration: duration.Milliseconds(),
		})
	}
	for i, result := range runPlans(t, plans) {
		behavior := plans[i].Behaviors[0]
		if result.Coverage["liar: "+string(behavior)] == 0 && behavior != adversary.Honest {
			t.Errorf("behavior=%s altered no message", behavior)
		}
		t.Logf("%s: honest voteCount=%d, honest sentBytes=%d", behavior, result.Coverage["vote"], result.HonestByteCount)
		logQuantiles(t, "  save latency", result.SaveLatencies)
		logQuantiles(t, "  snapshot age", result.SnapshotAges)
	}
}

func TestSearch(t *testing.T) {
	const maxStallDuration = 30_000
	base := simulation.Plan{
		Seed: *firstSeed, PeerCount: *cohortSize, CohortSize: *cohortSize, MaxCohortCount: 1,
		TopicCount: 1, ProviderCount: 8, MaxLease: 40_000,
		LiarCount: *cohortSize / 5, Behaviors: []adversary.Behavior{adversary.Silent}, MeasuresDamage: true,
		MaxLinkDelay: 50, MaxClockOffset: 50, Duration: duration.Milliseconds(),
	}
	iteration := 0
	for best := range simulation.Search(base) {
		damage := best.Result.Damage
		t.Logf("iteration=%d damage=%+v strategy=%+v", iteration, damage, best.Plan.Strategy)
		if best.Result.Violation != nil || damage.MaxExcludedCount > 0 || max(damage.MaxSnapshotAge, damage.MaxSaveDelay) > maxStallDuration {
			t.Fatalf("the strategy stalls or censors the cohort: violation=%v", best.Result.Violation)
		}
		if iteration++; iteration > *iterationCount {
			break
		}
	}
}
