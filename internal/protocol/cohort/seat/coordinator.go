package seat

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// From volunteerDelay milliseconds after the seal order, any member collects a seal.
const volunteerDelay = 10_000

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
	// yielded is the latest serial turn that the seat left to other rounds.
	yielded yieldedTurn
	// claimLog is updated only during serial rounds.
	claimLog claimLog
	// sharedSlot is the latest slot for which the seat has shared its writes.
	sharedSlot int64
	// failedRoundCount counts the consecutive rounds that left the pending batch without a certificate.
	failedRoundCount int
	lostBatch        lostBatchRetry
	// sealingSince is when the seat became able to sign seals, or 0.
	sealingSince   int64
	volunteerTimer timer
}

func newCoordinator(env *environment, lifetime *lifetime, history *history, voter *voter, builder *batchBuilder) *coordinator {
	return &coordinator{
		fanOut: fanOut{environment: env}, lifetime: lifetime, history: history, voter: voter, builder: builder, pacer: newPacer(env),
		lostBatch: newLostBatchRetry(env), claimLog: claimLog{},
	}
}

func (c *coordinator) handleVote(envelope *message.Envelope, vote *message.Vote) {
	if c.round != nil {
		c.round.handleVote(envelope, vote)
	}
}

func (c *coordinator) handleRefusal(seat int, refusal *message.Refusal) {
	if c.round != nil && refusal.Timestamp == c.round.slot {
		c.round.handleRefusal(seat, refusal)
		if refusal.NeedsContent && c.round.batch != nil && c.round.batch.IsLost {
			c.lostBatch.lacksContent.Add(seat)
		}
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
		c.pacer.ownRoundClosedAt = c.now
		c.history.addCertificate(certificate)
		c.publishResult(r)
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

// publishResult sends the result of r to all members, by itself or within the request of a follow-up.
// In a backlog, the lane's next batch takes the place of the follow-up.
func (c *coordinator) publishResult(r *round) {
	if c.canContinueBacklog(r) {
		c.announceCertificate(r.result) // without it, the other coordinators would ignore the next claims
		head := c.computeHead()
		c.proposeRound(head, c.summarizeRequests(head), true)
		return
	}
	if r.needsFollowUp() && !c.canLeaveFollowUp(r) {
		c.startFollowUp()
	}
	if c.round == r || c.round == nil {
		c.announceCertificate(r.result)
	}
}

// canContinueBacklog reports whether a full batch can follow r without waiting for a turn. The votes of a
// fast round show what a probe would: that the members have finished their work.
func (c *coordinator) canContinueBacklog(r *round) bool {
	isLeaderTurnDue := c.turn.rank == 0 && c.now >= c.turn.startsAt // only that turn ignores the claims of liars
	return !c.lifetime.isSealed && !isLeaderTurnDue && r.quorumDelay <= maxFollowUpDelay && c.canAffordFollowUp() &&
		c.builder.hasFullBatch(c.summarizeRequests(c.computeHead()).state, c.getCurrentSlot())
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
	return !c.lifetime.isLateSeal(c.getCurrentSlot()) || c.history.findSeal() == nil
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

// canLeaveFollowUp reports whether, in a backlog, another coordinator's follow-up will hold the batch of r.
// If that coordinator lies, the next slot does.
func (c *coordinator) canLeaveFollowUp(r *round) bool {
	return r.batch != nil && r.batch.Content.Entries.GetStoredLength() > backlogLength &&
		c.summarizeRequests(c.computeHead()).hasLaterBatch
}
