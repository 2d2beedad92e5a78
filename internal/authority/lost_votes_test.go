package authority_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/long"
)

func (n *network) needsVoteDiscard(index int) bool {
	return strings.Contains(n.authorities[index].Status().Problem, "authority discard-votes")
}

// Three authorities report low heights, although the fourth holds later blocks. A second vote of the restored one would fork the chain.
func TestClaimedHeightsDoNotMakeARestoredAuthorityVoteTwice(t *testing.T) {
	t.Parallel()
	const restored, lagging, lying, unreachable = 0, 1, 2, 3
	n := newNetwork(t, 4, nil)
	for index := range n.configs {
		n.configs[index].SnapshotInterval = 1024
	}
	n.startAuthorities(restored, lagging, lying, unreachable)
	n.waitForBlocks(lagging)
	n.stopAuthorities(lagging)
	n.waitForHeight(restored, n.authorities[lagging].Status().Height+5)
	n.stopAuthorities(restored, lying, unreachable)
	path := filepath.Join(n.configs[restored].Directory, "last-vote.json")
	expected, err := os.ReadFile(path)
	requireSuccess(t, err)

	requireSuccess(t, os.RemoveAll(filepath.Join(n.configs[restored].Directory, "chain")))
	n.restoreChains(n.configs[lagging].Directory, lying) // It hides its later blocks, and signs their heights again.
	n.startAuthorities(restored, lagging, lying)
	waitUntil(t, "the restored authority had judged the heights", func() bool {
		hasJudged := n.needsVoteDiscard(restored)
		if actual, err := os.ReadFile(path); !bytes.Equal(actual, expected) {
			n.waitForBlocks(lagging)
			t.Fatalf("err=%v: the last vote was discarded, and the lagging authority has reached height=%d without the one at height=%d",
				err, n.authorities[lagging].Status().Height, n.authorities[unreachable].Status().Height)
		}
		return hasJudged
	})

	n.stopAuthorities(lying) // Each block now needs all honest authorities.
	n.startAuthorities(unreachable)
	n.waitForBlocks(restored)
	n.waitForBlocks(unreachable)
}

// discardVotesOnRequest acts as the operators: it runs the command once the status of each authority at indexes names it.
func (n *network) discardVotesOnRequest(indexes ...int) {
	for _, index := range indexes {
		waitUntil(n.t, "the status named the command", func() bool { return n.needsVoteDiscard(index) })
		if err := authority.DiscardVotes(n.configs[index].Directory); !errors.Is(err, storage.ErrLocked) {
			n.t.Fatalf("err=%v for a running authority, expected ErrLocked", err)
		}
	}
	n.stopAuthorities(indexes...)
	for _, index := range indexes {
		requireSuccess(n.t, authority.DiscardVotes(n.configs[index].Directory))
	}
	n.startAuthorities(indexes...)
}

func TestQuorumWithoutItsChainsContinuesOnTheOperatorsCommand(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2)
	n.waitForBlocks(0)
	n.stopAuthorities(0, 1, 2)
	for _, config := range n.configs[:3] {
		requireSuccess(t, os.RemoveAll(filepath.Join(config.Directory, "chain")))
	}
	n.startAuthorities(0, 1, 2)
	n.discardVotesOnRequest(0, 1, 2)
	n.waitForBlocks(0)
}

// replaceChain restores only the chain directory of the stopped authority at index, which keeps its votes. An empty backup restores nothing.
func (n *network) replaceChain(index int, backup string) {
	path := filepath.Join(n.configs[index].Directory, "chain")
	requireSuccess(n.t, os.RemoveAll(path))
	if backup != "" {
		requireSuccess(n.t, os.CopyFS(path, os.DirFS(filepath.Join(backup, "chain"))))
	}
}

// The backup is from before a restart of the directory, so the stored votes belong to the chain that the others continue.
func TestAbandonedChainDoesNotDiscardTheVotesOfTheCurrentOne(t *testing.T) {
	long.Require(t)
	t.Parallel()
	n := newNetwork(t, 4, nil)
	for index := range n.configs {
		n.configs[index].SnapshotInterval = 1024
	}
	backup := n.recordChain(2)
	directory := n.recordChain(6)
	n.replaceChain(3, backup)
	n.startAuthorities(0, 1, 2, 3)
	waitUntil(t, "the restored chain was abandoned", func() bool {
		_, err := os.Stat(filepath.Join(directory, "chain.abandoned"))
		return err == nil
	})
	n.stopAuthorities(3)
	if _, err := os.Stat(filepath.Join(directory, "last-vote.json")); err != nil {
		t.Fatalf("the last vote was discarded, although the other authorities hold its blocks: %v", err)
	}
	n.startAuthorities(3)
	n.waitForBlocks(3)
}

// All authorities are below their votes, but one holds blocks that the others cannot fetch, because the earlier ones are pruned.
func TestVotesAreKeptWhileAnotherAuthorityHoldsMoreBlocks(t *testing.T) {
	long.Require(t)
	t.Parallel()
	n := newNetwork(t, 4, nil)
	for index := range n.configs {
		n.configs[index].SnapshotInterval = 2
	}
	n.startAuthorities(0, 1, 2, 3)
	n.waitForHeight(3, 7)
	backup := n.backUpChain(3)
	n.waitForBlocks(0)
	n.stopAuthorities(0, 1, 2, 3)
	for index, restored := range []string{"", "", "", backup} {
		n.replaceChain(index, restored)
	}
	n.startAuthorities(0, 1, 2, 3)
	for index := range 3 {
		waitUntil(t, "the status named the command", func() bool {
			if height := n.authorities[index].Status().Height; height > 0 {
				t.Fatalf("authority=%d has decided height=%d again, although authority=3 holds it", index, height)
			}
			return n.needsVoteDiscard(index)
		})
	}
	n.stopAuthorities(0, 1, 2, 3)
	for index := range 3 {
		n.replaceChain(index, backup)
	}
	n.startAuthorities(0, 1, 2, 3) // With the newest chain on every authority, no command is necessary.
	n.waitForBlocks(0)
}
