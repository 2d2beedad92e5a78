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
		{200, 134}, // is in a short partition
		{200, 2},   // is flagged or has a gap
		{20, 135},  // was drawn in its turn, and has stalled too
		{19, 135},  // can still start
	} {
		header.Cohorts = append(header.Cohorts, epoch.CohortInfo{Generation: 7, ActivatesAt: now.UnixMilli() - 1000*cohort.activeSeconds})
		states = append(states, health.CohortState{IsStalled: true, AgeMilliseconds: 1000 * cohort.ageSeconds})
	}
	states = append(states, states[0]) // The header has removed this index.
	expected := []epoch.CohortID{{Generation: 7, Index: 0}, {Generation: 7, Index: 3}}
	if stalled := selectStalledCohorts(header, states, absenceTimeout, now); !slices.Equal(stalled, expected) {
		t.Errorf("stalled=%v, expected %v", stalled, expected)
	}
}
