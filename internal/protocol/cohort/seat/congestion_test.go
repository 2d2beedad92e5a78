package seat_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// The members share one processor. A round takes 0.4 s on it, and each 100 renewals batchDuration ms more.
func TestBacklogIsSavedWhileRoundsAreSlow(t *testing.T) {
	const seatCount, providerCount, fanOut, stallDuration, renewalLength = 16, 600, 9, 15_000, 81
	for _, test := range []struct{ batchDuration, timeout int64 }{{1_600, 20_000}, {3_200, 50_000}} {
		t.Run(fmt.Sprint("batchDuration=", test.batchDuration), func(t *testing.T) {
			c, nodes := newRunningCluster(t, seatCount)
			providers := c.registerProviders(nodes, providerCount, 0)
			c.runFor(lease / 3)
			stopNodes(nodes[1], nodes[6])
			c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Vote == nil }
			c.runFor(stallDuration)
			var unsaved []snapshot.Entry
			for _, p := range providers {
				entry := p.signEntry(c.now, lease)
				unsaved = append(unsaved, entry)
				for _, index := range c.random.Perm(epoch.CoordinatorCount)[:fanOut] {
					nodes[index].submitEntry(entry, false)
				}
			}
			c.isDelivered = nil
			slowdown := 400 / (seatCount * (ballotCost + certificateCost + 3*messageCost))
			c.processor = &processor{
				slowdown: slowdown, byteCost: float64(test.batchDuration) / (slowdown * seatCount * 100 * renewalLength), delaysTimers: true, ballots: map[ballot]bool{},
			}
			duration := c.waitUntil(test.timeout, "the backlog to be saved", func() bool {
				_, state := nodes[0].seat.View().GetLatest()
				unsaved = slices.DeleteFunc(unsaved, func(entry snapshot.Entry) bool { return state.Covers(&nodes[0].config.Header.Layout, entry) })
				return len(unsaved) == 0
			})
			t.Logf("duration=%d ms", duration)
		})
	}
}
