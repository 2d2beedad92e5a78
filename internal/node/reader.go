package node

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/clock"
	"example.com/cohortnet/internal/node/discovery/introduction"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/relay"
)

// Reader is the part of a Peer that looks up. It refers to no socket and no server, so a program that
// uses only a Reader links neither. It is safe for concurrent use.
type Reader struct {
	genesis  *epoch.Genesis
	client   *rpc.Client
	resolver *resolver.Resolver
	clock    *clock.Clock
	seeker   *seeker.Seeker
}

// NewRelayedReader starts a Reader that calls the nodes at relayURLs with post. It runs until ctx ends.
func NewRelayedReader(ctx context.Context, genesis *epoch.Genesis, relayURLs []string, post relay.PostFunc) (*Reader, error) {
	var selector relay.Selector
	network, err := relay.NewHTTPNetwork(relayURLs, &selector, post)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	config := &Config{Genesis: genesis, Mode: ModeSeek}
	config.applyDefaults()
	r := &Reader{client: rpc.NewClient(network, genesis.NetworkID())}
	r.client.Engine().OnInvalid = func(address netip.AddrPort, _ error) { selector.ReportInvalid(address) }
	if err := r.startReader(config, nil, func() []netip.AddrPort { return nil }); err != nil {
		r.stopReader()
		return nil, err
	}
	go func() {
		defer r.stopReader()
		r.resolver.Maintain(ctx)
		<-ctx.Done()
	}()
	return r, nil
}

// startReader needs r.client. mux can be nil. The caller must call stopReader, also after an error.
func (r *Reader) startReader(config *Config, mux *rpc.Mux, listBootstrapPeers func() []netip.AddrPort) (err error) {
	r.genesis = config.Genesis
	r.clock = r.newClock(config)
	r.resolver = resolver.New(resolver.Config{
		Genesis: config.Genesis, Now: r.Now, Client: r.client, Mux: mux, IsLookupOnly: config.Mode == ModeSeek,
		FS: config.FS, Directory: config.getPath(resolverDirectory),
		ListBootstrapPeers: listBootstrapPeers, CheckClock: r.clock.Synchronize, Logger: config.Logger,
	})
	r.seeker, err = seeker.New(seeker.Config{
		Genesis: config.Genesis, Client: r.client, Resolver: r.resolver,
		Now: r.clock.ReadLookupTime, CheckClock: r.clock.Synchronize, ClockObserver: r.clock, Options: config.Lookup, Logger: config.Logger,
		Introducer: introduction.NewClient(introduction.Config{Genesis: config.Genesis, Client: r.client, Resolver: r.resolver, Clock: r.clock}),
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	return nil
}

func (r *Reader) stopReader() {
	if r.seeker != nil {
		r.seeker.Close()
	}
	r.clock.Close()
	r.resolver.SaveCache()
}

func (r *Reader) listAuthorities() epoch.AuthoritySet { return r.resolver.GetAuthorities() }

// Genesis returns the peer's network.
func (r *Reader) Genesis() *epoch.Genesis { return r.genesis }

// Now returns the corrected time.
func (r *Reader) Now() time.Time { return r.clock.Now() }

// Seeker returns the part that answers lookups.
func (r *Reader) Seeker() *seeker.Seeker { return r.seeker }

// Resolver returns the peer's cache of headers and descriptors.
func (r *Reader) Resolver() *resolver.Resolver { return r.resolver }

// Client returns the client that sends from the peer's socket.
func (r *Reader) Client() *rpc.Client { return r.client }
