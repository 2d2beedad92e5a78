package mempool

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/testing/knownissue"
)

func TestCensoredWithdrawalIsFlagged(t *testing.T) {
	const lease = 600_000
	state := newState(newEntry(0, startTime-2*changeDueAge, lease, 0))
	p := newMemberPool(state)
	addEntry(t, p, startTime, newEntry(0, startTime, 0, 0), Escalated)
	var failure error
	if findFirstIncomplete(p, state, startTime, startTime+registrationBound, nil) == 0 {
		failure = fmt.Errorf("checkpoints with the previous record are complete for %d ms", registrationBound)
	}
	knownissue.Report(t, "censored-withdrawal", failure)
}

func TestCensoredRenewalOfASixSecondLeaseIsFlaggedByTheExpiry(t *testing.T) {
	var failure error
	if lead := measureFlagLead(t, Schedule{Lease: 6_000, SlotDuration: slotDuration}); lead < 0 {
		failure = fmt.Errorf("the flag is set %d ms after the expiry", -lead)
	}
	knownissue.Report(t, "short-lease-flag", failure)
}
