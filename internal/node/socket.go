package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"

	"example.com/cohortnet/internal/network/hostname"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// openSocket binds c.ListenAddress.
func (c *Config) openSocket() (net.PacketConn, error) {
	resolved, err := net.ResolveUDPAddr("udp", c.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("%w: listenAddress=%q is not host:port: %w", ErrInvalidConfig, c.ListenAddress, err)
	}
	address := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
	remembersPort := address.Port() == 0 && c.Mode == ModeServe
	if remembersPort {
		if port := c.loadPort(portFile); port != 0 {
			if conn, err := c.listenUDP(netip.AddrPortFrom(address.Addr(), port)); err == nil {
				return conn, nil
			}
		}
	}

	conn, err := c.listenUDP(address)
	if err != nil {
		return nil, err
	}
	if remembersPort {
		c.savePort(portFile, transport.ConvertAddress(conn.LocalAddr()).Port())
	}
	return conn, nil
}

func (c *Config) listenUDP(address netip.AddrPort) (*net.UDPConn, error) {
	conn, err := transport.ListenUDP(address)
	if err == nil && c.Mode != ModeSeek {
		preferStableSource(conn)
	}
	return conn, err
}

func (p *Peer) startTransport() (err error) {
	config := &p.config
	if p.bootstrapPeers, err = hostname.NewPeerList(net.DefaultResolver, config.BootstrapAddresses, config.BootstrapNames); err != nil {
		return fmt.Errorf("%w: bootstrapNames: %w", ErrInvalidConfig, err)
	}
	if config.Conn == nil {
		config.hasOwnSocket = true
		if config.Conn, err = config.openSocket(); err != nil {
			return err
		}
	}
	if config.Mode == ModeServe {
		p.mux = rpc.NewMux(config.Genesis.NetworkID())
	}
	if p.endpoint, err = transport.NewEndpoint(p.configureEndpoint()); err != nil {
		return err
	}
	p.closers = append(p.closers, p.endpoint.Close)
	if err := p.endpoint.CheckReceiveBuffer(); err != nil && config.Mode == ModeServe {
		config.Logger.Warn("socket buffer is small", "error", err)
	}

	network := transport.Network(p.endpoint)
	if config.WrapNetwork != nil {
		network = config.WrapNetwork(network)
	}
	p.hostnames = hostname.NewTable(net.DefaultResolver, config.Genesis.ListAuthorities(nil))
	if network, err = p.addRelays(p.hostnames.WrapNetwork(network)); err != nil {
		return err
	}
	p.client = rpc.NewEndpointClient(p.endpoint, network, config.Genesis.NetworkID())
	p.client.Engine().OnInvalid = p.reportInvalidResponse
	return nil
}

// configureEndpoint sets a budget only for a serving peer. The others send nothing but their user's own requests.
func (p *Peer) configureEndpoint() transport.Config {
	config := &p.config
	endpoint := transport.Config{
		Conn: config.Conn, MaxFlowCount: config.MaxFlowCount, Secret: config.Keys.Identity,
		IsDialable: newDialGuard(config.Genesis, p.bootstrapPeers.ListAddresses),
	}
	if config.Mode != ModeServe {
		return endpoint
	}
	endpoint.BudgetBitsPerSecond = cmp.Or(config.BandwidthBudget, DefaultBandwidthBudget)
	endpoint.GetProfile = p.mux.GetProfile
	endpoint.Handler = p.handleRequest
	if config.WrapHandler != nil {
		endpoint.Handler = config.WrapHandler(p.handleRequest)
	}
	return endpoint
}

func (p *Peer) handleRequest(ctx context.Context, from netip.AddrPort, request []byte) []byte {
	// isNetworkStopping takes ErrUnavailable for a running peer, so a closing one must still answer it.
	if !p.isStarted.Load() || p.ctx.Err() != nil && !rpc.IsStopping.Matches(request) {
		return rpc.EncodeError(rpc.ErrUnavailable)
	}
	return p.mux.Serve(ctx, from, request)
}
