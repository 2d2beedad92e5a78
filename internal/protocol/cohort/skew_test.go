package cohort

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestProposerWithFastClockDoesNotWaitForMembers(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	proposer := seats[0]
	c.clockOffsets = map[*Seat]int64{proposer: 2 * epoch.ClockAllowance}
	c.filterMessage = func(sender *Seat, message *Message) bool {
		return sender == proposer || message.Request.Proposal == nil
	}
	entry := c.submit(proposer, 0, testLease)
	proposer.Tick(c.getLocalTime(proposer))
	proposer.startTurn()
	c.runFor(400)
	if err := c.verifyReceipt(proposer, entry); err != nil {
		t.Fatal(err)
	}
}

func TestLiarsCannotBackdateProposals(t *testing.T) {
	_, seats := newCluster(t, testSeatCount)
	seats[0].clockLags = clockLags{0: 0, 1: 0, 2: 0, 3: 0, 4: 0, 5: 0, 6: 0, 7: 1e6, 8: 1e6, 9: 1e6}
	if lag := seats[0].getTimestampLag(); lag != minTimestampLag {
		t.Errorf("lag=%d, expected %d", lag, minTimestampLag)
	}
}
