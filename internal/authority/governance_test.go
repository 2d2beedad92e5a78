package authority_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/consensus"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/long"
)

// startCandidate starts an authority that is not in the genesis, and returns its index in n.authorities.
func (n *network) startCandidate(host string) (int, epoch.Authority) {
	addresses, err := authority.FindLoopbackAddresses(1)
	requireSuccess(n.t, err)
	if host != "" { // the recorded address is out of date, so only the name leads to the authority
		stale := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.99"), addresses[0].Peer.Port())
		addresses[0] = authority.Addresses{Peer: stale, Consensus: stale, PeerHost: host, ConsensusHost: host}
	}
	index, config := len(n.configs), n.configs[0]
	config.Directory = n.t.TempDir()
	config.Logger = config.Logger.With("candidate", index)
	config.Secret, err = authority.GenerateSecret(rand.Reader)
	requireSuccess(n.t, err)
	description := config.Secret.DescribeAuthority(addresses[0])
	requireSuccess(n.t, authority.SaveAuthority(config.Directory, config.Secret, description))
	n.configs = append(n.configs, config)
	n.authorities = append(n.authorities, nil)
	n.startAuthorities(index)
	return index, description
}

func (n *network) approve(proposal ledger.Proposal, indexes ...int) {
	for _, index := range indexes {
		requireSuccess(n.t, authority.SaveApproval(n.configs[index].Directory, proposal))
	}
}

func (n *network) enact(proposal ledger.Proposal, indexes ...int) {
	n.t.Helper()
	n.approve(proposal, indexes...)
	waitUntil(n.t, proposal.String(), func() bool {
		state, err := authority.LoadKnownState(n.configs[indexes[0]].Directory)
		return err == nil && state.IsInForce(&proposal)
	})
}

// waitForBlocks returns once the validators that are now in the ledger have decided blocks.
func (n *network) waitForBlocks(index int) {
	n.t.Helper()
	waitUntil(n.t, "the authority was healthy", func() bool { return n.authorities[index].Status().Problem == "" })
	height := n.authorities[index].Status().Height
	waitUntil(n.t, "further blocks were decided", func() bool { return n.authorities[index].Status().Height > height+2 })
}

func TestRunningAuthoritiesAreReplacedWhileAnotherIsDown(t *testing.T) {
	long.Require(t)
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
	n.genesis = current
	requireSuccess(t, n.startPeer(peerOptions{}).WaitAdmitted(newTestContext(t)))
}

func TestAuthorityThatInstalledASnapshotSuppliesIt(t *testing.T) {
	long.Require(t)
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

func TestChangeThatWouldHaltTheDirectoryWaits(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	index, candidate := n.startCandidate("localhost")
	n.stopAuthorities(index)
	n.approve(ledger.Proposal{Action: ledger.ActionAdd, Key: candidate.Key, Successor: candidate}, 0)
	waitUntil(t, "the authority objected", func() bool {
		overview, err := authority.LoadOverview(n.configs[0].Directory)
		return err == nil && len(overview.PendingApprovals) == 1 && strings.Contains(overview.PendingApprovals[0].Objection, "would halt")
	})
	n.startAuthorities(index)
	n.waitForBlocks(index)

	peer := n.startPeer(peerOptions{})
	requireSuccess(t, peer.WaitAdmitted(newTestContext(t)))
	n.enact(ledger.Proposal{Action: ledger.ActionRemove, Key: n.genesis.Authorities[0].Key}, index, 0)
	n.waitForBlocks(index)
	n.stopAuthorities(0)
	n.waitForBlocks(index)
}

func TestAddedAuthorityMovesAndIsRestoredFromItsSecret(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 3, nil)
	n.startAuthorities(0, 1, 2)
	index, candidate := n.startCandidate("")
	n.enact(ledger.Proposal{Action: ledger.ActionAdd, Key: candidate.Key, Successor: candidate}, 0, 1, 2)

	n.stopAuthorities(index)
	addresses, err := authority.FindLoopbackAddresses(1)
	requireSuccess(t, err)
	moved := n.configs[index].Secret.DescribeAuthority(addresses[0])
	n.enact(ledger.Proposal{Action: ledger.ActionMove, Key: moved.Key, Successor: moved}, 0, 1, 2)
	n.configs[index].Directory = t.TempDir()
	n.startAuthorities(index)
	n.waitForBlocks(index)
	n.stopAuthorities(0) // the moved authority is now needed for a quorum
	n.waitForBlocks(1)
}

func TestCorruptChainNamesTheRemedy(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	n.waitForBlocks(0)
	n.stopAuthorities(0)
	for _, name := range []string{"state.db/CURRENT", "state.db/000001.log", "blockstore.db/000001.log"} {
		config := n.configs[0]
		config.Directory = t.TempDir()
		requireSuccess(t, os.CopyFS(config.Directory, os.DirFS(n.configs[0].Directory)))
		requireSuccess(t, os.Truncate(filepath.Join(config.Directory, "chain", name), 0))
		if _, err := authority.Start(config); !errors.Is(err, consensus.ErrCorruptChain) || !strings.Contains(err.Error(), "remove the directory") {
			t.Errorf("%s: error=%v, expected ErrCorruptChain and the remedy", name, err)
		}
	}
}

func TestHarderPuzzleAppliesToNewKeysOnly(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, func(p *epoch.Parameters) { p.PuzzleBits = 0 })
	n.startAuthorities(0)
	peer := n.startPeers(4)[0]
	peer.waitForGeneration(t, 1)
	n.enact(ledger.Proposal{Action: ledger.ActionSet, Name: "puzzle_bits", Value: "20"}, 0)
	peer.waitForHeader(t, "a header had the parameter", func(h *epoch.Header) bool { return h.Parameters.PuzzleBits == 20 })
	peer.newEntry(t, record.TopicID{1})

	ctx, recipient, key := newTestContext(t), n.genesis.Authorities[0], fixture.DeriveKey("peer", 0)
	challenge, err := rpc.CheckIn.Call(ctx, peer.config.Client, recipient.Address, &message.CheckInRequest{})
	requireSuccess(t, err)
	request := &message.CheckInRequest{Key: record.GetPublicKey(key), Cookie: challenge.Cookie} // nonce 0 is a solution with probability 1e-6
	copy(request.Signature[:], ed25519.Sign(key, request.ComputeDigest(n.genesis.NetworkID(), recipient.Key)))
	if _, err := rpc.CheckIn.Call(ctx, peer.config.Client, recipient.Address, request); !errors.Is(err, rpc.ErrRejected) {
		t.Errorf("error=%v, expected ErrRejected for a new key with the former solution", err)
	}
	requireSuccess(t, n.startPeer(peerOptions{}).WaitAdmitted(newTestContext(t)))
}

// natPool sends each authority's calls from another IP address.
type natPool struct {
	transport.Network
	endpoints map[netip.AddrPort]*transport.Endpoint
}

func (p natPool) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return p.endpoints[to].Call(ctx, to, request)
}

func TestInvitedPeerBehindNATPoolIsAdmitted(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8 on the loopback interface")
	}
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	network, pool := n.genesis.NetworkID(), natPool{endpoints: make(map[netip.AddrPort]*transport.Endpoint)}
	invitation := enrollment.NewInvitation(1, math.MaxInt64)
	for index, config := range n.configs {
		invitation.AddSignature(network, config.Secret.DeriveSigningKey())
		conn, err := transport.ListenUDP(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + index)}), 0))
		requireSuccess(t, err)
		endpoint, err := transport.NewEndpoint(transport.Config{Conn: conn})
		requireSuccess(t, err)
		t.Cleanup(func() { requireSuccess(t, endpoint.Close()) })
		pool.endpoints[n.genesis.Authorities[index].Address] = endpoint
	}
	client, err := enrollment.New(enrollment.Config{
		Genesis: n.genesis, Client: rpc.NewClient(pool, network), Mux: rpc.NewMux(network),
		IdentityKey: fixture.DeriveKey("peer", 0), SeatKey: certificate.GenerateKey(), Invitation: invitation.EncodeText(),
	})
	requireSuccess(t, err)
	ctx, cancel := context.WithCancel(newTestContext(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { client.Run(ctx) })
	requireSuccess(t, client.WaitAdmitted(ctx))
}

func TestCancelSucceedsOnlyOnceTheVoteIsWithdrawn(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2, 3)
	directory := n.configs[0].Directory
	countVotes := func() int {
		overview, err := authority.LoadOverview(directory)
		requireSuccess(t, err)
		if len(overview.PendingApprovals) == 0 {
			return 0
		}
		return len(overview.PendingApprovals[0].ApprovedBy)
	}
	n.approve(ledger.Proposal{Action: ledger.ActionBan, Key: record.PublicKey{1}}, 0)
	waitUntil(t, "the vote was committed", func() bool { return countVotes() == 1 })
	n.stopAuthorities(0)
	for range 2 {
		if _, err := authority.CancelApprovals(newTestContext(t), directory); err == nil || !strings.Contains(err.Error(), "can still count") {
			t.Errorf("error=%v, expected a vote that remains", err)
		}
	}
	n.startAuthorities(0)
	if _, err := authority.CancelApprovals(newTestContext(t), directory); err != nil || countVotes() != 0 {
		t.Errorf("error=%v, voteCount=%d, expected 0", err, countVotes())
	}
}
