package seat_test

import "testing"

func TestRestartFlagsOnlyWhatTheLogCannotRuleOut(t *testing.T) {
	t.Parallel()
	for logAge, expectedComplete := range map[int64]bool{0: true, 15_000: true, 42_000: false} {
		c, nodes := newRunningCluster(t, 4)
		c.runFor(30_000)
		c.registerProviders(nodes, 1, 0)
		c.runFor(logAge)
		startNodes(nodes...)
		c.runFor(12_000)
		latest, _ := nodes[0].seat.View().GetLatest()
		if latest == nil || latest.Checkpoint.Timestamp < c.now-2*slotDuration || latest.IsComplete() != expectedComplete {
			t.Errorf("logAge=%d: certificate=%+v, expected a new one with isComplete=%t", logAge, latest, expectedComplete)
		}
	}
}

func TestRestartedMembersWithoutAQuorumHandOverTheLastBatch(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 5)
	nodes[0].saveEntry(c.newEntry(0), 3_000)
	nodes[0].saveEntry(c.newEntry(1), 3_000)
	c.runFor(200)
	stopNodes(nodes...)
	startNodes(nodes[:3]...)
	c.addCohort(c.now+3_000, 4)[0].waitForTopic(30_000, 2, false)
}
