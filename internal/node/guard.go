package node

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/transport"
)

var errNotDialable = errors.New("the network's genesis does not allow this destination")

// dialGuard is the transport.Network through which a peer sends. Addresses come from other
// peers, so in a public network it keeps them from directing traffic into the local network.
type dialGuard struct {
	network    transport.Network
	parameters *epoch.Parameters
	// trustedAddresses come from the operator or the genesis, and may be private.
	trustedAddresses []netip.AddrPort
}

func guardNetwork(network transport.Network, genesis *epoch.Genesis, bootstrapAddresses []netip.AddrPort) *dialGuard {
	return &dialGuard{network, &genesis.Parameters, append(genesis.ListAuthorityAddresses(nil), bootstrapAddresses...)}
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

func (g *dialGuard) Send(to netip.AddrPort, message []byte, class transport.Class) {
	if g.admitDestination(to) == nil {
		g.network.Send(to, message, class)
	}
}

func (g *dialGuard) admitDestination(to netip.AddrPort) error {
	if !g.parameters.IsDialable(to) && !slices.Contains(g.trustedAddresses, to) {
		return fmt.Errorf("%w: address=%s", errNotDialable, to)
	}
	return nil
}
