//go:build long

package mempool

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// buildLateRenewals renews just before each lapse, which leaves the coordinators only the hold time.
func buildLateRenewals(lease, spread int64) func(int, int64) *snapshot.Entry {
	period := (overdue.Schedule{Lease: lease}.GetEscalationAge() + deliveryAllowance) / 250 * 250
	return func(keyIndex int, elapsed int64) *snapshot.Entry {
		if (elapsed+int64(keyIndex)*250%spread)%period != 0 {
			return nil
		}
		return new(newEntry(keyIndex, startTime+elapsed, lease, 0))
	}
}

// buildAlternatingTickets renews as often as is due, each time with the ticket that the state lacks.
func buildAlternatingTickets(keyIndex int, elapsed int64) *snapshot.Entry {
	if elapsed%10_000 != 0 {
		return nil
	}
	entry := newEntry(keyIndex, startTime+elapsed, 30_000, 0)
	entry.Grant.ExpiresAt = elapsed / 10_000 % 2
	return &entry
}

func sendToCoordinatorsAndOneMember(m *cohortModel, now int64, keyIndex int, entry snapshot.Entry) {
	m.sendEntry(m.coordinators, now, entry, Submitted)
	sendToOneMember(m, now, keyIndex, entry)
}

// sendWithDecoys hides a few writes that the coordinators lack among many that they have.
func sendWithDecoys(m *cohortModel, now int64, keyIndex int, entry snapshot.Entry) {
	if keyIndex%50 != 0 {
		m.sendEntry(m.coordinators, now, entry, Submitted)
	}
	m.sendEntry(m.members[:1], now, entry, Escalated)
}

// The directory splits a cohort above 4,096 ticket units, and defers tickets above 8,192.
func TestFloodNeitherDisplacesRenewalsNorForcesFlag(t *testing.T) {
	largeFloodTargets := []sendFunc{sendToCoordinatorsAndOneMember}
	allTargets := []sendFunc{sendToAllMembers, sendToOneMember, sendToCoordinatorsAndOneMember}
	for _, test := range []struct {
		flood
		targets []sendFunc
	}{
		{flood{"few late renewals", 66, 30_000, 45_000, buildLateRenewals(30_000, 16_500)}, allTargets},
		{flood{"steady late renewals", 2_048, 30_000, 45_000, buildLateRenewals(30_000, 16_500)}, allTargets},
		{flood{"steady late renewals with decoys", 2_048, 30_000, 45_000, buildLateRenewals(30_000, 16_500)}, []sendFunc{sendWithDecoys}},
		{flood{"simultaneous late renewals", 2_048, 30_000, 45_000, buildLateRenewals(30_000, 1)}, allTargets},
		{flood{"simultaneous late renewals of 60 s", 4_096, 60_000, 65_000, buildLateRenewals(60_000, 1)}, allTargets},
		{flood{"alternating tickets", 2_048, 30_000, 45_000, buildAlternatingTickets}, largeFloodTargets},
		{flood{"changes of 30 s leases", 1_024, 30_000, 90_000, buildBursts(30_000, 10_000, true)}, allTargets[1:]},
		{flood{"changes of 60 s leases", 2_048, 60_000, 120_000, buildBursts(60_000, 15_000, true)}, allTargets[1:]},
		{flood{"16000 late renewals", 16_000, 120_000, 125_000, buildLateRenewals(120_000, 1)}, allTargets[1:]},
		{flood{"16000 early renewals", 16_000, 300_000, 24_000, buildBursts(300_000, 24_000, false)}, largeFloodTargets},
		{flood{"16000 changes", 16_000, 300_000, 24_000, buildBursts(300_000, 24_000, true)}, largeFloodTargets},
		{flood{"16000 withdrawals", 16_000, 300_000, 24_000, buildBursts(0, 24_000, false)}, largeFloodTargets},
		{flood{"6000 first records", 6_000, 0, 60_000, buildBursts(300_000, 60_000, false)}, allTargets[1:]},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for targetIndex, send := range test.targets {
				if age := test.run(t, send); age > epoch.MaxSnapshotAge {
					t.Errorf("targetIndex=%d: maxCompleteAge=%d ms, limit is %d", targetIndex, age, epoch.MaxSnapshotAge)
				}
			}
		})
	}
}
