package host

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/local"
	"example.com/cohortnet/internal/storage"
)

// A retired seat has no log, and a process that is older than its cohort would start it without catch-up.
func TestRetiredSeatDoesNotRestartAfterManyLaterCohorts(t *testing.T) {
	for _, isSeatedLater := range []bool{false, true} {
		a, err := loadAssignments(&Config{FS: storage.OS{}, Path: t.TempDir()}, &local.Peer{})
		if err != nil {
			t.Fatal(err)
		}
		retiredID, newID := epoch.CohortID{Generation: 1}, epoch.CohortID{Generation: 3 * maxRememberedCount}
		a.retire(retiredID)
		for offset := range uint64(2 * maxRememberedCount) {
			if id := (epoch.CohortID{Generation: 2 + offset}); isSeatedLater {
				a.retire(id)
			} else {
				a.recordAttempt(assignment{id: id}, errNotSeated)
			}
		}
		a.add(retiredID)
		a.add(newID)
		if len(a.pending) != 1 || a.pending[0].id != newID {
			t.Errorf("isSeatedLater=%t: pending=%v, expected only cohort=%s", isSeatedLater, a.pending, newID)
		}
	}
}
