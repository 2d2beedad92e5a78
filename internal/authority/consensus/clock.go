package consensus

import (
	"sync"
	"time"
)

const (
	// maxClockStep is the largest step of the wall clock that a steadyClock follows at once.
	maxClockStep = 10 * time.Second
	// stepHoldTime is how long a larger step must last if the ledger does not confirm it. It is also
	// the pause after most authorities were suspended together, which stops their monotonic clocks.
	stepHoldTime = 2 * time.Minute
)

// steadyClock is the wall clock without its brief steps. The ledger's time never decreases, so a
// single block from the future would suspend the directory until that time. It is safe for concurrent use.
type steadyClock struct {
	mutex sync.Mutex
	// origin is the accepted wall time at a monotonic reading of zero.
	origin time.Time
	// acceptedAt is the monotonic reading at which the wall clock was last accepted.
	acceptedAt time.Duration
}

// filterReading returns wallTime, unless it has stepped away from both the monotonic clock and ledgerTime.
func (c *steadyClock) filterReading(wallTime time.Time, monotonicTime time.Duration, ledgerTime time.Time) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	expected := c.origin.Add(monotonicTime)
	isStep := wallTime.Sub(expected).Abs() > maxClockStep && wallTime.Sub(ledgerTime).Abs() > maxClockStep
	if isStep && monotonicTime-c.acceptedAt < stepHoldTime {
		return expected
	}
	c.origin = wallTime.Add(-monotonicTime)
	c.acceptedAt = monotonicTime
	return wallTime
}

// Now returns the authority's time. It may be called within ViewLedger.
func (e *Engine) Now() time.Time {
	now := time.Now()
	return e.clock.filterReading(now.Round(0), now.Sub(e.startedAt), time.UnixMilli(e.ledgerTime.Load()))
}
