package mempool

import (
	"errors"
	"testing"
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
