package authority

import (
	"context"
	"net"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/relay"
)

const (
	// nominalBandwidth, in bit/s, stands in for a bandwidth budget when the share of relayed traffic is computed.
	nominalBandwidth  = 20_000_000
	nameLookupTimeout = 5 * time.Second
)

// resolvePeerListenAddress returns the wildcard address if the authority's name has records of both IP versions.
func (a *Authority) resolvePeerListenAddress(ctx context.Context) netip.AddrPort {
	self := a.description
	lookupContext, cancel := context.WithTimeout(ctx, nameLookupTimeout)
	defer cancel()
	if !a.config.ListenHost.IsValid() && hostname.LookUpOtherVersion(lookupContext, net.DefaultResolver, self.Host, self.Address).IsValid() {
		return netip.AddrPortFrom(netip.IPv6Unspecified(), self.Address.Port())
	}
	return a.resolveListenAddress(ctx, self.Host, self.Address)
}

// serveRelay gives hosts without the network's IP version their first relay.
func (a *Authority) serveRelay(client *rpc.Client, mux *rpc.Mux) {
	relay.NewForwarder(relay.ForwarderConfig{Client: client, Resolver: a.publisher.resolver, BandwidthBudget: nominalBandwidth}).ServeBridges(mux)
}
