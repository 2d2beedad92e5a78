package simulation_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/cohortnet/internal/protocol/registration"
	"example.com/cohortnet/internal/testing/adversary/attack"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/simulation"
)

var (
	profile           = flag.String("profile", string(simulation.SmallCohorts), "cohort sizes and liars: small, fifth or limit")
	firstSeed         = flag.Uint64("seed", 1, "first seed")
	seedCount         = flag.Int("seeds", 3, "number of seeds of TestSeeds; 1 also prints the trace")
	maxViolationCount = flag.Int64("max-violations", 20, "number of violations after which no further run starts")
	overrides         = flag.String("plan", "{}", "JSON object with the fields of simulation.Plan that replace the drawn ones")
	iterationCount    = flag.Int("iterations", 0, "number of iterations of TestSearch")
)

func drawPlan(t *testing.T, seed uint64, defaults string) simulation.Plan {
	t.Helper()
	plan, err := simulation.DrawPlan(simulation.Profile(*profile), seed)
	for _, fields := range []string{defaults, *overrides} {
		decoder := json.NewDecoder(strings.NewReader(fields))
		decoder.DisallowUnknownFields()
		err = errors.Join(err, decoder.Decode(&plan))
	}
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func formatJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // plans hold only numbers, strings and booleans
	return encoded
}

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
				results[i] = simulation.Run(plans[i], trace)
				if results[i].Violation != nil {
					violationCount.Add(1)
					t.Errorf("seed=%d: %v\nplan=%s", plans[i].Seed, results[i].Violation, formatJSON(plans[i]))
				}
				if i%500 == 499 {
					t.Logf("seed=%d finished", plans[i].Seed)
				}
			}
		})
	}
	workers.Wait()
	return results
}

func logQuantiles(t *testing.T, name string, values []int64) {
	t.Helper()
	slices.Sort(values)
	if len(values) > 0 {
		t.Logf("%s: count=%d p50=%d p99=%d max=%d ms", name, len(values), values[len(values)/2], values[len(values)*99/100], values[len(values)-1])
	}
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	plans := make([]simulation.Plan, *seedCount)
	for i := range plans {
		plans[i] = drawPlan(t, *firstSeed+uint64(i), "{}")
	}
	seedCounts := map[string]int{}
	var recoveryTimes, saveLatencies, snapshotAges []int64
	for i, result := range runPlans(t, plans) {
		for name := range result.Coverage {
			seedCounts[name]++
		}
		switch {
		case result.Coverage == nil || plans[i].DestroysPeers:
		case plans[i].HasFaults():
			recoveryTimes = append(recoveryTimes, result.RecoveryTime)
		default:
			saveLatencies = append(saveLatencies, result.SaveLatencies...)
			snapshotAges = append(snapshotAges, result.Damage.MaxSnapshotAge)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(seedCounts)) {
		t.Logf("%5d seeds covered %q", seedCounts[name], name)
	}
	logQuantiles(t, "recovery time", recoveryTimes)
	logQuantiles(t, "save latency with liars only", saveLatencies)
	logQuantiles(t, "oldest snapshot of a run with liars only", snapshotAges)
}

// Released networks run version 2 until they activate a later one.
func TestProtocolVersion2(t *testing.T) {
	long.Require(t)
	t.Parallel()
	plans := make([]simulation.Plan, *seedCount)
	for i := range plans {
		plans[i] = drawPlan(t, *firstSeed+uint64(i), `{"ProtocolVersion": 2}`)
	}
	for i, result := range runPlans(t, plans) {
		if result.Coverage["protocol version 2"] == 0 || result.Coverage["protocol version 3"] > 0 {
			t.Errorf("seed=%d: coverage=%v, expected only headers of version 2", plans[i].Seed, result.Coverage)
		}
	}
}

func TestRestartedProvidersUndoNoWriteThatTheNetworkShows(t *testing.T) {
	long.Require(t)
	t.Parallel()
	plans := make([]simulation.Plan, *seedCount)
	for i := range plans {
		plans[i] = drawPlan(t, *firstSeed+uint64(i), `{"RestartingProviderCount": 12, "Duration": 200000}`)
	}
	coverage := map[string]int{}
	for _, result := range runPlans(t, plans) {
		for name, count := range result.Coverage {
			coverage[name] += count
		}
	}
	for _, name := range []string{"provider restart", "provider adopts record", fmt.Sprint("provider state ", registration.StateCurrent)} {
		t.Logf("%q occurred %d times", name, coverage[name])
		if coverage[name] == 0 {
			t.Errorf("no run covered %q", name)
		}
	}
}

func TestReplayIsExact(t *testing.T) {
	t.Parallel()
	plan := drawPlan(t, *firstSeed, `{"FaultCount": 4, "FloodKeyCount": 0, "DestroysPeers": false, "AwaitsRetirement": false, "Duration": 40000, "EpochDuration": 30000}`)
	other := plan
	other.Seed++
	results := runPlans(t, []simulation.Plan{plan, plan, other})
	if !reflect.DeepEqual(results[0], results[1]) || results[0].Checksum == results[2].Checksum {
		t.Errorf("checksums are %x, %x and %x; expected only the first two runs to be equal", results[0].Checksum, results[1].Checksum, results[2].Checksum)
	}
}

// The search starts from silent liars. Without other faults, one incomplete lookup or overdue receipt is a violation.
func TestSearch(t *testing.T) {
	t.Parallel()
	base := drawPlan(t, *firstSeed, `{"FaultCount": 0, "FloodKeyCount": 0, "DestroysPeers": false, "AwaitsRetirement": false, "Duration": 50000, "EpochDuration": 30000}`)
	base.Strategy = attack.Strategy{}
	iteration := 0
	for best := range simulation.Search(base) {
		t.Logf("iteration=%d damage=%+v", iteration, best.Result.Damage)
		if best.Result.Violation != nil {
			t.Fatalf("%v\nplan=%s", best.Result.Violation, formatJSON(best.Plan))
		}
		if iteration == *iterationCount {
			t.Logf("plan=%s", formatJSON(best.Plan))
			return
		}
		iteration++
	}
}
