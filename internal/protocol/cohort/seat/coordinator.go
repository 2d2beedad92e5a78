package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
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
	// From volunteerDelay after the seal order, any member collects a seal. Coordinators stop taking turns at
	// maxSealingDuration, which keeps a cohort without a quorum cheap.
	volunteerDelay     = 10_000
	maxSealingDuration = 30_000
)

// After crowdedBatchCount batches in a slot, follow-ups and a few remaining writes wait for the next one.
const crowdedBatchCount = 3

// coordinator decides when the seat runs a round. A seat without a lane runs only rounds for a seal.
type coordinator struct {
	fanOut
	lifetime *lifetime
	history  *history
	voter    *voter
	builder  *batchBuilder
	pacer    *pacer

	turn  turn
	round *round
	// quorumDelay is that of the seat's latest certified round. Liars can make their own as slow as they like.
	quorumDelay int64
	// sharedSlot is the latest slot for which the seat has shared its writes.
	sharedSlot int64
	// failedRoundCount counts the consecutive rounds that left the pending batch without a certificate.
	failedRoundCount int
	// sealingSince is when the seat became able to sign seals, or 0.
	sealingSince   int64
	volunteerTimer timer
}

func newCoordinator(env *environment, lifetime *lifetime, history *history, voter *voter, builder *batchBuilder) *coordinator {
	return &coordinator{fanOut: fanOut{environment: env}, lifetime: lifetime, history: history, voter: voter, builder: builder, pacer: newPacer(env)}
}

func (c *coordinator) handleVote(envelope *message.Envelope, vote *message.Vote) {
	if c.round != nil {
		c.round.handleVote(envelope, vote)
	}
}

func (c *coordinator) handleRefusal(seat int, refusal *message.Refusal) {
	if c.round != nil && refusal.Timestamp == c.round.slot {
		c.round.handleRefusal(seat, refusal)
	}
}

func (c *coordinator) advance() {
	if c.isCatchingUp {
		return
	}
	if c.round != nil {
		c.advanceRound()
	}
	if c.lifetime.isSealed && c.lifetime.knowsSealingHeader() {
		c.volunteerForSeal()
	}
	if c.takesTurns() {
		c.pacer.held.Raise(c.now, c.store.Held())
		c.advanceTurn()
	}
	if c.takesTurns() && !c.lifetime.isSealed {
		c.shareWrites()
	}
}

func (c *coordinator) startRound(slot int64, batch *lane.Batch, isUrgent bool) {
	c.round = &round{fanOut: &c.fanOut, lifetime: c.lifetime, history: c.history, slot: slot, isSeal: c.lifetime.isSealed, batch: batch, isUrgent: isUrgent}
	if !c.lifetime.maySign(slot, c.round.isSeal) || !c.round.propose() {
		c.round = nil
	}
}

// startFollowUp starts a round whose checkpoint is the receipt for urgent writes in certified batches.
func (c *coordinator) startFollowUp() {
	c.startRound(c.getCurrentSlot(), nil, false)
	if c.round != nil {
		c.round.isFollowUp = true
	}
}

func (c *coordinator) advanceRound() {
	r := c.round
	if certificate := r.takeCertificate(); certificate != nil {
		c.quorumDelay = max(r.quorumDelay, 0)
		c.history.addCertificate(certificate)
		c.announceCertificate(r)
	}
	switch {
	case c.round != r:
	case r.isFinished() || r.isSeal != c.lifetime.isSealed || c.awaitTime(r.slot+collectionWindow):
		c.round = nil
	case !c.awaitTime(r.slot + votingWindow):
		r.sendDueRequests()
	case r.result == nil:
		c.history.setAckCount(r.getTally().countVotes())
	}
}

// announceCertificate sends the result of r to all members, by itself or within the request of a follow-up.
func (c *coordinator) announceCertificate(r *round) {
	if r.needsFollowUp() && !c.canLeaveFollowUp(r) {
		c.startFollowUp()
	}
	if c.round == r || c.round == nil {
		c.send(c.signEnvelope(&message.SeatMessage{Certificate: r.result}), selectSeats(c.seatCount(), func(seat int) bool { return seat != c.SeatIndex })...)
	}
}

// volunteerForSeal starts rounds at random times, about one per retry delay in the whole cohort.
func (c *coordinator) volunteerForSeal() {
	const minInterval, maxInterval = 1_000, 5_000
	drawDelay := func() int64 {
		meanDelay := c.computeRetryDelay(c.sealingSince, minInterval, maxInterval) * int64(c.seatCount())
		return int64(c.random.ExpFloat64() * float64(meanDelay))
	}
	if c.sealingSince == 0 {
		c.sealingSince = c.now
		c.startTimer(&c.volunteerTimer, volunteerDelay+drawDelay())
	}
	if c.round == nil && c.history.findSeal() == nil && c.awaitTimer(&c.volunteerTimer) {
		c.startTimer(&c.volunteerTimer, votingWindow+drawDelay())
		c.startRound(c.getCurrentSlot(), nil, false)
	}
}

func (c *coordinator) takesTurns() bool {
	switch {
	case !c.isCoordinator(c.SeatIndex):
		return false
	case !c.lifetime.isSealed:
		return c.now < c.info.ExpiresAt
	}
	return c.now < c.sealingSince+maxSealingDuration && (!c.lifetime.isLateSeal(c.getCurrentSlot()) || c.history.findSeal() == nil)
}

func (c *coordinator) advanceTurn() {
	if slot := c.getCurrentSlot(); c.turn.slot < slot || c.turn.slot > slot+c.slotDuration()+maxClockDifference {
		c.turn = c.planTurn(c.SeatIndex, slot)
	}
	if c.hasRoundProgress {
		c.hasRoundProgress = false
		c.turn.postponedUntil = 0
	}
	nextSlot := c.turn.slot + c.slotDuration()
	if dueAt := max(c.turn.startsAt, c.turn.postponedUntil); c.now < dueAt {
		c.wakeAt(min(dueAt, nextSlot))
		return
	}
	if c.round != nil && c.round.result == nil && c.now < c.round.slot+votingWindow {
		return // the round has timers of its own
	}
	if readyAt := c.takeTurn(); readyAt > c.now {
		c.turn.postponedUntil = readyAt
	} else {
		c.turn = c.planTurn(c.SeatIndex, nextSlot)
	}
	c.advanceTurn()
}

// takeTurn starts a round unless the slot has an adequate certificate: one that covers the batches and
// the writes that the seat held before the slot. If the turn must wait, it returns until when.
func (c *coordinator) takeTurn() (readyAt int64) {
	slot, isSeal := c.turn.slot, c.lifetime.isSealed
	if !c.lifetime.maySign(slot, isSeal) || c.turn.rank > maxStaleRank && c.getStallDuration() > epoch.MaxSnapshotAge {
		return 0
	}
	head, required := c.computeHead(), c.pacer.held.GetAt(slot-propagationDelay)
	if !isSeal && c.lifetime.isInHandover(slot) && len(head.Gaps) > 0 && !c.builder.hasHandover() {
		return c.awaitImport() // the predecessor's seals are better snapshots, and there are no receipts yet
	}
	isCertified := c.hasAdequateCertificate(required)
	others, preceding := c.summarizeRequests(head), c.pacer.summarizePreceding(&c.turn, c.isStalled())
	if c.turn.rank == 0 {
		clear(others.state.claims) // liars must not be able to reserve a write against every honest turn
	}
	isCrowded := c.isCrowded(others.batchCount)
	hasWork := !isSeal && (c.builder.hasHandover() || c.builder.hasWrites(others.state.poolState, slot, isCrowded))
	if isCertified && !hasWork {
		if isSeal || isCrowded || others.batchCount != 1 || others.coversHead {
			return 0
		}
		return c.followUpForLeader(head, preceding)
	}
	if c.turn.rank > 0 || preceding.openCount > 0 || !c.isPreviousSlotCertified() && !c.isHeartbeatSlot(slot) {
		if readyAt := c.pacer.awaitRounds(&c.turn, preceding, c.computeRoundTimeout(others), !isSeal && c.builder.hasBacklog(others.state, slot)); readyAt > c.now {
			return readyAt
		}
	}
	var batch *lane.Batch
	var isUrgent bool
	// Requests without a batch are equal, so in a stall members sign once for all backups.
	if !isSeal && (c.turn.rank == 0 || !c.isStalled() || c.builder.hasHandover()) {
		batch, isUrgent = c.selectBatch(head, others.state)
	}
	if batch != nil || !isCertified {
		c.startRound(slot, batch, isUrgent && (len(batch.Images) > 0 || others.batchCount < crowdedBatchCount) && c.canAffordFollowUp())
	}
	return 0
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
	case !c.isPreviousSlotCertified():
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
	c.failedRoundCount = 0
	return c.builder.buildBatch(head, claimed)
}

// shareWrites sends unsaved writes to the first ranks of the next slot, so that few batches save them all.
func (c *coordinator) shareWrites() {
	nextSlot := c.roundDownToSlot(c.now) + c.slotDuration()
	if c.sharedSlot == nextSlot {
		nextSlot += c.slotDuration()
	}
	if c.builder.writes.pool.Len() == 0 || !c.awaitTime(max(nextSlot, c.startsAt+c.slotDuration())-c.getSharingLead()) {
		return
	}
	c.sharedSlot = nextSlot
	if !c.isStalled() {
		c.builder.shareWrites(c.summarizeRequests(c.computeHead()).state, nextSlot)
	}
}

// isStalled reports whether the cohort has had no certificate for longer than the voting window.
func (c *coordinator) isStalled() bool {
	return c.getStallDuration() > max(votingWindow, 2*c.slotDuration())
}

func (c *coordinator) getStallDuration() int64 {
	return c.turn.slot - max(c.startsAt+epoch.HandoverSlotCount*c.slotDuration(), c.sealingSince, c.getCertifiedTimestamp())
}

func (c *coordinator) isPreviousSlotCertified() bool {
	return c.getCertifiedTimestamp() >= c.turn.slot-c.slotDuration()
}

// getCertifiedTimestamp returns the timestamp of the latest certificate, or 0.
func (c *coordinator) getCertifiedTimestamp() int64 {
	if count := len(c.history.certified); count > 0 {
		return c.history.certified[count-1].Checkpoint.Timestamp
	}
	return 0
}

func (c *coordinator) hasAdequateCertificate(required snapshot.Vector) bool {
	return slices.ContainsFunc(c.history.certified, func(certified certifiedState) bool {
		checkpoint := &certified.Checkpoint
		return checkpoint.Timestamp >= c.turn.slot && checkpoint.IsSealed() == c.lifetime.isSealed && checkpoint.Vector.Covers(required) &&
			(certified.Incomplete == nil || c.builder.writes.computeFlag(certified.version, checkpoint.IsSealed()))
	})
}

// canAffordFollowUp reports whether a second round leaves the seat enough signatures to raise a vector.
func (c *coordinator) canAffordFollowUp() bool {
	balance := c.voter.openRequester(c.SeatIndex).signatureBudget.getBalance(c.now, c.getSignatureLimit())
	return balance > signatureBurstCount/2
}

// canLeaveFollowUp reports whether, in a backlog, another coordinator's follow-up will hold the batch of r.
// If that coordinator lies, the next slot does.
func (c *coordinator) canLeaveFollowUp(r *round) bool {
	return r.batch != nil && r.batch.Content.Entries.GetStoredLength() > backlogLength &&
		c.summarizeRequests(c.computeHead()).hasLaterBatch
}
