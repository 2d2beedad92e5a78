package ledger

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func TestNewTicketsOfACohortAreIssuedInOrderAtItsRate(t *testing.T) {
	t.Parallel()
	const burstCount = ticketBurstDuration / ticketInterval
	c := newSingleAuthorityChain(t, func(p *epoch.Parameters) {
		p.CohortCount, p.CohortCapacity, p.SplitThreshold = 1, 8192, 8192
	})
	c.startNetwork(8)
	claims := newTicketClaims(0, 5000, getTestTopic(), 1)
	c.commitClaims(slices.Clone(claims[:burstCount+1]))
	startedAt := c.now
	for waiting := slices.Clone(claims); c.EvaluateClaim(&waiting[0]) != message.OutcomeDeferred; {
		waiting = c.commitClaims(waiting)
	}
	expectEqual(t, "issue time within the burst", c.GetIssueTime(&claims[burstCount-1]), 0)
	queuedCount := int(c.now+maxTicketDelay-startedAt) / ticketInterval
	for _, index := range []int{0, queuedCount / 2, queuedCount - 1} {
		claim, issuesAt := claims[burstCount+index], startedAt+int64(index+1)*ticketInterval
		expectEqual(t, "issue time", c.GetIssueTime(&claim), issuesAt)
		expectEqual(t, "ExpiresAt", c.GetTicket(&claim).ExpiresAt, issuesAt+c.Parameters().TicketLifetime)
	}

	restored, err := Decode(c.genesis, c.Encode())
	requireSuccess(t, err)
	expectEqual(t, "outcome beyond the queue", restored.EvaluateClaim(&claims[burstCount+queuedCount]), message.OutcomeDeferred)
	enlarged := newTicketClaim(0, getTestTopic(), 2)
	expectEqual(t, "outcome for the holder of a ticket", restored.EvaluateClaim(&enlarged), message.OutcomePending)
	c.commitClaims([]Claim{enlarged})
	expectEqual(t, "issue time of an enlarged ticket", c.GetIssueTime(&enlarged), 0)
}
