package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// Durations in milliseconds.
const (
	// propagationDelay is how long before a slot a coordinator must have held a certificate to insist on
	// it in that slot. An earlier rank may not have received a later one.
	propagationDelay = 150
	// A turn gives another round the time that its own would take, plus a margin. urgentMargin applies while a
	// user waits or a slot has no certificate, and importMargin while members download a state.
	defaultMargin = 400
	urgentMargin  = 100
	importMargin  = 800
)

// After crowdedBatchCount batches in a slot, follow-ups and a few remaining writes wait for the next one.
const crowdedBatchCount = 3

// takeTurn starts a round unless the slot has an adequate certificate: one that covers the batches and
// the writes that the seat held before the slot. If the turn must wait, it returns until when.
func (c *coordinator) takeTurn() (readyAt int64) {
	slot, isSeal := c.turn.slot, c.lifetime.isSealed
	c.congestion.raiseRoundDelay(c.getStallDuration() - c.slotDuration())
	if !c.lifetime.maySign(slot, isSeal) || c.turn.rank > maxStaleRank && c.getStallDuration() > epoch.MaxSnapshotAge {
		return 0
	}
	head, required := c.computeHead(), c.pacer.held.GetAt(slot-propagationDelay)
	if !isSeal && c.lifetime.isInHandover(slot) && len(head.Gaps) > 0 && !c.builder.hasHandover() {
		return c.awaitImport() // the predecessor's seals are better snapshots, and there are no receipts yet
	}
	adequate := c.findAdequateCertificate(required)
	others, preceding := c.summarizeRequests(head), c.pacer.summarizePreceding(&c.turn, c.isStalled())
	if c.runsSerialRounds() {
		c.claimLog.removeRepeatedClaims(c.now, others.state.claims, c.voter.requesters)
	}
	if others.mayOverlap = c.turn.rank == 0 && c.mayOverlapRounds(others.state); c.turn.rank == 0 && !others.mayOverlap {
		clear(others.state.claims) // liars must not be able to reserve a write against every honest turn
	}
	isCrowded := c.isCrowded(others.batchCount)
	hasWork := !isSeal && (c.builder.hasHandover() || c.builder.hasWrites(others.state.poolState, slot, isCrowded))
	if adequate != nil && !hasWork {
		c.ensureAnnouncement(adequate)
		if isSeal || isCrowded || others.batchCount != 1 || others.coversHead {
			return 0
		}
		return c.followUpForLeader(head, preceding)
	}
	if readyAt := c.awaitMembers(others, preceding); readyAt > c.now {
		return readyAt
	}
	c.proposeRound(head, others, adequate != nil)
	return 0
}

// awaitMembers returns when the members can take another round. Its result is that of takeTurn.
func (c *coordinator) awaitMembers(others requestSummary, preceding precedingRounds) (readyAt int64) {
	if c.runsSerialRounds() {
		return c.awaitSerialTurn(others.state.poolState, others.mayOverlap)
	}
	if c.yieldsToEarlyRound() {
		return c.turn.slot + c.slotDuration()
	}
	if c.turn.rank == 0 && preceding.openCount == 0 && (!c.hasMissedSlot() || c.isHeartbeatSlot(c.turn.slot)) {
		return 0
	}
	// A batch with an import has no writes, so parallel ones would be equal.
	hasBacklog := !c.lifetime.isSealed && !c.builder.hasHandover() && c.builder.hasBacklog(others.state, c.turn.slot)
	return c.pacer.awaitRounds(&c.turn, preceding, c.computeRoundTimeout(others), hasBacklog)
}

// proposeRound starts a round for head. If isCertified is set, it does so only for a batch.
func (c *coordinator) proposeRound(head *lane.Version, others requestSummary, isCertified bool) {
	var batch *lane.Batch
	var isUrgent bool
	// Requests without a batch are equal, so in a stall members sign once for all coordinators. A batch would
	// also occupy its lane when the stall ends, with few of the writes that are waiting by then.
	if !c.lifetime.isSealed && (!c.isStalled() || c.builder.hasHandover()) {
		batch, isUrgent = c.selectBatch(head, others.state)
	}
	if batch != nil || !isCertified {
		c.startRound(c.selectTimestamp(), batch, isUrgent && (len(batch.Images) > 0 || others.batchCount < crowdedBatchCount) && c.canAffordFollowUp())
	}
}

// selectTimestamp returns the current slot, or the next one if the round needs members whose voting window can end
// before the request arrives. Members hold an early request.
func (c *coordinator) selectTimestamp() int64 {
	slot := c.getCurrentSlot()
	nextSlot, isLate := slot+c.slotDuration(), c.now+repeatDelay > slot+votingWindow-maxClockDifference
	needsAllVotes := c.history.lacksSpareSigners() && (len(c.history.certified) > 0 || c.isStalled())
	needsFullWindow := isLate && (needsAllVotes || c.failedRoundCount > 0) || c.runsSerialRounds() && c.now >= slot+maxCurrentSlotDelay
	if needsFullWindow && c.lifetime.isSealed == (nextSlot >= c.lifetime.sealsAt) {
		return nextSlot
	}
	return slot
}

// awaitImport keeps the turn of rank 0 until its import is ready. Its result is that of takeTurn.
func (c *coordinator) awaitImport() (readyAt int64) {
	if c.turn.rank > 0 {
		return 0
	}
	return c.turn.slot + c.slotDuration()
}

// isCrowded reports whether, after batchCount batches in the slot, a few remaining writes wait for the next one.
func (c *coordinator) isCrowded(batchCount int) bool {
	isLate := c.now+2*c.quorumDelay > c.turn.slot+c.slotDuration()-c.getSharingLead()
	return batchCount >= crowdedBatchCount || batchCount > 0 && isLate
}

// followUpForLeader starts the follow-up that the coordinator of the slot's only batch has omitted. Its
// result is that of takeTurn.
func (c *coordinator) followUpForLeader(head *lane.Version, preceding precedingRounds) (readyAt int64) {
	if !c.canAffordFollowUp() || !c.builder.writes.awaitsFollowUp(head) {
		return 0
	}
	readyAt = preceding.lastClosedAt + c.getRankOffset(preceding.rankCount)
	if readyAt <= c.now {
		c.startFollowUp()
	}
	return readyAt
}

// computeRoundTimeout returns how long another coordinator's round can take before the seat probes the
// members. It depends only on the seat's own rounds and writes, so liars cannot prolong it.
func (c *coordinator) computeRoundTimeout(others requestSummary) int64 {
	state := others.state.poolState
	waiting := c.builder.writes.pool.SelectBatch(state, c.turn.slot, c.builder.getMaxProposalLength())
	transmissionDuration := int64(2 * c.countFirstCopies() * measureEntries(state, waiting.Entries) / memberUplinkRate)
	switch {
	case others.hasImports:
		return c.quorumDelay + importMargin
	case c.hasMissedSlot():
		return min(c.quorumDelay+urgentMargin, defaultMargin)
	case waiting.IsUrgent:
		return c.quorumDelay + transmissionDuration + urgentMargin
	}
	return c.quorumDelay + transmissionDuration + defaultMargin
}

func (c *coordinator) selectBatch(head *lane.Version, claimed claimedState) (batch *lane.Batch, isUrgent bool) {
	if pending := c.builder.findPendingBatch(); pending != nil {
		// A batch that members keep refusing must not stop the coordinator's checkpoints.
		c.failedRoundCount++
		if c.failedRoundCount%3 == 0 {
			return nil, false
		}
		return pending, true
	}
	if lost := c.store.FindLostBatch(c.SeatIndex); lost != nil && c.lostBatch.tryRound() {
		return lost, false
	}
	c.failedRoundCount = 0
	return c.builder.buildBatch(head, claimed)
}

// isStalled reports whether the cohort has had no certificate for longer than the voting window. A slow
// cohort's certificates can be that old when they arrive.
func (c *coordinator) isStalled() bool {
	return c.getStallDuration() > max(votingWindow, 2*c.slotDuration()) && c.now >= c.history.advancedAt+votingWindow
}

func (c *coordinator) getStallDuration() int64 {
	return c.turn.slot - max(c.startsAt+epoch.HandoverSlotCount*c.slotDuration(), c.sealingSince, c.getCertifiedTimestamp())
}

func (c *coordinator) hasMissedSlot() bool { return c.getStallDuration() > c.slotDuration() }

// getCertifiedTimestamp returns the timestamp of the latest certificate, or 0.
func (c *coordinator) getCertifiedTimestamp() int64 {
	if count := len(c.history.certified); count > 0 {
		return c.history.certified[count-1].Checkpoint.Timestamp
	}
	return 0
}

func (c *coordinator) findAdequateCertificate(required snapshot.Vector) *snapshot.Certificate {
	for _, certified := range slices.Backward(c.history.certified) {
		checkpoint := &certified.Checkpoint
		if checkpoint.Timestamp >= c.turn.slot && checkpoint.IsSealed() == c.lifetime.isSealed && checkpoint.Vector.Covers(required) &&
			(certified.Incomplete == nil || c.builder.writes.computeFlag(certified.version, checkpoint.IsSealed())) {
			return certified.Certificate
		}
	}
	return nil
}

// canAffordFollowUp reports whether a second round leaves the seat enough signatures to raise a vector.
func (c *coordinator) canAffordFollowUp() bool {
	balance := c.voter.openRequester(c.SeatIndex).signatureBudget.getBalance(c.now, c.getSignatureLimit())
	return balance > signatureBurstCount/2
}
