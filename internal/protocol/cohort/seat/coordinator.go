package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// Durations in milliseconds.
const (
	// propagationDelay is how long before a slot a coordinator must have held a certificate to insist on
	// it in that slot. An earlier rank may not have received a later one.
	propagationDelay = 150
	// postponement lets an earlier rank finish its round. urgentPostponement applies while a user waits.
	postponement       = 500
	urgentPostponement = 300
	// From volunteerDelay after the seal order, any member collects a seal. Coordinators stop taking turns at
	// maxSealingDuration, which keeps a cohort without a quorum cheap.
	volunteerDelay     = 10_000
	maxSealingDuration = 30_000
)

// coordinator decides when the seat runs a round. A seat without a lane runs only rounds for a seal.
type coordinator struct {
	fanOut
	lifetime *lifetime
	history  *history
	voter    *voter
	builder  *batchBuilder

	// held records when the store received each batch.
	held       lane.Timeline
	turn       turn
	round      *round
	congestion congestion
	// sharedSlot is the latest slot for which the seat has shared its writes.
	sharedSlot int64
	// failedRoundCount counts the consecutive rounds that left the pending batch without a certificate.
	failedRoundCount int
	// sealingSince is when the seat became able to sign seals, or 0.
	sealingSince   int64
	volunteerTimer timer
}

func newCoordinator(env *environment, lifetime *lifetime, history *history, voter *voter, builder *batchBuilder) *coordinator {
	return &coordinator{fanOut: fanOut{environment: env}, lifetime: lifetime, history: history, voter: voter, builder: builder}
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
		c.held.Raise(c.now, c.store.Held())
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
	isFirstResult := r.result == nil
	if certificate := r.takeCertificate(); certificate != nil {
		if isFirstResult {
			c.congestion.observeRound(c.now, r.quorumDelay)
		}
		c.history.addCertificate(certificate)
		c.send(c.signEnvelope(&message.SeatMessage{Certificate: certificate}), selectSeats(c.seatCount(), func(seat int) bool { return seat != c.SeatIndex })...)
		if r.isUrgent && !c.canLeaveFollowUp(r) {
			c.startFollowUp()
			return
		}
	}
	if !r.isFinished() && r.isSeal == c.lifetime.isSealed && !c.awaitTime(r.slot+votingWindow) {
		r.sendDueRequests()
		return
	}
	if r.result == nil {
		c.congestion.observeRound(c.now, c.now-r.deliveredAt)
		c.history.setAckCount(r.getTally().countVotes())
	}
	c.round = nil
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
	nextSlot := c.turn.slot + c.slotDuration()
	if dueAt := max(c.turn.startsAt, c.turn.postponedUntil); c.now < dueAt {
		c.wakeAt(min(dueAt, nextSlot))
		return
	}
	if c.round != nil && c.round.result == nil {
		return // the round has timers of its own
	}
	if delay := c.takeTurn(); delay > 0 {
		c.turn.postponedUntil = c.now + delay
	} else {
		c.turn = c.planTurn(c.SeatIndex, nextSlot)
	}
	c.advanceTurn()
}

// takeTurn starts a round unless the slot has an adequate certificate: one that covers the batches and
// the writes that the seat held before the slot. If another round promises one, it returns a time to wait.
func (c *coordinator) takeTurn() (delay int64) {
	slot, isSeal := c.turn.slot, c.lifetime.isSealed
	if !c.lifetime.maySign(slot, isSeal) || c.turn.rank > maxStalledRank && c.isStalled() {
		return 0
	}
	head, required := c.computeHead(), c.held.GetAt(slot-propagationDelay)
	if !isSeal && c.lifetime.isInHandover(slot) && len(head.Gaps) > 0 && !c.builder.hasHandover() {
		return 0 // the predecessor's seals are better snapshots, and there are no receipts yet
	}
	isCertified := c.hasAdequateCertificate(required)
	isBackingOff := c.turn.rank > 0 && c.congestion.isBackingOff(c.now)
	others := c.summarizeRequests(head, required)
	if c.turn.rank == 0 {
		clear(others.state.claims) // liars must not be able to reserve a write against every honest turn
	}
	hasWork := func(state mempool.State, ignoresHandover bool) bool {
		return !isSeal && (!ignoresHandover && c.builder.hasHandover() || !isBackingOff && c.builder.hasWrites(state, slot, others.batchCount))
	}
	if isCertified && !hasWork(others.state.poolState, false) {
		if !isSeal && others.batchCount == 1 && !others.coversHead && !c.pace.isSlow() && c.canAffordFollowUp() && c.builder.writes.awaitsFollowUp(head) {
			c.startFollowUp()
		}
		return 0
	}
	isCovered := others.isAdequate && !hasWork(others.state, others.hasImports)
	if delay := c.turn.startsAt + c.computePostponement(others, isCovered) - c.now; delay > 0 {
		return delay
	}
	// Requests without a batch are equal, so overloaded members sign once for all of them.
	isRedundant := c.turn.rank > 0 && isCovered && c.pace.isSlow()
	var batch *lane.Batch
	var isUrgent bool
	if !isSeal && (!isBackingOff && !c.isStalled() && !isRedundant || c.builder.hasHandover()) {
		batch, isUrgent = c.selectBatch(head, others.state)
	}
	if batch != nil || !isCertified {
		c.startRound(slot, batch, isUrgent && c.isWorthFollowUp(batch, others) && c.canAffordFollowUp())
	}
	return 0
}

func (c *coordinator) isWorthFollowUp(batch *lane.Batch, others requestSummary) bool {
	return len(batch.Images) > 0 || !c.isCrowded(others.batchCount) && c.pace.getRoundDuration() <= maxFollowUpDuration
}

// computePostponement returns how long after its planned start a turn waits for the earlier ranks.
// isCovered is set if their rounds would leave it nothing to do.
func (c *coordinator) computePostponement(others requestSummary, isCovered bool) int64 {
	slot := c.turn.slot
	switch {
	case c.turn.rank == 0:
		return 0
	case !others.isAdequate && c.pace.isSlow() && c.turn.rank <= maxEarlyRank:
		return min(c.pace.getRoundDuration()/2, repeatDelay) // a request can be on its way
	case !isCovered:
		return 0
	case c.pace.isSlow() && c.getCertifiedTimestamp() >= slot-c.slotDuration():
		return 2 * c.pace.getRoundDuration()
	case others.hasImports || c.congestion.isCongested():
		return slowRoundDuration
	}
	// A short batch needs no time on the uplinks.
	state := others.state.poolState
	if waiting := c.builder.writes.pool.SelectBatch(state, slot, 2*minProposedLength); waiting.IsUrgent && measureEntries(state, waiting.Entries) < minProposedLength {
		return urgentPostponement
	}
	return postponement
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
		c.builder.shareWrites(c.summarizeRequests(c.computeHead(), snapshot.Vector{}).state, nextSlot)
	}
}

// isStalled reports whether the cohort has had no certificate for longer than the voting window.
func (c *coordinator) isStalled() bool {
	certifiedAt := max(c.startsAt+epoch.HandoverSlotCount*c.slotDuration(), c.sealingSince, c.getCertifiedTimestamp())
	return c.turn.slot > certifiedAt+max(votingWindow, 2*c.slotDuration())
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

// canAffordFollowUp reports whether the members have time for a second round, and it leaves the seat enough signatures to raise a vector.
func (c *coordinator) canAffordFollowUp() bool {
	balance := c.voter.openRequester(c.SeatIndex).signatureBudget.getBalance(c.now, c.getSignatureLimit())
	return !c.congestion.isCongested() && balance > signatureBurstCount/2
}

// canLeaveFollowUp reports whether, in a backlog, another coordinator's follow-up will hold the batch of r.
// If that coordinator lies, the next slot does.
func (c *coordinator) canLeaveFollowUp(r *round) bool {
	return r.batch != nil && r.batch.Content.Entries.GetStoredLength() > backlogLength &&
		c.summarizeRequests(c.computeHead(), snapshot.Vector{}).hasLaterBatch
}
