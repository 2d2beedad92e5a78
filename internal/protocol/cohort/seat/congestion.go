package seat

// Durations in milliseconds.
const (
	// A seat that runs maxTimerDelay after its deadline lacks CPU time. That evidence lasts for shortagePeriod.
	maxTimerDelay  = 100
	shortagePeriod = 9_000
	// A cohort that certifies a batch within maxRoundDelay has the CPU time for parallel rounds.
	maxRoundDelay = 1_000
	// In a congested cohort, a round that starts maxCurrentSlotDelay into its slot takes the next slot's timestamp.
	maxCurrentSlotDelay = 300
)

// smallBatchLength, in bytes, bounds a batch while rounds outlast the voting window.
const smallBatchLength = 8_000

// congestion is a coordinator's evidence that the cohort's rounds are slow for lack of CPU time. Parallel rounds then
// delay each other beyond the voting window, and probes cannot space them, because notices wait as long as pings.
//
// Liars can prolong their own rounds, but cause neither a late timer nor, while there are backups, a slot without a certificate.
type congestion struct {
	// ranLateAt is when the seat last missed a deadline by over maxTimerDelay.
	ranLateAt int64
	// roundDelay estimates the duration of a round with a batch. Only slots without a certificate raise it, and only certified batches lower it.
	roundDelay int64
}

func (c *congestion) observeDeadline(now, deadline int64) {
	if now-maxTimerDelay > deadline {
		c.ranLateAt = now
	}
}

func (c *congestion) raiseRoundDelay(delay int64) {
	c.roundDelay = max(c.roundDelay, min(delay, votingWindow))
}

// lowerRoundDelay moves halfway to delay, because one round can be fast by chance.
func (c *congestion) lowerRoundDelay(delay int64) {
	c.roundDelay = min(c.roundDelay, (c.roundDelay+delay)/2)
}

func (e *environment) isCongested() bool {
	sinceLate := e.now - e.congestion.ranLateAt
	return e.congestion.roundDelay > maxRoundDelay && sinceLate >= 0 && sinceLate < shortagePeriod
}

// runsSerialRounds reports whether the seat's batch must wait until no other is open. Seals and imports have deadlines of their own.
func (c *coordinator) runsSerialRounds() bool {
	return c.isCongested() && c.builder.writes.pool.Len() > 0 && !c.lifetime.isSealed && !c.builder.hasHandover()
}

// awaitSerialTurn returns when t may start a round, which is after its slot unless it has rank 0. It waits for the
// rounds of earlier slots' rank 0 until their voting window ends, so a liar costs the cohort at most four slots per turn.
func (p *pacer) awaitSerialTurn(t *turn) (readyAt int64) {
	nextSlot := t.slot + p.slotDuration()
	// The notice of a later round would not reach the next rank 0 before its turn.
	latestStart := t.slot + p.slotDuration()*3/5
	if t.rank > 0 {
		return nextSlot
	}
	for _, r := range p.rounds {
		isOpen := r.closedAt == 0 && t.slot <= r.key.timestamp+votingWindow
		if r.seat != p.SeatIndex && p.isLeaderRound(r) && (isOpen || r.closedAt > latestStart) {
			return nextSlot
		}
	}
	return 0
}

// isLeaderRound reports whether the coordinator of r had rank 0 when it started r, with the current or the next slot's timestamp.
func (p *pacer) isLeaderRound(r observedRound) bool {
	return p.planTurn(r.seat, r.key.timestamp).rank == 0 || p.planTurn(r.seat, r.key.timestamp-p.slotDuration()).rank == 0
}
