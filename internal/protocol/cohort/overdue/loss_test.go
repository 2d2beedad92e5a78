package overdue

import "testing"

// A restarted member sheds the repetition of an overdue write, and learns of that only after its retry period.
func TestLateShedReportContinuesOverload(t *testing.T) {
	const restartedAt = startTime + 60_000
	const shedAt = restartedAt + maxSigningInterval
	m := newMember(newState())
	m.config.StartedAt = 1
	m.escalateEntry(startTime, newEntry(1, startTime, 300_000, 0))
	config := m.config
	config.IsRestart, config.StartedAt, config.Watermark = true, restartedAt, m.ComputeWatermark(restartedAt)
	m = startMember(config)
	completeCount := 0
	for now := int64(restartedAt); now < restartedAt+90_000; now += 500 {
		if now == shedAt+MaxPassDuration {
			m.RecordShedWrite(now)
		}
		if now > shedAt && (now-shedAt)%maxSigningInterval == 0 {
			m.escalateEntry(now, newEntry(1, now, 300_000, 0))
		}
		if !m.IsIncomplete(newState(), now) {
			completeCount++
		}
		m.certifyState(newState(), now)
	}
	if completeCount > 0 {
		t.Errorf("complete for %d ms without the overdue provider", completeCount*500)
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
		m := newMember(state)
		actual := findFirstIncomplete(m, state, startTime, startTime+60_000, func(now int64) {
			if now <= startTime+test.shedDuration {
				m.RecordShedWrite(now)
			}
		})
		if actual != test.expected {
			t.Errorf("%s: first flag at %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestShedFirstRecordKeepsItsDeadline(t *testing.T) {
	m := newMember(newState())
	flaggedAt := findFirstIncomplete(m, newState(), startTime, startTime+maxHoldTime, func(now int64) {
		switch now - startTime {
		case 0, 3_000:
			m.RecordShedWrite(now)
		case 5_750:
			if !m.IsSealIncomplete(newState(), now) {
				t.Error("expected an incomplete seal after repeated shedding")
			}
		case 5_750 + MaxPassInterval:
			m.escalateEntry(now, newEntry(1, now, 300_000, 0))
		}
	})
	if expected := int64(startTime - maxShedDelay + maxHoldTime); flaggedAt != expected {
		t.Errorf("first flag at %d, expected %d", flaggedAt, expected)
	}
}
