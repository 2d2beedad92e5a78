package authority

import (
	"slices"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/health"
)

func TestStallVoteWaitsUntilLostMembersHaveLeftTheRoster(t *testing.T) {
	const absenceTimeout = 2 * time.Minute
	now, header := time.UnixMilli(1_000_000), &epoch.Header{}
	var states []health.CohortState
	for _, cohort := range []struct{ activeSeconds, ageSeconds int64 }{
		{200, 135}, // is lost
		{200, 129}, // is in a short partition
		{200, 2},   // is flagged or has a gap
		{20, 135},  // was drawn in its turn, and has stalled too
		{19, 135},  // can still start
		{200, 130}, // has certified a few more slots
		{40, 35},   // was drawn in its turn, from the outdated roster, after a predecessor that kept running
		{40, 2},    // runs nevertheless
	} {
		header.Cohorts = append(header.Cohorts, epoch.CohortInfo{Generation: 7, ActivatesAt: now.UnixMilli() - 1000*cohort.activeSeconds})
		states = append(states, health.CohortState{IsStalled: true, AgeMilliseconds: 1000 * cohort.ageSeconds})
	}
	states = append(states, states[0]) // The header has removed this index.
	expected := []epoch.CohortID{{Generation: 7, Index: 0}, {Generation: 7, Index: 3}, {Generation: 7, Index: 5}, {Generation: 7, Index: 6}}
	if stalled := selectStalledCohorts(header, states, absenceTimeout, now); !slices.Equal(stalled, expected) {
		t.Errorf("stalled=%v, expected %v", stalled, expected)
	}
	for index := range states {
		states[index].AgeMilliseconds--
	}
	if stalled := selectStalledCohorts(header, states, absenceTimeout, now); len(stalled) > 0 {
		t.Errorf("stalled=%v before any cohort has reached the timeout", stalled)
	}
}
