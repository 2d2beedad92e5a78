package mempool

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/snapshot"
)

// A provider's probes reach few members, so the others must flag as well.
func TestEscalationsAreRefusedOnlyWhileEveryMemberFlags(t *testing.T) {
	for _, test := range []struct {
		lease, stallDuration, certificateDelay int64
		isRefused                              bool
	}{{30_000, 9_000, 0, false}, {30_000, 9_000, 2_000, true}, {30_000, 12_000, 0, true}, {300_000, 12_000, 0, false}, {300_000, 21_000, 0, true}} {
		state := newState(newEntry(0, startTime, test.lease, 0))
		probed, uncontacted := newMemberPool(state), newMemberPool(state)
		resumedAt := startTime + test.stallDuration + test.certificateDelay
		if err := probed.AdmitEscalation(resumedAt); errors.Is(err, ErrStalled) != test.isRefused {
			t.Fatalf("%+v: err=%v", test, err)
		}
		uncontacted.ObserveCheckpoint(resumedAt, state, startTime+test.stallDuration)
		retriedAt := resumedAt + MaxProbeInterval + 1_000
		uncontacted.ObserveCheckpoint(resumedAt+slotDuration, state, resumedAt+slotDuration)
		uncontacted.ObserveCheckpoint(retriedAt, state, retriedAt)
		if err := uncontacted.AdmitEscalation(retriedAt); err != nil || uncontacted.IsIncomplete(state, retriedAt) != test.isRefused {
			t.Fatalf("%+v: at the provider's retry: err=%v, isIncomplete=%t", test, err, uncontacted.IsIncomplete(state, retriedAt))
		}
		addEntry(t, uncontacted, retriedAt, newEntry(1, retriedAt, 300_000, 0), Escalated)
		if actual := uncontacted.IsIncomplete(state, retriedAt+2*slotDuration); actual != test.isRefused {
			t.Errorf("%+v: after the provider's retry: isIncomplete=%t", test, actual)
		}
	}
}

func TestDrainLastsWhileLateFirstRecordsAreSaved(t *testing.T) {
	const resumedAt, backlogDuration = startTime + 21_000, 8 * slotDuration
	state := newState()
	p := newMemberPool(state)
	for range minRefusalCount {
		_ = p.AdmitEscalation(resumedAt)
	}
	for elapsed := int64(0); elapsed < maxDrainDuration; elapsed += slotDuration {
		for index := 0; index < minLateSaveCount && elapsed > 0 && elapsed <= backlogDuration; index++ {
			state = state.mergeEntries([]snapshot.Entry{newEntry(len(state), resumedAt-5_000, 300_000, 0)})
		}
		p.ObserveCheckpoint(resumedAt+elapsed, state, resumedAt+elapsed)
		if err := p.AdmitEscalation(resumedAt + elapsed); errors.Is(err, ErrStalled) != (elapsed < backlogDuration+2*slotDuration) {
			t.Errorf("%d ms after the stall: err=%v", elapsed, err)
		}
	}
}

func TestLargeBacklogProlongsRefusalsAndFlagForALimitedTime(t *testing.T) {
	const resumedAt = startTime + 90_000
	var entries []snapshot.Entry
	for index := range minBacklogCount {
		entries = append(entries, newEntry(index, startTime-200_000, 300_000, 0))
	}
	state := newState(entries...)
	refusing, uncontacted := newMemberPool(state), newMemberPool(state)
	var lastRefusedAt, lastFlaggedAt int64
	for now := int64(resumedAt); now < resumedAt+2*maxDrainDuration; now += slotDuration {
		if uncontacted.IsIncomplete(state, now) {
			lastFlaggedAt = now
		}
		uncontacted.ObserveCheckpoint(now, state, now)
		refusing.ObserveCheckpoint(now, state, now)
		if refusing.AdmitEscalation(now) != nil {
			lastRefusedAt = now
		}
	}
	if lastRefusedAt < resumedAt+maxDrainDuration-slotDuration || lastFlaggedAt < lastRefusedAt+MaxProbeInterval || lastFlaggedAt > resumedAt+maxDrainDuration+stallRecoveryPeriod {
		t.Fatalf("refusals ended %d ms and the flag %d ms after the stall", lastRefusedAt-resumedAt, lastFlaggedAt-resumedAt)
	}
}

func TestShedWriteCausesRefusalsThatItsFlagCovers(t *testing.T) {
	p := newMemberPool(newState())
	p.ObserveShedWrite(startTime)
	var lastRefusedAt, lastFlaggedAt int64
	for now := int64(startTime); now < startTime+2*maxSigningInterval; now += 250 {
		p.ObserveCheckpoint(now, newState(), now)
		if p.AdmitEscalation(now) != nil {
			lastRefusedAt = now
		}
		if p.IsIncomplete(newState(), now) {
			lastFlaggedAt = now
		}
	}
	if lastFlaggedAt-lastRefusedAt != stallRecoveryPeriod {
		t.Errorf("refusals ended %d ms and the flag %d ms after the shed write", lastRefusedAt-startTime, lastFlaggedAt-startTime)
	}
}
