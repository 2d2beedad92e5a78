package manifest

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestLeafRootProvesNoUnsplitTopicEmpty(t *testing.T) {
	peers, unsplit := fixture.NewPeers(1), epoch.GetRootShard(record.TopicID{2})
	n := newTestNetwork(t, peers)
	splitEntries := n.entries
	n.entries = append(n.entries, n.directory.NewEntry(0, unsplit.Topic, startsAt, 600_000))
	n.addGeneration(startsAt, listSplits(1), peers)
	c, header := n.cohorts[0], n.directory.GetLatestHeader()
	certified := n.certifyState(c, startsAt)
	leaves := snapshot.State{}.Merge(snapshot.Scope{Parameters: new(epoch.DefaultParameters()), Header: header}, splitEntries, startsAt)
	if leaves.Root() != certified.Checkpoint.LeafRoot {
		t.Fatal("the leaf root is not the root of the index without its unsplit topic")
	}
	if err := c.state.Prove(certified, unsplit).VerifyPath(header, unsplit); err != nil {
		t.Error(err)
	}
	if leaves.Prove(certified, unsplit).VerifyPath(header, unsplit) == nil {
		t.Error("a path to the leaf root proved an unsplit topic empty")
	}
}

// A member that holds the deleted shards' history must sign the same leaf root as one that restored the state.
func TestLeafRootOmitsDeletedShards(t *testing.T) {
	peers := fixture.NewPeers(1)
	n := newTestNetwork(t, peers)
	n.addGeneration(startsAt, listSplits(1), peers)
	state := n.cohorts[0].state
	if expired := state.Advance(new(epoch.DefaultParameters()), expiresAt); expired.LeafRoot() != (snapshot.State{}).LeafRoot() || expired.LeafRoot() == state.LeafRoot() {
		t.Errorf("leafRoot=%x without records, and %x with them", expired.LeafRoot(), state.LeafRoot())
	}
}
