package seat_test

import (
	"errors"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// requireCompleteFor fails unless, throughout duration, one of servers has a complete snapshot.
func (c *cluster) requireCompleteFor(duration int64, expectedCount int, servers ...*node) {
	c.Helper()
	for end := c.now + duration; c.now < end; c.runFor(250) {
		if !slices.ContainsFunc(servers, func(n *node) bool { return n.servesTopic(expectedCount, true) }) {
			c.Fatalf("no complete snapshot with count=%d, %d ms after the start", expectedCount, c.now-startTime)
		}
	}
}

func sumSentLengths(nodes []*node) (length int) {
	for _, n := range nodes {
		length += n.sentLength
	}
	return length
}

func TestHandoverKeepsLookupsCompleteAndRetiresOldSeats(t *testing.T) {
	t.Parallel()
	for _, seatCount := range []int{1, 4, 16} {
		c, nodes := newRunningCluster(t, seatCount)
		providers := c.registerProviders(nodes, 10, 0)
		replayed := providers[0].signEntry(c.now-1, lease)
		nodes[0].saveEntry(providers[0].signEntry(c.now, 0), 3_000)
		successors := c.addCohort(c.now+5_000, seatCount)
		c.requireCompleteFor(10_000, 9, nodes[0], successors[0])

		successors[0].submitEntry(replayed, false)
		successors[0].saveEntry(providers[1].signEntry(c.now, lease), 5_000)
		c.requireCompleteFor(30_000, 9, successors[seatCount-1])
		if index := slices.IndexFunc(nodes, func(n *node) bool { return !n.seat.IsRetired() }); index >= 0 {
			t.Errorf("seatCount=%d: seat=%d has not retired", seatCount, index)
		}
	}
}

// The cluster fails on any message above 64 KiB, so the size of a state does not limit its handover.
func TestLargeStateIsPrefetchedInPages(t *testing.T) {
	t.Parallel()
	const recordCount, stateLength = 3_000, 3_000 * 500
	c, nodes := newRunningCluster(t, 4)
	c.registerProviders(nodes, recordCount, record.MaxPayloadLength)
	stopNodes(nodes[3])
	successors := c.addCohort(c.now+25_000, 4)
	c.runFor(25_000)
	sentLength := sumSentLengths(nodes)
	c.requireCompleteFor(15_000, recordCount, nodes[0], successors[0])
	if length := (sumSentLengths(nodes) - sentLength) / len(successors); length > stateLength/100 {
		t.Errorf("each successor fetched %d bytes after the seal, of a state of %d", length, stateLength)
	}
	stopNodes(nodes...)
	successors[0].log = nil
	startNodes(successors...)
	successors[0].waitForTopic(30_000, recordCount, true)
}

// The successors' requests are lost until their members have had the time to fetch the seal, which has many late changes.
func TestMembersFetchTheSealBeforeItsImportIsProposed(t *testing.T) {
	t.Parallel()
	const recordCount, changeCount, lead, recordLength = 900, 150, 12_000, 500
	c, nodes := newRunningCluster(t, 4)
	providers := c.registerProviders(nodes, recordCount, record.MaxPayloadLength)
	successors := c.addCohort(c.now+lead, epoch.CoordinatorCount+2)
	c.isDelivered = func(from, _ *node, _ *message.SeatMessage) bool { return from.id == nodes[0].id }
	c.runFor(lead - 2_000)
	for index, p := range providers[:changeCount] {
		nodes[index%len(nodes)].submitEntry(p.signEntry(c.now, lease), false)
	}
	c.runFor(8_000)
	sentLength := sumSentLengths(nodes)
	c.isDelivered = nil
	c.waitUntil(10_000, "the import", func() bool {
		count, _ := successors[len(successors)-1].readTopic()
		return count == recordCount
	})
	if length := sumSentLengths(nodes) - sentLength; length > changeCount*recordLength/4 {
		t.Errorf("the old members sent %d bytes after the import was proposed", length)
	} else {
		t.Logf("length=%d", length)
	}
}

// The old cohort cannot seal, so its successor stops expecting the seal after deferral, and then saves the write.
func TestWritesWaitForTheImportOfALargeState(t *testing.T) {
	t.Parallel()
	const recordCount, lead, deferral = 1_000, 6_000, 6_000
	c, nodes := newRunningCluster(t, 4)
	c.registerProviders(nodes, recordCount, 0)
	c.runFor(slotDuration - c.now%slotDuration)
	successors, activatesAt, earlyWriteCount := c.addCohort(c.now+lead, 4), c.now+lead, 0
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool {
		if body.Request != nil && body.Request.Content != nil && c.now < activatesAt+deferral {
			earlyWriteCount++
		}
		return body.Request == nil || !body.Request.IsSeal
	}
	c.runFor(lead)
	successors[0].submitEntry(c.newEntry(recordCount), false)
	successors[0].waitForTopic(15_000, recordCount+1, false)
	if earlyWriteCount > 0 {
		t.Errorf("earlyWriteCount=%d within deferral=%d ms, expected 0", earlyWriteCount, deferral)
	}
}

func TestSplitAndMergeMoveEachRecordToItsOwner(t *testing.T) {
	t.Parallel()
	const recordCount = 1_000
	c, nodes := newRunningCluster(t, 4)
	c.registerProviders(nodes, recordCount, 0)
	cohorts := c.addCohorts(c.now+3_000, []epoch.ShardID{epoch.GetRootShard(testTopic)}, 3, 4)
	c.runFor(9_000)
	layout, totalCount := &c.GetLatestHeader().Layout, 0
	for _, shard := range layout.ListLeaves(testTopic) {
		count, isComplete := cohorts[layout.FindCohort(shard)][0].readShard(shard)
		if !isComplete {
			t.Errorf("shard=%s is incomplete", shard)
		}
		totalCount += count
	}
	if totalCount != recordCount {
		t.Errorf("shards hold %d records, expected %d", totalCount, recordCount)
	}
	c.addCohort(c.now+3_000, 4)[0].waitForTopic(9_000, recordCount, true)
}

func TestMemberCollectsSealWithoutCoordinators(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 40)
	nodes[0].saveEntry(c.newEntry(0), 3_000)
	stopNodes(nodes[:epoch.CoordinatorCount]...)
	c.addCohort(c.now+3_000, 4)[0].waitForTopic(25_000, 1, true)
}

func TestSuccessorIssuesNoReceiptWhilePredecessorCan(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.Parameters.MaxLease = 60_000
	nodes := c.addCohort(startTime, 4)
	for _, n := range nodes {
		n.isUnaware = true
	}
	successors := c.addCohort(startTime+3_000, 4)
	c.fencedAt = startTime + 60_000
	c.runUntil(c.fencedAt - 15_000)
	nodes[0].saveEntry(c.newProvider(0).signEntry(c.now, 60_000), 3_000)

	entry := c.newProvider(1).signEntry(c.now, 30_000)
	successors[0].submitEntry(entry, false)
	c.runUntil(c.fencedAt - 1)
	if err := successors[0].verifyReceipt(entry); !errors.Is(err, snapshot.ErrProvisional) {
		t.Fatalf("before the fence: err=%v, expected ErrProvisional", err)
	}
	successors[0].saveEntry(entry, 1_000)
	c.runUntil(c.fencedAt + c.Parameters.MaxLease)
	successors[0].waitForTopic(0, 0, false)
	successors[0].waitForTopic(7_000, 0, true)
}

func TestLastCheckpointIsServedAsPartialUntilSealArrives(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.registerProviders(nodes, 5, 0)
	stopNodes(nodes[2:]...)
	second := c.addCohort(c.now+3_000, 4)
	second[0].waitForTopic(15_000, 5, false)
	third := c.addCohort(c.now+3_000, 4)
	c.runFor(40_000)
	third[0].waitForTopic(0, 5, false)

	nodes[2].start()
	third[0].waitForTopic(30_000, 5, true)
	third[0].saveEntry(c.newEntry(5), 3_000)
	c.waitUntil(40_000, "retirement", func() bool { return nodes[0].seat.IsRetired() && second[0].seat.IsRetired() })
}

func TestRecordsPassCohortThatNeverStarted(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.registerProviders(nodes, 5, 0)
	stopNodes(c.addCohort(c.now+3_000, 4)...)
	c.runFor(10_000)
	third := c.addCohort(c.now+3_000, 4)
	third[0].waitForTopic(25_000, 5, false)
}

// Providers need time to find a cohort that starts long after its predecessor expired. Further
// handovers must not restart that time.
func TestRecoveryAfterExpiredHeaderIsNotProlongedByHandovers(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	stopNodes(nodes...)
	c.runFor(2 * headerLifetime)
	for range 5 {
		nodes = c.addCohort(c.now+3_000, 4)
		c.runFor(12_000)
		nodes[0].waitForTopic(0, 0, false)
	}
	nodes[0].waitForTopic(5_000, 0, true)
}

// The predecessor has no spare vote, so the flag of its one member that holds the write is in every certificate.
func TestSealWithOneFlagKeepsOnlyWaitingProviderOverdue(t *testing.T) {
	t.Parallel()
	const seatCount, quorumSize = 19, 13
	for _, isWaiting := range []bool{true, false} {
		c, nodes := newRunningCluster(t, seatCount)
		c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
		stopNodes(nodes[quorumSize:]...)
		nodes[epoch.CoordinatorCount].submitEntry(c.newEntry(0), true)
		nodes[0].waitForTopic(60_000, 0, false)
		successors := c.addCohort(c.now+8_000, seatCount)
		c.runFor(5_500)
		for _, member := range successors[epoch.CoordinatorCount:] {
			if isWaiting {
				member.submitEntry(c.newEntry(0), true)
			}
		}
		c.runFor(2_500 + 2*slotDuration)
		successors[0].waitForTopic(0, 0, !isWaiting)
		if isWaiting {
			c.isDelivered = nil
			successors[0].waitForTopic(6_000, 1, true)
		}
	}
}

// A lying authority can give its block a stale time, and so backdate the header that the block drafts.
func TestBackdatedHeaderLosesNoSavedWrite(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	activatesAt := c.now
	c.runFor(90_000)
	nodes[0].saveEntry(c.newEntry(0), 3_000)
	successor := c.addCohort(activatesAt, 4)[0]
	c.waitUntil(30_000, "a complete snapshot", func() bool {
		_, isComplete := successor.readTopic()
		return isComplete
	})
	successor.waitForTopic(0, 1, true)
}

func TestBackdatedHeaderLeavesRecoveryPeriodAfterOutage(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	stopNodes(nodes...)
	c.runFor(2 * headerLifetime)
	if duration := c.addCohort(c.now-90_000, 4)[0].waitForTopic(60_000, 0, true); duration < 10_000 {
		t.Errorf("complete after %d ms, expected at least 10000", duration)
	}
}

func TestFrequentHandoversDoNotPreventTheFence(t *testing.T) {
	t.Parallel()
	const epochDuration = 9_000
	c := newCluster(t)
	stopNodes(c.addCohort(startTime, 4)...)
	c.fencedAt = startTime + 10_000
	c.runUntil(startTime)
	var nodes []*node
	for range 6 {
		nodes = c.addCohort(c.now+3_000, 4)
		c.runFor(epochDuration)
	}
	nodes[0].saveEntry(c.newEntry(0), 3_000)
}

// Seekers prefer the successor's snapshots to the stale ones of its predecessor, so none may lack the inherited records for long.
func TestSuccessorOfAStalledCohortImportsItsLastCheckpointWithinTheHandover(t *testing.T) {
	t.Parallel()
	const recordCount, lead = 5, 3_000
	c, nodes := newRunningCluster(t, 4)
	c.registerProviders(nodes, recordCount, 0)
	stopNodes(nodes[2:]...)
	c.runUntil(c.now/slotDuration*slotDuration + 30_000)
	successor := c.addCohort(c.now+lead, 4)[0]
	t.Logf("duration=%d ms", successor.waitForTopic(lead+epoch.HandoverSlotCount*slotDuration, recordCount, false)-lead)
}
