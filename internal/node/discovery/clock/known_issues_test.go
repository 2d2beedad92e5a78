package clock

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/testnet/memnet"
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

// The members are as slow as their error bound allows, and the whole round trip delays their replies.
func TestKnownIssueClockDriftsBeyondItsAllowanceAfterALargeErrorBound(t *testing.T) {
	const errorBound, replyDelay, drift = 700 * time.Millisecond, 500 * time.Millisecond, 150 * time.Millisecond
	var failure error
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(commonError)
		defer f.Close()
		f.cohort.Members = f.cohort.Members[:7]
		f.addMembersWithBound(7, -errorBound, errorBound, false)
		f.config.Client = rpc.NewClient(delayedReplies{&f.network, replyDelay}, record.NetworkID{})
		f.requireSafeLookupTime(t, allowance)
		f.localError.Add(int64(-drift))
		f.memberCount = 0 // The members drift as much, and add that to their bounds.
		f.addMembersWithBound(7, -errorBound-drift, errorBound+drift, false)
		if f.requireSafeLookupTime(t, allowance); time.Until(f.Now()) < -allowance {
			failure = fmt.Errorf("the clock is synchronized with clockError=%v", time.Until(f.Now()))
		}
	})
	knownissue.Report(t, "drift-after-a-large-error-bound", failure)
}

type delayedReplies struct {
	*memnet.Network
	delay time.Duration
}

func (d delayedReplies) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	response, err := d.Network.Call(ctx, to, frame)
	return response, errors.Join(err, request.Sleep(ctx, d.delay))
}
