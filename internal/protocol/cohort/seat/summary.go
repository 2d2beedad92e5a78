package seat

import "example.com/cohortnet/internal/protocol/cohort/lane"

// requestSummary describes the rounds that other coordinators have started in a slot.
type requestSummary struct {
	// coversHead is set if one of them covers all held batches.
	coversHead bool
	batchCount int
	// hasImports is set if the state has a gap, and one of them has an uncertified batch without writes.
	hasImports bool
	// hasLaterBatch is set if the batch of a later rank has no certificate yet.
	hasLaterBatch bool
	// mayOverlap is set for a serial turn that can add a batch of other writes to an open round.
	mayOverlap bool
	// state is the head with the records that they have claimed.
	state claimedState
}

func (c *coordinator) summarizeRequests(head *lane.Version) (summary requestSummary) {
	slot := head.Timestamp
	summary.state = claimedState{c.builder.writes.adaptState(head.State), map[claim]bool{}}
	for _, r := range c.voter.requesters {
		if r.seat == c.SeatIndex || r.latest.timestamp < slot-c.slotDuration() || !c.isCoordinator(r.seat) {
			continue
		}
		for _, claimed := range r.listValidClaims(c.now) {
			summary.state.claims[claimed] = true
		}
		if r.latest.timestamp != slot {
			continue
		}
		if r.batchTimestamp == slot {
			summary.batchCount++
		}
		isUncertified := r.latest.batch.Sequence > c.store.Known()[r.seat]
		summary.coversHead = summary.coversHead || r.latest.vector.Covers(head.Vector)
		summary.hasImports = summary.hasImports || isUncertified && len(r.claims) == 0 && len(head.Gaps) > 0
		summary.hasLaterBatch = summary.hasLaterBatch || isUncertified && c.planTurn(r.seat, slot).rank > c.planTurn(c.SeatIndex, slot).rank
	}
	return summary
}
