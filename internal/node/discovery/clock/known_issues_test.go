package clock

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/knownissue"
)

func TestSynchronizedClockIsWithinItsAllowance(t *testing.T) {
	const lag = 30 * time.Second
	// Each case prepares f, and returns by how much the network's time is then ahead of time.Now.
	for id, prepare := range map[string]func(*testing.T, *fixture) time.Duration{
		// The members were paused together, so they still claim the error bounds of their measurements.
		"common-clock-error": func(_ *testing.T, f *fixture) time.Duration {
			f.addMembers(cohortSize, -lag, false)
			return 0
		},
		"unnoticed-pause": func(t *testing.T, f *fixture) time.Duration {
			networkErrors := make([]time.Duration, 1)
			f.addAuthorities(networkErrors)
			f.requireCorrectTime(t)
			synctest.Wait()
			networkErrors[0] = lag
			return lag
		},
	} {
		t.Run(id, func(t *testing.T) {
			var failure error
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(0)
				defer f.Close()
				networkLead := prepare(t, f)
				if err := f.Synchronize(t.Context()); err == nil && (time.Until(f.Now())-networkLead).Abs() > epoch.ClockAllowance*time.Millisecond {
					failure = fmt.Errorf("the clock is synchronized with clockError=%v", time.Until(f.Now())-networkLead)
				}
			})
			knownissue.Report(t, id, failure)
		})
	}
}

func TestKnownIssueUnmeasuredMembersLeaveAClockBehind(t *testing.T) {
	for id, test := range map[string]struct{ localError, memberError time.Duration }{
		"confirmed-slow-clock": {-1450 * time.Millisecond, -900 * time.Millisecond},
		"exact-clock-set-back": {0, -1900 * time.Millisecond},
	} {
		t.Run(id, func(t *testing.T) {
			var failure error
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(test.localError)
				defer f.Close()
				f.addUnmeasuredMembers(cohortSize, test.memberError)
				if err := f.Synchronize(t.Context()); err == nil && time.Until(f.Now()).Abs() > allowance {
					failure = fmt.Errorf("the clock is synchronized with clockError=%v", time.Until(f.Now()))
				}
			})
			knownissue.Report(t, id, failure)
		})
	}
}
