package seat_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// measureEarlyRounds gives each coordinator a write of its own in each of slotCount slots. It returns the
// number of rounds that were requested before their timestamp.
func (c *cluster) measureEarlyRounds(nodes []*node, slotCount int) int {
	type round struct {
		coordinator *node
		timestamp   int64
	}
	rounds := map[round]bool{}
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		if request := body.Request; request != nil && request.IsNotice && request.Timestamp > c.now {
			rounds[round{from, request.Timestamp}] = true
		}
		return body.Writes == nil
	}
	for slotIndex := range slotCount {
		for index, n := range nodes[:epoch.CoordinatorCount] {
			n.submitEntry(c.newEntry(1+slotIndex*epoch.CoordinatorCount+index), false)
		}
		c.runFor(slotDuration)
	}
	return len(rounds)
}

// The members without a lane flag an overdue write that reaches no coordinator. They are over a third of the seats.
func TestFlaggedCohortWithSpareSignersStartsNoEarlyRounds(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 19)
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
	submitToNodes(nodes[epoch.CoordinatorCount:], c.newEntry(0), true)
	c.runFor(75_000)
	if !nodes[0].servesTopic(0, false) {
		t.Fatal("expected a flagged snapshot")
	}
	if roundCount := c.measureEarlyRounds(nodes, 4); roundCount > 0 {
		t.Errorf("roundCount=%d, expected 0", roundCount)
	}
}

// A third of the seats is down, so late rounds take the next slot's timestamp. The process pauses for 450 ms in every slot.
func TestBackupsThatRunLateYieldToAnEarlyRound(t *testing.T) {
	t.Parallel()
	const slotCount = 8
	c, nodes := newRunningCluster(t, 19)
	stopNodes(nodes[13:]...)
	c.runFor(25_000)
	c.processor = &processor{delaysTimers: true, ballots: map[ballot]bool{}}
	for slot := c.now/slotDuration*slotDuration + slotDuration; slot < c.now+(slotCount+1)*slotDuration; slot += slotDuration {
		c.schedule(slot-1, func() { c.processor.freeAt = float64(c.now + 450) })
	}
	roundCount := c.measureEarlyRounds(nodes, slotCount)
	t.Logf("roundCount=%d", roundCount)
	if roundCount == 0 || roundCount > 2*slotCount {
		t.Errorf("roundCount=%d, expected 1 to %d", roundCount, 2*slotCount)
	}
}

// A coordinator whose clock is 300 ms behind shares the last renewals before each slot too late for its first rank.
func TestCoordinatorWithALateClockAddsNoRoundForRenewals(t *testing.T) {
	t.Parallel()
	const slotCount, renewalsPerSlot = 8, 10
	c, nodes := newRunningCluster(t, 16)
	providers := c.registerProviders(nodes, slotCount*renewalsPerSlot, 0)
	c.runFor(lease / 3)
	c.runUntil(c.now/slotDuration*slotDuration + slotDuration)
	late := nodes[(c.now/slotDuration+slotCount+2)%epoch.CoordinatorCount] // It has rank 0 only after the measurement.
	late.clockOffset = -300
	lateRoundCount := 0
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		if from == late && body.Request != nil && body.Request.IsNotice {
			lateRoundCount++
		}
		return true
	}
	var entries []snapshot.Entry
	for _, p := range providers {
		entries = append(entries, p.signEntry(c.now, lease))
		for _, n := range []*node{late, nodes[(late.config.SeatIndex+1)%epoch.CoordinatorCount]} {
			n.submitEntry(entries[len(entries)-1], false)
		}
		c.runFor(slotDuration / renewalsPerSlot)
	}
	if lateRoundCount > 0 {
		t.Errorf("the late coordinator sent %d notices, expected 0", lateRoundCount)
	}
	c.waitUntil(3*slotDuration, "all receipts", func() bool {
		return !slices.ContainsFunc(entries, func(entry snapshot.Entry) bool { return late.seat.View().FindReceipt(entry) == nil })
	})
}

// Six consecutive coordinators lie: they never vote, and at rank 0 each announces rounds for the current and the next slot.
// The honest seats have no spare vote, a round trip takes 300 ms, and their process pauses for 150 ms in every slot.
func TestLiarsThatAnnounceEarlyRoundsLeaveNoSnapshotStale(t *testing.T) {
	t.Parallel()
	const liarCount, slotCount = 6, 2 * epoch.CoordinatorCount
	c, nodes := newRunningCluster(t, 19)
	honest := nodes[liarCount:]
	stopNodes(nodes[:liarCount]...)
	c.extraDelay = 150 - linkDelay
	c.runFor(25_000)
	c.runUntil(c.now/slotDuration*slotDuration + slotDuration - 1)
	c.processor = &processor{delaysTimers: true, ballots: map[ballot]bool{}}
	var maxAge int64
	for range slotCount {
		slot := c.now + 1
		c.processor.freeAt = float64(c.now + 150)
		if seatIndex := int(slot / slotDuration % epoch.CoordinatorCount); seatIndex < liarCount {
			for _, timestamp := range []int64{slot, slot + slotDuration} {
				leader, body := nodes[seatIndex], &message.SeatMessage{Request: &message.VoteRequest{Timestamp: timestamp, IsNotice: true}}
				notice := message.SignEnvelope(c.Network, leader.id, seatIndex, leader.IdentityKey, body)
				for _, n := range honest {
					c.schedule(slot+150, func() { n.receiveEnvelope(leader, notice) })
				}
			}
		}
		for range slotDuration / 100 {
			c.runFor(100)
			latest, _ := honest[0].seat.View().GetLatest()
			maxAge = max(maxAge, c.now-latest.Checkpoint.Timestamp)
		}
	}
	t.Logf("maxAge=%d ms", maxAge)
	if maxAge > epoch.MaxSnapshotAge {
		t.Errorf("maxAge=%d ms, expected at most %d", maxAge, epoch.MaxSnapshotAge)
	}
}
