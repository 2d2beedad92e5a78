package mempool

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/knownissue"
)

func TestCensoredChangeOrWithdrawalIsFlagged(t *testing.T) {
	const lease = 600_000
	for id, write := range map[string]snapshot.Entry{"censored-change": newEntry(0, startTime, lease, 1), "censored-withdrawal": newEntry(0, startTime, 0, 0)} {
		t.Run(id, func(t *testing.T) {
			state := newState(newEntry(0, startTime-2*changeDueAge, lease, 0))
			p := newMemberPool(state)
			addEntry(t, p, startTime, write, Escalated)
			var failure error
			if findFirstIncomplete(p, state, startTime, startTime+registrationBound, nil) == 0 {
				failure = fmt.Errorf("checkpoints with the previous record are complete for %d ms", registrationBound)
			}
			knownissue.Report(t, id, failure)
		})
	}
}

func TestCensoredRenewalOfASixSecondLeaseIsFlaggedByTheExpiry(t *testing.T) {
	var failure error
	if lead := measureFlagLead(t, Schedule{Lease: 6_000, SlotDuration: slotDuration}); lead < 0 {
		failure = fmt.Errorf("the flag is set %d ms after the expiry", -lead)
	}
	knownissue.Report(t, "short-lease-flag", failure)
}
