// Package clock corrects a peer's clock from signed timestamps.
//
// A slow clock would accept stale certificates and expired leases, so a peer synchronizes before it
// judges either. Each timestamp is bound to a nonce, and so proves an interval for the local clock's
// offset, as wide as the round trip. The authorities are the source: a serving peer reads them in its
// check-in replies, and a seeker asks them all at once. While they are unreachable, the members of a
// cohort, whose clocks they corrected earlier, take their place.
package clock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// measurementLifetime keeps the drift of a 50 ppm oscillator below 200 ms.
	measurementLifetime = time.Hour
	// jumpThreshold is the divergence between wall and monotonic time that shows
	// that the wall clock was set or that the machine was suspended.
	jumpThreshold = 250 * time.Millisecond
	// reportThreshold is the offset up to which the local clock counts as correct.
	reportThreshold = 500 * time.Millisecond
	// fallbackDelay exceeds the round trip to most authorities.
	fallbackDelay = 350 * time.Millisecond
)

// ErrUnsynchronized reports that too few authorities and members agreed on the time. A retry may succeed.
var ErrUnsynchronized = errors.New("clock is not synchronized")

// Config configures a Clock. All fields but Logger are required.
type Config struct {
	Network record.NetworkID
	Client  *rpc.Client
	// Now reads the local wall clock.
	Now func() time.Time
	// GetAuthorities returns the latest known authorities without blocking.
	GetAuthorities func() epoch.AuthoritySet
	// ResolveCohort returns any cohort of the latest header. It must not call Synchronize.
	ResolveCohort func(context.Context) (*epoch.Cohort, error)
	Logger        *slog.Logger
}

// Clock is a corrected wall clock. It is safe for concurrent use.
type Clock struct {
	config Config
	latest atomic.Pointer[measurement]

	// mutex orders the writes of latest, and guards authorityReadings.
	mutex             sync.Mutex
	authorityReadings map[record.PublicKey]reading

	// measuring is held during Synchronize, and guards the fields below.
	measuring *semaphore.Weighted
	backoff   request.Backoff
	retryAt   time.Time
	lastError error
}

// instant is a simultaneous reading of both local clocks.
type instant struct {
	wall      time.Time // without a monotonic reading
	monotonic time.Time
}

// measurement is network time minus local wall time.
type measurement struct {
	instant
	offset time.Duration
}

// New returns a clock that follows config.Now until it is synchronized.
func New(config Config) *Clock {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Clock{
		config:            config,
		authorityReadings: map[record.PublicKey]reading{},
		measuring:         semaphore.NewWeighted(1),
		backoff:           request.Backoff{Initial: 250 * time.Millisecond, Max: 4 * time.Second},
	}
}

// Now returns the corrected time. While IsSynchronized holds, its error is at most epoch.ClockAllowance.
// It then ignores a backward step of the local clock. It follows a forward step until the next
// measurement, because a suspended machine looks the same.
func (c *Clock) Now() time.Time {
	latest := c.latest.Load()
	if latest == nil {
		return c.config.Now()
	}
	expected := latest.wall.Add(time.Since(latest.monotonic))
	local := c.config.Now()
	if expected.Sub(local) > jumpThreshold {
		local = expected
	}
	return local.Add(latest.offset)
}

// Offset returns network time minus local time as last measured, or 0 if that is at most half a second.
func (c *Clock) Offset() time.Duration {
	if offset := c.getOffset(); offset.Abs() > reportThreshold {
		return offset
	}
	return 0
}

func (c *Clock) getOffset() time.Duration {
	if latest := c.latest.Load(); latest != nil {
		return latest.offset
	}
	return 0
}

// IsSynchronized reports whether a recent measurement exists and the local clock has not jumped since.
func (c *Clock) IsSynchronized() bool {
	latest := c.latest.Load()
	return latest != nil && c.isCurrent(latest.instant, measurementLifetime)
}

func (c *Clock) readInstant() instant { return instant{c.config.Now().Round(0), time.Now()} }

// isCurrent reports whether start is less than lifetime ago, and the local clock has not jumped since.
func (c *Clock) isCurrent(start instant, lifetime time.Duration) bool {
	elapsed := time.Since(start.monotonic)
	return elapsed < lifetime && (c.config.Now().Sub(start.wall)-elapsed).Abs() <= jumpThreshold
}

// Synchronize returns immediately while IsSynchronized holds. Otherwise it measures the offset, which
// normally takes one round trip, or returns ErrUnsynchronized.
func (c *Clock) Synchronize(ctx context.Context) error {
	if c.IsSynchronized() {
		return nil
	}
	if err := c.measuring.Acquire(ctx, 1); err != nil {
		return errors.Join(ErrUnsynchronized, err)
	}
	defer c.measuring.Release(1)
	if !c.IsSynchronized() && c.lastError != nil && request.Sleep(ctx, time.Until(c.retryAt)) != nil {
		return c.lastError
	}
	if c.IsSynchronized() {
		return nil
	}
	c.lastError = c.measureOffset(ctx)
	if c.lastError == nil {
		c.backoff.Reset()
		return nil
	}
	c.retryAt = time.Now().Add(c.backoff.NextDelay())
	return c.lastError
}

// measureOffset asks the authorities, and also a cohort once they have failed or fallbackDelay has passed.
func (c *Clock) measureOffset(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var authorityErr, memberErr error
	authoritiesDone := make(chan struct{})
	go func() {
		defer close(authoritiesDone)
		authorityErr = c.queryAuthorities(ctx)
		if authorityErr == nil {
			cancel()
		}
	}()
	select {
	case <-authoritiesDone:
	case <-time.After(fallbackDelay):
	}
	if ctx.Err() == nil {
		memberErr = c.queryMembers(ctx)
	}
	if memberErr == nil {
		cancel()
	}
	<-authoritiesDone
	if c.IsSynchronized() {
		return nil
	}
	return fmt.Errorf("%w: authorities: %v; members: %v", ErrUnsynchronized, authorityErr, cmp.Or(memberErr, ctx.Err())) //nolint:errorlint // remote errors must not classify this one
}

// applyMeasurement requires c.mutex.
func (c *Clock) applyMeasurement(next *measurement) {
	if (next.offset - c.getOffset()).Abs() > reportThreshold {
		c.config.Logger.Warn("correcting the local clock", "offset", next.offset.Round(time.Millisecond))
	}
	c.latest.Store(next)
}
