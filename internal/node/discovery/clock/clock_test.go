package clock

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

const cohortSize = 160

// fixture is a clock under test and a cohort whose seats are silent until addMembers fills them.
type fixture struct {
	*Clock
	network      memnet.Network
	cohort       epoch.Cohort
	authorities  epoch.AuthoritySet
	memberCount  int
	localError   atomic.Int64
	requestCount atomic.Int64
}

func newFixture(localError time.Duration) *fixture {
	f := &fixture{}
	f.localError.Store(int64(localError))
	for seat := range cohortSize {
		f.cohort.Members = append(f.cohort.Members, epoch.Member{Address: memnet.GetAddress(seat)})
	}
	f.Clock = New(Config{
		Client:         rpc.NewClient(&f.network, record.NetworkID{}),
		Now:            func() time.Time { return time.Now().Add(time.Duration(f.localError.Load())) },
		GetAuthorities: func() epoch.AuthoritySet { return f.authorities },
		ResolveCohort:  func(context.Context) (*epoch.Cohort, error) { return &f.cohort, nil },
	})
	return f
}

func newTimeServer(getClockError func() time.Duration, errorBound time.Duration) (*rpc.Mux, record.PublicKey) {
	_, key, _ := ed25519.GenerateKey(nil)
	mux := rpc.NewMux(record.NetworkID{})
	Serve(mux, record.NetworkID{}, key, func() time.Time { return time.Now().Add(getClockError()) })
	ServeBounded(mux, record.NetworkID{}, key, func() (time.Time, time.Duration) { return time.Now().Add(getClockError()), errorBound })
	return mux, record.GetPublicKey(key)
}

// addAuthorities adds one authority for each element of clockErrors.
func (f *fixture) addAuthorities(clockErrors []time.Duration) {
	for i := range clockErrors {
		mux, key := newTimeServer(func() time.Duration { return clockErrors[i] }, 0)
		f.network.SetHandler(cohortSize+i, mux.Serve)
		f.authorities = append(f.authorities, epoch.Authority{Key: key, Address: memnet.GetAddress(cohortSize + i)})
	}
}

// addMembers seats count members with clockError that claim to have measured their clocks with the authorities.
// If replay is set, they answer a request with another nonce.
func (f *fixture) addMembers(count int, clockError time.Duration, replay bool) {
	f.addMembersWithBound(count, clockError, authorityClockError, replay)
}

// addUnmeasuredMembers seats count members whose time does not derive from the authorities.
func (f *fixture) addUnmeasuredMembers(count int, clockError time.Duration) {
	f.addMembersWithBound(count, clockError, 0, false)
}

func (f *fixture) addMembersWithBound(count int, clockError, errorBound time.Duration, replay bool) {
	for range count {
		mux, key := newTimeServer(func() time.Duration { return clockError }, errorBound)
		f.cohort.Members[f.memberCount].IdentityKey = key
		f.network.SetHandler(f.memberCount, func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
			f.requestCount.Add(1)
			if replay && rpc.GetTimestamp.Matches(request) {
				request = rpc.GetTimestamp.EncodeRequest(f.config.Client, &message.TimestampRequest{})
			} else if replay {
				request = rpc.GetBoundedTimestamp.EncodeRequest(f.config.Client, &message.TimestampRequest{})
			}
			return mux.Serve(ctx, from, request)
		})
		f.memberCount++
	}
}

func (f *fixture) requireCorrectTime(t *testing.T) {
	t.Helper()
	if err := f.Synchronize(t.Context()); err != nil {
		t.Fatal(err)
	}
	if clockError := time.Until(f.Now()); clockError.Abs() > time.Millisecond || !f.IsSynchronized() {
		t.Fatalf("clockError=%v, synchronized=%t", clockError, f.IsSynchronized())
	}
}

func TestCorrectClockIsConfirmedOnceInTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		f.addMembers(cohortSize, 100*time.Millisecond, false)
		start := time.Now()
		f.requireCorrectTime(t)
		f.requireCorrectTime(t)
		if latency := time.Since(start); latency != 2*memnet.RoundTripTime || f.requestCount.Load() != 2*cohortSize/3+1 {
			t.Fatalf("latency=%v, requestCount=%d", latency, f.requestCount.Load())
		}
		if time.Sleep(measurementLifetime); f.IsSynchronized() {
			t.Fatal("the measurement did not expire")
		}
	})
}

func TestClockIsCorrectedDespiteAThirdOfLiars(t *testing.T) {
	for _, localError := range []time.Duration{0, 2 * time.Second, -30 * time.Second, 48 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(localError)
			f.addMembers(53, -time.Hour, false)
			f.addMembers(107, 0, false)
			f.requireCorrectTime(t)
			if (f.Offset() + localError).Abs() > time.Millisecond {
				t.Fatalf("offset=%v, expected %v", f.Offset(), -localError)
			}
		})
	}
}

func TestMinorityAndReplayedTimestampsCannotSetTheClock(t *testing.T) {
	runWithFixture(t, 0, func(t *testing.T, f *fixture) {
		f.addMembers(cohortSize/2, -time.Hour, false)
		f.addMembers(cohortSize/2, -time.Hour, true)
		for range 5 {
			err := f.Synchronize(t.Context())
			if !errors.Is(err, ErrUnsynchronized) || f.Offset() != 0 ||
				!strings.Contains(err.Error(), "answerCount=") || !strings.Contains(err.Error(), "offset=-1h") {
				t.Fatalf("offset=%v, err=%v", f.Offset(), err)
			}
			time.Sleep(f.backoff.Max)
		}
	})
}

func TestJumpIsDetectedAndNeverSetsTimeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		f.addMembers(cohortSize, 0, false)
		f.requireCorrectTime(t)
		for _, localError := range []time.Duration{-time.Minute, time.Hour, 0} {
			f.localError.Store(int64(localError))
			if f.IsSynchronized() || f.Now().Before(time.Now()) {
				t.Fatalf("localError=%v: synchronized=%t, clockError=%v", localError, f.IsSynchronized(), time.Until(f.Now()))
			}
			f.requireCorrectTime(t)
		}
	})
}

func TestSilenceCausesBoundedTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		for seat := range cohortSize {
			f.network.SetHandler(seat, func(context.Context, netip.AddrPort, []byte) []byte { f.requestCount.Add(1); return nil })
		}
		for start := time.Now(); time.Since(start) < time.Minute; {
			if err := f.Synchronize(t.Context()); !errors.Is(err, ErrUnsynchronized) {
				t.Fatalf("err=%v", err)
			}
		}
		t.Logf("requestCount=%d in one minute", f.requestCount.Load())
		if f.requestCount.Load() > 25*initialSampleSize {
			t.Error("expected at most 25 samples")
		}
		f.addMembers(cohortSize, 0, false)
		f.requireCorrectTime(t)
	})
}

func TestAuthoritiesCorrectClockInOneRoundTripDespiteOneLiar(t *testing.T) {
	for _, localError := range []time.Duration{0, -1500 * time.Millisecond, 20 * time.Second, -48 * time.Hour} {
		for _, lie := range []time.Duration{localError, -900 * time.Millisecond, 900 * time.Millisecond, -maxOffset * 2} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(localError)
				f.addMembers(cohortSize, localError, false)
				f.addAuthorities([]time.Duration{lie, 0, 0, 0})
				start := time.Now()
				err := f.Synchronize(t.Context())
				clockError, latency := time.Until(f.Now()), time.Since(start)
				if err != nil || clockError.Abs() > maxAuthorityError || latency != memnet.RoundTripTime || f.requestCount.Load() > 0 {
					t.Errorf("localError=%v, lie=%v: clockError=%v, latency=%v, err=%v", localError, lie, clockError, latency, err)
				}
			})
		}
	}
}

func TestOnlyQuorumOfAuthoritiesStepsSynchronizedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		f.addAuthorities(make([]time.Duration, 4))
		f.requireCorrectTime(t)
		time.Sleep(readingLifetime)
		for i, expected := range []time.Duration{0, 0, 4 * time.Hour} {
			f.StartReading()(record.PublicKey{byte(i)}, time.Now().Add(4*time.Hour).UnixMilli())
			f.StartReading()(f.authorities[i].Key, time.Now().Add(4*time.Hour).UnixMilli())
			if actual := f.Offset().Round(time.Second); actual != expected {
				t.Fatalf("authorityCount=%d: offset=%v, expected %v", i+1, actual, expected)
			}
		}
	})
}

func TestMembersAreFallbackWhileOnlyLyingAuthorityAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(-5 * time.Second)
		defer f.Close()
		f.addMembers(cohortSize, 0, false)
		f.addAuthorities([]time.Duration{-5 * time.Second})
		f.authorities = append(f.authorities, slices.Repeat(epoch.AuthoritySet{{Address: memnet.GetAddress(cohortSize + 1)}}, 3)...)
		start := time.Now()
		f.requireCorrectTime(t)
		if latency := time.Since(start); latency > fallbackDelay+2*memnet.RoundTripTime {
			t.Errorf("latency=%v", latency)
		}
	})
}

func TestWaitingCallersShareOneMeasurementWithinTheirOwnTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		for seat := range cohortSize {
			f.network.SetHandler(seat, func(ctx context.Context, _ netip.AddrPort, _ []byte) []byte { <-ctx.Done(); return nil })
		}
		var callers sync.WaitGroup
		for index := range 50 {
			callers.Go(func() {
				timeout := time.Duration(1+index*index) * 100 * time.Millisecond
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				start := time.Now()
				if err := f.Synchronize(ctx); !errors.Is(err, ErrUnsynchronized) || time.Since(start) > min(timeout, attemptTimeout) {
					t.Errorf("timeout=%v: latency=%v, err=%v", timeout, time.Since(start), err)
				}
			})
		}
		callers.Wait()
	})
}

func TestMeasurementOutlastsTheCallerThatStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(time.Minute)
		f.addAuthorities(make([]time.Duration, 4))
		ctx, cancel := context.WithTimeout(t.Context(), memnet.RoundTripTime/4)
		defer cancel()
		if err := f.Synchronize(ctx); !errors.Is(err, ErrUnsynchronized) {
			t.Fatalf("err=%v", err)
		}
		if time.Sleep(memnet.RoundTripTime); !f.IsSynchronized() {
			t.Error("the measurement ended with its first caller")
		}
	})
}

// A slew moves the wall clock and the monotonic clock of package time together, away from the raw clock.
func TestSlewEndsTheMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		var slew atomic.Int64
		f.config.ReadRawClock = func() time.Duration { return readMonotonicClock() - time.Duration(slew.Load()) }
		networkErrors := make([]time.Duration, 4)
		f.addAuthorities(networkErrors)
		f.requireCorrectTime(t)
		for range 50 {
			time.Sleep(time.Second)
			synctest.Wait()
			slew.Add(int64(-83 * time.Millisecond))
			for index := range networkErrors {
				networkErrors[index] = -time.Duration(slew.Load())
			}
			if err := f.Synchronize(t.Context()); err != nil || (time.Until(f.Now())-networkErrors[0]).Abs() > maxAuthorityError {
				t.Fatalf("clockError=%v, err=%v", time.Until(f.Now())-networkErrors[0], err)
			}
		}
	})
}

func TestCohortWithFastClocksRefutesFewMeasurements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		f.addAuthorities(make([]time.Duration, 4))
		refutedCount := 0
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(100 * time.Millisecond) {
			f.requireCorrectTime(t)
			if f.ObserveCertificate(time.Now().Add(time.Hour).UnixMilli()); !f.IsSynchronized() {
				refutedCount++
			}
		}
		if limit := refutationBurst + int(time.Minute/refutationInterval); refutedCount < refutationBurst || refutedCount > limit {
			t.Errorf("refutedCount=%d, expected %d to %d", refutedCount, refutationBurst, limit)
		}
	})
}

func TestFailedRecheckKeepsTheMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		f.addMembers(cohortSize, -time.Hour, false)
		f.addAuthorities(make([]time.Duration, 4))
		f.requireCorrectTime(t)
		for index := range f.authorities {
			f.network.SetHandler(cohortSize+index, func(context.Context, netip.AddrPort, []byte) []byte { return nil })
		}
		time.Sleep(recheckInterval)
		f.Recheck()
		time.Sleep(attemptTimeout)
		f.requireCorrectTime(t)
	})
}

// The liars know the error of the slow clock, and are the only members that answer.
func TestLiarsNeverConfirmSlowClock(t *testing.T) {
	const localError = -time.Minute
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(localError)
		f.addMembers(cohortSize/2, localError, false)
		for range 30 {
			if err := f.Synchronize(t.Context()); !errors.Is(err, ErrUnsynchronized) {
				t.Fatalf("err=%v, expected ErrUnsynchronized", err)
			}
		}
	})
}

func TestSlowLinkYieldsAMeasurementForRecordsButNotForLookups(t *testing.T) {
	const oneWayDelay, localError = 700 * time.Millisecond, -20 * time.Second
	for _, hasAuthorities := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(localError)
			defer f.Close()
			f.config.Client = rpc.NewClient(slowLink{&f.network, oneWayDelay}, record.NetworkID{})
			if hasAuthorities {
				f.addAuthorities([]time.Duration{localError, 0, 0, 0})
			} else {
				f.addMembers(cohortSize, 0, false)
			}
			if err := f.Coarse().Synchronize(t.Context()); err != nil || time.Until(f.Now()).Abs() > time.Millisecond {
				t.Errorf("hasAuthorities=%t: clockError=%v, err=%v", hasAuthorities, time.Until(f.Now()), err)
			}
			start := time.Now()
			if err := f.Synchronize(t.Context()); !errors.Is(err, ErrUnsynchronized) || time.Since(start) > 2*attemptTimeout+time.Second {
				t.Errorf("hasAuthorities=%t: latency=%v, err=%v, expected ErrUnsynchronized", hasAuthorities, time.Since(start), err)
			}
		})
	}
}

type slowLink struct {
	*memnet.Network
	oneWayDelay time.Duration
}

func (l slowLink) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	if err := request.Sleep(ctx, l.oneWayDelay); err != nil {
		return nil, err
	}
	response, err := l.Network.Call(ctx, to, frame)
	return response, errors.Join(err, request.Sleep(ctx, l.oneWayDelay))
}

// NTP corrects the frequency of the oscillator by 500 ppm, and the authorities are down.
func TestSeatsKeepAVerifiedTimeForHours(t *testing.T) {
	for _, driftDivisor := range []time.Duration{2_000, math.MaxInt64} {
		synctest.Test(t, func(t *testing.T) {
			f, start := newFixture(0), time.Now()
			defer f.Close()
			f.config.ReadRawClock = func() time.Duration { return time.Since(start) + time.Since(start)/driftDivisor }
			f.cohort.Members = f.cohort.Members[:7]
			f.addMembers(7, 0, false)
			f.requireCorrectTime(t)
			for ; time.Since(start) < 2*measurementLifetime; time.Sleep(2 * time.Second) {
				if _, isVerified := f.ReadVerifiedTime(); !isVerified {
					t.Fatalf("driftDivisor=%d: the measurement ended after %v", driftDivisor, time.Since(start))
				}
			}
		})
	}
}

// addDistantAuthorities adds four correct authorities, which answer later than the members.
func (f *fixture) addDistantAuthorities() {
	for index := range 4 {
		mux, key := newTimeServer(func() time.Duration { return 0 }, 0)
		f.network.SetHandler(cohortSize+index, func(ctx context.Context, from netip.AddrPort, frame []byte) []byte {
			_ = request.Sleep(ctx, 300*time.Millisecond)
			defer func() { _ = request.Sleep(ctx, 300*time.Millisecond) }()
			return mux.Serve(ctx, from, frame)
		})
		f.authorities = append(f.authorities, epoch.Authority{Key: key, Address: memnet.GetAddress(cohortSize + index)})
	}
}

func TestDistantAuthoritiesOverruleMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.addMembers(cohortSize, 2*time.Minute, false)
		f.addDistantAuthorities()
		_ = f.Synchronize(t.Context()) // A first measurement does not wait for the authorities.
		time.Sleep(time.Second)
		f.requireCorrectTime(t)
		f.localError.Store(int64(2 * time.Minute))
		f.requireCorrectTime(t)
	})
}

// Members answer with Now before they have measured again, and would confirm a common error to each other.
func TestStepToTheTrueTimeDoesNotMoveTheCorrectedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(-2 * time.Minute)
		f.addAuthorities(make([]time.Duration, 4))
		f.requireCorrectTime(t)
		if f.localError.Store(0); f.IsSynchronized() || time.Until(f.Now()).Abs() > time.Millisecond {
			t.Errorf("synchronized=%t, clockError=%v", f.IsSynchronized(), time.Until(f.Now()))
		}
	})
}

func TestAnotherCohortIsAskedAfterAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(time.Minute)
		f.addMembers(cohortSize, 0, false)
		lost := &epoch.Cohort{Descriptor: epoch.Descriptor{Members: []epoch.Member{{Address: memnet.GetAddress(2 * cohortSize)}}}}
		f.config.DrawCohort = f.config.ResolveCohort
		f.config.ResolveCohort = func(context.Context) (*epoch.Cohort, error) { return lost, nil }
		if err := f.Synchronize(t.Context()); !errors.Is(err, ErrUnsynchronized) {
			t.Fatalf("err=%v, expected ErrUnsynchronized", err)
		}
		f.requireCorrectTime(t)
	})
}

func TestFalseClaimDoesNotLetMembersSetTheClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		f.addMembers(cohortSize, -time.Hour, false)
		f.addAuthorities(make([]time.Duration, 4))
		f.requireCorrectTime(t)
		synctest.Wait()
		f.authorities = nil
		f.Coarse().ObserveClaim(time.Now().Add(time.Hour).UnixMilli())
		time.Sleep(attemptTimeout)
		f.requireCorrectTime(t)
	})
}

func TestMembersThatContradictAMeasurementDoNotSynchronizeLookups(t *testing.T) {
	const memberError = 25 * time.Second
	for _, observe := range []func(*Clock, int64){(*Clock).ObserveCertificate, (*Clock).ObserveClaim} {
		for _, doAuthoritiesReturn := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(0)
				defer f.Close()
				f.addUnmeasuredMembers(cohortSize, memberError)
				f.addAuthorities(make([]time.Duration, 4))
				f.requireCorrectTime(t)
				synctest.Wait()
				authorities := f.authorities
				f.authorities = nil
				observe(f.Clock, time.Now().Add(memberError).UnixMilli())
				time.Sleep(attemptTimeout)
				for range 5 {
					if err := f.Synchronize(t.Context()); !errors.Is(err, ErrUnsynchronized) {
						t.Fatalf("clockError=%v, err=%v, expected ErrUnsynchronized", time.Until(f.Now()), err)
					}
				}
				if now, isVerified := f.ReadVerifiedTime(); !isVerified || (time.Until(now)-memberError).Abs() > time.Millisecond {
					t.Errorf("isVerified=%t, clockError=%v, expected the members' time for seats", isVerified, time.Until(now))
				}
				if doAuthoritiesReturn {
					f.authorities = authorities
				} else {
					f.memberCount = 0
					f.addMembers(cohortSize, 0, false)
				}
				f.requireCorrectTime(t)
			})
		}
	}
}

func TestLookupOnlyClockDiscardsADisputedMeasurement(t *testing.T) {
	const memberError = 25 * time.Second
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.config.IsLookupOnly = true
		f.addUnmeasuredMembers(cohortSize, memberError)
		f.addAuthorities(make([]time.Duration, 4))
		f.requireCorrectTime(t)
		synctest.Wait()
		authorities := f.authorities
		f.authorities = nil
		f.ObserveCertificate(time.Now().Add(memberError).UnixMilli())
		if err := f.Synchronize(t.Context()); !errors.Is(err, ErrUnsynchronized) || f.Offset() != 0 {
			t.Fatalf("offset=%v, err=%v, expected 0 and ErrUnsynchronized", f.Offset(), err)
		}
		f.authorities = authorities
		f.requireCorrectTime(t)
	})
}
