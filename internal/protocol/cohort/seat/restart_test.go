package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
)

func TestRestartFlagsOnlyWhatTheLogCannotRuleOut(t *testing.T) {
	for name, test := range map[string]struct {
		logAge, censoredDuration int64
		expectedComplete         bool
	}{
		"current log":           {0, 0, true},
		"recent escalation":     {0, 15_000, true},
		"nearly overdue record": {0, 42_000, false},
		"old log":               {42_000, 0, false},
	} {
		c, nodes := newRunningCluster(t, 4)
		c.registerProviders(nodes, 1, 0)
		c.runFor(15_000)
		if test.censoredDuration > 0 {
			c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool {
				return body.Request == nil || body.Request.Batch == nil
			}
			entry := c.newEntry(1)
			for _, n := range nodes {
				n.submitEntry(entry, true)
			}
			c.runFor(test.censoredDuration)
		}
		logs := map[*node][][]byte{}
		for _, n := range nodes {
			logs[n] = n.log
		}
		c.runFor(test.logAge)
		for _, n := range nodes {
			n.log = logs[n]
			n.start()
		}
		c.runFor(12_000)
		latest, _ := nodes[0].seat.View().GetLatest()
		if latest == nil || latest.Checkpoint.Timestamp < c.now-7_000 || latest.IsComplete() != test.expectedComplete {
			t.Errorf("%s: certificate=%+v, expected a new one with isComplete=%t", name, latest, test.expectedComplete)
		}
	}
}
