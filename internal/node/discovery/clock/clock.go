// Package clock checks a peer's clock against the signed timestamps of a cohort,
// and corrects it if it is wrong.
//
// A slow clock would accept stale certificates and expired leases, so a peer
// synchronizes before it judges either. Timestamps are bound to a nonce and
// cannot be replayed. A correct clock is confirmed by a small random sample of
// seats, in one round trip. Changing the clock takes a majority of the whole
// cohort, which liars never have.
package clock

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// measurementLifetime keeps the drift of a 50 ppm oscillator below 200 ms.
	measurementLifetime = time.Hour
	// jumpThreshold is the divergence between wall and monotonic time that shows
	// that the wall clock was set or that the machine was suspended.
	jumpThreshold = 250 * time.Millisecond
	// The delay after a failed measurement doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 4 * time.Second
)

// ErrUnsynchronized reports that too few members agreed on the time. A retry may succeed.
var ErrUnsynchronized = errors.New("clock is not synchronized")

// Config configures a Clock.
type Config struct {
	Network record.NetworkID
	Client  *rpc.Client
	// Now reads the local wall clock.
	Now    func() time.Time
	Logger *slog.Logger
}

// Clock is a corrected wall clock. It is safe for concurrent use.
type Clock struct {
	config Config
	latest atomic.Pointer[measurement]

	semaphore  chan struct{} // held during a measurement; guards the fields below
	retryDelay time.Duration
	retryAt    time.Time
	lastError  error
}

type measurement struct {
	offset    time.Duration
	wall      time.Time // local wall time, without a monotonic reading
	monotonic time.Time
}

// New returns a clock that follows config.Now until it is synchronized.
func New(config Config) *Clock {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Clock{config: config, semaphore: make(chan struct{}, 1)}
}

// Now returns the corrected time. After the first synchronization it ignores a
// backward step of the local clock. It follows a forward step until the next
// synchronization, because a suspended machine looks the same.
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

// Offset returns network time minus local time, as last measured. It is 0 while
// the local clock is within tolerance.
func (c *Clock) Offset() time.Duration {
	if latest := c.latest.Load(); latest != nil {
		return latest.offset
	}
	return 0
}

// IsSynchronized reports whether a recent measurement exists and the local clock
// has not jumped since.
func (c *Clock) IsSynchronized() bool {
	latest := c.latest.Load()
	if latest == nil {
		return false
	}
	elapsed := time.Since(latest.monotonic)
	return elapsed < measurementLifetime && (c.config.Now().Sub(latest.wall)-elapsed).Abs() <= jumpThreshold
}

// Synchronize returns immediately while IsSynchronized holds. Otherwise it measures
// against cohort and applies the result, or returns ErrUnsynchronized.
func (c *Clock) Synchronize(ctx context.Context, cohort *epoch.Cohort) error {
	if c.IsSynchronized() {
		return nil
	}
	select {
	case c.semaphore <- struct{}{}:
		defer func() { <-c.semaphore }()
	case <-ctx.Done():
		return errors.Join(ErrUnsynchronized, ctx.Err())
	}
	if c.IsSynchronized() {
		return nil
	}

	if c.lastError != nil && hedge.Sleep(ctx, time.Until(c.retryAt)) != nil {
		return c.lastError
	}
	if c.lastError = c.applyMeasurement(ctx, cohort); c.lastError == nil {
		c.retryDelay = 0
		return nil
	}
	c.retryDelay = min(max(2*c.retryDelay, minRetryDelay), maxRetryDelay)
	c.retryAt = time.Now().Add(c.retryDelay - rand.N(c.retryDelay/2))
	return c.lastError
}

func (c *Clock) applyMeasurement(ctx context.Context, cohort *epoch.Cohort) error {
	// Both clocks are read first, so that a jump during the measurement voids it.
	next := &measurement{wall: c.config.Now().Round(0), monotonic: time.Now()}
	var err error
	if next.offset, err = c.measureOffset(ctx, cohort); err != nil {
		return err
	}
	if next.offset != c.Offset() {
		c.config.Logger.Warn("correcting the local clock", "offset", next.offset.Round(time.Millisecond))
	}
	c.latest.Store(next)
	return nil
}
