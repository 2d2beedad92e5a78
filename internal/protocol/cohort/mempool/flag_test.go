package mempool

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

func TestCensoredRenewalIsFlaggedInTimeForEveryLease(t *testing.T) {
	for _, slot := range []int64{250, 500, 1_500, 2_000} {
		for lease := int64(4_000); lease <= 3_600_000; lease += max(1_000, lease/60_000*10_000) {
			config := newConfig(epoch.CoordinatorCount)
			config.Parameters.RoundInterval = slot
			state := newState(newEntry(1, startTime, lease, 0))
			p := newPool(config, state)
			schedule := Schedule{Lease: lease, SlotDuration: slot}
			arrivesAt, limit := startTime+schedule.GetEscalationAge(), startTime+lease
			if lease >= 30_000 {
				arrivesAt += deliveryAllowance
				limit -= maxReadHorizon
			}
			if early := findFirstIncomplete(p, state, startTime, arrivesAt, nil); early != 0 {
				t.Fatalf("slot=%d, lease=%d: incomplete at %d without a held write", slot, lease, early)
			}
			addEntry(t, p, arrivesAt, newEntry(1, startTime+schedule.GetRenewalAge(0), lease, 0), Escalated)
			addEntry(t, p, arrivesAt, newEntry(1, startTime+schedule.GetEscalationAge(), lease, 0), Escalated)
			if actual := findFirstIncomplete(p, state, arrivesAt/250*250, limit, nil); actual == 0 {
				t.Errorf("slot=%d, lease=%d: still complete %d ms after the issue time", slot, lease, limit-startTime)
			}
		}
	}
}

// The censor also saves the provider's first record once it is useless, which must restart no timer.
func TestCensoredFirstRecordIsFlaggedWithinRegistrationBound(t *testing.T) {
	for _, lease := range []int64{4_500, 30_000, 45_000, 60_000, 600_000} {
		p := newMemberPool(newState())
		interval := Schedule{Lease: lease}.GetSigningInterval()
		firstArrival := int64(startTime + EscalationDelay + deliveryAllowance)
		escalate := func(now int64) {
			if now >= firstArrival && (now-firstArrival)%interval == 0 {
				addEntry(t, p, now, newEntry(1, now-1_000, lease, 0), Escalated)
			}
		}
		const lateSaveTime = startTime + registrationBound - 1_000
		if early := findFirstIncomplete(p, newState(), startTime, lateSaveTime, escalate); early != 0 {
			t.Errorf("lease=%d: incomplete after only %d ms", lease, early-startTime)
		}
		state := newState(newEntry(1, min(startTime, lateSaveTime-lease), lease, 0))
		if findFirstIncomplete(p, state, lateSaveTime, startTime+registrationBound, escalate) == 0 {
			t.Errorf("lease=%d: still complete after %d ms", lease, registrationBound)
		}
	}
}

// The provider does not know the stored record, so it sends only changes. The censor can save that record late.
func TestCensoredChangeIsFlaggedByLapseOrRegistrationBound(t *testing.T) {
	for _, storedLease := range []int64{30_000, 45_000, 60_000, 90_000, 120_000, 300_000} {
		for _, lease := range []int64{30_000, 300_000} {
			for _, delays := range []struct{ attempt, save int64 }{{250, 0}, {250, 19_000}, {4_000, 0}, {14_000, 0}, {29_000, 0}} {
				p, stored := newMemberPool(newState()), newEntry(1, startTime, storedLease, 0)
				interval, startedAt := Schedule{Lease: lease}.GetSigningInterval(), startTime+delays.attempt
				escalateChange := func(now int64) {
					if elapsed := now - deliveryAllowance - startedAt; elapsed >= EscalationDelay {
						addEntry(t, p, now, newEntry(1, startedAt+elapsed/interval*interval, lease, 1), Escalated)
					}
				}
				findFirstIncomplete(p, newState(), startTime, startTime+delays.save, escalateChange)
				limit := max(startedAt+registrationBound, p.getLapseTime(&stored))
				if findFirstIncomplete(p, newState(stored), startTime+delays.save, limit, escalateChange) == 0 {
					t.Errorf("storedLease=%d, lease=%d, delays=%+v: still complete after %d ms", storedLease, lease, delays, limit-startedAt)
				}
			}
		}
	}
}

func TestProviderAheadOfStateCannotForceFlag(t *testing.T) {
	for name, savedLease := range map[string]int64{"renewals are saved": 30_000, "withdrawals are saved": 0} {
		p := newMemberPool(newState())
		for now := int64(startTime); now < startTime+300_000; now += slotDuration {
			addEntry(t, p, now, newEntry(1, now+maxClockDifference, 30_000, 0), Escalated)
			state := newState(newEntry(1, now-9_000, savedLease, 0))
			if p.IsIncomplete(state, now) {
				t.Fatalf("%s: incomplete after %d ms", name, now-startTime)
			}
			p.ObserveCheckpoint(now, state, now)
		}
	}
}

func TestMemberHoldsOnlyRecentEscalatedLeases(t *testing.T) {
	const lease = 300_000
	p := newMemberPool(newState(newEntry(1, startTime-99_000, lease, 0)))
	addEntry(t, p, startTime, newEntry(1, startTime, 0, 0), Escalated)
	addEntry(t, p, startTime, newEntry(2, startTime-20_000, lease, 0), Escalated)
	addEntry(t, p, startTime, newEntry(3, startTime, lease, 0), Submitted)
	if err := p.Add(startTime, newEntry(4, startTime+maxClockDifference+1, lease, 0), Escalated); !errors.Is(err, ErrPostdated) {
		t.Errorf("postdated record: err=%v, expected ErrPostdated", err)
	}
	if p.Len() != 0 {
		t.Errorf("pool holds %d registrations, expected 0", p.Len())
	}
}

func TestStallStartsRecovery(t *testing.T) {
	for _, test := range []struct {
		lease, stallDuration int64
		expected             bool
	}{{30_000, 9_000, false}, {30_000, 12_000, true}, {300_000, 12_000, false}, {300_000, 70_000, true}} {
		state := newState(newEntry(1, startTime, test.lease, 0))
		if actual := newMemberPool(state).IsIncomplete(state, startTime+test.stallDuration); actual != test.expected {
			t.Errorf("%+v: isIncomplete=%t", test, actual)
		}
	}
}

func TestRecoveryLastsUntilWaitingProvidersAreSaved(t *testing.T) {
	const resumedAt = startTime + 300_000
	restarted := newConfig(epoch.CoordinatorCount)
	restarted.IsRestart = true
	restarted.StartedAt = resumedAt + stallRecoveryPeriod - MaxEscalationInterval
	for name, p := range map[string]*Pool{"stall": newMemberPool(newState()), "restart": New(restarted)} {
		p.ObserveCheckpoint(resumedAt, newState(), resumedAt)
		p.ObserveCheckpoint(resumedAt+9_000, newState(), resumedAt+9_000)
		if !p.IsIncomplete(newState(), resumedAt+9_000) {
			t.Errorf("%s: complete before providers could escalate", name)
		}
		waiting := newEntry(1, resumedAt+9_000, 300_000, 0)
		addEntry(t, p, resumedAt+9_000, waiting, Escalated)
		addEntry(t, p, resumedAt+11_000, newEntry(2, resumedAt+11_000, 300_000, 0), Escalated)
		if !p.IsIncomplete(newState(), resumedAt+12_000) {
			t.Errorf("%s: complete without the waiting provider", name)
		}
		if p.IsIncomplete(newState(waiting), resumedAt+12_000) {
			t.Errorf("%s: a later write prolongs the recovery", name)
		}
	}
}

// runHandovers returns the flag of each slot in 120 s, during which no write is saved. Successors are
// announced at their activation. Unless waiting is nil, a provider with that grant escalates throughout.
func runHandovers(t *testing.T, epochDuration int64, isSealIncomplete bool, waiting *snapshot.Grant) (flags []bool) {
	var p *Pool
	for elapsed := int64(0); elapsed < 120_000; elapsed += 500 {
		now := startTime + elapsed
		if elapsed%epochDuration == 0 {
			if p != nil {
				isSealIncomplete = p.IsSealIncomplete(newState(), now)
			}
			config := newConfig(epoch.CoordinatorCount)
			config.StartedAt = now
			config.ActivatesAt = now
			p = New(config)
		}
		if isSealIncomplete {
			p.InheritIncomplete()
		}
		if waiting != nil && elapsed >= EscalationDelay {
			entry := newEntry(1, now, 300_000, 0)
			entry.Grant = *waiting
			addEntry(t, p, now, entry, Escalated)
		}
		if elapsed%slotDuration == 0 {
			flags = append(flags, p.IsIncomplete(newState(), now))
			p.ObserveCheckpoint(now, newState(), now)
		}
	}
	return flags
}

func TestHandoversDoNotProlongFlag(t *testing.T) {
	for slotIndex, actual := range runHandovers(t, 8_000, true, nil) {
		if expected := slotIndex*slotDuration < discoveryPeriod; actual != expected {
			t.Errorf("slotIndex=%d: isIncomplete=%t", slotIndex, actual)
		}
	}
}

func TestHandoversDoNotHideCensorship(t *testing.T) {
	for epochDuration := int64(8_000); epochDuration <= 70_000; epochDuration += 1_000 {
		for slotIndex, isIncomplete := range runHandovers(t, epochDuration, false, &snapshot.Grant{}) {
			if slotIndex*slotDuration >= registrationBound && !isIncomplete {
				t.Errorf("epochDuration=%d: complete after %d ms", epochDuration, slotIndex*slotDuration)
				break
			}
		}
	}
}

func TestHandoversFlagFirstRecordWithNewTicketNeitherEarlyNorLate(t *testing.T) {
	const earliestFlag = registrationBound - deliveryAllowance - inheritedHoldTime
	grant := &snapshot.Grant{ExpiresAt: startTime + epoch.DefaultParameters().TicketLifetime}
	for epochDuration := int64(8_000); epochDuration <= 70_000; epochDuration += 1_000 {
		for slotIndex, isIncomplete := range runHandovers(t, epochDuration, false, grant) {
			if elapsed := slotIndex * slotDuration; isIncomplete && elapsed < earliestFlag || !isIncomplete && elapsed >= registrationBound {
				t.Errorf("epochDuration=%d: isIncomplete=%t after %d ms", epochDuration, isIncomplete, elapsed)
				break
			}
		}
	}
}

func TestFullPoolFlagsRefusedWriteAndAdmitsRenewals(t *testing.T) {
	state := newState(newEntry(0, startTime-10_000, 30_000, 0))
	p := newMemberPool(state)
	var err error
	for providerIndex := 1; err == nil; providerIndex++ {
		err = p.Add(startTime, newEntry(providerIndex, startTime, 300_000, 0), Escalated)
	}
	if !errors.Is(err, ErrFull) || !p.IsIncomplete(state, startTime) {
		t.Errorf("err=%v, isIncomplete=%t, expected ErrFull and true", err, p.IsIncomplete(state, startTime))
	}
	addEntry(t, p, startTime, newEntry(0, startTime, 30_000, 0), Escalated)
	p.ObserveCheckpoint(startTime+300_000, state, startTime+300_000)
	if p.Len() != 0 || p.length != 0 {
		t.Errorf("after all leases ended: count=%d, length=%d", p.Len(), p.length)
	}
}

func TestSealCoversRecentRenewalOnlyAfterLateAnnouncement(t *testing.T) {
	for lead, expected := range map[int64]bool{1_000: true, 10_000: false} {
		state := newState(newEntry(1, startTime-17_000, 30_000, 0))
		p := newMemberPool(state)
		p.ObserveSuccessors(startTime-lead, startTime)
		addEntry(t, p, startTime, newEntry(1, startTime-7_000, 30_000, 0), Escalated)
		if actual := p.IsSealIncomplete(state, startTime); actual != expected {
			t.Errorf("lead=%d: isSealIncomplete=%t", lead, actual)
		}
	}
}

func TestBannedProviderCannotForceFlag(t *testing.T) {
	p, entry := newMemberPool(newState()), newEntry(1, startTime, 300_000, 0)
	addEntry(t, p, startTime, entry, Escalated)
	p.RemoveProviders(func(provider record.PublicKey) bool { return provider == entry.Record.Provider() })
	if flaggedAt := findFirstIncomplete(p, newState(), startTime, startTime+registrationBound, nil); flaggedAt != 0 {
		t.Errorf("incomplete after %d ms", flaggedAt-startTime)
	}
}

func TestOverdueRenewalFlagsEveryStateThatLacksIt(t *testing.T) {
	const now = startTime + 6_000
	stored, renewal := newEntry(1, startTime-16_000, 30_000, 0), newEntry(1, startTime, 30_000, 0)
	for name, test := range map[string]struct{ certified, requested mapState }{
		"a larger vector was certified": {newState(renewal), newState(stored)},
		"the stored record was deleted": {newState(), newState()},
	} {
		p := newMemberPool(newState(stored))
		addEntry(t, p, startTime, renewal, Escalated)
		p.ObserveCheckpoint(now, test.certified, now)
		if !p.IsIncomplete(test.requested, now) || p.IsIncomplete(newState(renewal), now) {
			t.Errorf("%s: the flag does not depend on the renewal", name)
		}
	}
}

func TestLateSaveOfChangeRestartsNoTimer(t *testing.T) {
	const now = startTime + 6_000
	for name, heldCapacity := range map[string]uint64{"a held write renews the change": 1, "the change was abandoned": 2} {
		p := newMemberPool(newState(newEntry(1, startTime-16_000, 30_000, 0)))
		addEntry(t, p, startTime, newEntry(1, startTime, 30_000, 0), Escalated)
		addEntry(t, p, startTime, newEntry(1, startTime+1, 30_000, heldCapacity), Escalated)
		changed := newState(newEntry(1, startTime-15_000, 30_000, 1))
		for range 2 {
			if !p.IsIncomplete(changed, now) {
				t.Errorf("%s: complete although the saved change is about to expire", name)
			}
			p.ObserveCheckpoint(now, changed, now)
		}
	}
}

// newSuccessorPool returns the pool of a member whose cohort was announced long before it activates at startTime.
func newSuccessorPool() *Pool {
	config := newConfig(epoch.CoordinatorCount)
	config.StartedAt = startTime - 15_000
	config.ActivatesAt = startTime
	return New(config)
}

func TestStallBeforeImportFlagsInheritedLapse(t *testing.T) {
	const resumedAt = startTime + 15_000
	p := newSuccessorPool()
	p.ObserveCheckpoint(resumedAt, newState(), resumedAt)
	if !p.IsIncomplete(newState(newEntry(1, startTime-5_000, 30_000, 0)), resumedAt+slotDuration) {
		t.Error("a state whose imported lease lapsed during the stall is complete")
	}
	if p.IsIncomplete(newState(newEntry(1, startTime-5_000, 300_000, 0)), resumedAt+slotDuration) {
		t.Error("a state without a lapsed lease is incomplete")
	}
}

func TestInheritedFlagOutlastsLateImport(t *testing.T) {
	const importedAt = startTime + 6_000
	p := newSuccessorPool()
	for now := int64(importedAt); now <= importedAt+escalationRetryPeriod; now += slotDuration {
		p.ObserveCheckpoint(now, newState(), now)
		p.InheritIncomplete()
		if actual := p.IsIncomplete(newState(), now); actual != (now < importedAt+escalationRetryPeriod) {
			t.Errorf("isIncomplete=%t at %d ms after the import", actual, now-importedAt)
		}
	}
}

func TestRenewalSurvivesChangeBeforeImport(t *testing.T) {
	p := newSuccessorPool()
	addEntry(t, p, startTime-12_000, newEntry(1, startTime-12_000, 60_000, 0), Escalated)
	addEntry(t, p, startTime-12_000, newEntry(1, startTime-11_999, 60_000, 1), Escalated)
	imported := newState(newEntry(1, startTime-55_000, 60_000, 0))
	p.ObserveCheckpoint(startTime, newState(), startTime)
	p.ObserveCheckpoint(startTime, imported, startTime)
	if !p.IsIncomplete(imported, startTime+slotDuration) {
		t.Error("a state without the overdue renewal is complete")
	}
}

func TestLateImportHidesNoOverdueRenewal(t *testing.T) {
	const importedAt = startTime + 30_000
	for maxLease, expected := range map[int64]bool{30_000: true, 600_000: false} {
		p := newSuccessorPool()
		p.config.Parameters.MaxLease = maxLease
		addEntry(t, p, startTime+4_000, newEntry(1, startTime, 30_000, 0), Escalated)
		flaggedAt := findFirstIncomplete(p, newState(), startTime+4_000, importedAt, p.ObserveGap)
		if (flaggedAt != 0) != expected {
			t.Errorf("maxLease=%d: isIncomplete=%t, although the state can have deleted a record only after that long", maxLease, !expected)
		}
	}
}

func TestWriteThatIsNotDueIsFlaggedOnlyOnceItsProviderIsUnlisted(t *testing.T) {
	const now = startTime + registrationBound
	state := newState(newEntry(1, startTime-5_000, 300_000, 0))
	for capacity := range uint64(2) {
		p := newMemberPool(state)
		addEntry(t, p, startTime, newEntry(1, startTime, 300_000, capacity), Escalated)
		if findFirstIncomplete(p, state, startTime, now, nil) != 0 || !p.IsIncomplete(newState(newEntry(1, startTime-1, 0, 0)), now) {
			t.Errorf("capacity=%d: expected a flag only for the state with the earlier withdrawal", capacity)
		}
	}
}

// The renewal seems a first record until the import, which the censor delays beyond importPeriod.
func TestLateImportGivesRenewalNoNewHoldTime(t *testing.T) {
	const escalatedAt, importedAt = startTime + 24_000, startTime + 42_000
	p, imported := newSuccessorPool(), newState(newEntry(1, escalatedAt-40_000, 60_000, 0))
	findFirstIncomplete(p, newState(), startTime, escalatedAt, p.ObserveGap)
	addEntry(t, p, escalatedAt, newEntry(1, escalatedAt-10_000, 60_000, 0), Escalated)
	findFirstIncomplete(p, newState(), escalatedAt, importedAt, p.ObserveGap)
	if flaggedAt := findFirstIncomplete(p, imported, importedAt, importedAt+maxHoldTime, nil); flaggedAt != importedAt {
		t.Errorf("complete for %d ms after the import of a lapsing lease", flaggedAt-importedAt)
	}
}

func TestRecoveryDoesNotEndAfterSealing(t *testing.T) {
	const resumedAt = startTime + 60_000
	for sealDelay, expected := range map[int64]bool{stallRecoveryPeriod - slotDuration: true, stallRecoveryPeriod: false} {
		p, sealsAt := newMemberPool(newState()), resumedAt+sealDelay
		p.ObserveSuccessors(startTime, sealsAt)
		p.ObserveCheckpoint(resumedAt, newState(), resumedAt)
		p.ObserveCheckpoint(sealsAt-slotDuration, newState(), sealsAt-slotDuration)
		if actual := p.IsSealIncomplete(newState(), sealsAt+epoch.HandoverSlotCount*slotDuration); actual != expected {
			t.Errorf("sealDelay=%d: isSealIncomplete=%t", sealDelay, actual)
		}
	}
}
