package health

import (
	"testing"
	"time"
)

func TestCohortIsStalledOnlyAfterConsecutiveFailures(t *testing.T) {
	var state CohortState
	origin := time.UnixMilli(1_000_000)
	for _, step := range []struct {
		second, expectedAgeSeconds int64
		status                     string
		isStalled                  bool
	}{
		{0, 0, "complete", false}, {5, 5, "refused", false}, {15, 15, "refused", false}, {20, 0, "complete", false},
		{25, 5, "partial", false}, {39, 19, "refused", false}, {40, 20, "partial", true}, {45, 0, "complete", false},
	} {
		now, probe := origin.Add(time.Duration(step.second)*time.Second), CohortProbe{Status: step.status}
		if step.status == "complete" {
			probe.CertifiedAt = now.UnixMilli()
		}
		state.addProbe(0, probe, now, now)
		if state.IsStalled != step.isStalled || state.AgeMilliseconds != 1000*step.expectedAgeSeconds || (DescribeStalls([]CohortState{state}) != "") != step.isStalled {
			t.Errorf("step=%+v: state=%+v", step, state)
		}
	}
}
