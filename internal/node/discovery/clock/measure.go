package clock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/request"
)

const (
	// fallbackDelay exceeds the round trip to most authorities.
	fallbackDelay = 350 * time.Millisecond
	// attemptTimeout covers the download of a header and a descriptor, and the query of a cohort.
	attemptTimeout = 5 * time.Second
	// disputeInterval is the delay between measurements while the members' system clocks contradict the local time.
	disputeInterval = 10 * time.Second
)

var errClosed = fmt.Errorf("%w: the peer is closed", ErrUnsynchronized)

// attempt is one try to measure the offset, shared by all callers that wait for it.
type attempt struct {
	// startsAt is the end of the backoff after the previous attempt.
	startsAt time.Time
	cancel   context.CancelFunc
	done     chan struct{}
	// callAuthority is that of StartMeasurement, or nil.
	callAuthority TimestampCall
}

// measurer runs at most one attempt at a time. Clock.mutex guards its fields.
type measurer struct {
	running *attempt
	// measured is closed and replaced at each measurement.
	measured  chan struct{}
	backoff   request.Backoff
	retryAt   time.Time
	lastError error
	// disputeTimer starts the next attempt after disputeInterval. It can be nil.
	disputeTimer *time.Timer
	isClosed     bool
	tasks        sync.WaitGroup
}

// Synchronize returns immediately while IsSynchronized holds. Otherwise it waits for a measurement, which
// normally takes one round trip. It returns ErrUnsynchronized if ctx ends first, or if an attempt fails
// that began after the call.
func (c *Clock) Synchronize(ctx context.Context) error {
	return c.waitForMeasurement(ctx, c.IsSynchronized)
}

// WaitForVerifiedTime is Synchronize for callers of ReadVerifiedTime: a disputed measurement suffices.
func (c *Clock) WaitForVerifiedTime(ctx context.Context) error {
	return c.waitForMeasurement(ctx, func() bool { return c.latest.Load().isPrecise(c.readInstant()) })
}

func (c *Clock) waitForMeasurement(ctx context.Context, isSynchronized func() bool) error {
	if isSynchronized() {
		return nil
	}
	for calledAt := time.Now(); ; {
		shared := c.joinAttempt()
		if shared == nil {
			return errClosed
		}
		if c.waitForAttempt(ctx, shared, isSynchronized) {
			return nil
		}
		if ctx.Err() != nil || !shared.startsAt.Before(calledAt) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return cmp.Or(c.lastError, errors.Join(ErrUnsynchronized, ctx.Err()))
		}
	}
}

// waitForAttempt reports whether isSynchronized holds by the end of shared or of ctx. An attempt can outlast its first measurement.
func (c *Clock) waitForAttempt(ctx context.Context, shared *attempt, isSynchronized func() bool) bool {
	for {
		c.mutex.Lock()
		measured := c.measured
		c.mutex.Unlock()
		if isSynchronized() {
			return true
		}
		select {
		case <-measured:
		case <-shared.done:
			return isSynchronized()
		case <-ctx.Done():
			return isSynchronized()
		}
	}
}

// Close ends the attempt in progress and prevents further ones.
func (c *Clock) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.cancelAttempt()
	c.mutex.Unlock()
	c.tasks.Wait()
}

// cancelAttempt requires c.mutex.
func (c *Clock) cancelAttempt() {
	if c.running != nil {
		c.running.cancel()
	}
}

// joinAttempt returns the attempt in progress, and starts one if there is none. After Close it returns nil.
func (c *Clock) joinAttempt() *attempt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	if c.running == nil {
		c.startAttempt(nil)
	}
	return c.running
}

// StartMeasurement starts a measurement that asks the authorities through callAuthority, and returns a channel that is
// closed at its end. It returns nil if the clock has been measured, is being measured, or is closed.
func (c *Clock) StartMeasurement(callAuthority TimestampCall) (done <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.running != nil || c.latest.Load() != nil {
		return nil
	}
	c.startAttempt(callAuthority)
	return c.running.done
}

// startAttempt requires c.mutex.
func (c *Clock) startAttempt(callAuthority TimestampCall) {
	ctx, cancel := context.WithCancel(context.Background())
	started := &attempt{startsAt: time.Now(), cancel: cancel, done: make(chan struct{}), callAuthority: callAuthority}
	if c.lastError != nil && c.retryAt.After(started.startsAt) {
		started.startsAt = c.retryAt
	}
	c.running = started
	c.tasks.Go(func() { c.runAttempt(ctx, started) })
}

func (c *Clock) runAttempt(ctx context.Context, a *attempt) {
	defer close(a.done)
	defer a.cancel()
	err := errClosed
	if request.Sleep(ctx, time.Until(a.startsAt)) == nil {
		err = c.measureOffset(ctx, a.callAuthority)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running = nil
	if c.needsRenewal() {
		c.lastError, c.retryAt = err, time.Now().Add(c.backoff.NextDelay())
	}
	if c.disputeTimer != nil {
		c.disputeTimer.Stop()
	}
	// NTP can correct the members at any time, and no other event shows seats and records that their time is then ahead.
	if latest := c.latest.Load(); latest != nil && latest.isDisputed && latest.isFromSystemClocks {
		c.disputeTimer = time.AfterFunc(disputeInterval, func() { c.joinAttempt() })
	}
}

// measureOffset asks the authorities, and also a cohort once they have failed or fallbackDelay has passed.
// A precise measurement by the authorities cancels ctx. The result describes the failure of both sources.
func (c *Clock) measureOffset(ctx context.Context, callAuthority TimestampCall) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var authorityErr, memberErr error
	authoritiesDone := make(chan struct{})
	go func() {
		defer close(authoritiesDone)
		authorityErr = c.queryAuthorities(ctx, callAuthority)
	}()
	select {
	case <-authoritiesDone:
	case <-time.After(fallbackDelay):
	}
	if ctx.Err() == nil && c.needsRenewal() {
		memberErr = c.queryMembers(ctx, authoritiesDone)
	}
	<-authoritiesDone
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyProposal(c.readInstant())
	return fmt.Errorf("%w: authorities: %v; members: %v", ErrUnsynchronized, authorityErr, cmp.Or(memberErr, ctx.Err())) //nolint:errorlint // remote errors must not classify this one
}

// applyMeasurement requires c.mutex.
func (c *Clock) applyMeasurement(next *measurement) {
	if next.isDisputed && c.config.IsLookupOnly {
		return
	}
	if (next.offset - c.getOffset()).Abs() > reportThreshold {
		c.config.Logger.Warn("correcting the local clock", "offset", next.offset.Round(time.Millisecond))
	}
	c.latest.Store(next)
	close(c.measured)
	c.measured = make(chan struct{})
	if next.isCoarse || next.isDisputed {
		return // A faster reply, or one of the authorities, can follow.
	}
	c.baseline = next
	if !next.isFromMinority {
		c.anchor = next
	}
	c.lastError = nil
	c.backoff.Reset()
	if !next.isFromMembers { // A slow reply of the authorities overrules the members.
		c.cancelAttempt()
	}
}
