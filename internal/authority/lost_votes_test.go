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
