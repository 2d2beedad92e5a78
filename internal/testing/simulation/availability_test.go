package simulation_test

import (
	"strings"
	"testing"

	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/simulation"
)

func TestKnownIssueLiarsAloneDelayReceiptsOrLookups(t *testing.T) {
	t.Parallel()
	const faultless = `"CohortCount": 1, "CohortCapacity": 4096, "SplitThreshold": 2048, "FaultCount": 0, "FloodKeyCount": 0, "DestroysPeers": false, "AwaitsRetirement": false`
	for _, test := range []struct {
		id     string
		seed   uint64
		fields string
	}{
		{"rounds that need every honest vote", 40, `"PeerCount": 16, "LiarCount": 5, "CohortSize": 16, "EpochDuration": 18000, "HeaderLifetime": 120000, "Duration": 50000,
			"UplinkRate": 250, "MaxLinkDelay": 150, "LossRate": 0.02, "MaxClockOffset": 1000`},
		{"key flood on a shared machine", 1, `"PeerCount": 20, "LiarCount": 0, "CohortSize": 20, "EpochDuration": 900000, "HeaderLifetime": 3600000, "Duration": 50000,
			"MaxLease": 60000, "MachineCount": 1, "CoresPerMachine": 0.15, "AttackerKeyCount": 300`},
	} {
		t.Run(test.id, func(t *testing.T) {
			t.Parallel()
			violation := simulation.Run(drawPlan(t, test.seed, "{"+faultless+", "+test.fields+"}"), nil).Violation
			if violation != nil && !strings.HasPrefix(violation.Error(), "availability:") {
				t.Fatal(violation)
			}
			knownissue.Report(t, test.id, violation)
		})
	}
}
