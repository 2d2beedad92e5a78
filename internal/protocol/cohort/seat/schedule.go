package seat

import (
	"encoding/binary"
	"math/rand/v2"
)

const (
	// The ranks up to maxEarlyRank start 150 ms apart in a default slot. Later ones, which rarely have
	// a turn except in a backlog, start 85 ms apart.
	maxEarlyRank        = 4
	earlyRankSpacing    = 150
	lateRankSpacing     = 85
	defaultSlotDuration = 1_500
	// maxStaleRank is the last rank that takes turns once the snapshots are stale, probably for lack of a quorum.
	maxStaleRank = 2
)

// turn is a coordinator's opportunity to start a round in one slot.
type turn struct {
	slot     int64
	rank     int
	startsAt int64
	// postponedUntil is 0 unless the turn waits for other rounds.
	postponedUntil         int64
	hasEnsuredAnnouncement bool
}

// planTurn returns the turn of the coordinator at seat in slot. Rank 0 rotates, so no coordinator is
// starved. The other ranks are shuffled, so neighbouring liars delay only some slots.
func (e *environment) planTurn(seat int, slot int64) turn {
	slotIndex := slot / e.slotDuration()
	leader := int((slotIndex + int64(e.id.Index)) % int64(e.laneCount()))
	rank := (seat - leader + e.laneCount()) % e.laneCount()
	if rank > 0 {
		random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(e.Header.Seed[:]), uint64(slotIndex)))
		rank = 1 + random.Perm(e.laneCount() - 1)[rank-1]
	}
	return turn{slot: slot, rank: rank, startsAt: slot + e.getRankOffset(rank)}
}

// isHeartbeatSlot reports whether rank 0 starts without a probe although the previous slot has no
// certificate. Rounds then continue while other traffic keeps the members' queues long.
func (e *environment) isHeartbeatSlot(slot int64) bool {
	const heartbeatPeriod = 3
	return slot/e.slotDuration()%heartbeatPeriod == 0
}

// getRankOffset returns the time in which rankCount ranks can start, one after another.
func (e *environment) getRankOffset(rankCount int) int64 {
	offset := int64(min(rankCount, maxEarlyRank)*earlyRankSpacing + max(rankCount-maxEarlyRank, 0)*lateRankSpacing)
	return offset * e.slotDuration() / defaultSlotDuration
}
