package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/authority"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/tuning"
)

// generateGenesis gives each authority the same port number for UDP and for consensus over TCP.
func (t *Testbed) generateGenesis(authorityAddresses []netip.AddrPort, createdAt time.Time) (err error) {
	addresses := make([]authority.Addresses, len(authorityAddresses))
	for index, address := range authorityAddresses {
		addresses[index] = authority.Addresses{Peer: address, Consensus: address}
	}
	random := rand.NewChaCha8(t.scenario.DeriveSeed("authorities"))
	t.Genesis, t.secrets, err = authority.GenerateNetwork(random, fmt.Sprint("testbed-", createdAt.UnixMilli()), t.scenario.Parameters, addresses)
	if err != nil {
		return err
	}
	t.Genesis.StripeCapacity, t.Genesis.RosterSampleSize = t.scenario.StripeCapacity, t.scenario.RosterSampleSize
	return t.Genesis.Finalize()
}

// RunAuthority runs the authority with the given index, alone in its process, until ctx ends. It binds
// its sockets to listenHost, and passes its UDP socket, probeConn and monitorConn, which may be nil, through wrapConn. The process must exit when it
// returns: it omits the clean shutdown, which waits for the disk.
func (t *Testbed) RunAuthority(ctx context.Context, index int, dataDirectory string, listenHost netip.Addr,
	probeConn, monitorConn net.PacketConn, wrapConn func(net.PacketConn) net.PacketConn,
) error {
	conn, err := transport.ListenUDP(netip.AddrPortFrom(listenHost, t.Genesis.Authorities[index].Address.Port()))
	if err != nil {
		return err
	}
	config := authority.Config{
		Genesis: t.Genesis, Secret: t.secrets[index], Directory: dataDirectory, Logger: t.logger,
		ListenHost: listenHost, Conn: wrapConn(conn),
	}
	if probeConn != nil {
		config.ProbeConn = wrapConn(probeConn)
	}
	if index < t.scenario.Liars.AuthorityCount {
		liar := t.Coalition.NewLyingAuthority(config.Secret.DeriveSigningKey())
		config.WrapHandler, config.WrapNetwork, config.RewriteBatch = liar.WrapHandler, liar.WrapNetwork, liar.RewriteBatch
	}
	running, err := authority.Start(config)
	if err != nil {
		return err
	}
	go tuning.TuneAuthorityRuntime(ctx)
	return running.MonitorCohorts(ctx, func(monitor *node.Config) {
		if monitorConn != nil {
			monitor.Conn = wrapConn(monitorConn)
		}
	})
}
