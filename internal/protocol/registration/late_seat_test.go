package registration

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

// The seats of a new cohort start late, and refuse the provider's escalations until then.
func TestProviderThatWaitedForLateSeatsIsFlaggedInTime(t *testing.T) {
	const registrationBound, liarCount = 60_000, 32
	template := newHarness(t, cohortSize)
	for startDelay := int64(1_000); startDelay < 30_000; startDelay += 500 {
		template.config.Seed++
		c := newCensoringCohort(template, liarCount, 50)
		clear(c.pools)
		startedAt := c.requestLease(300_000).IssuedAt()
		activatesAt := startedAt + overdue.EscalationDelay
		c.runFor(activatesAt + startDelay - c.now)
		for seatIndex := liarCount; seatIndex < cohortSize; seatIndex++ {
			c.pools[seatIndex] = mempool.New(mempool.Config{SeatIndex: seatIndex, CoordinatorCount: epoch.CoordinatorCount, Config: overdue.Config{
				Parameters: &c.config.Genesis.Parameters, StartedAt: c.now, ActivatesAt: activatesAt,
			}})
		}
		c.runFor(startedAt + registrationBound - c.now)
		if complete := c.runFor(registrationBound); len(complete) > 0 {
			t.Errorf("startDelay=%d: %d complete checkpoints lack the provider after %d ms", startDelay, len(complete), registrationBound)
		}
	}
}

// Liars claim an overload just before the honest seats start, which allow only 6 s for the next pass.
func TestRefusalsOfLiarsDoNotDelayEscalationToNewSeats(t *testing.T) {
	c := newCensoringCohort(newHarness(t, cohortSize), maxLiarCount, 50)
	clear(c.pools)
	activatesAt := c.now + overdue.EscalationDelay
	c.directory.latest.Cohorts[0].ActivatesAt = activatesAt
	requestedAt := c.requestLease(300_000).IssuedAt()
	c.runWithDelivery(activatesAt+250-c.now, func(call Call) {
		if call.seatIndex < maxLiarCount {
			_ = c.HandleResponse(call, nil, ErrOverloaded)
		}
	})
	for seatIndex := maxLiarCount; seatIndex < cohortSize; seatIndex++ {
		c.pools[seatIndex] = mempool.New(mempool.Config{SeatIndex: seatIndex, CoordinatorCount: epoch.CoordinatorCount, Config: overdue.Config{
			Parameters: &c.config.Genesis.Parameters, StartedAt: c.now, ActivatesAt: activatesAt,
		}})
	}
	if offsets := listOwedOffsets(c.runFor(registrationBound), requestedAt); len(offsets) > 0 {
		t.Errorf("complete checkpoints lack the provider at %v", offsets)
	}
}
