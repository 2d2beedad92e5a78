package simulation_test

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/simulation"
)

// The honest members share a machine that they load by about half. For 30 s it runs at a quarter of its speed, so
// every provider escalates, and the liars' acknowledgements make each call all members.
func TestStarvedCohortRecoversWithinTenSeconds(t *testing.T) {
	t.Parallel()
	const maxRecoveryTime = 10_000
	plan := simulation.Plan{
		PeerCount: 20, LiarCount: 4, CohortSize: 20,
		CohortCount: 1, CohortCapacity: 65_536, SplitThreshold: 16_384, EpochDuration: 900_000, HeaderLifetime: 3_600_000, MaxLease: 600_000,
		TopicCount: 2, SteadyProviderCount: 120, SteadyLease: 60_000,
		MaxLinkDelay: 50, UplinkRate: 625, LossRate: 0.001, MachineCount: 1, CoresPerMachine: 0.15,
		Duration: 90_000, StarvationDuration: 30_000, StarvationSlowdown: 4,
	}
	plan.Strategy.AcknowledgesWrites = true
	result := simulation.Run(plan, nil)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	var failure error
	if result.RecoveryTime > maxRecoveryTime {
		failure = fmt.Errorf("recoveryTime=%d ms, expected at most %d", result.RecoveryTime, maxRecoveryTime)
	}
	knownissue.Report(t, "B4", failure)
}
