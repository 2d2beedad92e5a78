package overdue

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture/unsigned"
)

func TestCensoredRenewalIsFlaggedInTimeForEveryLease(t *testing.T) {
	for _, slot := range []int64{250, 500, 1_500, 2_000} {
		for lease := int64(4_000); lease <= 3_600_000; lease += max(1_000, lease/60_000*10_000) {
			config := newConfig()
			config.Parameters.RoundInterval = slot
			state := newState(newEntry(1, startTime, lease, 0))
			m := newRunningMember(config, state)
			schedule := Schedule{Lease: lease, SlotDuration: slot}
			arrivesAt, limit := startTime+schedule.GetEscalationAge(), startTime+lease
			if lease >= 30_000 {
				arrivesAt += deliveryAllowance
				limit -= epoch.ReadHorizon
			}
			if early := findFirstIncomplete(m, state, startTime, arrivesAt, nil); early != 0 {
				t.Fatalf("slot=%d, lease=%d: incomplete at %d without a held write", slot, lease, early)
			}
			m.escalateEntry(arrivesAt, newEntry(1, startTime+schedule.GetRenewalAge(0), lease, 0))
			m.escalateEntry(arrivesAt, newEntry(1, startTime+schedule.GetEscalationAge(), lease, 0))
			if actual := findFirstIncomplete(m, state, arrivesAt/250*250, limit, nil); actual == 0 {
				t.Errorf("slot=%d, lease=%d: still complete %d ms after the issue time", slot, lease, limit-startTime)
			}
		}
	}
}

// The censor also saves the provider's first record once it is useless, which must restart no timer.
func TestCensoredFirstRecordIsFlaggedWithinRegistrationBound(t *testing.T) {
	for _, lease := range []int64{4_500, 30_000, 45_000, 60_000, 600_000} {
		m := newMember(newState())
		interval := Schedule{Lease: lease}.GetSigningInterval()
		firstArrival := int64(startTime + EscalationDelay + deliveryAllowance)
		escalate := func(now int64) {
			if now >= firstArrival && (now-firstArrival)%interval == 0 {
				m.escalateEntry(now, newEntry(1, now-1_000, lease, 0))
			}
		}
		const lateSaveTime = startTime + RegistrationBound - 1_000
		if early := findFirstIncomplete(m, newState(), startTime, lateSaveTime, escalate); early != 0 {
			t.Errorf("lease=%d: incomplete after only %d ms", lease, early-startTime)
		}
		state := newState(newEntry(1, min(startTime, lateSaveTime-lease), lease, 0))
		if findFirstIncomplete(m, state, lateSaveTime, startTime+RegistrationBound, escalate) == 0 {
			t.Errorf("lease=%d: still complete after %d ms", lease, RegistrationBound)
		}
	}
}

// The provider does not know the stored record, so it sends only changes. The censor can save that record late.
func TestCensoredChangeIsFlaggedByLapseOrRegistrationBound(t *testing.T) {
	for _, storedLease := range []int64{30_000, 45_000, 60_000, 90_000, 120_000, 300_000} {
		for _, lease := range []int64{30_000, 300_000} {
			for _, delays := range []struct{ attempt, save int64 }{{250, 0}, {250, 19_000}, {4_000, 0}, {14_000, 0}, {29_000, 0}} {
				m, stored := newMember(newState()), newEntry(1, startTime, storedLease, 0)
				interval, startedAt := Schedule{Lease: lease}.GetSigningInterval(), startTime+delays.attempt
				escalateChange := func(now int64) {
					if elapsed := now - deliveryAllowance - startedAt; elapsed >= EscalationDelay {
						m.escalateEntry(now, newEntry(1, startedAt+elapsed/interval*interval, lease, 1))
					}
				}
				findFirstIncomplete(m, newState(), startTime, startTime+delays.save, escalateChange)
				limit := max(startedAt+RegistrationBound, GetLapseTime(stored.Record))
				if findFirstIncomplete(m, newState(stored), startTime+delays.save, limit, escalateChange) == 0 {
					t.Errorf("storedLease=%d, lease=%d, delays=%+v: still complete after %d ms", storedLease, lease, delays, limit-startedAt)
				}
			}
		}
	}
}

func TestProviderAheadOfStateCannotForceFlag(t *testing.T) {
	for name, savedLease := range map[string]int64{"renewals are saved": 30_000, "withdrawals are saved": 0} {
		m := newMember(newState())
		for now := int64(startTime); now < startTime+300_000; now += slotDuration {
			m.escalateEntry(now, newEntry(1, now+epoch.MaxClockDifference, 30_000, 0))
			state := newState(newEntry(1, now-9_000, savedLease, 0))
			if m.IsIncomplete(state, now) {
				t.Fatalf("%s: incomplete after %d ms", name, now-startTime)
			}
			m.certifyState(state, now)
		}
	}
}

// A renewal of 30 s is escalated at 13.75 s and lapses at 20 s. A first record can be overdue 46.75 s into the stall.
func TestStallFlagsFromEarliestDeadlineOfMissedWrite(t *testing.T) {
	for _, test := range []struct{ lease, stallDuration, expected int64 }{
		{30_000, 9_000, 0}, {30_000, 12_000, startTime + 20_000}, {300_000, 12_000, 0},
		{300_000, 40_000, startTime + changeHoldTime}, {300_000, 70_000, startTime + 70_000},
	} {
		state := newState(newEntry(1, startTime, test.lease, 0))
		if actual := findFirstIncomplete(newMember(state), state, startTime+test.stallDuration, startTime+100_000, nil); actual != test.expected {
			t.Errorf("%+v: first flag at %d", test, actual)
		}
	}
}

func TestRecoveryLastsUntilWaitingProvidersAreSaved(t *testing.T) {
	const resumedAt = startTime + 300_000
	restarted := newConfig()
	restarted.IsRestart = true
	restarted.StartedAt = resumedAt + RetryPeriod - signingPeriod
	for name, m := range map[string]*member{"stall": newMember(newState()), "restart": startMember(restarted)} {
		m.certifyState(newState(), resumedAt)
		m.certifyState(newState(), resumedAt+9_000)
		if !m.IsIncomplete(newState(), resumedAt+9_000) {
			t.Errorf("%s: complete before providers could escalate", name)
		}
		waiting := newEntry(1, resumedAt+9_000, 300_000, 0)
		m.escalateEntry(resumedAt+9_000, waiting)
		m.escalateEntry(resumedAt+11_000, newEntry(2, resumedAt+11_000, 300_000, 0))
		if !m.IsIncomplete(newState(), resumedAt+12_000) {
			t.Errorf("%s: complete without the waiting provider", name)
		}
		if m.IsIncomplete(newState(waiting), resumedAt+12_000) {
			t.Errorf("%s: a later write prolongs the recovery", name)
		}
	}
}

// runHandovers returns the flag of each slot in 120 s, during which no write is saved. Successors are
// announced at their activation. Unless waiting is nil, a provider with that grant escalates throughout.
func runHandovers(epochDuration int64, isSealIncomplete bool, waiting *snapshot.Grant) (flags []bool) {
	var m *member
	for elapsed := int64(0); elapsed < 120_000; elapsed += 500 {
		now := startTime + elapsed
		if elapsed%epochDuration == 0 {
			if m != nil {
				isSealIncomplete = m.IsSealIncomplete(newState(), now)
			}
			config := newConfig()
			config.StartedAt = now
			config.ActivatesAt = now
			m = startMember(config)
		}
		if isSealIncomplete {
			m.InheritIncomplete()
		}
		if waiting != nil && elapsed >= EscalationDelay {
			entry := newEntry(1, now, 300_000, 0)
			entry.Grant = *waiting
			m.escalateEntry(now, entry)
		}
		if elapsed%slotDuration == 0 {
			flags = append(flags, m.IsIncomplete(newState(), now))
			m.certifyState(newState(), now)
		}
	}
	return flags
}

func TestHandoversDoNotProlongFlag(t *testing.T) {
	for slotIndex, actual := range runHandovers(8_000, true, nil) {
		if expected := slotIndex*slotDuration < discoveryPeriod; actual != expected {
			t.Errorf("slotIndex=%d: isIncomplete=%t", slotIndex, actual)
		}
	}
}

func TestHandoversDoNotHideCensorship(t *testing.T) {
	for epochDuration := int64(8_000); epochDuration <= 70_000; epochDuration += 1_000 {
		for slotIndex, isIncomplete := range runHandovers(epochDuration, false, &snapshot.Grant{}) {
			if slotIndex*slotDuration >= RegistrationBound && !isIncomplete {
				t.Errorf("epochDuration=%d: complete after %d ms", epochDuration, slotIndex*slotDuration)
				break
			}
		}
	}
}

func TestHandoversFlagFirstRecordWithNewTicketNeitherEarlyNorLate(t *testing.T) {
	const earliestFlag = RegistrationBound - deliveryAllowance - maxInheritedAge
	grant := &snapshot.Grant{ExpiresAt: startTime + epoch.DefaultParameters().TicketLifetime}
	for epochDuration := int64(8_000); epochDuration <= 70_000; epochDuration += 1_000 {
		for slotIndex, isIncomplete := range runHandovers(epochDuration, false, grant) {
			if elapsed := slotIndex * slotDuration; isIncomplete && elapsed < earliestFlag || !isIncomplete && elapsed >= RegistrationBound {
				t.Errorf("epochDuration=%d: isIncomplete=%t after %d ms", epochDuration, isIncomplete, elapsed)
				break
			}
		}
	}
}

func TestSealForVersion2CoversRecentRenewalOnlyAfterLateAnnouncement(t *testing.T) {
	for lead, expected := range map[int64]bool{1_000: true, 10_000: false} {
		state := newState(newEntry(1, startTime-17_000, 30_000, 0))
		m := newMember(state)
		m.config.ProtocolVersion = epoch.MinProtocolVersion
		m.ObserveSuccessors(startTime-lead, startTime)
		m.escalateEntry(startTime, newEntry(1, startTime-7_000, 30_000, 0))
		if actual := m.IsSealIncomplete(state, startTime); actual != expected {
			t.Errorf("lead=%d: isSealIncomplete=%t", lead, actual)
		}
	}
}

func TestBannedProviderCannotForceFlag(t *testing.T) {
	m, entry := newMember(newState()), newEntry(1, startTime, 300_000, 0)
	m.escalateEntry(startTime, entry)
	m.RemoveProviders(func(provider record.PublicKey) bool { return provider == entry.Record.Provider() })
	if flaggedAt := findFirstIncomplete(m, newState(), startTime, startTime+RegistrationBound, nil); flaggedAt != 0 {
		t.Errorf("incomplete after %d ms", flaggedAt-startTime)
	}
}

func TestOverdueRenewalFlagsEveryStateThatLacksIt(t *testing.T) {
	const now = startTime + 6_000
	stored, renewal := newEntry(1, startTime-16_000, 30_000, 0), newEntry(1, startTime, 30_000, 0)
	for name, test := range map[string]struct{ certified, requested unsigned.State }{
		"a larger vector was certified": {newState(renewal), newState(stored)},
		"the stored record was deleted": {newState(), newState()},
	} {
		m := newMember(newState(stored))
		m.escalateEntry(startTime, renewal)
		m.certifyState(test.certified, now)
		if !m.IsIncomplete(test.requested, now) || m.IsIncomplete(newState(renewal), now) {
			t.Errorf("%s: the flag does not depend on the renewal", name)
		}
	}
}

func TestLateSaveOfChangeRestartsNoTimer(t *testing.T) {
	const now = startTime + 6_000
	for name, heldCapacity := range map[string]uint64{"a held write renews the change": 1, "the change was abandoned": 2} {
		m := newMember(newState(newEntry(1, startTime-16_000, 30_000, 0)))
		m.escalateEntry(startTime, newEntry(1, startTime, 30_000, 0))
		m.escalateEntry(startTime, newEntry(1, startTime+1, 30_000, heldCapacity))
		changed := newState(newEntry(1, startTime-15_000, 30_000, 1))
		for range 2 {
			if !m.IsIncomplete(changed, now) {
				t.Errorf("%s: complete although the saved change is about to expire", name)
			}
			m.certifyState(changed, now)
		}
	}
}

// newSuccessor returns a member whose cohort was announced announcementLead ms before it activates at startTime.
func newSuccessor(announcementLead int64) *member {
	config := newConfig()
	config.StartedAt = startTime - announcementLead
	config.ActivatesAt = startTime
	return startMember(config)
}

func TestStallBeforeImportFlagsInheritedLapse(t *testing.T) {
	const resumedAt = startTime + 15_000
	m := newSuccessor(15_000)
	m.certifyState(newState(), resumedAt)
	if !m.IsIncomplete(newState(newEntry(1, startTime-5_000, 30_000, 0)), resumedAt+slotDuration) {
		t.Error("a state whose imported lease lapsed during the stall is complete")
	}
	if m.IsIncomplete(newState(newEntry(1, startTime-5_000, 300_000, 0)), resumedAt+slotDuration) {
		t.Error("a state without a lapsed lease is incomplete")
	}
}

func TestInheritedFlagOutlastsLateImport(t *testing.T) {
	const importedAt = startTime + 6_000
	m := newSuccessor(15_000)
	for now := int64(importedAt); now <= importedAt+firstRetryPeriod; now += slotDuration {
		m.certifyState(newState(), now)
		m.InheritIncomplete()
		if actual := m.IsIncomplete(newState(), now); actual != (now < importedAt+firstRetryPeriod) {
			t.Errorf("isIncomplete=%t at %d ms after the import", actual, now-importedAt)
		}
	}
}

func TestRenewalSurvivesChangeBeforeImport(t *testing.T) {
	m := newSuccessor(15_000)
	m.escalateEntry(startTime-12_000, newEntry(1, startTime-12_000, 60_000, 0))
	m.escalateEntry(startTime-12_000, newEntry(1, startTime-11_999, 60_000, 1))
	imported := newState(newEntry(1, startTime-55_000, 60_000, 0))
	m.certifyState(newState(), startTime)
	m.certifyState(imported, startTime)
	if !m.IsIncomplete(imported, startTime+slotDuration) {
		t.Error("a state without the overdue renewal is complete")
	}
}

func TestLateImportHidesNoOverdueRenewal(t *testing.T) {
	const importedAt = startTime + 30_000
	for maxLease, expected := range map[int64]bool{30_000: true, 600_000: false} {
		m := newSuccessor(15_000)
		m.config.Parameters.MaxLease = maxLease
		m.escalateEntry(startTime+4_000, newEntry(1, startTime, 30_000, 0))
		flaggedAt := findFirstIncomplete(m, newState(), startTime+4_000, importedAt, m.ObserveGap)
		if (flaggedAt != 0) != expected {
			t.Errorf("maxLease=%d: isIncomplete=%t, although the state can have deleted a record only after that long", maxLease, !expected)
		}
	}
}

func TestWriteThatIsNotDueIsFlaggedOnlyOnceItsProviderIsUnlisted(t *testing.T) {
	const now = startTime + RegistrationBound
	state := newState(newEntry(1, startTime-5_000, 300_000, 0))
	for capacity := range uint64(2) {
		m := newMember(state)
		m.escalateEntry(startTime, newEntry(1, startTime, 300_000, capacity))
		if findFirstIncomplete(m, state, startTime, now, nil) != 0 || !m.IsIncomplete(newState(newEntry(1, startTime-1, 0, 0)), now) {
			t.Errorf("capacity=%d: expected a flag only for the state with the earlier withdrawal", capacity)
		}
	}
}

// The renewal seems a first record until the import, which the censor delays beyond importPeriod.
func TestLateImportGivesRenewalNoNewHoldTime(t *testing.T) {
	const escalatedAt, importedAt = startTime + 24_000, startTime + 42_000
	m, imported := newSuccessor(15_000), newState(newEntry(1, escalatedAt-40_000, 60_000, 0))
	findFirstIncomplete(m, newState(), startTime, escalatedAt, m.ObserveGap)
	m.escalateEntry(escalatedAt, newEntry(1, escalatedAt-10_000, 60_000, 0))
	findFirstIncomplete(m, newState(), escalatedAt, importedAt, m.ObserveGap)
	if flaggedAt := findFirstIncomplete(m, imported, importedAt, importedAt+maxHoldTime, nil); flaggedAt != importedAt {
		t.Errorf("complete for %d ms after the import of a lapsing lease", flaggedAt-importedAt)
	}
}

func TestRecoveryDoesNotEndAfterSealing(t *testing.T) {
	const resumedAt = startTime + 60_000
	for sealDelay, expected := range map[int64]bool{RetryPeriod - slotDuration: true, RetryPeriod: false} {
		m, sealsAt := newMember(newState()), resumedAt+sealDelay
		m.ObserveSuccessors(startTime, sealsAt)
		m.certifyState(newState(), resumedAt)
		m.certifyState(newState(), sealsAt-slotDuration)
		if actual := m.IsSealIncomplete(newState(), sealsAt+epoch.HandoverSlotCount*slotDuration); actual != expected {
			t.Errorf("sealDelay=%d: isSealIncomplete=%t", sealDelay, actual)
		}
	}
}

// A provider stops renewing its old content once that has expired, and then sends only its change.
func TestFlagOutlastsTheLeaseOfAWithheldRenewal(t *testing.T) {
	const lease, renewedAt, changedAt = 30_000, startTime + 10_000, startTime + 30_000
	state := newState(newEntry(1, startTime, lease, 0))
	m := newMember(state)
	for now := int64(startTime); now < changedAt+lease; now += 500 {
		switch now {
		case renewedAt:
			m.escalateEntry(now, newEntry(1, now, lease, 0))
		case changedAt:
			m.escalateEntry(now, newEntry(1, now, lease, 1))
		}
		if now >= changedAt && !m.IsIncomplete(state, now) {
			t.Fatalf("offset=%d ms: the state is complete without the provider", now-startTime)
		}
		m.certifyState(state, now)
	}
}
