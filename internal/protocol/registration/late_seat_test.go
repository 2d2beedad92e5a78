package registration

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// The seats of a new cohort start late, and refuse the provider's escalations until then.
func TestProviderThatWaitedForLateSeatsIsFlaggedInTime(t *testing.T) {
	t.Parallel()
	const registrationBound, liarCount = 60_000, 32
	template := newHarness(t, cohortSize)
	for startDelay := int64(1_000); startDelay < 30_000; startDelay += 500 {
		template.config.Seed++
		c := newCensoringCohort(template, liarCount, 50)
		clear(c.pools)
		startedAt := c.requestLease(300_000).IssuedAt()
		activatesAt := startedAt + mempool.EscalationDelay
		c.runFor(activatesAt + startDelay - c.now)
		for seatIndex := liarCount; seatIndex < cohortSize; seatIndex++ {
			c.pools[seatIndex] = mempool.New(mempool.Config{
				Parameters: &c.config.Genesis.Parameters, SeatIndex: seatIndex, CoordinatorCount: epoch.CoordinatorCount, StartedAt: c.now, ActivatesAt: activatesAt,
			})
		}
		c.runFor(startedAt + registrationBound - c.now)
		if complete := c.runFor(registrationBound); len(complete) > 0 {
			t.Errorf("startDelay=%d: %d complete checkpoints lack the provider after %d ms", startDelay, len(complete), registrationBound)
		}
	}
}
