package mempool

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/snapshot"
)

// holdFirstRecords escalates the first records of count providers to p at now.
func holdFirstRecords(t *testing.T, p *Pool, now int64, count int) (entries []snapshot.Entry) {
	for index := range count {
		entries = append(entries, newEntry(index, now, 300_000, 0))
		addEntry(t, p, now, entries[index], Escalated)
	}
	return entries
}

func TestBacklogNeedsCPUShortageAndDelayedDueWrites(t *testing.T) {
	for name, test := range map[string]struct {
		heldCount                       int
		delay                           int64
		lacksCPU, isNotDue, isBackdated bool
		isRefused                       bool
	}{
		"backlog":          {heldCount: minDelayedCount, delay: minBacklogDelay, lacksCPU: true, isRefused: true},
		"spare CPU time":   {heldCount: 1_000, delay: minBacklogDelay},
		"few writes":       {heldCount: minDelayedCount - 1, delay: minBacklogDelay, lacksCPU: true},
		"recent writes":    {heldCount: 1_000, delay: minBacklogDelay - 1, lacksCPU: true},
		"writes not due":   {heldCount: minDelayedCount, delay: minBacklogDelay, lacksCPU: true, isNotDue: true},
		"backdated timers": {heldCount: minDelayedCount, delay: minBacklogDelay - 1, lacksCPU: true, isBackdated: true},
	} {
		state := newState()
		for index := 0; test.isNotDue && index < test.heldCount; index++ {
			state = state.mergeEntries([]snapshot.Entry{newEntry(index, startTime-1_000, 300_000, 0)})
		}
		p, now := newMemberPool(state), startTime+test.delay
		if test.isBackdated {
			p.ObserveSuspension(startTime-30_000, startTime)
		}
		holdFirstRecords(t, p, startTime, test.heldCount)
		p.ObserveCheckpoint(startTime+5_000, state, startTime+5_000)
		p.UpdateBacklog(now, test.lacksCPU)
		if err := p.AdmitEscalation(now); errors.Is(err, ErrStalled) != test.isRefused || p.NeedsSample(now) != test.isRefused {
			t.Errorf("%s: err=%v, needsSample=%t", name, err, p.NeedsSample(now))
		}
	}
}

// The delayed writes are saved at once, so only the probes, which anyone can send, prolong the refusals.
func TestProbesProlongTheRefusalsOfABacklogUpToALimit(t *testing.T) {
	const confirmedAt, step = startTime + minBacklogDelay, 50
	for _, test := range []struct{ waitingCount, minExpected, maxExpected int64 }{
		{100, maxShedRefusal - step, maxShedRefusal},
		{1_000, maxDrainDuration, maxDrainDuration + maxShedRefusal},
	} {
		p := newMemberPool(newState())
		state := newState(holdFirstRecords(t, p, startTime, minDelayedCount)...)
		p.ObserveCheckpoint(confirmedAt-slotDuration, newState(), confirmedAt-slotDuration)
		probeInterval := MaxProbeInterval * int64(p.config.Parameters.CohortSize) / ProbeCount / test.waitingCount / step * step
		var lastRefusedAt, lastAccountedAt int64
		for elapsed := int64(0); elapsed < 90_000; elapsed += step {
			now := confirmedAt + elapsed
			p.UpdateBacklog(now, true)
			if elapsed%probeInterval == 0 {
				_ = p.AdmitEscalation(now)
			}
			p.ObserveCheckpoint(now, state, now)
			if now < p.overload.refusesUntil {
				lastRefusedAt = elapsed
			}
			if p.IsSealIncomplete(state, now) {
				lastAccountedAt = elapsed
			}
		}
		if lastRefusedAt < test.minExpected || lastRefusedAt > test.maxExpected || lastAccountedAt != lastRefusedAt+stallRecoveryPeriod {
			t.Errorf("%+v: refusals ended %d ms and the seal's flag %d ms after the confirmation", test, lastRefusedAt, lastAccountedAt)
		}
	}
}

func TestBacklogLimitsOffersToOnePerSlot(t *testing.T) {
	const overdueAt, duration = startTime + maxHoldTime, 2 * slotDuration
	for lacksCPU, expected := range map[bool]int{false: duration / forwardInterval, true: duration / slotDuration} {
		p := newMemberPool(newState())
		holdFirstRecords(t, p, startTime, minDelayedCount)
		for now := int64(startTime); now <= overdueAt; now += forwardInterval {
			p.ObserveCheckpoint(now, newState(), now)
		}
		offerCount := 0
		for now := int64(overdueAt); now < overdueAt+duration; now += forwardInterval {
			p.UpdateBacklog(now, lacksCPU)
			if _, ok := p.OfferWrites(now); ok {
				offerCount++
			}
		}
		if offerCount != expected {
			t.Errorf("lacksCPU=%t: offerCount=%d, expected %d", lacksCPU, offerCount, expected)
		}
	}
}

func TestFirstRecordThatABacklogRefusedKeepsItsDeadline(t *testing.T) {
	const refusedAt, retriedAt = startTime + minBacklogDelay, startTime + minBacklogDelay + maxShedRefusal + MaxProbeInterval
	p := newMemberPool(newState())
	state := newState(holdFirstRecords(t, p, startTime, minDelayedCount)...)
	p.ObserveCheckpoint(refusedAt-slotDuration, newState(), refusedAt-slotDuration)
	p.UpdateBacklog(refusedAt, true)
	if p.AdmitEscalation(refusedAt) == nil {
		t.Fatal("an escalation was admitted during a backlog")
	}
	flaggedAt := findFirstIncomplete(p, state, refusedAt, refusedAt+maxHoldTime, func(now int64) {
		if now == retriedAt {
			addEntry(t, p, now, newEntry(minDelayedCount, now, 300_000, 0), Escalated)
		}
	})
	if expected := int64(refusedAt - maxShedDelay + maxHoldTime); flaggedAt != expected {
		t.Errorf("first flag at %d, expected %d", flaggedAt, expected)
	}
}

// A member that this probe misses has stopped refusing, and accounts for no provider that starts to wait now.
func TestProbeRestartsNoRefusals(t *testing.T) {
	const confirmedAt, endedAt = startTime + minBacklogDelay, startTime + minBacklogDelay + maxShedRefusal
	p := newMemberPool(newState())
	state := newState(holdFirstRecords(t, p, startTime, minDelayedCount)...)
	p.UpdateBacklog(confirmedAt, true)
	p.ObserveCheckpoint(confirmedAt, state, confirmedAt)
	if p.AdmitEscalation(endedAt-1) == nil {
		t.Fatal("an escalation was admitted during a backlog")
	}
	if err := p.AdmitEscalation(endedAt); err != nil {
		t.Errorf("err=%v after the refusals, expected nil", err)
	}
}

// Each write that a full pool refuses extends the recovery, which changes every deadline.
func TestEscalationToAFullPoolScansNoHeldWrites(t *testing.T) {
	const heldCount = 1_000
	p, now := newMemberPool(newState()), int64(startTime)
	holdFirstRecords(t, p, now, heldCount)
	p.length = maxPoolLength
	refused := newEntry(heldCount, now, 300_000, 0)
	allocationCount := testing.AllocsPerRun(10, func() {
		now++
		if err := errors.Join(p.AdmitEscalation(now), p.Add(now, refused, Escalated)); !errors.Is(err, ErrFull) {
			t.Errorf("err=%v, expected ErrFull", err)
		}
		p.UpdateBacklog(now, true)
	})
	if allocationCount >= heldCount {
		t.Errorf("allocationCount=%g per escalation, expected under heldCount=%d", allocationCount, heldCount)
	}
}
