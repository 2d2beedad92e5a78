package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
	"example.com/cohortnet/internal/storage"
)

// ErrInvalidConfig reports a Config that New cannot use.
var ErrInvalidConfig = errors.New("invalid node configuration")

// DefaultBandwidthBudget is the default of Config.BandwidthBudget.
const DefaultBandwidthBudget = 5_000_000

// Mode selects what a peer does for the network.
type Mode string

const (
	// ModeSeek only looks up providers. It has no identity and does no background work.
	ModeSeek Mode = "seek"
	// ModeProvide also advertises, but never holds a seat.
	ModeProvide Mode = "provide"
	// ModeServe also holds seats and replica slots, if the authorities can reach it.
	ModeServe Mode = "serve"
)

// Config configures a Peer. Only Genesis, and Directory outside ModeSeek, are required.
type Config struct {
	Genesis *epoch.Genesis
	// Mode defaults to ModeServe.
	Mode Mode
	// Directory holds keys, registrations, seats and known peers. A seek-only peer
	// without one stores nothing.
	Directory string
	// ListenAddress is a UDP host:port, by default ":0". With port 0, a serving peer
	// reuses its previous port if that is free, since its seats are bound to its address.
	ListenAddress string
	// PublicAddress is the external end of a port forwarding. Records carry it by default.
	// Seats use its port with the IP address that the authorities observe.
	PublicAddress netip.AddrPort
	// DisablePortMapping keeps a serving peer behind NAT from asking its router for a port.
	DisablePortMapping bool
	// RelayURLs are HTTP ports of nodes, through which a peer in ModeSeek sends all its requests.
	RelayURLs []string
	// BootstrapAddresses are peers to ask for headers before the authorities.
	BootstrapAddresses []netip.AddrPort
	// BootstrapNames are further such peers as host:port. Their addresses follow the DNS.
	BootstrapNames []string
	// Invitation admits the peer to a network that requires one.
	Invitation string
	// BandwidthBudget limits all that a serving peer sends, in bit/s. Zero selects DefaultBandwidthBudget.
	BandwidthBudget int
	// MaxFlowCount is transport.Config.MaxFlowCount.
	MaxFlowCount int
	Lookup       seeker.Options
	// Logger defaults to discarding.
	Logger *slog.Logger

	// The remaining fields let a test harness replace the peer's environment.

	// Conn replaces ListenAddress. The peer closes it, also if New fails.
	Conn net.PacketConn
	// FS replaces the operating system's file system and the lock on Directory.
	FS storage.FS
	// Now replaces the local wall clock. The peer corrects it if it is wrong.
	Now         func() time.Time
	Keys        Keys
	WrapHandler func(transport.Handler) transport.Handler
	WrapNetwork func(transport.Network) transport.Network
	// OnWrite is provider.Config.OnWrite.
	OnWrite func(provider.Event)

	// hasOwnSocket is set if the peer has opened Conn itself, so that the system's routes apply to it.
	hasOwnSocket bool
	// readRawClock is set if Now is the system's clock.
	readRawClock func() time.Duration
}

func (c *Config) validate() error {
	isUndialable := func(address netip.AddrPort) bool {
		return !address.IsValid() || address.Port() == 0 || address.Addr().IsUnspecified() || address.Addr().IsMulticast()
	}
	var problem string
	switch {
	case c.Genesis == nil || c.Genesis.NetworkID() == record.NetworkID{}:
		problem = "a parsed genesis is required"
	case !slices.Contains([]Mode{"", ModeSeek, ModeProvide, ModeServe}, c.Mode):
		problem = fmt.Sprintf("mode=%q, expected %q, %q or %q", c.Mode, ModeSeek, ModeProvide, ModeServe)
	case c.Mode != ModeSeek && c.Directory == "":
		problem = fmt.Sprintf("a data directory is required unless mode=%q", ModeSeek)
	case len(c.RelayURLs) > 0 && c.Mode != ModeSeek:
		problem = fmt.Sprintf("HTTP relays carry only lookups, so they require mode=%q", ModeSeek)
	case c.PublicAddress.IsValid() && isUndialable(c.PublicAddress):
		problem = fmt.Sprintf("publicAddress=%s needs a unicast IP address and a port", c.PublicAddress)
	case slices.ContainsFunc(c.BootstrapAddresses, isUndialable):
		problem = fmt.Sprintf("each of bootstrapAddresses=%v needs a unicast IP address and a port", c.BootstrapAddresses)
	case c.BandwidthBudget < 0 || c.MaxFlowCount < 0:
		problem = fmt.Sprintf("bandwidthBudget=%d and maxFlowCount=%d must not be negative", c.BandwidthBudget, c.MaxFlowCount)
	case cmp.Or(c.Mode, ModeServe) == ModeServe && cmp.Or(c.BandwidthBudget, DefaultBandwidthBudget) < transport.MinBitsPerSecond:
		problem = fmt.Sprintf("bandwidth budget=%d bit/s, expected at least %d", c.BandwidthBudget, transport.MinBitsPerSecond)
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", ErrInvalidConfig, problem)
}

func (c *Config) applyDefaults() {
	c.Mode = cmp.Or(c.Mode, ModeServe)
	c.ListenAddress = cmp.Or(c.ListenAddress, ":0")
	c.Logger = limitWarnings(cmp.Or(c.Logger, slog.New(slog.DiscardHandler)))
	if c.FS == nil {
		c.FS = storage.OS{}
	}
	if c.Now == nil {
		c.Now, c.readRawClock = time.Now, clock.ReadRawClock
	}
}

// getPath returns the path of name in the data directory, or "" if there is none.
func (c *Config) getPath(name string) string {
	if c.Directory == "" {
		return ""
	}
	return filepath.Join(c.Directory, name)
}
