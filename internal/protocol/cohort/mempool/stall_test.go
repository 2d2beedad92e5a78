package mempool

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/snapshot"
)

func TestEscalationsAreRefusedOnlyWhileTheFlagCoversThem(t *testing.T) {
	state := newState()
	p := newMemberPool(state)
	requireAdmission := func(now int64, expected error) {
		t.Helper()
		if err := p.AdmitEscalation(now); !errors.Is(err, expected) {
			t.Fatalf("offset=%d ms: err=%v, expected %v", now-startTime, err, expected)
		}
	}
	const resumedAt = startTime + minStallDuration + slotDuration
	const lastRefusedAt = resumedAt + drainPeriod - 1
	requireAdmission(startTime+minStallDuration-1, nil)
	requireAdmission(startTime+minStallDuration, ErrStalled)
	p.ObserveCheckpoint(resumedAt, state, resumedAt)
	requireAdmission(lastRefusedAt, ErrStalled)
	requireAdmission(lastRefusedAt+1, nil)

	const retriedAt = lastRefusedAt + escalationRetryPeriod
	p.ObserveCheckpoint(retriedAt, state, retriedAt)
	if !p.IsIncomplete(state, retriedAt) || p.IsIncomplete(state, resumedAt+stallRecoveryPeriod) {
		t.Fatal("expected the flag until the provider's retry, and not after stallRecoveryPeriod")
	}
	addEntry(t, p, retriedAt, newEntry(1, retriedAt, 300_000, 0), Escalated)
	if !p.IsIncomplete(state, resumedAt+stallRecoveryPeriod) {
		t.Fatal("a state without the repeated escalation is complete")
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
	for now := int64(resumedAt); now < resumedAt+2*maxDrainPeriod; now += slotDuration {
		if uncontacted.IsIncomplete(state, now) {
			lastFlaggedAt = now
		}
		uncontacted.ObserveCheckpoint(now, state, now)
		refusing.ObserveCheckpoint(now, state, now)
		if refusing.AdmitEscalation(now) != nil {
			lastRefusedAt = now
		}
	}
	if lastRefusedAt < resumedAt+maxDrainPeriod || lastFlaggedAt < lastRefusedAt+escalationRetryPeriod || lastFlaggedAt > resumedAt+maxDrainPeriod+stallRecoveryPeriod {
		t.Fatalf("refusals ended %d ms and the flag %d ms after the stall", lastRefusedAt-resumedAt, lastFlaggedAt-resumedAt)
	}
}
