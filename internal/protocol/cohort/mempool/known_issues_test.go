package mempool

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/knownissue"
)

// findFlagOfCensoredWrite escalates write at startTime, while the state keeps stored. It returns the first flagged timestamp, or 0.
func findFlagOfCensoredWrite(t *testing.T, stored, write snapshot.Entry) int64 {
	state := newState(stored)
	p := newMemberPool(state)
	addEntry(t, p, startTime, write, Escalated)
	return findFirstIncomplete(p, state, startTime, startTime+registrationBound, nil)
}

func TestCensoredChangeOrWithdrawalIsFlagged(t *testing.T) {
	const lease = 600_000
	for id, write := range map[string]snapshot.Entry{"censored-change": newEntry(0, startTime, lease, 1), "censored-withdrawal": newEntry(0, startTime, 0, 0)} {
		t.Run(id, func(t *testing.T) {
			var failure error
			if findFlagOfCensoredWrite(t, newEntry(0, startTime-2*changeDueAge, lease, 0), write) == 0 {
				failure = fmt.Errorf("checkpoints with the previous record are complete for %d ms", registrationBound)
			}
			knownissue.Report(t, id, failure)
		})
	}
}

func TestCensoredRenewalOfAShortLeaseIsFlaggedOneReadHorizonBeforeTheExpiry(t *testing.T) {
	const lease = 18_000
	stored := newEntry(0, startTime-lease/3, lease, 0)
	flaggedAt := findFlagOfCensoredWrite(t, stored, newEntry(0, startTime, lease, 0))
	if flaggedAt == 0 {
		t.Fatal("the renewal was never flagged")
	}
	var failure error
	if lead := stored.Record.ExpiresAt() - flaggedAt; lead < maxReadHorizon {
		failure = fmt.Errorf("the flag is set %d ms before the expiry, and seekers use a snapshot for %d", lead, maxReadHorizon)
	}
	knownissue.Report(t, "short-lease-flag", failure)
}
