package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// All seats are honest. One provider replaces its held write between each offer and the coordinator's request.
func TestProviderThatReplacesOfferedWriteCannotForceFlag(t *testing.T) {
	t.Parallel()
	const shortLease = 30_000
	c, nodes := newRunningCluster(t, 19)
	p, members := c.newProvider(0), nodes[epoch.CoordinatorCount:]
	nodes[0].saveEntry(p.signEntry(c.now-20_000, shortLease), 3_000)
	for c.now < startTime+30_000 {
		renewal := p.signEntry(c.now, shortLease)
		for _, member := range members {
			member.submitEntry(renewal, true)
		}
		c.runFor(2*linkDelay - 5)
	}
	if _, isComplete := members[0].readTopic(); !isComplete {
		t.Error("no snapshot is complete, because no coordinator has received the held write")
	}
}
