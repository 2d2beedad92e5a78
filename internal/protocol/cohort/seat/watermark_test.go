package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
)

// A third of a successor is down until just before its activation, so an inherited write arrives late. Those members
// then log a watermark and restart again. They keep their disks.
func TestSecondRestartKeepsInheritedDeadline(t *testing.T) {
	t.Parallel()
	const activatesAt, requestedAt = startTime + 45_000, startTime + 45_000 - 26_700
	c, nodes := newRunningCluster(t, 37)
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		isOmittedVote := body.Vote != nil && from.config.SeatIndex >= 25 && c.now >= activatesAt+22_000
		return body.Writes == nil && !isOmittedVote
	}
	p, recipients := c.newProvider(0), nodes[12:]
	c.schedule(requestedAt+10_000, func() { submitToNodes(recipients, p.signEntry(requestedAt, lease), true) })
	for index := range int64(8) {
		c.schedule(requestedAt+12_000*(index+1), func() { submitToNodes(recipients, p.signEntry(c.now, lease), true) })
	}
	c.runUntil(activatesAt - 15_000)
	successors := c.addCohort(activatesAt, 37)
	stopNodes(successors[12:25]...)
	recipients = append(recipients[:25:25], successors[12:]...)
	c.runUntil(activatesAt - 2_500)
	startNodes(successors[12:25]...)
	c.runUntil(activatesAt + 15_000)
	successors[0].saveEntry(c.newEntry(1), 3_000) // A watermark is logged only with other entries.
	startNodes(successors[12:25]...)
	requireFlagForMissingProvider(t, c, successors[0], requestedAt, 16, 1)
}
