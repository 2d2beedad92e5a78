package seat

import "example.com/cohortnet/internal/format/epoch"

// clock holds the time of the current input, and the earliest time at which any part needs an Advance.
type clock struct {
	cohort        *membership
	now, deadline int64
}

// getCurrentSlot returns the start of the slot that contains now, or of the first one.
func (c *clock) getCurrentSlot() int64 {
	return max(c.cohort.roundDownToSlot(c.now), c.cohort.startsAt)
}

// wakeAt makes the driver call Advance by the time at.
func (c *clock) wakeAt(at int64) { c.deadline = min(c.deadline, at) }

// awaitTime reports whether the time at has come, and otherwise schedules an Advance for it.
func (c *clock) awaitTime(at int64) bool {
	if c.now < at {
		c.wakeAt(at)
	}
	return c.now >= at
}

// timer delays a repeated action. The zero value has expired.
type timer struct{ startedAt, expiresAt int64 }

func (t *timer) reset() { *t = timer{} }

func (c *clock) startTimer(t *timer, delay int64) {
	*t = timer{startedAt: c.now, expiresAt: c.now + delay}
	c.wakeAt(t.expiresAt)
}

// awaitTimer is awaitTime for t. A clock that is set back ends the wait.
func (c *clock) awaitTimer(t *timer) bool {
	return c.now < t.startedAt-epoch.MaxClockDifference || c.awaitTime(t.expiresAt)
}

// computeRetryDelay returns a quarter of the time since startedAt, within the given limits.
func (c *clock) computeRetryDelay(startedAt, minDelay, maxDelay int64) int64 {
	return min(max((c.now-startedAt)/4, minDelay), maxDelay)
}
