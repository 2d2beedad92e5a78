//go:build long

package simulation_test

import (
	"flag"
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/simulation"
)

var backlogSeedCount = flag.Int("backlog-seeds", 5, "number of seeds of TestBacklogsBreakNoSafetyInvariant")

// backlogPlan replaces drawn fields: the honest members share one machine, which 60 renewing providers overload for 60 s.
const backlogPlan = `{
	"CohortSize": 16, "PeerCount": 16, "LiarCount": 3, "CohortCount": 1, "CohortCapacity": 4096, "SplitThreshold": 2048,
	"FloodKeyCount": 0, "DestroysPeers": false, "AwaitsRetirement": false, "EpochDuration": 60000, "HeaderLifetime": 240000,
	"SteadyProviderCount": 60, "SteadyLease": 30000, "MachineCount": 1, "CoresPerMachine": 0.2,
	"Duration": 70000, "StarvationDuration": 60000, "StarvationSlowdown": 3,
	"FaultCount": 6, "FaultKinds": ["censorship", "censorship", "crash", "rollback"]
}`

// Drawn plans have unlimited CPU time, and so never reach a backlog. These keep the drawn strategy, links and clocks.
func TestBacklogsBreakNoSafetyInvariant(t *testing.T) {
	long.Require(t)
	t.Parallel()
	backlogCount, lateCount := 0, 0
	for index := range *backlogSeedCount {
		plan := drawPlan(t, *firstSeed+uint64(index), backlogPlan)
		result := simulation.Run(plan, nil)
		if result.Coverage["refused for a backlog"] > 0 {
			backlogCount++
		}
		switch {
		case result.Violation == nil:
		case strings.HasPrefix(result.Violation.Error(), "recovery:"): // Its deadline assumes unlimited CPU time.
			lateCount++
		default:
			t.Errorf("seed=%d: %v\nplan=%s", plan.Seed, result.Violation, formatJSON(plan))
		}
	}
	t.Logf("seedCount=%d backlogCount=%d lateCount=%d", *backlogSeedCount, backlogCount, lateCount)
	if backlogCount == 0 {
		t.Error("no seed reached a backlog")
	}
}
