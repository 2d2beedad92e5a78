package clock

import (
	"context"
	"time"
)

// maxCoarseError admits the round trip of 1.5 s that the slowest connected provider has. No direction of it
// exceeds 0.75 s, so the midpoint is wrong by at most half of this bound.
const maxCoarseError = 775 * time.Millisecond

// Coarse is the view of a Clock that dates a provider's records. It also accepts a measurement that is too
// imprecise to judge leases, because a provider that stops signing would be missing from complete results.
type Coarse struct{ clock *Clock }

// Coarse returns that view.
func (c *Clock) Coarse() Coarse { return Coarse{c} }

// Now is Clock.Now.
func (c Coarse) Now() time.Time { return c.clock.Now() }

// IsSynchronized is Clock.IsSynchronized for a measurement of any precision.
func (c Coarse) IsSynchronized() bool {
	return c.clock.latest.Load().isInForce(c.clock.readInstant())
}

// Synchronize is Clock.Synchronize for a measurement of any precision.
func (c Coarse) Synchronize(ctx context.Context) error {
	return c.clock.waitForMeasurement(ctx, c.IsSynchronized)
}

// ObserveClaim is Clock.ObserveClaim.
func (c Coarse) ObserveClaim(timestamp int64) { c.clock.ObserveClaim(timestamp) }
