//go:build long

package authority_test

import (
	"os"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

func TestRunningAuthoritiesAreReplacedWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	running := []int{0, 1, 2}
	n.startAuthorities(running...)
	for predecessor := range 3 {
		index, successor := n.startCandidate("")
		n.enact(ledger.Proposal{Action: ledger.ActionReplace, Key: n.genesis.Authorities[predecessor].Key, Successor: successor}, running...)
		running = append(running[1:], index)
		n.waitForBlocks(running[0])
		n.stopAuthorities(predecessor)
	}

	// No authority of the first genesis file runs any more.
	current, err := authority.LoadCurrentGenesis(n.configs[running[0]].Directory)
	requireSuccess(t, err)
	if current.NetworkID() != n.genesis.NetworkID() {
		t.Fatalf("network=%s, expected %s", current.NetworkID(), n.genesis.NetworkID())
	}
	forged := *current
	forged.CurrentAuthorities = current.Authorities
	if !slices.Equal(current.CurrentAuthorities, current.ListAuthorities(nil)) || forged.Finalize() == nil {
		t.Errorf("current_authorities=%v, expected the successors, and an error for any other list", current.CurrentAuthorities)
	}
	n.genesis = current
	requireSuccess(t, n.startPeer(peerOptions{}).WaitAdmitted(newTestContext(t)))
}

func TestAuthorityThatInstalledASnapshotSuppliesIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2)
	waitUntil(t, "the first blocks were pruned", func() bool { return n.authorities[0].Status().Height > 2*n.configs[0].SnapshotInterval+1 })
	n.stopAuthorities(2) // the chain halts
	n.startAuthorities(3)
	waitUntil(t, "the snapshot was installed", func() bool { return n.authorities[3].Status().Height > 0 })

	n.stopAuthorities(1)
	n.configs[2].Directory = t.TempDir()
	n.startAuthorities(2)
	n.waitForBlocks(2)
}

func TestTopicMergesAfterItsProvidersStopCheckingIn(t *testing.T) {
	t.Parallel()
	const splitThreshold = 4
	n := newNetwork(t, 1, func(p *epoch.Parameters) {
		p.SplitThreshold = splitThreshold
		p.MinLease, p.DefaultLease, p.MaxLease = 4_000, 4_000, 4_000
	})
	n.startAuthorities(0)
	remainingTopic, abandonedTopic := record.TopicID{1}, record.TopicID{2}
	remaining := n.startPeers(splitThreshold + 1)
	var leaving []*testPeer
	for _, p := range remaining {
		p.newEntry(t, remainingTopic)
		leaving = append(leaving, n.startPeer(peerOptions{isSeatless: true}))
	}
	for _, p := range leaving {
		p.newEntry(t, abandonedTopic)
	}
	remaining[0].waitForHeader(t, "both topics were split", func(h *epoch.Header) bool { return len(h.Layout.ListSplitTopics()) == 2 })
	for _, p := range leaving {
		p.stop()
	}
	remaining[0].waitForHeader(t, "only the abandoned topic was merged", func(h *epoch.Header) bool {
		return slices.Equal(h.Layout.ListSplitTopics(), []record.TopicID{remainingTopic})
	})
}

func TestAuthorityWithEmptyDiskCatchesUpAfterPruning(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	peer := n.startPeers(4)[0]
	waitUntil(t, "the first blocks were pruned", func() bool { return n.authorities[0].Status().Height > 2*n.configs[0].SnapshotInterval })

	n.stopAuthorities(3)
	requireSuccess(t, os.RemoveAll(n.configs[3].Directory))
	n.startAuthorities(3)
	waitUntil(t, "the authority caught up", func() bool { return n.authorities[3].Status().Height >= n.authorities[0].Status().Height })

	n.stopAuthorities(0, 3) // the restored authority is now needed for a quorum
	n.startAuthorities(3)
	peer.waitForGeneration(t, n.authorities[1].Status().Generation+1)
}
