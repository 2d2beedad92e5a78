package registration

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// A stall delays the escalation of a punctual renewal until shortly before a handover. Either the seal
// or the successor, which holds the renewal from its announcement, must flag the lapse.
func TestSealCoversRenewalThatStallDelayed(t *testing.T) {
	t.Parallel()
	const lease, slotDuration = 300_000, 1_500
	template := newHarness(t, cohortSize)
	for sealAge := int64(268_500); sealAge <= 276_000; sealAge += slotDuration {
		c := newCensoringCohort(template, 32, 50)
		saved := c.requestLease(lease)
		c.storeRecord(saved)
		c.sendReceipt(saved)
		sealsAt := (saved.IssuedAt() + sealAge) / slotDuration * slotDuration
		c.runFor(215_000)
		c.isStalled = true
		c.runFor(sealsAt - 15_000 - c.now)
		successor := mempool.New(mempool.Config{Parameters: &c.config.Genesis.Parameters, CoordinatorCount: epoch.CoordinatorCount, StartedAt: c.now, ActivatesAt: sealsAt})
		if err := successor.Add(c.now, c.requested.entry, mempool.Escalated); err != nil {
			t.Fatal(err)
		}
		for _, pool := range c.pools {
			pool.ObserveSuccessors(c.now, sealsAt)
		}
		c.runFor(4_500)
		c.isStalled = false
		c.runFor(sealsAt - c.now)
		flagCount := 0
		for _, pool := range c.pools {
			if pool.IsSealIncomplete(c.state, sealsAt) {
				flagCount++
			}
		}
		if flagCount > certificate.ComputeFaultLimit(cohortSize) {
			successor.InheritOverdueWrites()
		}
		for now := sealsAt; now < saved.ExpiresAt(); now += slotDuration {
			if now >= saved.ExpiresAt()-epoch.ReadHorizon && !successor.IsIncomplete(c.state, now) {
				t.Errorf("sealAge=%d, flagCount=%d: complete %d ms before the expiry", sealAge, flagCount, saved.ExpiresAt()-now)
			}
			successor.ObserveCheckpoint(now, c.state, now)
		}
	}
}
