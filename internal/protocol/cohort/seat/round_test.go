package seat_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

func TestWritesAreSavedInCohortsOfEverySize(t *testing.T) {
	t.Parallel()
	for _, seatCount := range []int{1, 2, 4, 7, 16, 43} {
		for _, roundInterval := range []int64{250, 1_500, 2_000} {
			t.Run(fmt.Sprintf("seats=%d/interval=%d", seatCount, roundInterval), func(t *testing.T) {
				c := newCluster(t)
				c.Parameters.RoundInterval = roundInterval
				nodes := c.addCohort(startTime+1, seatCount)
				c.runUntil(startTime + roundInterval)
				p := c.newProvider(0)
				for _, leaseDuration := range []int64{lease, 0} {
					nodes[0].saveEntry(p.signEntry(c.now, leaseDuration), 3_000)
					nodes[seatCount-1].waitForTopic(200, int(leaseDuration/lease), true)
				}
			})
		}
	}
}

func TestSteadyCohortSignsAboutOncePerSlot(t *testing.T) {
	t.Parallel()
	const slotCount = 20
	c, nodes := newRunningCluster(t, 16)
	providers := c.registerProviders(nodes, 15*slotCount, 0)
	c.runFor(2 * slotDuration)
	voteCount := 0
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
		if from == nodes[15] && body.Vote != nil {
			voteCount++
		}
		return true
	}
	for index, p := range providers {
		nodes[index%12].submitEntry(p.signEntry(c.now, lease), false)
		c.runFor(slotDuration / 15)
	}
	if voteCount < slotCount || voteCount > slotCount*11/10 {
		t.Errorf("voteCount=%d in %d slots", voteCount, slotCount)
	}
}

func TestIdleMemberWritesNothing(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	nodes[0].saveEntry(c.newEntry(0), 3_000)
	entryCount := len(nodes[3].log)
	c.runFor(60_000)
	if len(nodes[3].log) != entryCount {
		t.Errorf("log has %d entries, expected %d", len(nodes[3].log), entryCount)
	}
	nodes[3].waitForTopic(0, 1, true)
}

func TestCohortStaysFreshWithFaultyThirdLossAndSkew(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 16)
	stopNodes(nodes[1:6]...)
	c.lossRate = 0.05
	for index, n := range nodes {
		n.clockOffset = int64(index%3-1) * 1_000
		n.deadline = 0
		n.apply(func(*seat.Seat) {})
	}
	for index := range 10 {
		nodes[0].saveEntry(c.newEntry(index), 12_000)
		nodes[15].waitForTopic(3_000, index+1, true)
	}
}

func TestSlowCoordinatorDoesNotDelayItsCohort(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 43)
	nodes[1].uplinkRate = 20 // a tenth of what 2 Mbit/s gives per member of a full cohort
	for index := range 12 * 10 {
		if index%10 == 0 {
			nodes[0].saveEntry(c.newEntry(index), 3_000)
		} else {
			nodes[2].submitEntry(c.newEntry(index), false)
		}
	}
}

func TestNoCertificateWithoutQuorum(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 7)
	stopNodes(nodes[4:]...)
	entry := c.newEntry(0)
	nodes[0].submitEntry(entry, false)
	c.runFor(15_000)
	if err := nodes[0].verifyReceipt(entry); err == nil || nodes[0].seat.View().AckCount != 4 {
		t.Fatalf("4 of 7 seats: receipt err=%v, ackCount=%d", err, nodes[0].seat.View().AckCount)
	}
	nodes[4].start()
	nodes[0].saveEntry(entry, 15_000)
}

func TestSavedWritesSurvivePowerLossOfAllMembers(t *testing.T) {
	t.Parallel()
	for _, seatCount := range []int{1, 4} {
		c, nodes := newRunningCluster(t, seatCount)
		for index := range 3 {
			nodes[0].saveEntry(c.newEntry(index), 3_000)
			c.runFor(int64(index) * 15_000)
			startNodes(nodes...)
			if count, _ := nodes[0].readTopic(); count != -1 {
				t.Errorf("seat serves count=%d before it has caught up", count)
			}
			nodes[seatCount-1].waitForTopic(30_000, index+1, true)
		}
	}
}

func TestMembersWithOldOrEmptyDisksCatchUpInPages(t *testing.T) {
	t.Parallel()
	const recordCount = 400
	c, nodes := newRunningCluster(t, 4)
	oldLog := slices.Clone(nodes[0].log)
	c.registerProviders(nodes, recordCount, 0)
	for index, n := range nodes {
		c.runFor(25_000) // the others compact their batches
		n.log = slices.Clone(oldLog[:index%2*len(oldLog)])
		n.start()
		n.waitForTopic(30_000, recordCount+index, true)
		n.saveEntry(c.newEntry(recordCount+index), 3_000)
	}
	startNodes(nodes...)
	nodes[0].waitForTopic(30_000, recordCount+len(nodes), true)
}

// After an outage longer than the leases, the first snapshots lack providers that are still running.
func TestSnapshotsAreIncompleteUntilBacklogOfOutageIsSaved(t *testing.T) {
	t.Parallel()
	const providerCount = 2_000
	c, nodes := newRunningCluster(t, 4)
	c.isDelivered = func(_, _ *node, _ *message.SeatMessage) bool { return false }
	c.runFor(40_000)
	c.isDelivered = nil
	for index := range providerCount {
		c.schedule(c.now+5_000+int64(index), func() {
			entry := c.newEntry(index)
			for _, n := range nodes {
				n.submitEntry(entry, true)
			}
		})
	}
	c.waitUntil(60_000, "a complete snapshot", func() bool {
		count, isComplete := nodes[0].readTopic()
		if isComplete && count < providerCount {
			t.Fatalf("complete snapshot has count=%d, expected %d", count, providerCount)
		}
		return isComplete
	})
}
