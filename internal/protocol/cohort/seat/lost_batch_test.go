package seat_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/message"
)

// loseSentBatch restarts coordinator with an empty log, after only voters have received its first batch.
// It stops downNodes once they have stored that batch.
func (c *cluster) loseSentBatch(coordinator *node, voters []*node, downNodes ...*node) {
	isSent := false
	c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		if from == coordinator && body.Request != nil && body.Request.Content != nil {
			isSent = isSent || slices.Contains(voters, to)
			return slices.Contains(voters, to)
		}
		return body.Writes == nil && (to != coordinator || body.Vote == nil)
	}
	coordinator.submitEntry(c.newEntry(0), false)
	c.waitUntil(10_000, "a request with a batch", func() bool { return isSent })
	coordinator.log = nil
	coordinator.start()
	c.isDelivered = nil
	c.runFor(1_000)
	stopNodes(downNodes...)
	c.runFor(29_000)
}

// countBatchesAfterWrites saves eight writes through coordinator, and returns the certified sequence of its lane.
func (c *cluster) countBatchesAfterWrites(coordinator *node) uint32 {
	for index := range 8 {
		coordinator.saveEntry(c.newEntry(1+index), 5_000) // Other lanes can save what it forwards.
	}
	latest, _ := coordinator.seat.View().GetLatest()
	return latest.Checkpoint.Vector[coordinator.config.SeatIndex]
}

func TestLaneReopensAfterItsCoordinatorLosesASentBatch(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.loseSentBatch(nodes[0], nodes[1:])
	if batchCount := c.countBatchesAfterWrites(nodes[0]); batchCount < 2 {
		t.Errorf("batchCount=%d, expected the lost batch and a new one", batchCount)
	}
}

// Five of seven members run, so the first rounds need the vote of the coordinator, which lacks the batch.
func TestLaneReopensAfterMembersReturnWithTheLostBatch(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 7)
	c.loseSentBatch(nodes[0], nodes[1:], nodes[5:]...)
	c.runFor(60_000)
	startNodes(nodes[5:]...)
	c.runFor(45_000)
	if batchCount := c.countBatchesAfterWrites(nodes[0]); batchCount < 2 {
		t.Errorf("batchCount=%d, expected the lost batch and a new one", batchCount)
	}
}

func TestCoordinatorStopsRequestingALostBatchThatNoQuorumHolds(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.loseSentBatch(nodes[0], nodes[1:3])
	c.runFor(120_000)
	requestCount := 0
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		if from == nodes[0] && body.Request != nil && body.Request.Batch != nil {
			requestCount++
		}
		return true
	}
	if c.runFor(30_000); requestCount > 0 {
		t.Errorf("requestCount=%d, expected no further request for the lost batch", requestCount)
	}
}
