package authority

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/relay"
)

const (
	// nominalBandwidth, in bit/s, stands in for a bandwidth budget when the share of relayed traffic is computed.
	nominalBandwidth = 20_000_000
	// The empty file dualStackFileName exists if the name had records of both IP versions at the last start.
	dualStackFileName = "dual-stack"
)

// resolvePeerListenAddress returns the wildcard address if the authority's name has records of both IP versions.
func (a *Authority) resolvePeerListenAddress(ctx context.Context) netip.AddrPort {
	self := a.description
	if !a.config.ListenHost.IsValid() && a.hasBothVersions(ctx, net.DefaultResolver) {
		return netip.AddrPortFrom(netip.IPv6Unspecified(), self.Address.Port())
	}
	return a.resolveListenAddress(ctx, self.Host, self.Address)
}

// hasBothVersions repeats the answer of an earlier start if the DNS fails, as it can while the host boots.
func (a *Authority) hasBothVersions(ctx context.Context, resolver hostname.Resolver) bool {
	ctx, cancel := context.WithTimeout(ctx, hostname.LookupTimeout)
	defer cancel()
	other, isAnswered := hostname.LookUpOtherVersion(ctx, resolver, a.description.Host, a.description.Address)
	markerPath := filepath.Join(a.config.Directory, dualStackFileName)
	switch {
	case !isAnswered:
		_, err := os.Stat(markerPath)
		return err == nil
	case other.IsValid():
		_ = os.WriteFile(markerPath, nil, 0o600) // only a later start without the DNS needs it
	default:
		_ = os.Remove(markerPath) // it usually does not exist
	}
	return other.IsValid()
}

// serveRelay gives hosts without the network's IP version their first relay.
func (a *Authority) serveRelay(client *rpc.Client, mux *rpc.Mux) {
	relay.NewForwarder(relay.ForwarderConfig{Client: client, Resolver: a.publisher.resolver, BandwidthBudget: nominalBandwidth}).ServeBridges(mux)
}
