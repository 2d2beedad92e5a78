package transport

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// socketBufferSize absorbs a whole cohort's simultaneous replies. It is a limit, not an allocation.
const socketBufferSize = 4 << 20

// maxReceivedDatagramSize exceeds every datagram of this protocol and of quic-go.
const maxReceivedDatagramSize = 1500

// Route is a remote socket and the local address through which it is reached.
type Route struct {
	Remote netip.AddrPort
	// Local is the source address for a socket that is bound to all interfaces. A NAT or a stateful
	// firewall drops a reply from another address than the request's. If invalid, the system chooses.
	Local netip.Addr
}

// DatagramHandler receives a datagram, which it must not retain. arrivedAt is the time at which
// the datagram reached the socket, or the current time if the system does not record that.
type DatagramHandler func(datagram []byte, from Route, arrivedAt time.Time)

// BatchConn is a net.PacketConn that can move several datagrams per system call.
type BatchConn interface {
	net.PacketConn
	// WriteBatch sends datagrams in pieces of datagramSize bytes; the last may be shorter.
	WriteBatch(datagrams []byte, datagramSize int, to Route) error
	// ReadBatch blocks until datagrams arrive and passes each to deliver. Only one goroutine may
	// call ReadBatch, and none may call ReadFrom afterwards.
	ReadBatch(deliver DatagramHandler) error
	// SetLookupFilter permits the socket to discard the datagrams that filter drops, which saves reading them.
	SetLookupFilter(filter LookupFilter)
}

// ListenUDP opens a UDP socket on address. Port 0 selects a free port.
func ListenUDP(address netip.AddrPort) (*net.UDPConn, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("open UDP socket: address=%s: %w", address, err)
	}
	return conn, nil
}

// NewBatchConn returns conn itself if it is a BatchConn, and otherwise adapts it.
// A *net.UDPConn gets larger kernel buffers and, on Linux, segmentation offload.
func NewBatchConn(conn net.PacketConn) BatchConn {
	switch conn := conn.(type) {
	case BatchConn:
		return conn
	case *net.UDPConn:
		// A refusal leaves the default sizes, which only lose more datagrams in bursts.
		_ = conn.SetReadBuffer(socketBufferSize)
		_ = conn.SetWriteBuffer(socketBufferSize)
		return newOffloadConn(conn)
	default:
		return &portableConn{PacketConn: conn}
	}
}

// ConvertAddress returns address as an AddrPort without IPv4 mapping, or the zero value if it is not IP and port.
func ConvertAddress(address net.Addr) netip.AddrPort {
	if udpAddress, ok := address.(*net.UDPAddr); ok {
		return unmapAddress(udpAddress.AddrPort())
	}
	parsed, _ := netip.ParseAddrPort(address.String())
	return unmapAddress(parsed)
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// portableConn implements BatchConn with one system call per datagram.
type portableConn struct {
	net.PacketConn
	readBuffer [maxReceivedDatagramSize]byte
}

func (c *portableConn) WriteBatch(datagrams []byte, datagramSize int, to Route) error {
	address := net.UDPAddrFromAddrPort(to.Remote)
	for datagram := range slices.Chunk(datagrams, datagramSize) {
		if _, err := c.WriteTo(datagram, address); err != nil {
			return err
		}
	}
	return nil
}

func (c *portableConn) ReadBatch(deliver DatagramHandler) error {
	size, from, err := c.ReadFrom(c.readBuffer[:])
	if err == nil {
		deliver(c.readBuffer[:size], Route{Remote: ConvertAddress(from)}, time.Now())
	}
	return err
}

func (*portableConn) SetLookupFilter(LookupFilter) {}

// scratchBuffer holds one encoded transmission or one received batch.
type scratchBuffer struct {
	fragments [maxFragmentCount][]byte
	bytes     [maxFragmentCount * maxDatagramSize]byte
}

// scratchBuffers lends memory for the duration of one system call, so that an
// idle endpoint holds none. No data passes from one borrower to the next.
var scratchBuffers = sync.Pool{New: func() any { return new(scratchBuffer) }}

func acquireScratchBuffer() *scratchBuffer {
	buffer, _ := scratchBuffers.Get().(*scratchBuffer)
	return buffer
}
