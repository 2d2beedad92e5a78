package mempool

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// measureFlagLead returns how long before the expiry of a lease the flag is set, if its renewal is censored and arrives as late as it may.
func measureFlagLead(t *testing.T, schedule Schedule) int64 {
	config := newConfig(epoch.CoordinatorCount)
	config.Parameters.RoundInterval = schedule.SlotDuration
	stored := newEntry(0, startTime-schedule.GetEscalationAge()-deliveryAllowance, schedule.Lease, 0)
	state := newState(stored)
	p := newPool(config, state)
	addEntry(t, p, startTime, newEntry(0, startTime-deliveryAllowance, schedule.Lease, 0), Escalated)
	for timestamp := int64(startTime); timestamp < startTime+schedule.Lease; timestamp++ {
		if p.IsIncomplete(state, timestamp) {
			return stored.Record.ExpiresAt() - timestamp
		}
	}
	t.Fatalf("%+v: the renewal was never flagged", schedule)
	return 0
}

func TestCensoredRenewalIsFlaggedOneReadHorizonBeforeTheExpiry(t *testing.T) {
	for _, slotDuration := range []int64{250, 1_500, 2_000} {
		for lease := int64(14_000); lease <= 31_000; lease += 500 {
			schedule := Schedule{Lease: lease, SlotDuration: slotDuration}
			if lead, horizon := measureFlagLead(t, schedule), epoch.ComputeReadHorizon(lease); lead < horizon {
				t.Errorf("%+v: the flag is set %d ms before the expiry, and seekers rely on %d", schedule, lead, horizon)
			}
		}
	}
}
