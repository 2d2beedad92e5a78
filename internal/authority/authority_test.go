package authority_test

import (
	"crypto/rand"
	"os"
	"slices"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/long"
)

func TestReachablePeersReceiveSeatsAndAllPeersReceiveTickets(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	unseated := []*testPeer{n.startPeer(peerOptions{isBehindNAT: true}), n.startPeer(peerOptions{isSeatless: true})}
	peers := n.startPeers(4)

	for _, p := range peers {
		p.waitForGeneration(t, 1)
	}
	for _, p := range unseated {
		requireSuccess(t, p.resolver.Refresh(newTestContext(t)))
	}
	for _, p := range slices.Concat(peers, unseated) {
		header := p.resolver.GetLatestHeader()
		cohort, err := p.resolver.GetCohort(newTestContext(t), header, 1)
		requireSuccess(t, err)
		isListed := slices.ContainsFunc(cohort.Members, func(m epoch.Member) bool { return m.Address == p.endpoint.Address() })
		seats := p.getSeats(header.Generation)
		if expected := slices.Contains(peers, p); isListed != expected || slices.Equal(seats, []int{0, 1}) != expected {
			t.Errorf("isListed=%t, announced seats=%v, expected seats=%t", isListed, seats, expected)
		}
		requireSuccess(t, snapshot.VerifyEntries(&n.genesis.Parameters, header, []snapshot.Entry{p.newEntry(t, record.TopicID{1})}, snapshot.State{}))
		if observed := p.Status().ObservedAddress; observed != p.endpoint.Address() {
			t.Errorf("ObservedAddress=%s, expected %s", observed, p.endpoint.Address())
		}
	}
	peers[3].stop()
	peers[0].waitForHeader(t, "the departed peer left the roster", func(h *epoch.Header) bool { return h.RosterSize == 3 })
}

func TestGenerationsContinueAfterAllAuthoritiesRestart(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	peer := n.startPeers(4)[0]
	header := peer.waitForGeneration(t, 1)

	n.stopAuthorities(0, 1, 2, 3)
	n.startAuthorities(1, 2, 3)
	peer.waitForGeneration(t, peer.resolver.GetLatestGeneration()+1)
	restored, err := n.startPeer(peerOptions{}).resolver.GetHeader(newTestContext(t), header.Generation)
	requireSuccess(t, err)
	if restored.ComputeDigest() != header.ComputeDigest() {
		t.Errorf("header after the restart is %+v, expected %+v", restored, header)
	}
}

func TestAuthorityWithEmptyDiskCatchesUpAfterPruning(t *testing.T) {
	long.Require(t)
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

func TestSuccessorReplacesAuthorityWithoutNewGenesis(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	peer := n.startPeers(4)[0]
	earlierEntry := peer.newEntry(t, record.TopicID{1})
	peer.waitForGeneration(t, 1)
	n.stopAuthorities(1)

	addresses, err := authority.FindLoopbackAddresses(1)
	requireSuccess(t, err)
	config := &n.configs[1]
	config.Directory = t.TempDir()
	config.Secret, err = authority.GenerateSecret(rand.Reader)
	requireSuccess(t, err)
	successor := config.Secret.DescribeAuthority(addresses[0])
	requireSuccess(t, authority.SaveAuthority(config.Directory, config.Secret, successor))
	n.startAuthorities(1)
	for _, index := range []int{0, 2, 3} {
		requireSuccess(t, authority.SaveApproval(n.configs[index].Directory,
			ledger.Proposal{Action: ledger.ActionReplace, Key: n.genesis.Authorities[1].Key, Successor: successor}))
	}
	waitUntil(t, "the successor joined", func() bool { return n.authorities[1].Status().Index == 1 })

	n.stopAuthorities(0) // the successor is now needed for a quorum
	previousEpoch := n.authorities[2].Status().Epoch
	newcomer := n.startPeer(peerOptions{})
	header := newcomer.waitForHeader(t, "the successor signed a reshuffle", func(h *epoch.Header) bool { return h.Epoch > previousEpoch })
	if actual := n.genesis.ListAuthorityAddresses(header)[1]; actual != successor.Address {
		t.Errorf("authority address=%s, expected %s", actual, successor.Address)
	}
	entries := []snapshot.Entry{earlierEntry, newcomer.newEntry(t, record.TopicID{1})}
	requireSuccess(t, snapshot.VerifyEntries(&n.genesis.Parameters, header, entries, snapshot.State{}))
}
