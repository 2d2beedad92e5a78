package clock

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// requireSafeLookupTime fails unless f is synchronized, no expired lease outlasts its lease horizon, and it is at most maxLead ahead.
func (f *fixture) requireSafeLookupTime(t *testing.T, maxLead time.Duration) {
	t.Helper()
	err := f.Synchronize(t.Context())
	if lookupError := time.Until(f.ReadLookupTime()); err != nil || lookupError < -allowance || lookupError > maxLead {
		t.Fatalf("localError=%v: lookupError=%v, err=%v", time.Duration(f.localError.Load()), lookupError, err)
	}
}

func TestLookupTimeIsSafeIfTheMembersOrTheSystemClockAreWithinTheAllowance(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct{ localError, memberError time.Duration }{
		{-1450 * millisecond, -900 * millisecond}, {-1550 * millisecond, -allowance}, {-2800 * millisecond, -900 * millisecond},
		{0, -1900 * millisecond}, {-allowance, -2900 * millisecond}, {-900 * millisecond, -1400 * millisecond}, {0, 0},
	} {
		runWithFixture(t, test.localError, func(t *testing.T, f *fixture) {
			f.cohort.Members = f.cohort.Members[:7]
			f.addUnmeasuredMembers(7, test.memberError)
			f.requireSafeLookupTime(t, allowance/2)
		})
	}
}

func TestLookupTimeDoesNotLeadAMeasurementWithATightErrorBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(1900 * time.Millisecond)
		defer f.Close()
		f.cohort.Members = f.cohort.Members[:7]
		f.addMembers(7, 0, false)
		f.requireSafeLookupTime(t, time.Millisecond)
	})
}

func TestUnmeasuredMembersDoNotSetLookupsBackInSmallSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.cohort.Members = f.cohort.Members[:7]
		f.addUnmeasuredMembers(7, -1900*time.Millisecond)
		f.requireSafeLookupTime(t, time.Millisecond)
		time.Sleep(measurementLifetime)
		f.memberCount = 0
		f.addUnmeasuredMembers(7, -2800*time.Millisecond)
		f.requireRefusal(t)
	})
}

// A node cannot tell its own error from a common error of the members, in either direction.
func TestClockThatUnmeasuredMembersContradictRefusesLookupsUntilTheAuthoritiesReturn(t *testing.T) {
	for _, localError := range []time.Duration{commonError, -2100 * time.Millisecond, 2100 * time.Millisecond, -commonError} {
		for _, isLookupOnly := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(localError)
				defer f.Close()
				f.config.IsLookupOnly, f.cohort.Members = isLookupOnly, f.cohort.Members[:7]
				f.addUnmeasuredMembers(7, 0)
				f.requireRefusal(t)
				f.addAuthorities(make([]time.Duration, 4))
				f.requireCorrectTime(t)
			})
		}
	}
}

// addClocks returns count new clocks with localError that measure with the cohort of f. If areMembers is set, they also take its seats.
func (f *fixture) addClocks(t *testing.T, count int, localError time.Duration, areMembers bool) (added []*fixture) {
	t.Helper()
	for range count {
		peer := newFixture(localError)
		t.Cleanup(peer.Close)
		peer.config.Client, peer.config.ResolveCohort = rpc.NewClient(&f.network, record.NetworkID{}), f.config.ResolveCohort
		if areMembers {
			_, key, _ := ed25519.GenerateKey(nil)
			mux := rpc.NewMux(record.NetworkID{})
			ServeBounded(mux, record.NetworkID{}, key, peer.ReadBoundedTime)
			f.network.SetHandler(f.memberCount, mux.Serve)
			peer.config.MemberKey = new(record.GetPublicKey(key))
			f.cohort.Members[f.memberCount].IdentityKey = *peer.config.MemberKey
			f.memberCount++
		}
		added = append(added, peer)
	}
	return added
}

func TestMembersAndProvidersFollowTheCorrectionOfACommonBootError(t *testing.T) {
	for _, bootError := range []time.Duration{commonError, -commonError} {
		for _, stepInterval := range []time.Duration{0, 3 * time.Second, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(0)
				defer f.Close()
				f.cohort.Members = f.cohort.Members[:5]
				members := f.addClocks(t, 5, bootError, true)
				peers := append(f.addClocks(t, 1, 0, false), append(f.addClocks(t, 1, -5*time.Second, false), members...)...)
				for _, peer := range peers {
					peer.requireSeatTime(t, bootError, time.Millisecond)
				}
				for _, member := range members {
					member.localError.Store(0)
					member.ReadVerifiedTime()
					time.Sleep(stepInterval)
				}
				time.Sleep(disputeInterval + attemptTimeout)
				for _, peer := range peers {
					peer.requireSeatTime(t, 0, time.Millisecond)
				}
				f.requireCorrectTime(t)
			})
		}
	}
}

// The members' error bounds have ended, but their time still derives from the authorities.
func TestMeasuredMembersIgnoreACommonBackwardStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.cohort.Members = f.cohort.Members[:4]
		members := f.addClocks(t, 4, 0, true)
		f.addAuthorities(make([]time.Duration, 1))
		for _, member := range members {
			member.authorities = f.authorities
			member.requireCorrectTime(t)
			synctest.Wait()
			member.authorities = nil
		}
		time.Sleep(2 * measurementLifetime)
		for _, localError := range []time.Duration{0, commonError} {
			for _, member := range members {
				member.localError.Store(int64(localError))
			}
			for _, member := range members {
				member.requireCorrectTime(t)
			}
		}
	})
}

func TestSoleMemberFollowsTheCorrectionOfAFastBootAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(20 * time.Second)
		defer f.Close()
		f.cohort.Members, f.config.MemberKey = f.cohort.Members[:1], &f.cohort.Members[0].IdentityKey
		f.requireSeatTime(t, 20*time.Second, time.Millisecond)
		synctest.Wait()
		f.localError.Store(0)
		if err := f.WaitForVerifiedTime(t.Context()); err != nil || time.Until(f.Now()).Abs() > allowance {
			t.Errorf("clockError=%v with an exact system clock, err=%v", time.Until(f.Now()), err)
		}
	})
}
