package clock

import (
	"cmp"
	"context"
	"errors"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/memnet"
)

// prefetchingRelay sends each new request to all seatCount members at once, and withholds the responses for delay.
// It answers a repetition of that request from those responses.
type prefetchingRelay struct {
	*memnet.Network
	seatCount int
	delay     time.Duration
	// prefetches maps a request frame to its *prefetch.
	prefetches sync.Map
}

type prefetch struct {
	responses sync.Map
	done      chan struct{}
}

func (r *prefetchingRelay) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	value, isRepeated := r.prefetches.LoadOrStore(string(frame), &prefetch{done: make(chan struct{})})
	p := value.(*prefetch)
	if !isRepeated {
		var calls sync.WaitGroup
		for seat := range r.seatCount {
			calls.Go(func() {
				response, _ := r.Network.Call(ctx, memnet.GetAddress(seat), frame)
				p.responses.Store(memnet.GetAddress(seat), response)
			})
		}
		calls.Wait()
		_ = request.Sleep(ctx, r.delay)
		close(p.done)
	}
	<-p.done
	response, _ := p.responses.Load(to)
	return response.([]byte), nil
}

func TestRelayCannotAnswerLaterCallsWithEarlierTimestamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seatCount = 37
		f := newFixture(0)
		defer f.Close()
		f.cohort.Members = f.cohort.Members[:seatCount]
		f.addMembers(seatCount, 0, false)
		f.config.Client = rpc.NewClient(&prefetchingRelay{Network: &f.network, seatCount: seatCount, delay: 1400 * time.Millisecond}, record.NetworkID{})
		f.localError.Store(int64(-5 * time.Second))
		if err := f.Synchronize(t.Context()); err == nil && time.Until(f.ReadLookupTime()) < -allowance {
			t.Errorf("the clock is synchronized with lookupError=%v", time.Until(f.ReadLookupTime()))
		}
	})
}

// httpsLink is a slowLink that opens a connection for each call, and reports that as package http does.
type httpsLink struct {
	slowLink
	// isReconnecting delays the response by a second connection, after the first has carried the request.
	isReconnecting bool
}

func (l httpsLink) connect(ctx context.Context) error {
	trace := cmp.Or(httptrace.ContextClientTrace(ctx), &httptrace.ClientTrace{GetConn: func(string) {}, GotConn: func(httptrace.GotConnInfo) {}})
	trace.GetConn("")
	if err := request.Sleep(ctx, 4*l.oneWayDelay); err != nil {
		return err
	}
	trace.GotConn(httptrace.GotConnInfo{})
	return nil
}

func (l httpsLink) Call(ctx context.Context, to netip.AddrPort, frame []byte) ([]byte, error) {
	if err := l.connect(ctx); err != nil {
		return nil, err
	}
	response, err := l.slowLink.Call(ctx, to, frame)
	if l.isReconnecting {
		err = errors.Join(err, l.connect(ctx))
	}
	return response, err
}

func TestRoundTripExcludesOnlyTheFirstHandshakeWithARelay(t *testing.T) {
	for _, isReconnecting := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(commonError)
			defer f.Close()
			f.addAuthorities(make([]time.Duration, 4))
			f.config.Client = rpc.NewClient(httpsLink{slowLink{&f.network, 450 * time.Millisecond}, isReconnecting}, record.NetworkID{})
			if isReconnecting {
				f.requireRefusal(t)
			} else {
				f.requireCorrectTime(t)
			}
		})
	}
}

// The members measured an hour ago with authorities that were 500 ms away, and the new node is as far from the members.
func TestDistantMembersCorrectAClockAtTheEndOfAnOutage(t *testing.T) {
	const oneWayDelay = 250 * time.Millisecond
	const errorBound = authorityClockError + oneWayDelay + measurementLifetime/driftDivisor
	for _, memberError := range []time.Duration{0, -errorBound} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(commonError)
			defer f.Close()
			f.cohort.Members = f.cohort.Members[:7]
			f.addMembersWithBound(7, memberError, errorBound, false)
			f.config.Client = rpc.NewClient(slowLink{&f.network, oneWayDelay}, record.NetworkID{})
			f.requireSafeLookupTime(t, jumpThreshold)
			if lead := f.ReadLookupTime().Sub(f.Now()); lead < errorBound+oneWayDelay-maxErrorBound {
				t.Errorf("lead=%v does not cover errorBound=%v", lead, errorBound+oneWayDelay)
			}
		})
	}
}

// The members are as wrong as their error bound allows, and the system clock is within maxMemberError of them.
func TestClockNearTheMembersIsCorrectedUnlessTheirErrorBoundsConfirmIt(t *testing.T) {
	const errorBound = 600 * time.Millisecond
	for _, test := range []struct{ localError, memberError, expectedError time.Duration }{
		{-1100 * time.Millisecond, -errorBound, -errorBound}, {1100 * time.Millisecond, errorBound, errorBound},
		{-900 * time.Millisecond, -errorBound, -900 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(test.localError)
			defer f.Close()
			f.cohort.Members = f.cohort.Members[:7]
			f.addMembersWithBound(7, test.memberError, errorBound, false)
			f.requireSeatTime(t, test.expectedError, time.Millisecond)
		})
	}
}

// Members cannot move a measurement that is in force, so a correction would leave seats without one at its end.
func TestRenewalKeepsAClockThatTheErrorBoundsNoLongerConfirm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(0)
		defer f.Close()
		f.cohort.Members = f.cohort.Members[:7]
		f.addMembers(7, 0, false)
		f.requireCorrectTime(t)
		f.memberCount = 0
		f.addMembersWithBound(7, -500*time.Millisecond, 600*time.Millisecond, false)
		time.Sleep(renewalAge)
		f.ReadVerifiedTime()
		time.Sleep(measurementLifetime - renewalAge)
		if !f.IsSynchronized() {
			t.Error("the measurement was not renewed")
		}
	})
}
