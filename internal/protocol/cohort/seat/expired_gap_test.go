package seat_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

// The first cohort saves a record and is lost, so its successors take the punctual renewal for a first record, whose
// timer outlasts the gap. All coordinators censor that renewal. handoverLead is the time from a further handover to the gap's end, or 0.
func TestRenewalOfAHiddenRecordIsOverdueWhenItsGapExpires(t *testing.T) {
	t.Parallel()
	const seatCount, maxLease, issuedAt = 19, 60_000, startTime + 3_000
	const fencedAt = issuedAt + 7_000
	const gapEndsAt = fencedAt + maxLease + 5_000
	for _, handoverLead := range []int64{0, 13_500} {
		c := newCluster(t)
		c.Parameters.MaxLease, c.fencedAt = maxLease, fencedAt
		first, p := c.addCohort(startTime, 1), c.newProvider(0)
		c.runUntil(issuedAt)
		first[0].saveEntry(p.signEntry(issuedAt, maxLease), 2_000)
		stopNodes(first...)
		c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
		nodes := c.addCohort(c.now+3_000, seatCount)
		recipients := slices.Clone(nodes[epoch.CoordinatorCount:])
		c.schedule(issuedAt+40_000, func() { submitToNodes(recipients, p.signEntry(issuedAt+30_000, maxLease), true) })
		for signedAt := int64(issuedAt + 42_000); signedAt < gapEndsAt+30_000; signedAt += 12_000 {
			c.schedule(signedAt, func() { submitToNodes(recipients, p.signEntry(c.now, maxLease), true) })
		}
		if handoverLead > 0 {
			c.runUntil(gapEndsAt - handoverLead - 3_000)
			nodes = c.addCohort(gapEndsAt-handoverLead, seatCount)
			recipients = append(recipients, nodes[epoch.CoordinatorCount:]...)
			submitToNodes(recipients, p.signEntry(p.content.IssuedAt, maxLease), true)
		}
		for c.runUntil(gapEndsAt); c.now < gapEndsAt+15_000; c.runFor(slotDuration) {
			if nodes[0].servesTopic(0, true) {
				t.Errorf("handoverLead=%d: a complete snapshot lacks the provider %d ms after the gap's end", handoverLead, c.now-gapEndsAt)
				break
			}
		}
		c.isDelivered = nil
		nodes[0].waitForTopic(12_000, 1, true)
	}
}
