package mempool

import (
	"errors"
	"testing"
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

func TestDrainLastsWhileManyProvidersProbeAndAtMostItsLimit(t *testing.T) {
	const resumedAt, step = startTime + 21_000, 50
	for _, test := range []struct{ waitingCount, backlogDuration, minExpected, maxExpected int64 }{
		{100, 30_000, 0, slotDuration},
		{1_000, 12_000, 12_000, 12_000 + maxDrainCredit + slotDuration},
		{1_000, 90_000, maxDrainDuration - slotDuration, maxDrainDuration},
	} {
		p := newMemberPool(newState())
		probeInterval := MaxProbeInterval * int64(p.config.Parameters.CohortSize) / ProbeCount / test.waitingCount / step * step
		var lastRefusedAt, lastFlaggedAt int64
		for elapsed := int64(-5_000); elapsed < 90_000; elapsed += step {
			now := resumedAt + elapsed
			if elapsed%probeInterval == 0 && elapsed < test.backlogDuration {
				_ = p.AdmitEscalation(now)
			}
			if p.isRefusing(now) {
				lastRefusedAt = elapsed
			}
			if p.IsIncomplete(newState(), now) {
				lastFlaggedAt = elapsed
			}
			if elapsed >= 0 && elapsed%slotDuration == 0 {
				p.ObserveCheckpoint(now, newState(), now)
			}
		}
		if lastRefusedAt < test.minExpected || lastRefusedAt > test.maxExpected || lastFlaggedAt != lastRefusedAt+stallRecoveryPeriod-step {
			t.Errorf("%+v: refusals ended %d ms and the flag %d ms after the stall", test, lastRefusedAt, lastFlaggedAt)
		}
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
