package seat

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestEachSeatHasTwoRelaysThatShareFewOtherSeats(t *testing.T) {
	t.Parallel()
	for seatCount := minRelayedSeatCount; seatCount <= epoch.MaxCohortSize; seatCount += 24 {
		drawn := rand.New(rand.NewPCG(1, 0)).Perm(seatCount)[:countRelays(seatCount)]
		relaysBySeat := make([][]int, seatCount)
		for _, relay := range drawn {
			for _, seat := range listRelayGroup(seatCount, drawn, relay) {
				relaysBySeat[seat] = append(relaysBySeat[seat], relay)
			}
		}
		seatCountByPair := map[[relaysPerGroup]int]int{}
		for seat, relays := range relaysBySeat {
			if slices.Contains(drawn, seat) {
				continue
			}
			if len(relays) != relaysPerGroup || seatCountByPair[[relaysPerGroup]int(relays)] == 2 {
				t.Fatalf("seatCount=%d: seat=%d has relays=%v, expected two that share at most one other seat", seatCount, seat, relays)
			}
			seatCountByPair[[relaysPerGroup]int(relays)]++
		}
	}
}
