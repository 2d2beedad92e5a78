package simulation_test

import (
	"flag"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/cohortnet/internal/simulation"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount = flag.Int("seeds", 16, "number of seeds of TestSeeds; 1 also prints the trace")
)

// runPlans runs plans on all cores and reports each violation.
func runPlans(t *testing.T, plans []simulation.Plan) []simulation.Result {
	t.Helper()
	var trace io.Writer
	if len(plans) == 1 {
		trace = t.Output()
	}
	results := make([]simulation.Result, len(plans))
	var startedCount atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := startedCount.Add(1) - 1; i < int64(len(plans)); i = startedCount.Add(1) - 1 {
				if results[i] = simulation.Run(plans[i], trace); results[i].Violation != nil {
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
