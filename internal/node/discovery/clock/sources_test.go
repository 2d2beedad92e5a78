package clock

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

const commonError = -30 * time.Second

// addTwoOfFourAuthorities adds two authorities with clockError, and two that are down.
func (f *fixture) addTwoOfFourAuthorities(clockError time.Duration) {
	f.addAuthorities([]time.Duration{clockError, clockError})
	f.authorities = append(f.authorities, epoch.Authority{Address: memnet.GetAddress(2 * cohortSize)}, epoch.Authority{Address: memnet.GetAddress(2 * cohortSize)})
}

func (f *fixture) requireRefusal(t *testing.T) {
	t.Helper()
	for range 3 {
		if err := f.Synchronize(t.Context()); !errors.Is(err, ErrUnsynchronized) {
			t.Fatalf("clockError=%v, err=%v, expected ErrUnsynchronized", time.Until(f.Now()), err)
		}
	}
}

func (f *fixture) requireSeatTime(t *testing.T, expectedError, tolerance time.Duration) {
	t.Helper()
	err := f.WaitForVerifiedTime(t.Context())
	if now, isVerified := f.ReadVerifiedTime(); !isVerified || (time.Until(now)-expectedError).Abs() > tolerance {
		t.Fatalf("isVerified=%t, clockError=%v, err=%v, expected clockError=%v", isVerified, time.Until(now), err, expectedError)
	}
}

// runWithFixture runs test in virtual time with a new fixture.
func runWithFixture(t *testing.T, localError time.Duration, test func(*testing.T, *fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(localError)
		defer f.Close()
		test(t, f)
	})
}

func TestTwoWrongAuthoritiesDoNotMoveTheClockOfLookups(t *testing.T) {
	for _, authorityError := range []time.Duration{commonError, -1375 * time.Millisecond} {
		runWithFixture(t, 0, func(t *testing.T, f *fixture) {
			f.addTwoOfFourAuthorities(authorityError)
			f.requireRefusal(t)
			f.addMembers(cohortSize, 0, false)
			f.requireCorrectTime(t)
		})
	}
}

func TestTwoAuthoritiesCorrectSeatsAloneAndLookupsWithTheMembers(t *testing.T) {
	runWithFixture(t, commonError, func(t *testing.T, f *fixture) {
		f.addTwoOfFourAuthorities(0)
		f.requireSeatTime(t, 0, time.Millisecond)
		f.addUnmeasuredMembers(cohortSize, 0)
		f.requireCorrectTime(t)
	})
}

func TestTwoAuthoritiesDisputeAnErrorThatTheMembersShare(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		runWithFixture(t, commonError, func(t *testing.T, f *fixture) {
			f.addUnmeasuredMembers(cohortSize, commonError)
			if isLate {
				_ = f.Synchronize(t.Context()) // Nothing can show the error yet.
				synctest.Wait()
			}
			f.addTwoOfFourAuthorities(0)
			for _, authority := range f.authorities[:2] {
				f.StartReading()(authority.Key, time.Now().UnixMilli())
			}
			f.requireRefusal(t)
		})
	}
}

func TestUnmeasuredMembersDoNotMoveTheClockOfLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.addMembers(cohortSize/3, commonError, false)
		f.addUnmeasuredMembers(cohortSize-cohortSize/3, commonError)
		f.requireRefusal(t)
		f.requireSeatTime(t, commonError, time.Millisecond)
		if _, errorBound := f.ReadBoundedTime(); errorBound != 0 {
			t.Errorf("errorBound=%v, expected 0", errorBound)
		}
	})
}

// The authorities' error at the first measurement stands for the pause.
func TestMeasuredMembersAdvanceAPausedClockForLookups(t *testing.T) {
	for _, isLookupOnly := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(commonError)
			defer f.Close()
			f.config.IsLookupOnly = isLookupOnly
			f.addMembers(cohortSize, 0, false)
			f.addAuthorities([]time.Duration{commonError})
			if err := f.Synchronize(t.Context()); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			f.authorities = nil
			f.ObserveCertificate(time.Now().UnixMilli())
			f.requireCorrectTime(t)
		})
	}
}

func TestMembersWhoseClocksAreTwoAllowancesApartYieldATime(t *testing.T) {
	const skew = 900 * time.Millisecond
	for _, localError := range []time.Duration{skew, 0, -skew} {
		runWithFixture(t, localError, func(t *testing.T, f *fixture) {
			f.addUnmeasuredMembers(cohortSize/2, skew)
			f.addUnmeasuredMembers(cohortSize/2, -skew)
			f.requireSeatTime(t, 0, skew)
			if !f.IsSynchronized() {
				t.Errorf("localError=%v: lookups are refused", localError)
			}
		})
	}
}

// The honest members are slow within their allowance, and so many are silent that the liars are part of every majority.
func TestLiarsCannotUseTheSkewOfMembers(t *testing.T) {
	const honestError = -900 * time.Millisecond
	for _, lie := range []time.Duration{-2800 * time.Millisecond, 1500 * time.Millisecond} {
		runWithFixture(t, honestError, func(t *testing.T, f *fixture) {
			f.addMembers(53, lie, false)
			f.addUnmeasuredMembers(60, honestError)
			f.requireSeatTime(t, honestError, time.Millisecond)
		})
	}
}

func TestMemberReadsItsOwnSeatWithoutADatagram(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.cohort.Members = f.cohort.Members[:4]
		f.addUnmeasuredMembers(2, 0)
		f.config.MemberKey = &record.PublicKey{1}
		f.cohort.Members[2].IdentityKey = *f.config.MemberKey
		f.requireCorrectTime(t)
	})
}

// asymmetricLink delays only responses.
type asymmetricLink struct{ slowLink }

func (l asymmetricLink) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	response, err := l.Network.Call(ctx, to, frame)
	return response, errors.Join(err, request.Sleep(ctx, l.oneWayDelay))
}

func TestAsymmetricPathDoesNotAddToTheErrorOfMembers(t *testing.T) {
	for _, test := range []struct{ localError, memberError, errorBound time.Duration }{
		{0, -900 * time.Millisecond, 0},
		{-900 * time.Millisecond, -900 * time.Millisecond, 0},
		{commonError, -700 * time.Millisecond, 700 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(test.localError)
			defer f.Close()
			f.config.Client = rpc.NewClient(asymmetricLink{slowLink{&f.network, 800 * time.Millisecond}}, record.NetworkID{})
			f.addMembersWithBound(cohortSize, test.memberError, test.errorBound, false)
			err := f.Synchronize(t.Context())
			if clockError := time.Until(f.Now()); err == nil && clockError.Abs() > allowance || err != nil && test.localError != commonError {
				t.Errorf("%+v: clockError=%v, err=%v", test, clockError, err)
			}
		})
	}
}

// A slew moves the wall clock and the monotonic clock of package time together, away from the raw clock.
// The members of a cohort are all slewed alike, so each of them answers with what the clock under test reads.
func TestCommonSlewDoesNotMoveTheTimeOrEndsItsErrorBound(t *testing.T) {
	for _, localError := range []time.Duration{commonError, 0} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(localError)
			defer f.Close()
			var slew atomic.Int64
			f.config.ReadRawClock = func() time.Duration { return readMonotonicClock() - time.Duration(slew.Load()) }
			f.addAuthorities([]time.Duration{0})
			f.requireCorrectTime(t)
			synctest.Wait()
			f.authorities, f.cohort.Members, f.config.MemberKey = nil, f.cohort.Members[:1], &f.cohort.Members[0].IdentityKey
			for range 100 {
				slew.Add(int64(83 * time.Millisecond))
				time.Sleep(time.Second)
				f.ReadVerifiedTime()
				synctest.Wait()
			}
			now, errorBound := f.ReadBoundedTime()
			clockError := time.Until(now) + time.Duration(slew.Load())
			if localError != 0 && (clockError.Abs() > errorBound || errorBound == 0) || localError == 0 && errorBound != 0 {
				t.Errorf("localError=%v: clockError=%v, errorBound=%v", localError, clockError, errorBound)
			}
		})
	}
}

func TestMembersThatCatchUpWithTheSystemClockReplaceTheirEarlierTime(t *testing.T) {
	for _, isLookupOnly := range []bool{true, false} {
		runWithFixture(t, 0, func(t *testing.T, f *fixture) {
			f.config.IsLookupOnly = isLookupOnly
			f.addUnmeasuredMembers(cohortSize, commonError)
			_ = f.Synchronize(t.Context()) // The members' time is disputed.
			synctest.Wait()
			f.memberCount = 0
			f.addUnmeasuredMembers(cohortSize, 0)
			f.ObserveCertificate(time.Now().UnixMilli())
			f.requireCorrectTime(t)
		})
	}
}

func TestTwoWrongAuthoritiesDoNotMoveTheClockInSmallSteps(t *testing.T) {
	for _, localError := range []time.Duration{0, time.Hour} {
		runWithFixture(t, localError, func(t *testing.T, f *fixture) {
			f.addAuthorities(make([]time.Duration, 4))
			f.requireCorrectTime(t)
			for step := range time.Duration(10) {
				time.Sleep(readingLifetime)
				for _, authority := range f.authorities[:2] {
					f.StartReading()(authority.Key, time.Now().Add(-step*450*time.Millisecond).UnixMilli())
				}
				if clockError := time.Until(f.Now()); clockError.Abs() > allowance {
					t.Fatalf("localError=%v: clockError=%v", localError, clockError)
				}
			}
		})
	}
}

func TestCorrectionByUnmeasuredMembersIsCompleteOrRefused(t *testing.T) {
	for _, memberError := range []time.Duration{-900 * time.Millisecond, 0, 900 * time.Millisecond} {
		for localError := -4 * time.Second; localError <= 4*time.Second; localError += 700 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(localError)
				defer f.Close()
				f.cohort.Members = f.cohort.Members[:7]
				f.addUnmeasuredMembers(7, memberError)
				err := f.Synchronize(t.Context())
				isConfirmation := (localError - memberError).Abs() <= maxMemberError
				if clockError := time.Until(f.Now()); err == nil && !isConfirmation && clockError.Abs() > allowance || err != nil && localError.Abs() <= allowance {
					t.Errorf("localError=%v, memberError=%v: clockError=%v, err=%v", localError, memberError, clockError, err)
				}
			})
		}
	}
}

func TestSeatsPreferTwoAuthoritiesToUnmeasuredMembers(t *testing.T) {
	for _, memberError := range []time.Duration{commonError, -commonError} {
		for _, isLate := range []bool{false, true} {
			runWithFixture(t, memberError, func(t *testing.T, f *fixture) {
				f.addUnmeasuredMembers(cohortSize, memberError)
				if isLate {
					_ = f.Synchronize(t.Context()) // Nothing can show the error yet.
					synctest.Wait()
				}
				f.addTwoOfFourAuthorities(0)
				for _, authority := range f.authorities[:2] {
					f.StartReading()(authority.Key, time.Now().UnixMilli())
				}
				f.requireSeatTime(t, 0, memnet.RoundTripTime)
			})
		}
	}
}

// The members' seats have taken the time of those authorities, so their agreement adds nothing.
func TestTwoWrongAuthoritiesDoNotSetLookupsBackThroughTheMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.addTwoOfFourAuthorities(commonError)
		f.addUnmeasuredMembers(cohortSize, commonError)
		f.requireRefusal(t)
	})
}

func TestRestartedMemberInheritsAnErrorBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.cohort.Members = f.cohort.Members[:4]
		f.addMembers(2, 0, false)
		f.config.MemberKey = &record.PublicKey{1}
		f.cohort.Members[2].IdentityKey = *f.config.MemberKey
		f.requireCorrectTime(t)
		if _, errorBound := f.ReadBoundedTime(); errorBound <= authorityClockError {
			t.Errorf("errorBound=%v, expected more than that of the other members", errorBound)
		}
	})
}

func TestMeasuredMembersDoNotSetAMeasurementBackForLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.addMembers(cohortSize, commonError, false)
		f.addAuthorities(make([]time.Duration, 4))
		f.requireCorrectTime(t)
		synctest.Wait()
		f.authorities = nil
		f.ObserveCertificate(time.Now().Add(time.Hour).UnixMilli())
		f.requireRefusal(t)
	})
}
