package seat

import (
	"math"
	"math/rand/v2"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

const (
	// relaysPerGroup copies of a request reach each member. With 20% liars, 4% of the members miss both.
	relaysPerGroup = 2
	// minRelayedSeatCount is the smallest cohort in which relays save a coordinator half of its copies.
	minRelayedSeatCount = 40
)

// relayPlan divides a cohort into groups for one attempt of a request. Every member derives it, so all
// copies of the request are one signed envelope. Coordinators are never relays.
type relayPlan struct {
	seatCount, groupCount, offset int
}

func (e *environment) mayUseRelays(seat int) bool {
	return e.isCoordinator(seat) && e.seatCount() >= minRelayedSeatCount
}

// countRelayGroups balances the copies that a coordinator sends against those that a relay sends.
func countRelayGroups(seatCount int) int {
	return int(math.Round(math.Sqrt(float64(seatCount) / relaysPerGroup)))
}

// newRelayPlan requires at least minRelayedSeatCount seats.
func newRelayPlan(seatCount, sender int, request *message.VoteRequest) relayPlan {
	source := rand.NewPCG(uint64(request.Timestamp), uint64(sender)<<8|uint64(request.Attempt))
	return relayPlan{seatCount, countRelayGroups(seatCount), int(source.Uint64() % uint64(seatCount))}
}

// getOrdinal numbers the seats so that the relays come first and the coordinators last.
func (p relayPlan) getOrdinal(seat int) int {
	candidateCount := p.seatCount - epoch.CoordinatorCount
	if seat < epoch.CoordinatorCount {
		return candidateCount + seat
	}
	return (seat + p.offset) % candidateCount
}

func (p relayPlan) isRelay(seat int) bool { return p.getOrdinal(seat) < relaysPerGroup*p.groupCount }

// listGroup returns the seats to which relay passes the request. The seats form a grid, of which the first
// relays take the columns and the others the diagonals. Two lying relays then cut off two seats, not a group.
func (p relayPlan) listGroup(relay int) []int {
	slope, group := p.getOrdinal(relay)/p.groupCount, p.getOrdinal(relay)%p.groupCount
	return selectSeats(p.seatCount, func(seat int) bool {
		ordinal := p.getOrdinal(seat)
		return !p.isRelay(seat) && (ordinal+slope*(ordinal/p.groupCount))%p.groupCount == group
	})
}
