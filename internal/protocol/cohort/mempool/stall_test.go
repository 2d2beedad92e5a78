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

func TestShedWriteFlagsOnlyWhatItCanHide(t *testing.T) {
	for name, test := range map[string]struct{ storedAge, lease, shedDuration, expected int64 }{
		"no renewal is late":                    {100_000, 300_000, 2_000, 0},
		"a provider left before the overload":   {285_000, 300_000, 2_000, 0},
		"a renewal can have been shed":          {15_000, 30_000, 0, startTime + 5_000},
		"a first record can have been kept out": {0, 300_000, 60_000, startTime - maxShedDelay + changeHoldTime},
	} {
		state := newState(newEntry(0, startTime-test.storedAge, test.lease, 0))
		p := newMemberPool(state)
		actual := findFirstIncomplete(p, state, startTime, startTime+60_000, func(now int64) {
			if now <= startTime+test.shedDuration {
				p.ObserveShedWrite(now)
			}
		})
		if actual != test.expected {
			t.Errorf("%s: first flag at %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestShedFirstRecordKeepsItsDeadline(t *testing.T) {
	p := newMemberPool(newState())
	flaggedAt := findFirstIncomplete(p, newState(), startTime, startTime+maxHoldTime, func(now int64) {
		switch now - startTime {
		case 0, 3_000:
			p.ObserveShedWrite(now)
		case 5_750:
			if p.AdmitEscalation(now) == nil || !p.IsSealIncomplete(newState(), now) {
				t.Error("expected a refusal and an incomplete seal after repeated shedding")
			}
		case 5_750 + MaxProbeInterval:
			addEntry(t, p, now, newEntry(1, now, 300_000, 0), Escalated)
		}
	})
	if expected := int64(startTime - maxShedDelay + maxHoldTime); flaggedAt != expected {
		t.Errorf("first flag at %d, expected %d", flaggedAt, expected)
	}
}

// The probes of the waiting providers spread over all seats.
func TestEnlargedCohortCountsTheSameBacklog(t *testing.T) {
	const resumedAt, seatCount, waitingCount = startTime + 26_000, 238, minBacklogCount * 5 / 4
	p := newMemberPool(newState())
	p.config.SeatCount = seatCount
	for now := int64(resumedAt - 5_000); now < resumedAt; now += MaxProbeInterval * seatCount / ProbeCount / waitingCount {
		_ = p.AdmitEscalation(now)
	}
	if p.ObserveCheckpoint(resumedAt+500, newState(), resumedAt+500); !p.drain.isActive {
		t.Errorf("no drain follows a stall with waitingCount=%d", waitingCount)
	}
}
