package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/long"
)

func submitToNodes(nodes []*node, entry snapshot.Entry, isEscalated bool) {
	for _, n := range nodes {
		n.submitEntry(entry, isEscalated)
	}
}

// The successor's members acknowledge an overdue write, and restart with a restored disk before their cohort activates.
func TestRestartBeforeActivationKeepsProviderFlagged(t *testing.T) {
	long.Require(t)
	t.Parallel()
	c, nodes := newRunningCluster(t, 37)
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
	const activatesAt, restartLead = startTime + 90_000, 2_500
	p, recipients := c.newProvider(0), nodes[12:]
	const firstEscalationAt = activatesAt - restartLead - 200 - 6*12_000
	for index := range int64(14) {
		c.schedule(firstEscalationAt+12_000*index, func() { submitToNodes(recipients, p.signEntry(c.now, lease), true) })
	}
	c.runUntil(activatesAt - 15_000)
	successors := c.addCohort(activatesAt, 37)
	recipients = append(recipients[:25:25], successors[12:]...)
	submitToNodes(recipients, p.signEntry(c.now, lease), true)
	c.runUntil(activatesAt - restartLead)
	if restartLead > 0 {
		for _, n := range successors[12:25] {
			n.log = nil
		}
		startNodes(successors[12:25]...)
	}
	c.runUntil(activatesAt)
	var completeOffsets []int64
	for c.now < activatesAt+65_000 {
		c.runFor(slotDuration)
		if successors[0].servesTopic(0, true) {
			completeOffsets = append(completeOffsets, c.now-activatesAt)
		}
	}
	if len(completeOffsets) > 0 {
		t.Errorf("complete snapshots lack the provider at %v ms after the activation", completeOffsets)
	}
}

// All seats are honest. Each key escalates a renewal with its earlier ticket while the stored record has the later one,
// and then submits a lapsed copy with the earlier ticket.
func TestKeysWithTwoTicketsCannotForceFlag(t *testing.T) {
	const period, keyCount = 12_000, 64
	t.Parallel()
	c, nodes := newRunningCluster(t, 37)
	c.runUntil(startTime + 36_000)
	for index := range keyCount {
		earlier, later := c.newProvider(index), c.newProvider(index)
		ticket := epoch.Ticket{ExpiresAt: startTime + 10*headerLifetime + 1, UnitCount: 30}
		ticket.Signatures = []epoch.AuthoritySignature{epoch.SignAsAuthority(0, c.Key, ticket.ComputeDigest(c.Network, record.GetPublicKey(later.key), testTopic))}
		later.ticket = codec.Encode(&ticket)
		for cycle := range int64(3) {
			escalatesAt := c.now + 4_500 + 1_000 + cycle*period + int64(index/8)*slotDuration
			if index%8 == 7 {
				escalatesAt -= 100 // This write takes the slot's regular offer just before the others qualify for it.
			}
			c.schedule(escalatesAt-4_500, func() { submitToNodes(nodes[:12], later.signEntry(escalatesAt-19_999, 30_000), false) })
			c.schedule(escalatesAt, func() { submitToNodes(nodes[12:], earlier.signEntry(escalatesAt-8_000, 30_000), true) })
			c.schedule(escalatesAt+3_250+int64(index%8)*250, func() { submitToNodes(nodes[:12], earlier.signEntry(escalatesAt-19_998, 30_000), false) })
		}
	}
	c.runFor(10_400)
	requireUnflaggedSlots(t, c, nodes[20], 20)
}

// Each key escalates a first record, and then submits an earlier, lapsed copy.
func TestKeysCannotForceFlagInNewCohort(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 37)
	c.runUntil(startTime + 3_000)
	for index := range 64 {
		p, escalatesAt := c.newProvider(index), c.now+1_000+int64(index/4)*slotDuration
		c.schedule(escalatesAt, func() { submitToNodes(nodes[12:25], p.signEntry(escalatesAt-8_000, 30_000), true) })
		c.schedule(escalatesAt+3_250+int64(index%4)*250, func() { submitToNodes(nodes[:12], p.signEntry(escalatesAt-20_000, 30_000), false) })
	}
	c.runFor(4_400)
	requireUnflaggedSlots(t, c, nodes[20], 16)
}

// The first seal is rightly complete. A third of the second cohort restarts before its activation, and seals before the provider's next record.
func TestSealCoversWriteThatRestartDelayed(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 37)
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		if body.Vote != nil && from.config.SeatIndex >= 25 && c.now >= startTime+105_000 {
			return false // The lying coordinators select the signers.
		}
		// The lying coordinators collect a seal only in the first slot of each handover.
		return body.Writes == nil && (body.Request == nil || !body.Request.IsSeal || (body.Request.Timestamp-startTime)%15_000 == 0)
	}
	const activatesAt, requestedAt = startTime + 90_000, startTime + 90_000 - 26_700
	p, recipients := c.newProvider(0), nodes[12:]
	c.schedule(requestedAt+10_000, func() { submitToNodes(recipients, p.signEntry(requestedAt, lease), true) })
	for index := range int64(8) {
		c.schedule(requestedAt+12_000*(index+1), func() { submitToNodes(recipients, p.signEntry(c.now, lease), true) })
	}
	announceCohort := func(at int64) []*node {
		added := c.addCohort(at, 37)
		recipients = append(recipients[:len(recipients):len(recipients)], added[12:]...)
		submitToNodes(added[12:], p.signEntry(p.content.IssuedAt, lease), true)
		return added
	}
	c.runUntil(activatesAt - 15_000)
	second := announceCohort(activatesAt)
	c.runUntil(activatesAt - 2_500)
	for _, n := range second[12:25] {
		n.log = nil
	}
	startNodes(second[12:25]...)
	c.runUntil(activatesAt + 9_000)
	third := announceCohort(activatesAt + 15_000)
	requireFlagForMissingProvider(t, c, third[0], requestedAt, 15, 0)
}

// requireUnflaggedSlots runs slotCount slots, and fails t if the latest checkpoint of observer is flagged in any of them.
func requireUnflaggedSlots(t *testing.T, c *cluster, observer *node, slotCount int) {
	t.Helper()
	flaggedCount, partialCount := 0, 0
	for range slotCount {
		c.runFor(slotDuration)
		if latest, _ := observer.seat.View().GetLatest(); !latest.IsComplete() {
			flaggedCount++
		}
		if _, isComplete := observer.readTopic(); !isComplete {
			partialCount++
		}
	}
	if flaggedCount > 0 {
		t.Errorf("of %d slots, %d are flagged and %d have no fresh complete snapshot", slotCount, flaggedCount, partialCount)
	}
}

// requireFlagForMissingProvider runs slotCount slots from 60 s after requestedAt. It fails t if observer
// then has a complete checkpoint with only the otherRecordCount records of other providers.
func requireFlagForMissingProvider(t *testing.T, c *cluster, observer *node, requestedAt int64, slotCount, otherRecordCount int) {
	t.Helper()
	owedAt := requestedAt + 60_000
	c.runUntil(owedAt)
	var completeOffsets []int64
	for range slotCount {
		c.runFor(slotDuration)
		latest, _ := observer.seat.View().GetLatest()
		if latest.IsComplete() && int(latest.Checkpoint.RecordCount) == otherRecordCount && latest.Checkpoint.Timestamp >= owedAt {
			completeOffsets = append(completeOffsets, latest.Checkpoint.Timestamp-requestedAt)
		}
	}
	if len(completeOffsets) > 0 {
		t.Errorf("complete checkpoints lack the provider at %v", completeOffsets)
	}
}
