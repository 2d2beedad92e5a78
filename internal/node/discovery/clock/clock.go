// Package clock corrects a peer's clock from signed timestamps.
//
// A slow clock would accept stale certificates and expired leases, so a peer synchronizes before it
// judges either. Each timestamp is bound to a nonce, and so proves an interval for the local clock's
// offset, as wide as the round trip. The authorities are the source: a serving peer reads them in its
// check-in replies, and a seeker asks them all at once. While they are unreachable, the members of a
// cohort, whose clocks they corrected earlier, take their place. Members state whether their time derives
// from the authorities. If it does not, it can confirm a clock for lookups, but not correct it.
package clock

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	allowance = epoch.ClockAllowance * time.Millisecond
	// driftDivisor converts an elapsed time to the drift of a 50 ppm oscillator.
	driftDivisor = 20_000
	// measurementLifetime keeps the drift of a 50 ppm oscillator below 200 ms.
	measurementLifetime = time.Hour
	// jumpThreshold is the divergence between wall and monotonic time that shows
	// that the wall clock was set or slewed, or that the machine was suspended.
	jumpThreshold = 250 * time.Millisecond
	// From renewalAge or a divergence of renewalJump on, seats have a measurement replaced in the background.
	renewalAge  = measurementLifetime - 5*time.Minute
	renewalJump = jumpThreshold / 2
	// reportThreshold is the offset up to which the local clock counts as correct.
	reportThreshold = 500 * time.Millisecond
)

// ErrUnsynchronized reports that too few authorities and members agreed on the time. A retry may succeed.
var ErrUnsynchronized = errors.New("clock is not synchronized")

// Config configures a Clock. All fields but ReadRawClock, DrawCohort, MemberKey, Logger and IsLookupOnly are required.
type Config struct {
	Network record.NetworkID
	Client  *rpc.Client
	// Now reads the local wall clock.
	Now func() time.Time
	// ReadRawClock reads a monotonic clock that is never slewed. It defaults to that of package time.
	ReadRawClock func() time.Duration
	// GetAuthorities returns the latest known authorities without blocking.
	GetAuthorities func() epoch.AuthoritySet
	// ResolveCohort returns any cohort of the latest header. It must not call Synchronize.
	ResolveCohort func(context.Context) (*epoch.Cohort, error)
	// DrawCohort replaces ResolveCohort after a failure. It can return every cohort, since some may have lost their members.
	DrawCohort func(context.Context) (*epoch.Cohort, error)
	// MemberKey is the identity of a peer that can hold seats. It reads its own seat's time locally, because not every NAT hairpins.
	MemberKey *record.PublicKey
	Logger    *slog.Logger
	// IsLookupOnly is set for a peer without seats and records, which discards a disputed measurement.
	IsLookupOnly bool
}

// Clock is a corrected wall clock. It is safe for concurrent use.
type Clock struct {
	config Config
	latest atomic.Pointer[measurement]

	refutationLimiter, recheckLimiter, claimLimiter *rate.Limiter

	// mutex orders the writes of latest, and guards the fields below.
	mutex             sync.Mutex
	authorityReadings map[record.PublicKey]reading
	// baseline is the latest precise measurement that is not disputed.
	baseline *measurement
	// anchor is the latest baseline that rests on more than f+1 authorities. They cannot add up small corrections against it.
	anchor *measurement
	// proposal is a correction on which f+1 authorities agree, but fewer than 2f+1.
	proposal *measurement
	measurer
}

// instant is a simultaneous reading of the local clocks.
type instant struct {
	wall      time.Time // without a monotonic reading
	monotonic time.Time
	raw       time.Duration
}

// measurement is network time minus local wall time.
type measurement struct {
	instant
	offset time.Duration
	// errorBound is the largest distance from the true time at instant, or 0 if the time does not derive from the authorities.
	errorBound time.Duration
	// lookupLead is what ReadLookupTime adds to the corrected time.
	lookupLead time.Duration
	// isCoarse is set if the offset is known only within maxCoarseError.
	isCoarse      bool
	isFromMembers bool
	// isFromSystemClocks is set if only members without error bounds support it, and no earlier time of the authorities.
	isFromSystemClocks bool
	// isFromMinority is set if fewer than 2f+1 authorities agree with it.
	isFromMinority bool
	// isRefuted follows a verified certificate from the future, and isSuspect a mere claim.
	isRefuted, isSuspect bool
	// isDisputed is set if the sources contradict each other or the local clock, and nothing shows which is wrong.
	// Seats and records need the time of their cohort in either case, but lookups cannot judge leases by it.
	isDisputed bool
}

// confirmsLocalTime reports whether m is within allowance of the system clock or of earlier, which can be nil.
func (m *measurement) confirmsLocalTime(earlier *measurement) bool {
	return m.offset.Abs() <= allowance || (m.offset-earlier.extrapolateOffset(m.instant)).Abs() <= allowance
}

// isInForce is false for a nil measurement.
func (m *measurement) isInForce(now instant) bool {
	return m != nil && !m.isRefuted && m.isCurrent(now, measurementLifetime, jumpThreshold)
}

func (m *measurement) isPrecise(now instant) bool { return m.isInForce(now) && !m.isCoarse }

// needsRenewal reports whether m is not precise, is suspect, or will soon end.
func (m *measurement) needsRenewal(now instant) bool {
	return !m.isPrecise(now) || m.isSuspect || !m.isCurrent(now, renewalAge, renewalJump)
}

// extrapolateOffset returns the offset to add to now.wall, which is 0 for a nil measurement. It deducts what a slew or
// a step has since corrected, and compensates a backward step. Any other forward step can be a suspension.
func (m *measurement) extrapolateOffset(now instant) time.Duration {
	if m == nil {
		return 0
	}
	elapsed := now.monotonic.Sub(m.monotonic)
	slew, step := elapsed-(now.raw-m.raw), now.wall.Sub(m.wall)-elapsed
	offset := m.offset - newInterval(0, m.offset).clampOffset(slew)
	if step < -jumpThreshold || step > jumpThreshold && (step-offset).Abs() < min(step, allowance) {
		return offset - step
	}
	return offset
}

// extrapolateErrorBound returns errorBound at now, or 0 if m is not in force or the result would exceed allowance.
func (m *measurement) extrapolateErrorBound(now instant) time.Duration {
	if !m.isInForce(now) || m.errorBound == 0 {
		return 0
	}
	elapsed := now.raw - m.raw
	divergence := now.wall.Sub(m.wall) + m.extrapolateOffset(now) - m.offset - elapsed
	if bound := m.errorBound + max(elapsed/driftDivisor, divergence.Abs()); bound <= allowance {
		return bound
	}
	return 0
}

var processStartedAt = time.Now()

func readMonotonicClock() time.Duration { return time.Since(processStartedAt) }

// New returns a clock that follows config.Now until it is synchronized. The caller must call Close.
func New(config Config) *Clock {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ReadRawClock == nil {
		config.ReadRawClock = readMonotonicClock
	}
	return &Clock{
		config:            config,
		refutationLimiter: rate.NewLimiter(rate.Every(refutationInterval), refutationBurst),
		recheckLimiter:    rate.NewLimiter(rate.Every(recheckInterval), 1),
		claimLimiter:      rate.NewLimiter(rate.Every(recheckInterval), 1),
		authorityReadings: map[record.PublicKey]reading{},
		measurer:          measurer{measured: make(chan struct{}), backoff: request.Backoff{Initial: 250 * time.Millisecond, Max: 4 * time.Second}},
	}
}

// Now returns the corrected time. While IsSynchronized holds, its error is at most epoch.ClockAllowance.
// It ignores a backward step of the local clock, and a step or slew that cancels the offset. It follows any other
// forward step until the next measurement, because a suspended machine looks the same.
func (c *Clock) Now() time.Time { return c.readCorrectedTime(c.latest.Load()) }

// ReadLookupTime returns the time by which lookups judge leases and freshness. While IsSynchronized holds, the true
// time is at most epoch.ClockAllowance later. It is ahead of Now if the members could not bound the true time as tightly.
func (c *Clock) ReadLookupTime() time.Time {
	latest := c.latest.Load()
	if latest == nil {
		return c.config.Now()
	}
	return c.readCorrectedTime(latest).Add(latest.lookupLead)
}

func (c *Clock) readCorrectedTime(latest *measurement) time.Time {
	if latest == nil {
		return c.config.Now()
	}
	now := instant{wall: c.config.Now().Round(0), monotonic: time.Now()}
	if latest.offset != 0 { // The raw clock costs a system call, and only shows how much of an offset is left.
		now.raw = c.config.ReadRawClock()
	}
	return now.wall.Add(latest.extrapolateOffset(now))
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

// IsSynchronized reports whether a recent measurement exists, the local clock has not jumped or been slewed
// since, no certificate has refuted it, and it is not disputed.
func (c *Clock) IsSynchronized() bool {
	latest := c.latest.Load()
	return latest.isPrecise(c.readInstant()) && !latest.isDisputed
}

// IsDisputed reports whether Now returns a time that only seats and records may use.
func (c *Clock) IsDisputed() bool {
	latest := c.latest.Load()
	return latest != nil && latest.isDisputed
}

func (c *Clock) needsRenewal() bool {
	latest := c.latest.Load()
	return latest.needsRenewal(c.readInstant()) || latest.isDisputed
}

// ReadVerifiedTime returns the corrected time and true if a precise measurement, even a disputed one, covers that very reading.
// It starts a measurement, for which it does not wait, if there is none or the latest will soon end.
func (c *Clock) ReadVerifiedTime() (_ time.Time, isVerified bool) {
	latest, now := c.latest.Load(), c.readInstant()
	if latest.needsRenewal(now) {
		c.joinAttempt()
	}
	if !latest.isPrecise(now) {
		return time.Time{}, false
	}
	return now.wall.Add(latest.extrapolateOffset(now)), true
}

// ReadBoundedTime returns the corrected time and its largest error, which is 0 unless the time derives from the authorities.
// In place of a time that derives from the members' system clocks, it returns its own system clock. Members that
// repeated each other's time would keep a common error after NTP has corrected all of them.
func (c *Clock) ReadBoundedTime() (_ time.Time, errorBound time.Duration) {
	latest, now := c.latest.Load(), c.readInstant()
	if latest != nil && latest.isFromSystemClocks {
		return now.wall, 0
	}
	if latest != nil && !latest.isDisputed {
		errorBound = latest.extrapolateErrorBound(now)
	}
	return now.wall.Add(latest.extrapolateOffset(now)), errorBound
}

func (c *Clock) readInstant() instant {
	return instant{c.config.Now().Round(0), time.Now(), c.config.ReadRawClock()}
}

// isCurrent reports whether i is less than lifetime before now, and the wall clock has since diverged by at most maxJump.
func (i instant) isCurrent(now instant, lifetime, maxJump time.Duration) bool {
	elapsed, wallElapsed := now.monotonic.Sub(i.monotonic), now.wall.Sub(i.wall)
	return elapsed < lifetime && max((wallElapsed-elapsed).Abs(), (wallElapsed-(now.raw-i.raw)).Abs()) <= maxJump
}
