package seat_test

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/testing/knownissue"
)

// The members with empty logs are a quorum, and answer each other's catch-up.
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
