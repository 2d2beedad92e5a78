package hostname

import (
	"context"
	"net/netip"
	"slices"
)

// LookUpOtherVersion returns an address of host with the port of address and the other IP version.
// It returns the zero value if host is empty, has no such record or does not resolve.
func LookUpOtherVersion(ctx context.Context, resolver Resolver, host string, address netip.AddrPort) netip.AddrPort {
	if host == "" {
		return netip.AddrPort{}
	}
	network := "ip4"
	if address.Addr().Is4() {
		network = "ip6"
	}
	candidates, err := resolver.LookupNetIP(ctx, network, host)
	if err != nil || len(candidates) == 0 {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(slices.MinFunc(candidates, netip.Addr.Compare).Unmap(), address.Port())
}
