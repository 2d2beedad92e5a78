package snapshot_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// applyChanges applies changes to replica as a follower does.
func (c *testCohort) applyChanges(replica snapshot.State, changes []snapshot.SummaryChange) (snapshot.State, error) {
	return replica.ApplyChanges(&c.Header.Layout, changes, func(change *snapshot.SummaryChange) snapshot.Shard {
		records := replica.GetShard(change.Shard)
		if change.Page != nil {
			records, _ = records.ApplyDelta(c.Parameters, records.JoinPages([]*snapshot.DeltaPage{change.Page})) // A failure yields another root.
		}
		return records
	})
}

func TestChangesReproduceStateWithoutShardsOfSplitTopics(t *testing.T) {
	c, random := newTestCohort(), rand.New(rand.NewPCG(1, 2))
	unsplit := epoch.GetRootShard(c.unsplitTopic)
	var previous, parent, child snapshot.State
	for round := range 40 {
		state, _, _ := c.drawState(random)
		previousParent := parent
		changes, _ := state.ComputeChanges(previous, &c.Header.Layout, 1<<20)
		parent, _ = c.applyChanges(parent, changes)
		changes, _ = parent.ComputeChanges(previousParent, &c.Header.Layout, 1<<20)
		child, _ = c.applyChanges(child, changes)
		if previous = state; child.Root() != state.Root() || child.GetShard(unsplit).Root() != state.GetShard(unsplit).Root() {
			t.Fatalf("round=%d: the child's index or records differ", round)
		}
		if recordCount := len(slices.Collect(child.Entries())); recordCount != state.GetShard(unsplit).Len() {
			t.Fatalf("round=%d: recordCount=%d, expected only the %d of the unsplit topic", round, recordCount, state.GetShard(unsplit).Len())
		}
		if err := child.Prove(c.certifyState(state), unsplit).VerifyPath(c.Header, unsplit); err != nil {
			t.Fatalf("round=%d: %v", round, err)
		}
	}
}

func TestIndexWithoutRecordsAcceptsOnlyCertifiedOnes(t *testing.T) {
	c, random := newTestCohort(), rand.New(rand.NewPCG(3, 4))
	unsplit := epoch.GetRootShard(c.unsplitTopic)
	state, other := snapshot.State{}.Merge(c.Scope, c.drawEntries(random, 30), 0), snapshot.State{}.Merge(c.Scope, c.drawEntries(random, 30), 0)
	changes, _ := state.ComputeChanges(snapshot.State{}, &c.Header.Layout, 0)
	replica, err := c.applyChanges(snapshot.State{}, changes)
	if err != nil || replica.Root() != state.Root() || replica.HasRecords(unsplit) {
		t.Fatalf("err=%v, hasRecords=%t, expected the index alone", err, replica.HasRecords(unsplit))
	}
	if replica.SetRecords(unsplit, other.GetShard(unsplit)).HasRecords(unsplit) {
		t.Error("records with another root were accepted")
	}
	if completed := replica.SetRecords(unsplit, state.GetShard(unsplit)); !completed.HasRecords(unsplit) || completed.Root() != state.Root() {
		t.Error("the certified records were not accepted")
	}
	if _, err := c.applyChanges(snapshot.State{}, append(changes, changes[0])); !errors.Is(err, snapshot.ErrInvalid) {
		t.Errorf("a repeated change yields err=%v, expected ErrInvalid", err)
	}
}
