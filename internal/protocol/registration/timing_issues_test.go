package registration

import (
	"fmt"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/knownissue"
)

// findOmission runs c until its stored record has been expired for a lease. It returns an error if a seeker
// can use a complete checkpoint after that expiry.
func (c *censoringCohort) findOmission(deliverCall func(Call)) error {
	stored := c.state[0].Record
	complete := c.runWithDelivery(stored.ExpiresAt()+stored.Lease()-c.now, deliverCall)
	if lateness := complete[len(complete)-1] + epoch.ReadHorizon - stored.ExpiresAt(); lateness >= 0 {
		return fmt.Errorf("a seeker can use a complete checkpoint until %d ms after the lease has ended", lateness)
	}
	return nil
}

// The coordinators censor a punctual renewal, and its escalation misses the assumed bound on delivery.
func TestKnownIssueLateOrLostEscalationDelaysTheFlag(t *testing.T) {
	t.Parallel()
	const lease = 30_000
	c := newListedCohort(t, lease)
	c.linkDelay, c.clockOffset = 750, -2*epoch.ClockAllowance
	if err := c.findOmission(c.deliverCall); err != nil {
		t.Fatalf("linkDelay=%d: %v", c.linkDelay, err)
	}
	t.Run("delivery takes 2.4 s", func(t *testing.T) {
		c := newListedCohort(t, lease)
		c.linkDelay, c.clockOffset = 2_400, -2*epoch.ClockAllowance
		knownissue.Report(t, "flag-timing", c.findOmission(c.deliverCall))
	})
	t.Run("the path drops all calls for 15 s", func(t *testing.T) {
		c := newListedCohort(t, lease)
		recoversAt := c.Status().RenewsAt + 15_000
		knownissue.Report(t, "flag-timing", c.findOmission(func(call Call) {
			if c.now >= recoversAt {
				c.deliverCall(call)
			}
		}))
	})
}
