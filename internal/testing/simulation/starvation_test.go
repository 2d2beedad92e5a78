//go:build long

package simulation_test

import (
	"testing"

	"example.com/cohortnet/internal/testing/simulation"
)

// The 32 honest members share a machine that they load by about half. They have almost no CPU time for 30 s, so
// most leases are due, and a third have lapsed, when it returns.
func TestStarvedCohortRecovers(t *testing.T) {
	const maxRecoveryTime = 20_000
	plan := simulation.Plan{
		PeerCount: 40, LiarCount: 8, CohortSize: 40, CohortCount: 1, CohortCapacity: 65_536, SplitThreshold: 16_384,
		EpochDuration: 900_000, HeaderLifetime: 3_600_000, MaxLease: 600_000, TopicCount: 2, SteadyProviderCount: 360, SteadyLease: 60_000,
		MaxLinkDelay: 50, UplinkRate: 625, LossRate: 0.001, MachineCount: 1, CoresPerMachine: 0.45,
		Duration: 90_000, StarvationDuration: 30_000, StarvationSlowdown: 24,
	}
	var plans []simulation.Plan
	for plan.Seed = range 3 {
		plans = append(plans, plan)
	}
	for seed, result := range runPlans(t, plans) {
		if waiverCount := result.Coverage["certified: waiver"]; result.RecoveryTime > maxRecoveryTime || waiverCount == 0 {
			t.Errorf("seed=%d: recoveryTime=%d ms, waiverCount=%d, cpuTimes=%v", seed, result.RecoveryTime, waiverCount, result.CPUTimes)
		}
	}
}
