package seat

import (
	"encoding/binary"
	"math/rand/v2"
)

const (
	// The ranks up to maxEarlyRank start 200 ms apart in a default slot. Later ones, which rarely have
	// a turn except in a backlog, start 85 ms apart.
	maxEarlyRank        = 4
	earlyRankSpacing    = 200
	lateRankSpacing     = 85
	defaultSlotDuration = 1_500
	// maxStalledRank is the last rank that takes turns while the cohort certifies nothing. More turns
	// would only deepen an overload.
	maxStalledRank = 3
)

// turn is a coordinator's opportunity to start a round in one slot.
type turn struct {
	slot     int64
	rank     int
	startsAt int64
	// postponedUntil is 0 unless the turn waits for another coordinator.
	postponedUntil int64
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
	offset := int64(min(rank, maxEarlyRank)*earlyRankSpacing + max(rank-maxEarlyRank, 0)*lateRankSpacing)
	return turn{slot: slot, rank: rank, startsAt: slot + offset*e.slotDuration()/defaultSlotDuration}
}
