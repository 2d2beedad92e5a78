// Package node assembles one participant of a network from its parts: socket, resolver,
// clock and seeker, and depending on its Mode also admission, provider, member and replica.
//
// Peers share nothing, so one process can hold thousands of them.
package node

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/address"
	"example.com/cohortnet/internal/node/discovery/enrollment"
	"example.com/cohortnet/internal/node/health"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/read/server"
	"example.com/cohortnet/internal/node/relay"
	"example.com/cohortnet/internal/node/write/member"
	"example.com/cohortnet/internal/node/write/provider"
)

// ErrSeekOnly reports a write on a peer in ModeSeek.
var ErrSeekOnly = errors.New(`a node with mode="seek" cannot advertise or withdraw`)

// Peer is safe for concurrent use.
type Peer struct {
	Reader
	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	closers []func() error // run in reverse order
	// closeOnce returns the result of the first Close.
	closeOnce func() error
	// isStarted keeps requests away from parts that New has not yet connected.
	isStarted  atomic.Bool
	isStopping atomic.Bool

	mux            *rpc.Mux // nil outside ModeServe
	endpoint       *transport.Endpoint
	hostnames      *hostname.Table
	bootstrapPeers *hostname.PeerList

	probeSeeker    *seeker.Seeker
	monitor        *health.Monitor
	diskProbeMutex sync.Mutex

	forwarder     *relay.Forwarder
	relaySelector relay.Selector
	bridge        *relay.Bridge // nil with Config.Conn or Config.RelayURLs

	// Set outside ModeSeek.
	admission      *enrollment.Client
	addressTracker *address.Tracker
	provider       *provider.Provider
	advertised     chan struct{}
	// translationCheck is the latest one, or nil. Listing the interfaces takes system calls.
	translationCheck atomic.Pointer[translationCheck]

	// Set in ModeServe.
	member        *member.Service
	replica       *server.Service
	seatAssigned  chan struct{}
	evidenceMutex sync.Mutex
}

// GetPeer returns the Peer of a *cohortnet.Node, for the libp2p adapter. Package cohortnet sets it.
var GetPeer func(publicNode any) *Peer

// New starts a peer. It returns at once: the peer joins in the background and retries until Close.
func New(config Config) (*Peer, error) {
	p := &Peer{config: config, advertised: make(chan struct{}, 1)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.closeOnce = sync.OnceValue(p.stopParts)
	if err := p.startParts(); err != nil {
		if p.endpoint == nil && p.config.Conn != nil {
			_ = p.config.Conn.Close() // err is the one to report
		}
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Close stops the peer and waits for its goroutines. It sends nothing, so to the network it
// looks like a crash. It is idempotent.
func (p *Peer) Close() error { return p.closeOnce() }

func (p *Peer) stopParts() (err error) {
	p.cancel()
	p.tasks.Wait()
	for _, closePart := range slices.Backward(p.closers) {
		err = errors.Join(err, closePart())
	}
	return err
}

// Done returns a channel that is closed when Close begins.
func (p *Peer) Done() <-chan struct{} { return p.ctx.Done() }

// WaitReady blocks until the peer knows an active header and, outside ModeSeek, is admitted or has
// found the authorities unreachable. Stored tickets work without them.
func (p *Peer) WaitReady(ctx context.Context) error {
	backoff := request.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}
	for p.ctx.Err() == nil {
		err := p.findAdmissionProblem()
		if err == nil {
			_, err = p.resolver.ResolveActiveView(ctx)
		}
		if err == nil {
			return nil
		}
		if stopErr := backoff.Wait(ctx); stopErr != nil {
			return fmt.Errorf("wait for admission and an active header: %w; last attempt: %w", stopErr, err)
		}
	}
	return fmt.Errorf("wait for admission and an active header: %w: %w", provider.ErrClosed, p.ctx.Err())
}

// Advertise is provider.Provider.Advertise.
func (p *Peer) Advertise(ctx context.Context, topic string, advertisement provider.Advertisement) (*provider.Confirmation, error) {
	if p.provider == nil {
		return nil, ErrSeekOnly
	}
	p.reportAdvertisement()
	return p.provider.Advertise(ctx, topic, advertisement)
}

// GetRegistration is provider.Provider.GetRegistration.
func (p *Peer) GetRegistration(topic string) (provider.Advertisement, provider.RegistrationStatus, error) {
	if p.provider == nil {
		return provider.Advertisement{}, provider.RegistrationStatus{}, ErrSeekOnly
	}
	return p.provider.GetRegistration(topic)
}

// UpdateRegistration is provider.Provider.UpdateRegistration.
func (p *Peer) UpdateRegistration(ctx context.Context, topic string, applyChange func(*provider.Advertisement)) (*provider.Confirmation, error) {
	if p.provider == nil {
		return nil, ErrSeekOnly
	}
	return p.provider.UpdateRegistration(ctx, topic, applyChange)
}

// Withdraw is provider.Provider.Withdraw.
func (p *Peer) Withdraw(ctx context.Context, topic string) (*provider.Confirmation, error) {
	if p.provider == nil {
		return nil, ErrSeekOnly
	}
	return p.provider.Withdraw(ctx, topic)
}

// ID returns the peer's identity key, or the zero value if it has none.
func (p *Peer) ID() record.PublicKey {
	if p.config.Keys.Identity == nil {
		return record.PublicKey{}
	}
	return record.GetPublicKey(p.config.Keys.Identity)
}

// FormatID returns the peer ID in base58, or "" if the peer has no identity.
func (p *Peer) FormatID() string {
	if p.config.Keys.Identity == nil {
		return ""
	}
	return p.ID().String()
}

// Address returns the local address of the peer's socket.
func (p *Peer) Address() netip.AddrPort { return p.endpoint.Address() }

// Keys returns the peer's private keys.
func (p *Peer) Keys() Keys { return p.config.Keys }

// ProbeSeeker returns the seeker for diagnostic lookups, which count in no statistics.
func (p *Peer) ProbeSeeker() *seeker.Seeker { return p.probeSeeker }
