package authority_test

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	cometconfig "github.com/cometbft/cometbft/config"
	cometkey "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	blocksyncproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	"github.com/cometbft/cometbft/version"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/testing/long"
)

func TestRestartedAuthorityIsUnhealthyUntilItVotes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 2, nil)
	n.startAuthorities(0, 1)
	n.waitForBlocks(0)
	n.stopAuthorities(0, 1)
	n.startAuthorities(0)
	if status := n.authorities[0].Status(); status.Problem == "" {
		t.Errorf("status=%+v, expected a problem although the stored block is recent", status)
	}
	n.startAuthorities(1)
	n.waitForBlocks(0)
}

func TestSuccessorMustAnswerWithItsConsensusKey(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	secret, err := authority.GenerateSecret(rand.Reader)
	requireSuccess(t, err)
	predecessor := n.genesis.Authorities[0]
	successor := secret.DescribeAuthority(authority.Addresses{Peer: predecessor.Address, Consensus: predecessor.ConsensusAddress})
	n.approve(ledger.Proposal{Action: ledger.ActionReplace, Key: predecessor.Key, Successor: successor}, 0)
	var state *authority.KnownState
	waitUntil(t, "the authority reviewed the approval", func() bool {
		state, err = authority.LoadKnownState(n.configs[0].Directory)
		return err == nil && (state.Authorities[0] != predecessor || len(state.PendingApprovals) == 1 && state.PendingApprovals[0].Objection != "")
	})
	if state.Authorities[0] != predecessor {
		t.Fatal("the successor replaced the authority although it has never run")
	}

	successor.Address = netip.MustParseAddrPort("[::1]:7400")
	successor.ConsensusAddress = successor.Address
	err = state.CheckProposals([]ledger.Proposal{{Action: ledger.ActionAdd, Key: successor.Key, Successor: successor}})
	if err == nil || !strings.Contains(err.Error(), "different IP versions") {
		t.Errorf("err=%v, expected a refusal of address=%s", err, successor.Address)
	}
}

func TestVoteOutlastsTheRemovalOfTheChain(t *testing.T) {
	long.Require(t)
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2)
	// A repeated vote differs from the lost one only if a running authority proposes first, which holds for three of four heights.
	for range 2 {
		n.waitForBlocks(2)
		n.stopAuthorities(0, 1)
		time.Sleep(4 * time.Second) // the proposal times out, and nobody receives the prevote
		n.stopAuthorities(2)
		requireSuccess(t, os.RemoveAll(filepath.Join(n.configs[2].Directory, "chain")))
		n.startAuthorities(0, 1, 2)
	}
	n.waitForBlocks(2)
}

func TestIdleConnectionsDoNotBlockTheConsensusPort(t *testing.T) {
	t.Parallel()
	// CometBFT closes an idle socket after 3 s, so with 128 sockets the last one here would wait for 21 s.
	const idleCount, handshakeTimeout = 900, 15 * time.Second
	n := newNetwork(t, 1, nil)
	n.startAuthorities(0)
	var socket net.Conn
	for range idleCount + 1 {
		opened, err := new(net.Dialer).DialContext(t.Context(), "tcp", n.genesis.Authorities[0].ConsensusAddress.String())
		requireSuccess(t, err)
		t.Cleanup(func() { _ = opened.Close() })
		socket = opened
	}
	requireSuccess(t, socket.SetDeadline(time.Now().Add(handshakeTimeout)))
	_, err := conn.MakeSecretConnection(socket, cometkey.GenPrivKey())
	requireSuccess(t, err)
}

// heightLiar claims a distant height to each peer, and supplies no block.
type heightLiar struct{ p2p.BaseReactor }

func (*heightLiar) GetChannels() []*p2p.ChannelDescriptor {
	return []*p2p.ChannelDescriptor{{ID: blocksync.BlocksyncChannel, Priority: 1, RecvMessageCapacity: blocksync.MaxMsgSize, MessageType: &blocksyncproto.Message{}}}
}

func (*heightLiar) AddPeer(peer p2p.Peer) {
	peer.Send(p2p.Envelope{ChannelID: blocksync.BlocksyncChannel, Message: &blocksyncproto.StatusResponse{Base: 1, Height: 1e9}})
}

// Receive reconnects before the peer can find that the liar has no block.
func (l *heightLiar) Receive(envelope p2p.Envelope) {
	if _, isRequest := envelope.Message.(*blocksyncproto.StatusRequest); isRequest {
		go l.Switch.StopPeerGracefully(envelope.Src)
	}
}

func (n *network) startHeightLiar(index int) {
	key, network := p2p.NodeKey{PrivKey: cometkey.PrivKey(authority.DeriveConsensusKey(n.configs[index].Secret))}, n.genesis.NetworkID()
	address := n.genesis.Authorities[index].ConsensusAddress
	information := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0), DefaultNodeID: key.ID(), ListenAddr: address.String(),
		Network: fmt.Sprintf("cohortnet-2-%x", network[:16]), Channels: []byte{blocksync.BlocksyncChannel}, Moniker: "liar",
	}
	settings := cometconfig.DefaultP2PConfig()
	transport := p2p.NewMultiplexTransport(information, key, p2p.MConnConfig(settings))
	connections, liar := p2p.NewSwitch(settings, transport), &heightLiar{}
	liar.BaseReactor = *p2p.NewBaseReactor("liar", liar)
	connections.AddReactor("BLOCKSYNC", liar)
	connections.SetNodeInfo(information)
	connections.SetNodeKey(&key)
	requireSuccess(n.t, transport.Listen(*p2p.NewNetAddress(key.ID(), net.TCPAddrFromAddrPort(address))))
	requireSuccess(n.t, connections.Start())
	n.t.Cleanup(func() {
		requireSuccess(n.t, connections.Stop())
		requireSuccess(n.t, transport.Close())
	})
}

func TestFalseHeightDoesNotKeepAnAuthorityOutOfConsensus(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 4, nil)
	n.startAuthorities(0, 1, 2)
	n.waitForBlocks(2)
	n.startHeightLiar(3)
	n.stopAuthorities(2)
	n.startAuthorities(2)
	n.waitForBlocks(2)
}
