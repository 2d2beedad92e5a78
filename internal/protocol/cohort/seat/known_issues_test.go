package seat_test

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/knownissue"
)

// The members with empty logs are a quorum, and answer each other's catch-up. The only intact member stays down.
func TestRollbackOfMostMembersLosesNoSavedRecordSilently(t *testing.T) {
	c, nodes := newRunningCluster(t, 4)
	c.registerProviders(nodes, 1, 0)
	stopNodes(nodes...)
	for _, n := range nodes[:3] {
		n.log = nil
		n.start()
	}
	c.runFor(30_000)
	var failure error
	if nodes[0].servesTopic(0, true) {
		failure = errors.New("a complete snapshot lacks the saved record")
	}
	knownissue.Report(t, "rollback-of-a-third", failure)
}

// The members have voted for a batch that its coordinator loses before it has the certificate.
func TestLaneReopensAfterItsCoordinatorLosesASentBatch(t *testing.T) {
	c, nodes := newRunningCluster(t, 4)
	coordinator, hasVote := nodes[0], false
	c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		hasVote = hasVote || from == coordinator && to != coordinator && body.Request != nil && body.Request.Batch != nil
		return body.Writes == nil && (to != coordinator || body.Vote == nil)
	}
	coordinator.submitEntry(c.newEntry(0), false)
	c.waitUntil(10_000, "a request with a batch", func() bool { return hasVote })
	coordinator.log = nil
	coordinator.start()
	c.isDelivered = nil
	c.runFor(30_000)
	for index := range 8 {
		coordinator.saveEntry(c.newEntry(1+index), 5_000) // Other lanes save what it forwards.
	}
	var failure error
	if latest, _ := coordinator.seat.View().GetLatest(); latest.Checkpoint.Vector[0] == 0 {
		failure = errors.New("the lane has no certified batch")
	}
	knownissue.Report(t, "closed-lane", failure)
}
