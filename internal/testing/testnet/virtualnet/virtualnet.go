// Package virtualnet runs whole peers in the virtual time of testing/synctest, on in-memory sockets
// and temporary directories. The authorities of New and Open grant every request, and publish the headers that the
// test asks for. NewWithLedger runs a real authority. Create a network inside synctest.Test, and call its methods from that goroutine.
// Other goroutines may restart different peers meanwhile.
package virtualnet

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/testing/fixture"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet"
)

// Network is a set of peers with their authorities. Everything stops with the test.
type Network struct {
	Genesis *epoch.Genesis
	// Peers holds every peer that was added, by index.
	Peers []*node.Peer
	// Configure, if not nil, adjusts each peer that starts from now on. It may wrap the socket.
	Configure func(*node.Config)
	// RosterSize is what later headers claim.
	RosterSize int
	// ProtocolVersion is that of later headers. It starts as the newest.
	ProtocolVersion int
	// Lists, if not nil, goes into later headers. The authorities serve its pages, and its hosts get their own.
	Lists fixture.Lists

	t           *testing.T
	sockets     *netem.MemoryNetwork
	directory   string
	configs     []node.Config
	addresses   []netip.AddrPort
	authorities []*scriptedAuthority
	// realAuthority is that of NewWithLedger.
	realAuthority *authority.Authority
}

func getAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 2}), uint16(port))
}

const authorityPort, consensusPort, probePort, monitorPort = 60_000, 60_001, 60_002, 60_003

func generateNetwork(t *testing.T, parameters epoch.Parameters) (*epoch.Genesis, []authority.Secret) {
	t.Helper()
	addresses := []authority.Addresses{{Peer: getAddress(authorityPort), Consensus: getAddress(consensusPort)}}
	genesis, secrets, err := authority.GenerateNetwork(rand.Reader, "virtualnet", parameters, addresses)
	if err != nil {
		t.Fatal(err)
	}
	return genesis, secrets
}

// New returns a network with one authority, peerCount serving peers and no header.
func New(t *testing.T, parameters epoch.Parameters, peerCount int) *Network {
	t.Helper()
	genesis, secrets := generateNetwork(t, parameters)
	n := Open(t, genesis, secrets)
	for range peerCount {
		n.AddPeer(node.ModeServe)
	}
	return n
}

// Open returns a network without peers or headers, whose authorities have secrets.
func Open(t *testing.T, genesis *epoch.Genesis, secrets []authority.Secret) *Network {
	t.Helper()
	n := &Network{Genesis: genesis, ProtocolVersion: epoch.ProtocolVersion, t: t, sockets: netem.NewMemoryNetwork(), directory: t.TempDir()}
	for index, secret := range secrets {
		n.authorities = append(n.authorities, n.startAuthority(index, secret.DeriveSigningKey()))
	}
	return n
}

// AddPeer starts a peer with a new directory and address.
func (n *Network) AddPeer(mode node.Mode) *node.Peer {
	n.t.Helper()
	index := len(n.Peers)
	return n.AddConfiguredPeer(node.Config{Mode: mode, Directory: filepath.Join(n.directory, fmt.Sprint(index))}, getAddress(index+1))
}

// AddConfiguredPeer starts a peer at address. It sets the genesis, the socket and the logger of config.
func (n *Network) AddConfiguredPeer(config node.Config, address netip.AddrPort) *node.Peer {
	n.t.Helper()
	index := len(n.Peers)
	config.Genesis = n.Genesis
	if config.Now == nil {
		config.Now = time.Now // The default would compare virtual time with the system's raw clock.
	}
	config.Logger = testnet.NewLogger(n.t, fmt.Sprint("peer-", index))
	n.configs = append(n.configs, config)
	n.addresses = append(n.addresses, address)
	n.Peers = append(n.Peers, nil)
	n.RestartPeer(index)
	n.t.Cleanup(func() { n.StopPeer(index) })
	return n.Peers[index]
}

// StopPeer stops Peers[index] without notice.
func (n *Network) StopPeer(index int) {
	n.t.Helper()
	if n.Peers[index] != nil {
		n.requireNoError(n.Peers[index].Close())
	}
}

// RestartPeer replaces Peers[index] with a peer on the same directory and address.
func (n *Network) RestartPeer(index int) {
	n.t.Helper()
	n.StopPeer(index)
	config := n.configs[index]
	config.Conn = n.sockets.Listen(n.addresses[index])
	if n.Configure != nil {
		n.Configure(&config)
	}
	started, err := node.New(config)
	n.requireNoError(err)
	n.Peers[index] = started
}

func (n *Network) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// GetConfig returns the configuration of Peers[index], which the caller may change before RestartPeer.
func (n *Network) GetConfig(index int) *node.Config { return &n.configs[index] }
