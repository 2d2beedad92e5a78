package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// measureEarlyRounds gives each coordinator a write of its own in each of slotCount slots. It returns the
// number of rounds that were requested before their timestamp.
func (c *cluster) measureEarlyRounds(nodes []*node, slotCount int) int {
	type round struct {
		coordinator *node
		timestamp   int64
	}
	rounds := map[round]bool{}
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		if request := body.Request; request != nil && request.IsNotice && request.Timestamp > c.now {
			rounds[round{from, request.Timestamp}] = true
		}
		return body.Writes == nil
	}
	for slotIndex := range slotCount {
		for index, n := range nodes[:epoch.CoordinatorCount] {
			n.submitEntry(c.newEntry(1+slotIndex*epoch.CoordinatorCount+index), false)
		}
		c.runFor(slotDuration)
	}
	return len(rounds)
}

// The members without a lane flag an overdue write that reaches no coordinator. They are over a third of the seats.
func TestFlaggedCohortWithSpareSignersStartsNoEarlyRounds(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 19)
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
	submitToNodes(nodes[epoch.CoordinatorCount:], c.newEntry(0), true)
	c.runFor(75_000)
	if !nodes[0].servesTopic(0, false) {
		t.Fatal("expected a flagged snapshot")
	}
	if roundCount := c.measureEarlyRounds(nodes, 4); roundCount > 0 {
		t.Errorf("roundCount=%d, expected 0", roundCount)
	}
}

// A third of the seats is down, so late rounds take the next slot's timestamp. The process pauses for 450 ms in every slot.
func TestBackupsThatRunLateYieldToAnEarlyRound(t *testing.T) {
	t.Parallel()
	const slotCount = 8
	c, nodes := newRunningCluster(t, 19)
	stopNodes(nodes[13:]...)
	c.runFor(25_000)
	c.processor = &processor{delaysTimers: true, ballots: map[ballot]bool{}}
	for slot := c.now/slotDuration*slotDuration + slotDuration; slot < c.now+(slotCount+1)*slotDuration; slot += slotDuration {
		c.schedule(slot-1, func() { c.processor.freeAt = float64(c.now + 450) })
	}
	roundCount := c.measureEarlyRounds(nodes, slotCount)
	t.Logf("roundCount=%d", roundCount)
	if roundCount == 0 || roundCount > 2*slotCount {
		t.Errorf("roundCount=%d, expected 1 to %d", roundCount, 2*slotCount)
	}
}
