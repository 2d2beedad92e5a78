package seat_test

import (
	"slices"
	"strings"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/long"
)

// Seat 0 certifies renewals of long records with a bare quorum. They cost it 81 bytes each, and the
// other members fetch them uncompressed.
func TestBatchesWithheldFromMembersDoNotSaturateHonestCoordinators(t *testing.T) {
	t.Parallel()
	const seatCount, quorumSize, providerCount, slotCount, uplinkRate = 160, 107, 32, 24, 600
	c, nodes := newRunningCluster(t, seatCount)
	var providers []*provider
	for index := range providerCount {
		p := c.newProvider(index)
		p.content.Payload = make([]byte, 200)
		p.content.Tags = slices.Repeat([]string{strings.Repeat("x", record.MaxTagLength)}, record.MaxTagCount)
		nodes[index%epoch.CoordinatorCount].submitEntry(p.signEntry(c.now, lease), false)
		providers = append(providers, p)
	}
	nodes[0].waitForTopic(10_000, providerCount, true)
	c.isDelivered = func(_, to *node, body *message.SeatMessage) bool {
		isLiarsBatch := body.Request != nil && body.Request.Batch != nil && body.Request.Batch.ID.Lane == 0
		return body.Writes == nil && (!isLiarsBatch || to.config.SeatIndex < quorumSize)
	}
	for _, n := range nodes[1:] {
		n.uplinkRate = uplinkRate
	}
	var maxAge, maxQueueDelay int64
	for range slotCount {
		for _, p := range providers {
			nodes[0].submitEntry(p.signEntry(c.now, lease), false)
		}
		c.runFor(slotDuration)
		latest, _ := nodes[seatCount-1].seat.View().GetLatest()
		maxAge = max(maxAge, c.now-latest.Checkpoint.Timestamp)
		for _, n := range nodes[1:] {
			maxQueueDelay = max(maxQueueDelay, int64(n.uplinkFreeAt)-c.now)
		}
	}
	if maxAge > epoch.MaxSnapshotAge || maxQueueDelay > slotDuration {
		t.Errorf("maxAge=%d ms, limit is %d; an honest uplink has queueDelay=%d ms, limit is %d", maxAge, epoch.MaxSnapshotAge, maxQueueDelay, slotDuration)
	}
}

// Seat 0 imports the predecessor's seal long after the gap has closed, without the other coordinators,
// and stops once the members are locked on that batch.
func TestLateImportDoesNotStallHonestCoordinators(t *testing.T) {
	long.Require(t)
	t.Parallel()
	const providerCount, seatCount, uplinkRate = 2_048, 37, 600
	c, predecessors := newRunningCluster(t, 4)
	for index := range providerCount {
		p := c.newProvider(index)
		p.content.Payload = make([]byte, 200)
		p.content.Tags = slices.Repeat([]string{strings.Repeat("x", record.MaxTagLength)}, record.MaxTagCount)
		predecessors[index%len(predecessors)].submitEntry(p.signEntry(c.now, lease), false)
	}
	predecessors[0].waitForTopic(60_000, providerCount, true)
	nodes := c.addCohort(c.now+15_000, seatCount)
	liar, member, isImportSent := nodes[0], nodes[seatCount-1], false
	c.isDelivered = func(from, to *node, _ *message.SeatMessage) bool { return (from == liar) == (to == liar) }
	c.runFor(40_000)
	c.isDelivered = func(from, to *node, _ *message.SeatMessage) bool {
		return from != liar || to == liar || isImportSent && to.config.SeatIndex >= epoch.CoordinatorCount
	}
	c.runFor(60_000)
	isImportSent = true
	getLatest := func() *snapshot.Checkpoint {
		latest, _ := member.seat.View().GetLatest()
		return &latest.Checkpoint
	}
	for endsAt := c.now + 30_000; c.now < endsAt && getLatest().Vector[0] == 0; {
		c.runFor(linkDelay)
	}
	stopNodes(liar)
	for _, n := range nodes {
		n.uplinkRate = uplinkRate
	}
	var maxAge int64
	for endsAt := c.now + 20_000; c.now < endsAt; c.runFor(linkDelay) {
		maxAge = max(maxAge, c.now-getLatest().Timestamp)
	}
	if maxAge > epoch.MaxSnapshotAge {
		t.Errorf("maxAge=%d ms, limit is %d", maxAge, epoch.MaxSnapshotAge)
	}
}
