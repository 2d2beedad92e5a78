package authority_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/privval"
	typesproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/knownissue"
	"example.com/cohortnet/internal/testing/long"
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
	long.Require(t)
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
	long.Require(t)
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
	long.Require(t)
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
	long.Require(t)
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
	long.Require(t)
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

// recordChain runs four authorities from empty directories until authority 3 has reached height, and returns its directory.
func (n *network) recordChain(height int64) (directory string) {
	for index := range n.configs {
		n.configs[index].Directory = n.t.TempDir()
	}
	n.startAuthorities(0, 1, 2, 3)
	n.waitForHeight(3, height)
	n.stopAuthorities(0, 1, 2, 3)
	return n.configs[3].Directory
}

func (n *network) waitForHeight(index int, height int64) {
	n.t.Helper()
	waitUntil(n.t, fmt.Sprintf("authority=%d reached height=%d", index, height), func() bool { return n.authorities[index].Status().Height >= height })
}

func TestAuthorityWithAnAbandonedChainJoinsTheQuorum(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for name, test := range map[string]struct{ oldHeight, newHeight, snapshotInterval int64 }{
		"the abandoned chain is longer":  {12, 2, 1024},
		"the abandoned chain is shorter": {2, 6, 1024},
		"the common heights are pruned":  {12, 1, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 4, nil)
			for index := range n.configs {
				n.configs[index].SnapshotInterval = test.snapshotInterval
			}
			n.recordChain(test.oldHeight)
			for index := range 3 {
				n.configs[index].Directory = t.TempDir()
			}
			n.startAuthorities(0, 1, 2)
			n.waitForHeight(0, test.newHeight)
			n.startAuthorities(3)
			n.waitForBlocks(0)
			n.waitForBlocks(3)
			n.stopAuthorities(0) // authority 3 is now needed for a quorum
			n.waitForBlocks(1)
			if test.snapshotInterval > test.oldHeight { // a later snapshot can otherwise replace the chain first
				_, err := os.Stat(filepath.Join(n.configs[3].Directory, "chain.abandoned"))
				requireSuccess(t, err)
			}
		})
	}
}

// One liar, and one authority to which retired keys have supplied forged blocks, must not make the others abandon their chain.
func TestKnownIssueAuthoritiesThatAreSplitBetweenTwoChainsHalt(t *testing.T) {
	long.Require(t)
	t.Parallel()
	n := newNetwork(t, 4, nil)
	first, second := n.recordChain(2), n.recordChain(2)
	n.restoreChains(first, 0, 1)
	n.restoreChains(second, 2, 3)
	n.startAuthorities(0, 1, 2, 3)
	time.Sleep(8 * time.Second) // with findStall, twice the time after which an authority abandons its chain
	failure := n.findStall(0)
	for _, config := range n.configs {
		if _, err := os.Stat(filepath.Join(config.Directory, "chain.abandoned")); err == nil {
			t.Fatalf("directory=%q: the chain was abandoned without a quorum", config.Directory)
		}
	}
	knownissue.Report(t, "N110", failure)
}

// The last votes are precommits for a block that no authority has any more.
func TestAuthoritiesContinueAfterTheLossOfTheLastBlock(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for name, hasNextVote := range map[string]bool{"precommits are last": false, "prevotes for the next block are last": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 4, nil)
			for _, config := range n.configs {
				n.writeVotesForLostBlock(config, hasNextVote)
			}
			n.startAuthorities(0, 1, 2, 3)
			n.discardVotesOnRequest(0, 1, 2, 3) // An authority that is locked on that block would report the same height.
			n.waitForBlocks(0)
		})
	}
}

// writeVotesForLostBlock stores the votes of an authority that has decided block 1, but not that block.
func (n *network) writeVotesForLostBlock(config authority.Config, hasNextVote bool) {
	network, hash := n.genesis.NetworkID(), bytes.Repeat([]byte{1}, 32)
	validator := privval.NewFilePV(cometkey.PrivKey(authority.DeriveConsensusKey(config.Secret)), "", filepath.Join(config.Directory, "last-vote.json"))
	var validators []*types.Validator
	for _, member := range n.genesis.Authorities {
		validators = append(validators, types.NewValidator(cometkey.PubKey(member.ConsensusKey[:]), 1))
	}
	index, _ := types.NewValidatorSet(validators).GetByAddress(validator.GetAddress())
	votes := []typesproto.Vote{{Height: 1, Type: typesproto.PrevoteType}, {Height: 1, Type: typesproto.PrecommitType}}
	if hasNextVote {
		votes = append(votes, typesproto.Vote{Height: 2, Type: typesproto.PrevoteType})
	}
	var encoded bytes.Buffer
	for _, vote := range votes {
		vote.BlockID = typesproto.BlockID{Hash: hash, PartSetHeader: typesproto.PartSetHeader{Total: 1, Hash: hash}}
		vote.ValidatorAddress, vote.ValidatorIndex, vote.Timestamp = validator.GetAddress(), index, time.UnixMilli(100*vote.Height).UTC()
		requireSuccess(n.t, validator.SignVote(fmt.Sprintf("cohortnet-2-%x", network[:16]), &vote))
		vote.ExtensionSignature = nil
		_, err := protoio.NewDelimitedWriter(&encoded).WriteMsg(&vote)
		requireSuccess(n.t, err)
	}
	requireSuccess(n.t, os.WriteFile(filepath.Join(config.Directory, "recent-votes"), encoded.Bytes(), 0o600))
}

// callBlockingNetwork keeps an authority from learning of a change of the authorities.
type callBlockingNetwork struct{ transport.Network }

func (callBlockingNetwork) Call(context.Context, netip.AddrPort, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// Authorities 2 and 3 vote on the first ledger regardless of any later change, as stolen keys or a liar would.
func TestRestoredAuthorityDecidesNoBlockWithRetiredKeys(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for name, retiredIndexes := range map[string][]int{"two retired keys": {3, 2}, "a retired key and a liar": {3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, voters := newNetwork(t, 4, nil), []int{0, 1, 2, 3}
			n.startAuthorities(voters...)
			for _, retired := range retiredIndexes {
				index, successor := n.startCandidate("")
				n.enact(ledger.Proposal{Action: ledger.ActionReplace, Key: n.genesis.Authorities[retired].Key, Successor: successor}, voters...)
				n.waitForBlocks(index)
				voters[retired] = index
			}
			current, err := authority.LoadCurrentGenesis(n.configs[0].Directory)
			requireSuccess(t, err)
			n.stopAuthorities(slices.Concat(voters, retiredIndexes)...)
			n.configs[0].Genesis, n.configs[0].Directory = current, t.TempDir()
			for _, index := range []int{2, 3} {
				n.configs[index].Directory = t.TempDir()
				n.configs[index].WrapNetwork = func(inner transport.Network) transport.Network { return callBlockingNetwork{inner} }
			}
			n.startAuthorities(0, 2, 3)
			time.Sleep(10 * time.Second) // three validators decide their first block within about 3 s
			if status := n.authorities[0].Status(); status.Height > 0 {
				t.Fatalf("status=%+v, expected no block", status)
			}
		})
	}
}

// A retired key has signed another change of the authorities, and has supplied its blocks to a restored authority.
func TestLedgerWithAnotherChangeOfTheAuthoritiesIsSuperseded(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	addAuthority := func() (current *epoch.Genesis) {
		n.configs[0].Directory = t.TempDir()
		n.startAuthorities(0)
		index, candidate := n.startCandidate("")
		n.enact(ledger.Proposal{Action: ledger.ActionAdd, Key: candidate.Key, Successor: candidate}, 0)
		n.waitForBlocks(index)
		n.stopAuthorities(0, index)
		current, err := authority.LoadCurrentGenesis(n.configs[0].Directory)
		requireSuccess(t, err)
		return current
	}
	genuine, _ := addAuthority(), addAuthority()
	n.restoreChains(n.configs[0].Directory, 0)
	n.configs[0].Genesis = genuine
	n.startAuthorities(0)
	if status := n.authorities[0].Status(); status.Current || !strings.Contains(status.Problem, "the authorities have changed") {
		t.Errorf("status=%+v, expected a superseded ledger", status)
	}
	if saved, err := authority.LoadCurrentGenesis(n.configs[0].Directory); err != nil || !epoch.ExtendsChain(saved.Replacements, genuine.Replacements) {
		t.Errorf("err=%v: the saved genesis file lacks the genuine change", err)
	}
}
