package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestRecordsOfASnapshotOutlastTheResumeWindow(t *testing.T) {
	t.Parallel()
	const resumeWindow = 25_000
	c, nodes := newRunningCluster(t, 4)
	entry := c.newEntry(0)
	nodes[0].saveEntry(entry, 3_000)
	shard := epoch.GetRootShard(entry.Record.Topic())
	pinned := nodes[0].seat.View().GetIndexProof(shard, c.now)
	nodes[0].saveEntry(c.newEntry(1), 3_000)

	c.runUntil(pinned.Certificate.Checkpoint.Timestamp + epoch.MaxSnapshotAge + resumeWindow)
	if _, isHeld := nodes[0].seat.View().GetShard(shard, pinned.Summary.Root); !isHeld {
		t.Error("the seat dropped the snapshot within the resume window")
	}
	c.runFor(10_000)
	if _, isHeld := nodes[0].seat.View().GetShard(shard, pinned.Summary.Root); isHeld {
		t.Error("the seat still holds the snapshot 10 s after the resume window")
	}
}
