// Package testnet runs a small network inside a test process: real authorities and
// peers, on loopback sockets and temporary directories. Everything stops with the test.
package testnet

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
)

// logLevelVariable names the environment variable that enables logs, for example with "debug".
const logLevelVariable = "COHORTNET_TEST_LOG"

// Options configures a Network. The zero value is usable.
type Options struct {
	// PeerCount serving peers start, 7 by default.
	PeerCount int
	// AuthorityCount defaults to 1.
	AuthorityCount int
	// Parameters adjusts the defaults: 2 cohorts of 7, 500 ms rounds and leases from 4 s.
	Parameters func(*epoch.Parameters)
	// Configure adjusts each of the PeerCount peers, also before a restart.
	Configure func(index int, config *node.Config)
}

// Network is a running test network. Call its methods from the test's goroutine.
type Network struct {
	Genesis *epoch.Genesis
	// Peers holds the initial peers, by index.
	Peers []*node.Peer

	t           testing.TB
	options     Options
	directory   string
	secrets     []authority.Secret
	authorities []*authority.Authority
	addedCount  atomic.Int64
}

// Start returns a network in which every cohort answers lookups completely.
func Start(t testing.TB, options Options) *Network {
	t.Helper()
	n := New(t, options)
	n.StartAuthorities()
	n.WaitForCohorts()
	return n
}

// New starts the peers of a network, but not yet its authorities.
func New(t testing.TB, options Options) *Network {
	t.Helper()
	n := &Network{t: t, options: options, directory: t.TempDir(), Peers: make([]*node.Peer, cmp.Or(options.PeerCount, 7))}
	parameters := epoch.LocalParameters()
	parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize = 7, 2, len(n.Peers)
	parameters.RoundInterval, parameters.MinLease = 500, 4_000
	if options.Parameters != nil {
		options.Parameters(&parameters)
	}
	addresses, err := authority.FindLoopbackAddresses(cmp.Or(options.AuthorityCount, 1))
	n.requireNoError(err)
	n.Genesis, n.secrets, err = authority.GenerateNetwork(rand.Reader, "testnet", parameters, addresses)
	n.requireNoError(err)
	t.Cleanup(func() {
		n.StopAuthorities()
		// CometBFT does not wait for its flush timer, which can recreate a file during the removal.
		WaitForSuccess(t, func() error { return os.RemoveAll(n.directory) })
	})
	for index := range n.Peers {
		n.RestartPeer(index)
	}
	return n
}

// StartAuthorities starts every authority, on its previous state if it has run before.
func (n *Network) StartAuthorities() {
	n.t.Helper()
	for index, secret := range n.secrets {
		name := fmt.Sprint("authority-", index)
		authority, err := authority.Start(authority.Config{
			Genesis: n.Genesis, Secret: secret, Directory: filepath.Join(n.directory, name), Logger: NewLogger(n.t, name),
		})
		n.requireNoError(err)
		n.authorities = append(n.authorities, authority)
	}
}

// StopAuthorities stops every running authority.
func (n *Network) StopAuthorities() {
	for _, authority := range n.authorities {
		if err := authority.Close(); err != nil {
			n.t.Error(err)
		}
	}
	n.authorities = nil
}

// RestartPeer closes Peers[index] if necessary, and replaces it with a peer on the same directory and port.
func (n *Network) RestartPeer(index int) {
	n.t.Helper()
	if previous := n.Peers[index]; previous != nil {
		n.requireNoError(previous.Close())
	}
	n.Peers[index] = n.startPeer(fmt.Sprint("peer-", index), func(config *node.Config) {
		if n.options.Configure != nil {
			n.options.Configure(index, config)
		}
	})
}

// AddPeer starts another peer, which serves unless configure, which may be nil, changes its mode.
func (n *Network) AddPeer(configure func(*node.Config)) *node.Peer {
	n.t.Helper()
	return n.startPeer(fmt.Sprint("added-", n.addedCount.Add(1)), configure)
}

// AddSeeker starts a seek-only peer that knows nothing but the genesis.
func (n *Network) AddSeeker() *node.Peer {
	n.t.Helper()
	return n.AddPeer(func(config *node.Config) { config.Mode, config.Directory = node.ModeSeek, "" })
}

func (n *Network) startPeer(name string, configure func(*node.Config)) *node.Peer {
	n.t.Helper()
	config := node.Config{Genesis: n.Genesis, Directory: filepath.Join(n.directory, name), ListenAddress: "127.0.0.1:0", Logger: NewLogger(n.t, name)}
	if configure != nil {
		configure(&config)
	}
	started, err := node.New(config)
	n.requireNoError(err)
	n.t.Cleanup(func() {
		if err := started.Close(); err != nil {
			n.t.Error(err)
		}
	})
	return started
}

// GenesisPath writes the genesis file and returns its path.
func (n *Network) GenesisPath() string {
	n.t.Helper()
	path := filepath.Join(n.directory, "genesis.json")
	data, err := json.Marshal(n.Genesis)
	n.requireNoError(err)
	n.requireNoError(os.WriteFile(path, data, 0o600))
	return path
}

// NewLogger returns the logger of the node with name. It discards unless logLevelVariable is set.
func NewLogger(t testing.TB, name string) *slog.Logger {
	var level slog.Level
	if level.UnmarshalText([]byte(os.Getenv(logLevelVariable))) != nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: level})).With("node", name)
}

func (n *Network) requireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}
