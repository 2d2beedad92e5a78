package cohortnet

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
)

// Genesis is a network's root of trust: its authorities and parameters.
type Genesis = epoch.Genesis

// LoadGenesis reads and validates the genesis file at path.
func LoadGenesis(path string) (*Genesis, error) {
	genesis, err := node.LoadGenesis(path)
	return genesis, convertConfigError(err)
}

// ParseGenesis validates the contents of a genesis file, such as an embedded one.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis, err := epoch.ParseGenesis(data)
	return genesis, convertConfigError(err)
}

// Mode selects what a node does for the network.
type Mode = node.Mode

const (
	// ModeServe is the default. It looks up, advertises, and holds seats if other peers can reach it.
	ModeServe = node.ModeServe
	// ModeProvide looks up and advertises, but never holds a seat.
	ModeProvide = node.ModeProvide
	// ModeSeek only looks up. It needs no identity or disk, and is idle a few seconds after each lookup.
	ModeSeek = node.ModeSeek
)

// Config configures a Node.
type Config struct {
	// Genesis is required.
	Genesis *Genesis
	Mode    Mode
	// DataDirectory holds keys, registrations and known peers. It is optional in ModeSeek.
	DataDirectory string
	// IdentityKey, if set, replaces the key in DataDirectory, such as with that of a libp2p host.
	IdentityKey ed25519.PrivateKey
	// ListenAddress is a UDP host:port. The default is a free port on all interfaces.
	ListenAddress string
	// PublicAddress, an ip:port, is the external end of a port forwarding. By default it is observed.
	PublicAddress string
	// DisablePortMapping keeps a node in ModeServe behind NAT from asking its router for a port with NAT-PMP or UPnP.
	DisablePortMapping bool
	// RelayURLs are the HTTP ports of nodes that a node in ModeSeek uses instead of UDP. It still verifies
	// everything itself. Name several of different operators: a sole relay can make the samples of its choice fail.
	RelayURLs []string
	// BootstrapAddresses are the ip:port of peers to ask before the authorities.
	BootstrapAddresses []string
	// Invitation admits the node to a network that requires one.
	Invitation string
	// BandwidthBudget limits the UDP traffic that a node in ModeServe sends, in bit/s. In every mode, Advertise fails for topics beyond
	// it: each takes about 700,000 with the default cohort size. Zero selects the default, which unsaved writes of over 7 topics can exceed.
	BandwidthBudget int
	// MaxFlowCount bounds the distinct peers contacted per minute, and thus the entries in a
	// NAT router's table. Zero means no bound, which suits servers. See journal/transport.md.
	MaxFlowCount int
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Status is a snapshot of a node's health and counters. It encodes to JSON.
type Status = node.Status

// Node is one participant of a network. It is safe for concurrent use.
type Node struct{ peer *node.Peer }

func init() { node.GetPeer = func(publicNode any) *node.Peer { return publicNode.(*Node).peer } }

// New starts a node. It returns at once: the node joins in the background and
// retries until it is closed.
func New(config Config) (*Node, error) {
	peerConfig := node.Config{
		Genesis:            config.Genesis,
		Mode:               config.Mode,
		Directory:          config.DataDirectory,
		Keys:               node.Keys{Identity: slices.Clone(config.IdentityKey)},
		ListenAddress:      config.ListenAddress,
		BootstrapAddresses: make([]netip.AddrPort, len(config.BootstrapAddresses)),
		DisablePortMapping: config.DisablePortMapping,
		RelayURLs:          slices.Clone(config.RelayURLs),
		Invitation:         config.Invitation,
		BandwidthBudget:    config.BandwidthBudget,
		MaxFlowCount:       config.MaxFlowCount,
		Logger:             config.Logger,
	}
	if err := checkPrivateKey("IdentityKey", config.IdentityKey); config.IdentityKey != nil && err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	if err := peerConfig.PublicAddress.UnmarshalText([]byte(config.PublicAddress)); err != nil {
		return nil, fmt.Errorf("%w: PublicAddress=%q is not ip:port", ErrInvalidConfig, config.PublicAddress)
	}
	for i, text := range config.BootstrapAddresses {
		if err := peerConfig.BootstrapAddresses[i].UnmarshalText([]byte(text)); err != nil {
			return nil, fmt.Errorf("%w: BootstrapAddresses[%d]=%q is not ip:port", ErrInvalidConfig, i, text)
		}
	}
	started, err := node.New(peerConfig)
	if err != nil {
		return nil, convertConfigError(err) // also for a directory or a port in use
	}
	return &Node{started}, nil
}

// Close stops the node and waits for its goroutines. Registrations are not withdrawn:
// they lapse with their leases, or resume when a node starts on the same DataDirectory.
//
// In ModeServe it first tells the directory. The node keeps its seats until its cohorts have shown
// a quorum without it, or other peers have taken them over. That takes a few seconds, and at most 30 s.
func (n *Node) Close() error { return n.Shutdown(context.Background()) }

// Shutdown is Close, except that the end of ctx also ends the wait for the directory and for other peers.
func (n *Node) Shutdown(ctx context.Context) error { return n.peer.Shutdown(ctx) }

// WaitReady blocks until the node knows the current cohorts and, outside ModeSeek, is admitted
// or has found the authorities unreachable.
// Calling it is optional; it separates a network that is still starting from a failed lookup.
func (n *Node) WaitReady(ctx context.Context) error { return n.peer.WaitReady(ctx) }

// ID returns the node's provider ID, a libp2p peer ID in base58. It is empty in ModeSeek.
func (n *Node) ID() string { return n.peer.FormatID() }

// Status returns the node's state and counters without using the network. See CheckHealth.
func (n *Node) Status() Status { return n.peer.Status() }

// CheckHealth is Status, with Ready decided by lookups of the last 10 s. It makes those lookups if
// necessary, at most once in 5 s for all callers. If ctx ends before they do, Ready is false.
func (n *Node) CheckHealth(ctx context.Context) Status { return n.peer.CheckHealth(ctx) }

// Parameters are a network's settings. Durations are in milliseconds.
type Parameters = epoch.Parameters

// Parameters returns the settings in force. The authorities can have changed those of the genesis.
func (n *Node) Parameters() Parameters {
	return *n.peer.Resolver().GetParameters()
}
