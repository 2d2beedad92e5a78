package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/snapshot"
)

// Durations in milliseconds.
const (
	// A seat that runs maxTimerDelay after its deadline may lack CPU time. That evidence lasts for shortagePeriod.
	maxTimerDelay  = 100
	shortagePeriod = 9_000
	// A cohort that certifies a batch within maxRoundDelay has the CPU time for parallel rounds.
	maxRoundDelay = 1_000
	// In a congested cohort, a round that starts maxCurrentSlotDelay into its slot takes the next slot's timestamp.
	maxCurrentSlotDelay = 300
)

// sustainedDelayCount exceeds the late timers that one pause of the process or one step of its clock causes.
const sustainedDelayCount = 3

// From minBacklogWriteCount unsaved writes on, a single late timer counts, because one burst of parallel batches can cause it.
const minBacklogWriteCount = 25

// smallBatchLength, in bytes, bounds a batch while rounds outlast the voting window.
const smallBatchLength = 8_000

// One serial round at a time saves 20 to 50 writes per second, and minOverlapRecordCount default leases need 23. Such a cohort
// keeps two open while they take under maxOverlapDelay ms. If they compete for a CPU, they soon take longer.
const (
	minOverlapRecordCount = 3_500
	maxOverlapDelay       = 2_500
)

// congestion is a coordinator's evidence that the cohort's rounds are slow for lack of CPU time. Parallel rounds then
// delay each other beyond the voting window, and probes cannot space them, because notices wait as long as pings.
//
// Liars can prolong their own rounds, but cause neither a late timer nor, while there are backups, a slot without a certificate.
type congestion struct {
	// ranLateAt holds the last times at which the seat missed a deadline by over maxTimerDelay, oldest first.
	ranLateAt [sustainedDelayCount]int64
	// roundDelay estimates the duration of a round with a batch. Only slots without a certificate raise it, and only certified batches lower it.
	roundDelay int64
}

func (c *congestion) observeDeadline(now, deadline int64) {
	if now-maxTimerDelay > deadline {
		c.ranLateAt = [sustainedDelayCount]int64(append(c.ranLateAt[1:], now))
	}
}

func (c *congestion) raiseRoundDelay(delay int64) {
	c.roundDelay = max(c.roundDelay, min(delay, votingWindow))
}

// lowerRoundDelay moves halfway to delay, because one round can be fast by chance.
func (c *congestion) lowerRoundDelay(delay int64) {
	c.roundDelay = min(c.roundDelay, (c.roundDelay+delay)/2)
}

// isCongested reports whether rounds are slow, and the seat has recently missed enough deadlines to blame the CPU.
func (b *batchBuilder) isCongested() bool {
	ranLateAt := b.congestion.ranLateAt[0]
	if b.writes.pool.Len() >= minBacklogWriteCount {
		ranLateAt = b.congestion.ranLateAt[sustainedDelayCount-1]
	}
	return b.congestion.roundDelay > maxRoundDelay && b.now >= ranLateAt && b.now < ranLateAt+shortagePeriod
}

// runsSerialRounds reports whether the seat's batch must wait until no other is open. Seals and imports have deadlines of their own.
func (c *coordinator) runsSerialRounds() bool {
	return c.builder.isCongested() && c.builder.writes.pool.Len() > 0 && !c.lifetime.isSealed && !c.builder.hasHandover()
}

// mayOverlapRounds reports whether a serial turn has a backlog beyond the claims in claimed, and members have the time for a second round.
func (c *coordinator) mayOverlapRounds(claimed claimedState) bool {
	return c.congestion.roundDelay < maxOverlapDelay && claimed.state.RecordCount() >= minOverlapRecordCount && c.runsSerialRounds() &&
		c.builder.hasBacklog(claimed, c.turn.slot)
}

// yieldsToEarlyRound reports whether a backup that has run late must omit a round with the next slot's timestamp, because
// another seat has one. Members hold such requests, so no probe finds them busy, and then process them all at once.
// A liar can announce such a round, so no backup yields in a stall, where members sign once for all coordinators.
func (c *coordinator) yieldsToEarlyRound() bool {
	timestamp := c.selectTimestamp()
	isCompeting := func(r observedRound) bool { return r.seat != c.SeatIndex && r.key.timestamp == timestamp }
	hasRunLate := c.now < c.congestion.ranLateAt[sustainedDelayCount-1]+shortagePeriod
	return c.turn.rank > 0 && !c.isStalled() && timestamp > c.now && hasRunLate && slices.ContainsFunc(c.rounds, isCompeting)
}

// yieldedTurn is a serial turn that a coordinator left to the rounds of other seats.
type yieldedTurn struct {
	slot  int64
	seats []int
	// entries are the writes that the coordinator would have proposed first.
	entries []snapshot.Entry
}

// awaitSerialTurn returns when the turn may start a round, which is after its slot unless it has rank 0. It yields to
// the rounds of earlier slots' rank 0, but not to the seats to which it yielded its previous turn if that turn's writes are still unsaved.
// With mayOverlap it does not yield to a single round.
func (c *coordinator) awaitSerialTurn(state poolState, mayOverlap bool) (readyAt int64) {
	slot := c.turn.slot
	if c.turn.rank > 0 {
		return slot + c.slotDuration()
	}
	var ignored []int
	if c.yielded.slot == slot-int64(c.laneCount())*c.slotDuration() && state.lacksMost(c.yielded.entries) {
		ignored = c.yielded.seats
	}
	seats := slices.DeleteFunc(c.pacer.listBusyLeaders(slot), func(seat int) bool { return slices.Contains(ignored, seat) })
	if len(seats) == 0 || len(seats) == 1 && mayOverlap {
		return 0
	}
	if c.yielded.slot != slot {
		c.yielded = yieldedTurn{slot, append(seats, ignored...), c.builder.writes.pool.SelectBatch(state, slot, smallBatchLength).Entries}
	}
	return slot + c.slotDuration()
}

// lacksMost reports whether over half of entries are unsaved, so that liars gain nothing by saving a few.
func (s poolState) lacksMost(entries []snapshot.Entry) bool {
	lacking := slices.DeleteFunc(slices.Clone(entries), func(entry snapshot.Entry) bool { return s.state.Covers(s.layout, entry) })
	return 2*len(lacking) > len(entries)
}

// listBusyLeaders returns the other seats whose round at rank 0 is open at slot, or has ended late in it.
func (p *pacer) listBusyLeaders(slot int64) (seats []int) {
	// The notice of a later round would not reach the next rank 0 before its turn.
	latestStart := slot + p.slotDuration()*3/5
	for _, r := range p.rounds {
		isOpen := r.closedAt == 0 && slot <= r.key.timestamp+votingWindow
		if r.seat != p.SeatIndex && p.isLeaderRound(r) && (isOpen || r.closedAt > latestStart) {
			seats = append(seats, r.seat)
		}
	}
	return seats
}

// isLeaderRound reports whether the coordinator of r had rank 0 when it started r, with the current or the next slot's timestamp.
func (p *pacer) isLeaderRound(r observedRound) bool {
	return p.planTurn(r.seat, r.key.timestamp).rank == 0 || p.planTurn(r.seat, r.key.timestamp-p.slotDuration()).rank == 0
}
