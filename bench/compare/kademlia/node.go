package kademlia

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	dhtpb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/connmgr"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/metrics"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"

	"example.com/cohortnet/internal/network/transport"
)

// node is one libp2p host with its DHT.
type node struct {
	host   host.Host
	dht    *dht.IpfsDHT
	socket net.PacketConn // Nil with TCP.
	egress egressCounter
}

// startNode starts a host without the services and limits that a closed benchmark does not need.
func (w *worker) startNode(hostIndex int, identity libp2p.Option, options ...dht.Option) (n *node, err error) {
	n = &node{}
	transportOption := libp2p.ChainOptions(libp2p.Transport(tcp.NewTCPTransport), libp2p.Security(noise.ID, noise.New))
	if w.Transport == TransportQUIC {
		if n.socket, err = w.openSocket(hostIndex); err != nil {
			return nil, err
		}
		transportOption = makeQUICOption(n.socket)
	}
	n.host, err = libp2p.New(identity, transportOption, libp2p.ListenAddrs(w.Addresses.getMultiaddr(hostIndex, w.Transport)),
		libp2p.BandwidthReporter(&n.egress), libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.ConnectionManager(connmgr.NullConnMgr{}),
		libp2p.DisableRelay(), libp2p.DisableMetrics(), libp2p.DisableIdentifyAddressDiscovery(), libp2p.Ping(false))
	if err != nil {
		return nil, err
	}
	n.dht, err = dht.New(n.host, append(options,
		dht.ProtocolPrefix("/compare"), dht.Concurrency(w.Concurrency), dht.DisableAutoRefresh(), dht.DisableValues())...)
	return n, err
}

func (w *worker) openSocket(hostIndex int) (net.PacketConn, error) {
	socket, err := transport.ListenUDP(w.Addresses.getAddress(hostIndex))
	if err != nil {
		return nil, err
	}
	if !w.Scenario.Network.IsEmulated() {
		return socket, nil // quic-go uses segmentation offload only on an unwrapped socket.
	}
	emulated := w.emulator.Wrap(socket)
	emulated.SetAccessLink(w.Scenario.DrawAccessLink(hostIndex))
	return emulated, nil
}

// makeQUICOption makes libp2p both listen and dial on socket.
func makeQUICOption(socket net.PacketConn) libp2p.Option {
	source := fixedSource(transport.ConvertAddress(socket.LocalAddr()).Addr().AsSlice())
	return libp2p.ChainOptions(libp2p.Transport(libp2pquic.NewTransport), libp2p.QUICReuse(quicreuse.NewConnManager,
		quicreuse.OverrideListenUDP(func(string, *net.UDPAddr) (net.PacketConn, error) { return socket, nil }),
		quicreuse.OverrideSourceIPSelector(func() (quicreuse.SourceIPSelector, error) { return source, nil }),
		quicreuse.VerifySourceAddress(func(net.Addr) bool { return false })))
}

// fixedSource is a quicreuse.SourceIPSelector that always selects the same address.
type fixedSource net.IP

func (s fixedSource) PreferredSourceIPForDestination(*net.UDPAddr) (net.IP, error) {
	return net.IP(s), nil
}

// Close stops the node. With QUIC the departure is silent, because the socket closes first.
// With TCP the kernel resets the connections, so other peers never wait for a timeout.
func (n *node) Close() error {
	if n.socket != nil {
		_ = n.socket.Close() // The host closes it again.
	}
	return errors.Join(n.dht.Close(), n.host.Close())
}

// hideRivals is a liar's request hook. It stores honest providers' records under a key that nobody seeks.
func (r *roster) hideRivals(_ context.Context, stream network.Stream, request *dhtpb.Message) {
	if request.GetType() == dhtpb.Message_ADD_PROVIDER && !r.isFaulty(stream.Conn().RemotePeer()) {
		request.Key = []byte("discarded")
	}
}

// egressCounter counts the bytes that a host writes to streams, without transport overhead.
type egressCounter struct {
	metrics.Reporter // Nil: a host calls only the methods below.
	sentBytes        atomic.Int64
}

func (c *egressCounter) LogSentMessage(size int64)                      { c.sentBytes.Add(size) }
func (*egressCounter) LogRecvMessage(int64)                             {}
func (*egressCounter) LogSentMessageStream(int64, protocol.ID, peer.ID) {}
func (*egressCounter) LogRecvMessageStream(int64, protocol.ID, peer.ID) {}
