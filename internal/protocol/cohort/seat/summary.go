package seat

import (
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// requestSummary describes the rounds that other coordinators have started in a slot.
type requestSummary struct {
	// isAdequate is set if one of them covers the required vector.
	isAdequate bool
	hasImports bool
	// hasUnseenBatch is set if one of their batches has neither arrived nor a certificate.
	hasUnseenBatch bool
	// hasLaterBatch is set if the batch of a later rank has no certificate yet.
	hasLaterBatch bool
	// state is the head with the entries of their batches.
	state snapshot.State
}

func (c *coordinator) summarizeRequests(head *lane.Version, required snapshot.Vector) (summary requestSummary) {
	var entries []snapshot.Entry
	for _, r := range c.voter.requesters {
		if r.seat == c.SeatIndex || r.latest.timestamp < head.Timestamp-c.slotDuration() || !c.isCoordinator(r.seat) {
			continue
		}
		isOpen := r.latest.batch.Sequence > c.store.Known()[r.seat]
		batch := c.store.GetPendingBatch(r.seat)
		isSeen := batch != nil && batch.ID == r.latest.batch
		if isSeen {
			entries = append(entries, batch.Content.Entries...)
		}
		if r.latest.timestamp == head.Timestamp {
			summary.isAdequate = summary.isAdequate || r.latest.vector.Covers(required)
			summary.hasImports = summary.hasImports || r.hasImports && len(head.Gaps) > 0
			summary.hasLaterBatch = summary.hasLaterBatch || isOpen && c.planTurn(r.seat, head.Timestamp).rank > c.planTurn(c.SeatIndex, head.Timestamp).rank
			summary.hasUnseenBatch = summary.hasUnseenBatch || isOpen && !isSeen
		}
	}
	summary.state = head.State.Merge(c.scope, entries, head.Timestamp)
	return summary
}
