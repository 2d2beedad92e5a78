package seat

import (
	"math"
	"slices"
)

const (
	// relaysPerGroup copies of a request reach each member. With 20% liars, 4% of the members miss both.
	relaysPerGroup = 2
	// minRelayedSeatCount is the smallest cohort in which relays save a coordinator half of its copies.
	minRelayedSeatCount = 40
)

func (e *environment) mayUseRelays(seat int) bool {
	return e.isCoordinator(seat) && e.seatCount() >= minRelayedSeatCount
}

// countRelayGroups balances the copies that a coordinator sends against those that a relay sends.
func countRelayGroups(seatCount int) int {
	return int(math.Round(math.Sqrt(float64(seatCount) / relaysPerGroup)))
}

func countRelays(seatCount int) int { return relaysPerGroup * countRelayGroups(seatCount) }

// drawRelays returns the relays of one attempt: random members that are no coordinators, and responsive if possible.
func (e *environment) drawRelays(isResponsive func(seat int) bool) []int {
	var responsive, others []int
	for _, seat := range slices.DeleteFunc(e.random.Perm(e.seatCount()), e.isCoordinator) {
		if isResponsive(seat) {
			responsive = append(responsive, seat)
		} else {
			others = append(others, seat)
		}
	}
	return append(responsive, others...)[:countRelays(e.seatCount())]
}

// listRelayGroup returns the seats to which relay, an element of relays, passes a request. The seats form a grid, of which
// the first relays take the columns and the others the diagonals. Two lying relays then cut off two seats, not a group.
func listRelayGroup(seatCount int, relays []int, relay int) (group []int) {
	groupCount, index := countRelayGroups(seatCount), slices.Index(relays, relay)
	slope := index / groupCount
	for ordinal, seat := range selectSeats(seatCount, func(seat int) bool { return !slices.Contains(relays, seat) }) {
		if (ordinal+slope*(ordinal/groupCount))%groupCount == index%groupCount {
			group = append(group, seat)
		}
	}
	return group
}
