package seat_test

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// The forgery has the ticket of another provider. Members verify both writes in one batch.
func TestPostponedEscalationIsFlaggedUnlessItIsForged(t *testing.T) {
	t.Parallel()
	const registrationBound = 60_000
	c, nodes := newRunningCluster(t, 19)
	genuine, forged := c.newEntry(0), c.newEntry(1)
	forged.Ticket = genuine.Ticket
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
	for _, member := range nodes[epoch.CoordinatorCount:] {
		member.submitEntry(forged, true)
		member.submitEntry(genuine, true)
	}
	c.runFor(registrationBound)
	if _, isComplete := nodes[0].readTopic(); isComplete {
		t.Fatal("a snapshot without the genuine record is complete")
	}
	c.isDelivered = nil
	nodes[0].waitForTopic(8_000, 1, true)
}

// The driver charges the sender of a request that fails with an invalid signature.
func TestForgedEscalationsAreRefusedAfterTheFirstIsFound(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 19)
	member, forged := nodes[epoch.CoordinatorCount], c.newEntry(1)
	forged.Ticket = c.newEntry(0).Ticket
	c.runFor(5_000)
	member.submitEntry(forged, true)
	c.runFor(5_000)
	if err := member.seat.Submit(c.now, forged.Registration(), true); !errors.Is(err, record.ErrInvalidSignature) {
		t.Errorf("err=%v, expected ErrInvalidSignature", err)
	}
}
