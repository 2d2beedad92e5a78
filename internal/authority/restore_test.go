package authority_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/testing/knownissue"
)

// backUpChain copies the chain directory of a running authority, which it stops meanwhile.
func (n *network) backUpChain(index int) (backup string) {
	backup = n.t.TempDir()
	n.stopAuthorities(index)
	requireSuccess(n.t, os.CopyFS(filepath.Join(backup, "chain"), os.DirFS(filepath.Join(n.configs[index].Directory, "chain"))))
	n.startAuthorities(index)
	n.waitForBlocks(index)
	return backup
}

// restoreWithCurrentGenesis is restoreChains with the genesis file that the first of indexes has published.
func (n *network) restoreWithCurrentGenesis(backup string, indexes ...int) {
	current, err := authority.LoadCurrentGenesis(n.configs[indexes[0]].Directory)
	requireSuccess(n.t, err)
	n.restoreChains(backup, indexes...)
	for _, index := range indexes {
		n.configs[index].Genesis = current
	}
}

func TestBackupsFromBeforeAReplacementRestartTheDirectory(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, func(p *epoch.Parameters) { p.CheckInInterval = 2_000 })
	n.startAuthorities(0, 1, 2, 3)
	peer := n.startPeers(4)[0]
	peer.waitForGeneration(t, 1)
	backup, ban := n.backUpChain(0), ledger.Proposal{Action: ledger.ActionBan, Key: record.PublicKey{1}}
	n.enact(ban, 0, 1, 2)
	index, successor := n.startCandidate("")
	n.enact(ledger.Proposal{Action: ledger.ActionReplace, Key: n.genesis.Authorities[3].Key, Successor: successor}, 0, 1, 2)
	peer.waitForHeader(t, "a header had the replacement", func(h *epoch.Header) bool { return len(h.Replacements) == 1 })
	n.stopAuthorities(0, 1, 2, 3, index)

	n.restoreWithCurrentGenesis(backup, 0, 1, 2)
	n.startAuthorities(0, 1, 2)
	waitUntil(t, "the ledger had the replacement and the ban", func() bool {
		state, err := authority.LoadKnownState(n.configs[0].Directory)
		return err == nil && state.Current && slices.Contains(state.Authorities, successor) && state.IsInForce(&ban)
	})
	height := n.authorities[0].Status().Height
	waitUntil(t, "the current authorities decided blocks", func() bool { return n.authorities[0].Status().Height > height+3 })
}

// findStall returns an error unless the authority at index has a current ledger within several attempts at recovery.
func (n *network) findStall(index int) error {
	const timeout = 12 * time.Second
	height := n.authorities[index].Status().Height
	time.Sleep(timeout)
	if status := n.authorities[index].Status(); !status.Current || status.Height <= height+2 {
		return fmt.Errorf("status=%+v after timeout=%s", status, timeout)
	}
	return nil
}

func TestKnownIssueBackupsFromBeforeAGrowthOfTheAuthoritiesHalt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	peer := n.startPeers(4)[0]
	peer.waitForGeneration(t, 1)
	backup := n.backUpChain(0)
	n.growNetwork(2)
	peer.waitForHeader(t, "a header had the addition", func(h *epoch.Header) bool { return len(h.Replacements) == 1 })
	n.stopAuthorities(0, 1)
	n.restoreWithCurrentGenesis(backup, 0, 1)
	n.startAuthorities(0, 1)
	knownissue.Report(t, "W3", n.findStall(0))
}

func TestKnownIssueBackupsOfDistantHeightsHalt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	for index := range n.configs {
		n.configs[index].SnapshotInterval = 2
	}
	n.startAuthorities(0, 1, 2, 3)
	var backups []string
	for index := range n.configs {
		height := n.authorities[index].Status().Height
		waitUntil(t, "the previous backup's blocks were pruned", func() bool {
			return index == 0 || n.authorities[index].Status().Height > height+2*n.configs[index].SnapshotInterval
		})
		backups = append(backups, n.backUpChain(index))
	}
	n.stopAuthorities(0, 1, 2, 3)
	for index, backup := range backups {
		n.restoreChains(backup, index)
	}
	n.startAuthorities(0, 1, 2, 3)
	knownissue.Report(t, "W3", n.findStall(3))
}

func TestAuthoritiesContinueAfterAllChainsAreRemoved(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	n.waitForBlocks(0)
	n.stopAuthorities(0, 1, 2, 3)
	for _, config := range n.configs {
		requireSuccess(t, os.RemoveAll(filepath.Join(config.Directory, "chain")))
	}
	n.startAuthorities(0, 1, 2, 3)
	waitUntil(t, "all authorities voted", func() bool {
		return !slices.ContainsFunc(n.authorities, func(a *authority.Authority) bool { return a.Status().Problem != "" })
	})
}

// The others still have the blocks, so a second vote at the same height could decide another one.
func TestMinorityWithoutItsChainKeepsItsLastVote(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	n.waitForBlocks(0)
	n.waitForBlocks(1)
	n.stopAuthorities(0, 1, 2, 3)
	path := filepath.Join(n.configs[0].Directory, "last-vote.json")
	expected, err := os.ReadFile(path)
	requireSuccess(t, err)
	for _, config := range n.configs[:2] {
		requireSuccess(t, os.RemoveAll(filepath.Join(config.Directory, "chain")))
	}
	n.startAuthorities(0, 1)
	time.Sleep(20 * time.Second) // twice the time after which a quorum discards its votes
	if actual, err := os.ReadFile(path); !bytes.Equal(actual, expected) {
		t.Errorf("last vote=%s, err=%v, expected %s", actual, err, expected)
	}
}

// No peer checks in, so the authority cannot tell its ledger from a backup, and an empty one not from a launch.
func TestAuthoritiesDoNotChangeOnAnUnconfirmedLedger(t *testing.T) {
	t.Parallel()
	for _, hasHeader := range []bool{false, true} {
		n := newNetwork(t, 1, func(p *epoch.Parameters) { p.EpochDuration, p.CheckInInterval = 600_000, 60_000 })
		n.startAuthorities(0)
		if hasHeader {
			n.launchWithoutPeers()
			n.stopAuthorities(0)
			time.Sleep(6 * time.Second) // a restore leaves a pause between blocks
			n.startAuthorities(0)
		}
		n.authorities[0].PostponeConfirmation()
		_, candidate := n.startCandidate("")
		n.approve(ledger.Proposal{Action: ledger.ActionAdd, Key: candidate.Key, Successor: candidate}, 0)
		waitUntil(t, "the authority withheld its vote", func() bool {
			state, err := authority.LoadKnownState(n.configs[0].Directory)
			if err == nil && len(state.Authorities) > 1 {
				t.Fatalf("hasHeader=%t: the authorities have changed", hasHeader)
			}
			return err == nil && len(state.PendingApprovals) == 1 && strings.Contains(state.PendingApprovals[0].Objection, "must first confirm")
		})
	}
}

// launchWithoutPeers returns after the first header, once its peers have stopped.
func (n *network) launchWithoutPeers() {
	peers := n.startPeers(4)
	waitUntil(n.t, "the first header was issued", func() bool { return n.authorities[0].Status().Generation > 0 })
	for _, p := range peers {
		p.stop()
	}
}

func TestRestartedAuthoritySignsADraftOfTheOthers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, func(p *epoch.Parameters) { p.EpochDuration, p.CheckInInterval = 600_000, 60_000 })
	n.startAuthorities(0, 1, 2)
	n.launchWithoutPeers()
	n.waitForBlocks(2)
	n.stopAuthorities(2)
	n.startAuthorities(2)
	n.authorities[2].PostponeConfirmation()
	n.approve(ledger.Proposal{Action: ledger.ActionSet, Name: "puzzle_bits", Value: "3"}, 0, 1, 2)
	waitUntil(t, "the next header was issued", func() bool { return n.authorities[0].Status().Generation > 1 })
}

func TestAddedAuthorityVotesWithoutADelay(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	n.growNetwork(2)
	n.authorities[1].PostponeConfirmation()
	_, candidate := n.startCandidate("")
	n.approve(ledger.Proposal{Action: ledger.ActionAdd, Key: candidate.Key, Successor: candidate}, 1)
	waitUntil(t, "the added authority voted", func() bool {
		state, err := authority.LoadKnownState(n.configs[1].Directory)
		if err != nil || len(state.PendingApprovals) == 0 {
			return false
		}
		if objection := state.PendingApprovals[0].Objection; strings.Contains(objection, "must first confirm") {
			t.Fatal(objection)
		}
		return len(state.PendingApprovals[0].ApprovedBy) == 1
	})
}
