package seat

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

func TestEachSeatHasTwoRelaysThatShareFewOtherSeats(t *testing.T) {
	for seatCount := minRelayedSeatCount; seatCount <= epoch.MaxCohortSize; seatCount += 24 {
		plan := newRelayPlan(seatCount, 0, &message.VoteRequest{Timestamp: int64(seatCount)})
		relaysBySeat := make([][]int, seatCount)
		for _, relay := range selectSeats(seatCount, plan.isRelay) {
			for _, seat := range plan.listGroup(relay) {
				relaysBySeat[seat] = append(relaysBySeat[seat], relay)
			}
		}
		seatCountByPair := map[[relaysPerGroup]int]int{}
		for seat, relays := range relaysBySeat {
			if plan.isRelay(seat) && seat >= epoch.CoordinatorCount {
				continue
			}
			if len(relays) != relaysPerGroup || seatCountByPair[[relaysPerGroup]int(relays)] == 2 {
				t.Fatalf("seatCount=%d: seat=%d has relays=%v, expected two that share at most one other seat", seatCount, seat, relays)
			}
			seatCountByPair[[relaysPerGroup]int(relays)]++
		}
	}
}
