package seat_test

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/testing/knownissue"
)

// The members with empty logs are a quorum, and answer each other's catch-up. The only intact member stays down.
func TestRollbackOfMostMembersLosesNoSavedRecordSilently(t *testing.T) {
	t.Parallel()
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

// Too few members hold the lost batch to certify it, and too many to certify another.
func TestLaneReopensAfterItsCoordinatorLosesAPartlySentBatch(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.loseSentBatch(nodes[0], nodes[1:3])
	var failure error
	if c.countBatchesAfterWrites(nodes[0]) == 0 {
		failure = errors.New("the lane has no certified batch")
	}
	knownissue.Report(t, "closed-lane", failure)
}
