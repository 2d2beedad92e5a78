package peer

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/transport"
)

var errPrivateAddress = errors.New("a public network does not send to private addresses")

// dialGuard is the transport.Network of a peer in a public network. Addresses come
// from other peers, so it keeps them from directing traffic into the local network.
type dialGuard struct {
	network transport.Network
	// trustedAddresses come from the operator and may be private.
	trustedAddresses []netip.AddrPort
}

// guardNetwork wraps network in a dialGuard, unless genesis allows private addresses.
func guardNetwork(network transport.Network, genesis *epoch.Genesis, bootstrapAddresses []netip.AddrPort) transport.Network {
	if genesis.Parameters.AllowPrivateAddresses {
		return network
	}
	return &dialGuard{network, append(genesis.ListAuthorityAddresses(nil), bootstrapAddresses...)}
}

func (g *dialGuard) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	if err := g.admitDestination(to); err != nil {
		return nil, err
	}
	return g.network.Call(ctx, to, request)
}

func (g *dialGuard) CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	if err := g.admitDestination(to); err != nil {
		return nil, err
	}
	return g.network.CallStream(ctx, to, request)
}

func (g *dialGuard) Send(to netip.AddrPort, message []byte) {
	if g.admitDestination(to) == nil {
		g.network.Send(to, message)
	}
}

func (g *dialGuard) admitDestination(to netip.AddrPort) error {
	if !isPublicAddress(to) && !slices.Contains(g.trustedAddresses, to) {
		return fmt.Errorf("%w: address=%s", errPrivateAddress, to)
	}
	return nil
}

// isPublicAddress reports whether address is routable on the internet. It
// excludes loopback, link-local, multicast, private and carrier-grade NAT ranges.
func isPublicAddress(address netip.AddrPort) bool {
	ip := address.Addr().Unmap()
	carrierGradeNAT := netip.PrefixFrom(netip.AddrFrom4([4]byte{100, 64}), 10)
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !carrierGradeNAT.Contains(ip)
}
