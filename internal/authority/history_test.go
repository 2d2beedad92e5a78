package authority_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
)

// growNetwork adds authorities to a network whose authorities all run, until it has authorityCount.
func (n *network) growNetwork(authorityCount int) {
	for voters := []int{0}; len(voters) < authorityCount; {
		index, candidate := n.startCandidate("")
		n.enact(ledger.Proposal{Action: ledger.ActionAdd, Key: candidate.Key, Successor: candidate}, voters...)
		n.waitForBlocks(index)
		voters = append(voters, index)
	}
}

func TestRestoredFirstAuthorityStartsNoSecondChain(t *testing.T) {
	long.Require(t)
	t.Parallel()
	for name, loseLedger := range map[string]func(testing.TB, *authority.Config){
		"only the secret remains": func(t testing.TB, config *authority.Config) {
			var err error
			config.Genesis, err = authority.LoadCurrentGenesis(config.Directory)
			requireSuccess(t, err)
			config.Directory = t.TempDir()
		},
		"the chain directory is removed": func(t testing.TB, config *authority.Config) {
			requireSuccess(t, os.RemoveAll(filepath.Join(config.Directory, "chain")))
			requireSuccess(t, os.Remove(filepath.Join(config.Directory, "last-vote.json")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, 1, nil)
			n.startAuthorities(0)
			n.growNetwork(4)
			n.stopAuthorities(0, 1, 2, 3)
			loseLedger(t, &n.configs[0])
			n.startAuthorities(0)
			time.Sleep(3 * time.Second) // a sole validator decides a block per second
			if status := n.authorities[0].Status(); status.Height > 0 || !strings.Contains(status.Problem, "the authorities have changed") {
				t.Fatalf("status=%+v, expected no block and the reason", status)
			}
			n.startAuthorities(1, 2, 3)
			n.waitForBlocks(0)
			n.stopAuthorities(1) // the restored authority is now needed for a quorum
			n.waitForBlocks(2)
		})
	}
}

func TestCurrentGenesisBoundsTheSupersededAuthorities(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	genuine := n.startPeers(4)[0].waitForGeneration(t, 1)
	n.growNetwork(2)
	var current *epoch.Genesis
	waitUntil(t, "the genesis file had the retirement", func() bool {
		current, _ = authority.LoadCurrentGenesis(n.configs[1].Directory)
		return current != nil && len(current.Retirements) == 1
	})
	requireSuccess(t, current.CheckSuccession(genuine, genuine.ExpiresAt-1))
	forged := *genuine
	forged.ActivatesAt = time.Now().Add(time.Minute).UnixMilli()
	if current.CheckSuccession(&forged, forged.ActivatesAt) == nil {
		t.Errorf("retirements=%+v accept activatesAt=%d", current.Retirements, forged.ActivatesAt)
	}
}

func TestSuccessorOfASoleAuthorityFetchesItsLedger(t *testing.T) {
	long.Require(t)
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	waitUntil(t, "the first blocks were pruned", func() bool { return n.authorities[0].Status().Height > 2*n.configs[0].SnapshotInterval+1 })
	index, successor := n.startCandidate("")
	n.enact(ledger.Proposal{Action: ledger.ActionReplace, Key: n.genesis.Authorities[0].Key, Successor: successor}, 0)
	n.waitForBlocks(index)
}

// restoreChains gives each stopped authority a copy of the chain directory in backup, and no record of a vote.
func (n *network) restoreChains(backup string, indexes ...int) {
	for _, index := range indexes {
		n.configs[index].Directory = n.t.TempDir()
		requireSuccess(n.t, os.CopyFS(filepath.Join(n.configs[index].Directory, "chain"), os.DirFS(filepath.Join(backup, "chain"))))
	}
}

func TestAuthoritiesContinueFromCopiesOfOneChain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	n.waitForBlocks(0)
	n.stopAuthorities(0, 1, 2, 3)
	n.restoreChains(n.configs[0].Directory, 1, 2, 3)
	n.startAuthorities(0, 1, 2, 3)
	n.waitForBlocks(3)
}

func TestRestoredAuthoritySuppliesTheDescriptorsOfTheRunningCohorts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.CheckInInterval = 2_000 })
	n.startAuthorities(0)
	peers := n.startPeers(4)
	peers[0].waitForGeneration(t, 1)
	n.stopAuthorities(0)
	backup := n.configs[0].Directory
	n.restoreChains(backup, 0)
	n.startAuthorities(0)
	peers[0].waitForGeneration(t, peers[0].resolver.GetLatestGeneration()+2)
	waitUntil(t, "a peer had the latest descriptor", func() bool {
		latest := peers[0].resolver.GetLatestHeader()
		_, err := peers[0].resolver.GetCohort(t.Context(), latest, 0)
		n.stopAuthorities(0)
		if err == nil && latest.Generation == n.authorities[0].Status().Generation {
			return true
		}
		n.startAuthorities(0)
		return false
	})
	lost := peers[0].resolver.GetLatestHeader()
	n.restoreChains(backup, 0)
	n.startAuthorities(0)

	waitUntil(t, "the authority referred to the running cohort", func() bool {
		request := &message.ResolveRequest{Cohorts: []epoch.CohortID{lost.GetCohortID(0)}}
		response, err := rpc.Resolve.Call(t.Context(), peers[0].config.Client, n.genesis.Authorities[0].Address, request)
		return err == nil && slices.Contains(response.Referrals.Cohorts, lost.GetCohortID(0))
	})
}
