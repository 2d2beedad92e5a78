package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// The coordinators ignore a waiting advertisement. The withdrawal before it is saved by the predecessor, whose
// seal then accounts for the advertisement, or by the successor.
func TestWaitingWriteIsOverdueOnlyAfterSuccessorsOwnWithdrawal(t *testing.T) {
	for _, isInherited := range []bool{true, false} {
		c, nodes := newRunningCluster(t, 4)
		p := c.registerProviders(nodes, 1, 0)[0]
		withdrawal := p.signEntry(c.now, 0)
		if isInherited {
			nodes[0].saveEntry(withdrawal, 3_000)
		}
		c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
		successors := c.addCohort(c.now+6_000, 19)
		c.runFor(1_000)
		for _, member := range successors[epoch.CoordinatorCount:] {
			member.submitEntry(p.signEntry(c.now, lease), true)
		}
		c.runFor(7_000)
		successors[0].saveEntry(withdrawal, 8_000)
		if latest, _ := successors[0].seat.View().GetLatest(); latest.IsComplete() != isInherited {
			t.Errorf("isInherited=%t: isComplete=%t", isInherited, latest.IsComplete())
		}
	}
}
