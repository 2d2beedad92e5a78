package seat_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// newStoppingCluster is newRunningCluster with seats that abstain in every third slot while isStopping holds for their index.
func newStoppingCluster(t *testing.T, seatCount int, isStopping func(seatIndex int) bool) (*cluster, []*node) {
	const period = 3 * slotDuration
	c := newCluster(t)
	nodes := c.addCohort(startTime, seatCount)
	for index, n := range nodes {
		n.config.GetAbstention = func() int64 {
			if !isStopping(index) {
				return 0
			}
			return (c.now + slotDuration) / period * period
		}
		n.config.GetUplinkRate = nil // The next start then counts as the first process.
		n.start()
	}
	c.runUntil(startTime + 1_000)
	return c, nodes
}

func TestFailedTrialsDelayReceiptsByAboutOneSlot(t *testing.T) {
	t.Parallel()
	const receiptTimeout, writeInterval = 3 * slotDuration, 700
	isStopping := false
	c, nodes := newStoppingCluster(t, 7, func(seatIndex int) bool { return isStopping && seatIndex == 4 })
	c.runFor(9_000)
	stopNodes(nodes[5:]...)
	isStopping = true
	for index := range 40 {
		entry := c.newEntry(index)
		submitToNodes(nodes[:3], entry, false)
		c.schedule(c.now+receiptTimeout, func() {
			if err := nodes[0].verifyReceipt(entry); err != nil {
				t.Errorf("providerIndex=%d: %v within receiptTimeout=%d ms", index, err, receiptTimeout)
			}
		})
		c.runFor(writeInterval)
	}
	c.runFor(receiptTimeout)
}

// No write reaches a coordinator, and every quorum needs one of the other members. Those log the watermark of a trial, and restart.
func TestTrialWatermarkHidesNoProvider(t *testing.T) {
	t.Parallel()
	const requestedAt, trialDuration = startTime + 21_000, 5_000
	// The times are relative to requestedAt. The provider first escalates at 10,000.
	for _, test := range []struct{ loggedAt, restartedAt int64 }{{9_000, 10_100}, {9_000, 47_000}, {48_000, 48_000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			isStopping := false
			c, nodes := newStoppingCluster(t, 19, func(seatIndex int) bool { return isStopping && seatIndex >= epoch.CoordinatorCount })
			c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
			p, members := c.newProvider(0), nodes[epoch.CoordinatorCount:]
			for _, delay := range []int64{10_000, 22_000, 34_000, 46_000, 58_000, 70_000} {
				c.schedule(requestedAt+delay, func() { submitToNodes(members, p.signEntry(c.now, lease), true) })
			}
			c.runUntil(requestedAt + test.loggedAt - trialDuration)
			entryCount := len(members[0].log)
			isStopping = true
			c.runFor(trialDuration)
			isStopping = false
			if len(members[0].log) == entryCount {
				t.Fatal("the trial logged no watermark")
			}
			for _, n := range members {
				log := slices.Clone(n.log)
				c.schedule(requestedAt+test.restartedAt, func() {
					n.log = log
					n.start()
				})
			}
			requireFlagForMissingProvider(t, c, nodes[0], requestedAt, 4, 0)
		})
	}
}
