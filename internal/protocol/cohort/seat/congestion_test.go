package seat_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/long"
)

// The members share one processor. A round takes 0.4 s on it, and each 100 renewals batchDuration ms more.
func TestBacklogIsSavedWhileRoundsAreSlow(t *testing.T) {
	long.Require(t)
	t.Parallel()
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

// A round trip takes 700 ms, four coordinators are down, and all members pause for 4 s in every 12 s. The writes
// follow each other, and minSavedCount is what a cohort without serial rounds saves.
func TestPausesOnSlowLinksDoNotSerializeRounds(t *testing.T) {
	t.Parallel()
	const minSavedCount = 19
	if savedCount := countWritesBetweenPauses(t, 1); savedCount < minSavedCount {
		t.Errorf("savedCount=%d, expected at least %d", savedCount, minSavedCount)
	}
}

// As in TestPausesOnSlowLinksDoNotSerializeRounds, but with groups of writes that count as a backlog.
func TestKnownIssuePausesWithABacklogSerializeRounds(t *testing.T) {
	t.Parallel()
	const groupSize, minSavedCount = 25, 19
	var failure error
	if savedCount := countWritesBetweenPauses(t, groupSize); savedCount < minSavedCount {
		failure = fmt.Errorf("%d groups of writes were saved, expected %d as without serial rounds", savedCount, minSavedCount)
	}
	knownissue.Report(t, "N130", failure)
}

// countWritesBetweenPauses submits groupSize writes whenever the previous ones have receipts, and returns the number of saved groups.
func countWritesBetweenPauses(t *testing.T, groupSize int) int {
	const pauseCount, pauseDuration, runDuration = 10, 4_000, 8_000
	c, nodes := newRunningCluster(t, 16)
	c.extraDelay = 350 - linkDelay
	stopNodes(nodes[1], nodes[2], nodes[6], nodes[7])
	c.processor = &processor{delaysTimers: true, ballots: map[ballot]bool{}}
	savedCount, group := -1, make([]snapshot.Entry, groupSize)
	lacksReceipt := func(entry snapshot.Entry) bool { return nodes[0].verifyReceipt(entry) != nil }
	for range pauseCount {
		c.processor.freeAt = float64(c.now + pauseDuration)
		c.runFor(pauseDuration)
		for endsAt := c.now + runDuration; c.now < endsAt; c.runFor(50) {
			if savedCount < 0 || !slices.ContainsFunc(group, lacksReceipt) {
				savedCount++
				for index := range group {
					group[index] = c.newEntry(savedCount*groupSize + index)
					for _, n := range nodes[:epoch.CoordinatorCount] {
						n.submitEntry(group[index], false)
					}
				}
			}
		}
	}
	return savedCount
}

func TestLiarsCannotOccupyAllSerialTurns(t *testing.T) { measureReceiptsUnderLiars(t) }

func TestKnownIssueLiarsDelayReceiptsInSerialRounds(t *testing.T) {
	t.Parallel()
	const escalationDelay = 10_000
	var failure error
	if delays := measureReceiptsUnderLiars(t); slices.Max(delays) > escalationDelay {
		failure = fmt.Errorf("receipts took %d ms", delays)
	}
	knownissue.Report(t, "N131", failure)
}

// measureReceiptsUnderLiars returns the delays of three receipts while all timers run late. Every fourth
// coordinator lies: at rank 0 it requests the next slot's timestamp, and abandons the round.
func measureReceiptsUnderLiars(t *testing.T) (delays []int64) {
	const liarSpacing, timeout = 4, 2 * epoch.CoordinatorCount * slotDuration
	c, nodes := newRunningCluster(t, 16)
	c.processor = &processor{delaysTimers: true, ballots: map[ballot]bool{}}
	for at := c.now; at < c.now+4*timeout; at += 300 {
		c.schedule(at, func() { c.processor.freeAt = float64(c.now + 280) })
	}
	for index := 0; index < epoch.CoordinatorCount; index += liarSpacing {
		stopNodes(nodes[index])
	}
	for slot := int64(startTime + slotDuration); slot < startTime+4*timeout; slot += slotDuration {
		if index := int(slot / slotDuration % epoch.CoordinatorCount); index%liarSpacing == 0 {
			request := &message.VoteRequest{Timestamp: slot + slotDuration}
			envelope := message.SignEnvelope(c.Network, nodes[index].id, index, nodes[index].IdentityKey, &message.SeatMessage{Request: request})
			c.schedule(slot+slotDuration/2, func() {
				for _, n := range nodes[:epoch.CoordinatorCount] {
					n.receiveEnvelope(nodes[index], envelope)
				}
			})
		}
	}
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Vote == nil }
	c.runFor(4 * slotDuration)
	for index := range 3 {
		entry := c.newEntry(index)
		for _, n := range nodes[:epoch.CoordinatorCount] {
			n.submitEntry(entry, false)
		}
		c.isDelivered = nil
		delays = append(delays, c.waitUntil(timeout, "a receipt", func() bool { return nodes[1].verifyReceipt(entry) == nil }))
	}
	return delays
}

// startSlowBacklog submits a renewal for each of providers. For slotCount slots, a round takes 1.7 s on the links, and a pause in every slot makes timers late.
func (c *cluster) startSlowBacklog(nodes []*node, providers []*provider, slotCount int64) (renewals []snapshot.Entry) {
	c.runFor(lease / 3)
	c.processor = &processor{delaysTimers: true, ballots: map[ballot]bool{}}
	for index := range slotCount {
		c.schedule(c.now-c.now%slotDuration+index*slotDuration-50, func() { c.processor.freeAt = float64(c.now + 200) })
	}
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Vote == nil }
	c.runFor(4 * slotDuration)
	for _, p := range providers {
		renewals = append(renewals, p.signEntry(c.now, lease))
		for _, n := range nodes {
			n.submitEntry(renewals[len(renewals)-1], false)
		}
	}
	c.isDelivered, c.extraDelay = nil, 800-linkDelay
	return renewals
}

// One round at a time would certify a batch in every second slot.
func TestLargeCohortOverlapsSerialRoundsWithDifferentWrites(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const recordCount, slotCount, batchEntryCount = 3_600, 12, 157
	c, nodes := newRunningCluster(t, 4)
	renewals := c.startSlowBacklog(nodes, c.registerProviders(nodes, recordCount, 0), 3*slotCount)
	countSaved := func() (count int) {
		_, state := nodes[0].seat.View().GetLatest()
		for _, entry := range renewals {
			if state.Covers(&nodes[0].config.Header.Layout, entry) {
				count++
			}
		}
		return count
	}
	c.runFor(slotCount * slotDuration)
	previousCount := countSaved()
	c.runFor(slotCount * slotDuration)
	savedCount := countSaved() - previousCount
	t.Logf("savedCount=%d", savedCount)
	if savedCount < 3*slotCount*batchEntryCount/4 {
		t.Errorf("savedCount=%d in slotCount=%d, expected a batch of %d in three of four slots", savedCount, slotCount, batchEntryCount)
	}
}

// Two liars claim the most urgent renewal, one after the other. With batches of the stored record, they could continue for the whole backlog.
func TestRepeatedClaimsReserveNoWriteAgainstOverlappingRounds(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const seatCount, recordCount, claimDuration = 7, 3_600, 2 * slotDuration
	c, nodes := newRunningCluster(t, seatCount)
	providers := c.registerProviders(nodes, recordCount, 0)
	victim := c.newProvider(recordCount)
	stored := victim.signEntry(startTime-10*slotDuration, lease)
	nodes[0].saveEntry(stored, 3_000)
	c.startSlowBacklog(nodes, providers, 5*seatCount)
	var proposed snapshot.Vector
	position, isProposed := stored.ComputePosition(), false
	isVictim := func(claim []byte) bool { return bytes.Equal(claim, position[:4]) }
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		if request := body.Request; request != nil && request.Batch != nil {
			proposed[request.Batch.ID.Lane] = request.Batch.ID.Sequence
			isProposed = isProposed || from.config.SeatIndex >= 2 && slices.ContainsFunc(slices.Collect(slices.Chunk(request.Claims, 4)), isVictim)
		}
		return true
	}
	c.runFor(seatCount * slotDuration)
	firstSlot := c.now - c.now%(seatCount*slotDuration) + (seatCount+3)*slotDuration // Seat 3 has rank 0, and the liars' own rounds have ended.
	c.runUntil(firstSlot - 100)
	for _, n := range nodes[2:] {
		n.submitEntry(victim.signEntry(c.now, lease), false)
	}
	for index, liar := range nodes[:2] {
		slot := firstSlot + int64(index)*claimDuration
		c.runUntil(slot - 100)
		id := lane.NewBatch(index, proposed[index]+1, []snapshot.Entry{stored}, message.Handover{}).ID
		request := &message.VoteRequest{
			Timestamp: slot, Vector: proposed, Batch: new(lane.SignBatchID(c.Network, liar.id, id, liar.IdentityKey)), IsNotice: true, Claims: position[:4],
		}
		for _, n := range nodes[2:] {
			n.receiveEnvelope(liar, message.SignEnvelope(c.Network, liar.id, index, liar.IdentityKey, &message.SeatMessage{Request: request}))
		}
	}
	if c.runUntil(firstSlot + 2*claimDuration - 200); !isProposed {
		t.Error("none of four honest turns at rank 0 proposed the claimed renewal")
	}
}
