package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/relay"
)

const relayCacheFile = "relays.json"

// addRelays returns the network through which the peer calls: direct, or a wrapper that uses relays.
func (p *Peer) addRelays(direct transport.Network) (transport.Network, error) {
	config := &p.config
	if len(config.RelayURLs) > 0 {
		client := relay.NewHTTPClient()
		network, err := relay.NewHTTPNetwork(config.RelayURLs, &p.relaySelector, client.Post)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalidConfig, err)
		}
		p.addCloser(client.Close)
		return network, nil
	}
	if !config.hasOwnSocket {
		return direct, nil
	}
	p.bridge = relay.NewBridge(relay.BridgeConfig{
		NetworkID: config.Genesis.NetworkID(), Network: direct, ResolveCohort: p.resolveAnyCohort,
		FS: config.FS, CachePath: config.getPath(relayCacheFile),
		FindCohort: func(id epoch.CohortID) *epoch.Cohort { return p.resolver.FindCachedCohort(id) },
		EntryConfig: relay.EntryConfig{
			HasRoute:       func(to netip.AddrPort) bool { return relay.HasRoute(p.Address().Addr(), to) },
			GetAuthorities: p.listAuthorities, Names: net.DefaultResolver, Hostnames: p.hostnames, ListBootstrapPeers: p.bootstrapPeers.ListAddresses,
		},
	}, &p.relaySelector)
	return p.bridge, nil
}

func (p *Peer) startRelay() error {
	config := &p.config
	// A relay calls directly, so relays cannot form a loop.
	directClient := rpc.NewEndpointClient(p.endpoint, p.hostnames.WrapNetwork(p.endpoint), config.Genesis.NetworkID())
	p.forwarder = relay.NewForwarder(relay.ForwarderConfig{
		Client: directClient, Resolver: p.resolver, BandwidthBudget: cmp.Or(config.BandwidthBudget, DefaultBandwidthBudget),
	})
	if config.Mode == ModeServe {
		p.forwarder.ServeBridges(p.mux)
		relay.ServeMember(p.mux, config.Genesis, config.Keys.Identity, p.Address().Port())
	}
	if p.bridge != nil {
		p.tasks.Go(func() { p.bridge.Run(p.ctx) })
	}
	return nil
}

// WaitForRoute waits for the DNS lookups that a host without the network's IP version needs before its first call.
func (p *Peer) WaitForRoute(ctx context.Context) {
	if p.bridge != nil {
		p.bridge.WaitForRoute(ctx)
	}
}

// Forwarder returns the part that relays other hosts' requests.
func (p *Peer) Forwarder() *relay.Forwarder { return p.forwarder }

func (p *Peer) countRelays() int {
	if p.bridge != nil {
		return p.bridge.CountRelays()
	}
	return len(p.config.RelayURLs)
}
