package relay

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// ServeBridges relays on mux from one IP version to the other.
func (f *Forwarder) ServeBridges(mux *rpc.Mux) { rpc.Relay.Handle(mux, f.handleRelay) }

func (f *Forwarder) handleRelay(ctx context.Context, from netip.AddrPort, request *message.RelayRequest) (*message.RelayResponse, error) {
	if hasSameVersion(from, request.Destination) {
		return nil, fmt.Errorf("%w: source and destination have the same IP version", rpc.ErrRejected)
	}
	if !transport.IsValidated(ctx) {
		return &message.RelayResponse{NeedsToken: true}, nil
	}
	frame, err := f.forwardFrame(ctx, limit.GetHost(from), request.Destination, request.Frame, f.validateBridged)
	return &message.RelayResponse{Frame: frame}, err
}

func hasSameVersion(a, b netip.AddrPort) bool {
	return a.Addr().Unmap().Is4() == b.Addr().Unmap().Is4()
}

// ServeMember answers on mux the relayed requests that need a signature by key. port is that of the peer's socket.
func ServeMember(mux *rpc.Mux, genesis *epoch.Genesis, key ed25519.PrivateKey, port uint16) {
	rpc.AttestResponse.Handle(mux, func(ctx context.Context, from netip.AddrPort, request *message.AttestedRequest) (*message.AttestedResponse, error) {
		if !rpc.Submit.Matches(request.Frame) && !rpc.GetRelayAddress.Matches(request.Frame) {
			return nil, errNotRelayed
		}
		frame := mux.Serve(ctx, from, request.Frame)
		return &message.AttestedResponse{Frame: frame, Signature: ed25519.Sign(key, request.ComputeDigest(genesis.NetworkID(), frame))}, nil
	})
	rpc.GetRelayAddress.Handle(mux, func(_ context.Context, from netip.AddrPort, _ *rpc.Empty) (*netip.AddrPort, error) {
		return findRelayAddress(&genesis.Parameters, from, port)
	})
}

// findRelayAddress returns a dialable address of this host whose IP version is not that of from.
func findRelayAddress(parameters *epoch.Parameters, from netip.AddrPort, port uint16) (*netip.AddrPort, error) {
	interfaceAddresses, _ := net.InterfaceAddrs() // without them, the host is no relay
	for _, interfaceAddress := range interfaceAddresses {
		prefix, err := netip.ParsePrefix(interfaceAddress.String())
		address := netip.AddrPortFrom(prefix.Addr(), port)
		if err == nil && prefix.Addr().IsGlobalUnicast() && parameters.IsDialable(address) && !hasSameVersion(address, from) {
			return &address, nil
		}
	}
	return nil, fmt.Errorf("%w: the host has one IP version", rpc.ErrUnavailable)
}
