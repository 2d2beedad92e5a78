package overdue

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestWaiversFlagOnlyWhatTheyCanHide(t *testing.T) {
	for name, test := range map[string]struct {
		state         State
		isForRenewals bool
		expected      int64
	}{
		"lapse":           {newState(newEntry(0, startTime-35_000, 60_000, 0)), true, 15_000},
		"first record":    {newState(), false, changeHoldTime},
		"deleted renewal": {newState(), true, newMember(newState()).getMinRetention()},
	} {
		m := newMember(test.state)
		actual := findFirstIncomplete(m, test.state, startTime, startTime+120_000, func(now int64) {
			m.RecordWaiver(Waiver{Timestamp: now, Age: min(now-startTime, maxHoldTime), Extension: MaxWaiverExtension, IsForRenewals: test.isForRenewals})
		})
		if actual != startTime+test.expected {
			t.Errorf("%s: first flag after %d ms, expected %d", name, actual-startTime, test.expected)
		}
	}
}

func TestOnlyMissedCallsProlongEarlierWaivers(t *testing.T) {
	for isShedding, expected := range map[bool]int64{false: 0, true: startTime - 10_000 + changeHoldTime} {
		m := newMember(newState())
		actual := findFirstIncomplete(m, newState(), startTime, startTime+120_000, func(now int64) {
			m.RecordWaiver(Waiver{Timestamp: now, Age: 10_000})
			if isShedding {
				m.RecordShedWrite(now)
			}
		})
		if actual != expected {
			t.Errorf("isShedding=%t: first flag at %d, expected %d", isShedding, actual, expected)
		}
	}
}

// The provider has the slowest clock, and its pass takes the longest time.
func TestWaivedEscalationKeepsItsDeadlineAcrossRestart(t *testing.T) {
	for _, extension := range []int64{0, MaxWaiverExtension} {
		for _, isRestarted := range []bool{false, true} {
			waiver, m := Waiver{Timestamp: startTime, Age: 10_000, Extension: extension}, newMember(newState())
			m.RecordWaiver(waiver)
			if config := m.config; isRestarted {
				config.IsRestart, config.StartedAt, config.Watermark = true, startTime, m.ComputeWatermark(startTime)
				config.Watermark.StartedAt = 1
				m = startMember(config)
			}
			flaggedAt := findFirstIncomplete(m, newState(), startTime, startTime+RegistrationBound, func(now int64) {
				if now == waiver.GetExpiry()+epoch.MaxClockDifference+MaxPassDuration {
					m.escalateEntry(now, newEntry(0, now, 300_000, 0))
				}
			})
			if expected := startTime - waiver.Age + maxHoldTime; flaggedAt != expected {
				t.Errorf("extension=%d, isRestarted=%t: first flag at %d, expected %d", extension, isRestarted, flaggedAt, expected)
			}
		}
	}
}

func TestParseWaiverRejectsValuesBeyondLimits(t *testing.T) {
	for waiver, expected := range map[Waiver]bool{
		{Age: maxHoldTime, Extension: MaxWaiverExtension, IsForRenewals: true}: true, {Age: maxHoldTime + 1}: false, {Extension: MaxWaiverExtension + 1}: false,
	} {
		if parsed, ok := ParseWaiver(new(waiver.BuildCheckpoint(epoch.CohortID{})), epoch.CohortID{}); ok != expected || parsed != waiver {
			t.Errorf("waiver=%+v: parsed=%+v, ok=%t", waiver, parsed, ok)
		}
	}
}
