package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

// quicQueueLength bounds the datagrams between the read loop and quic-go.
const quicQueueLength = 1024

type queuedDatagram struct {
	data []byte
	from netip.AddrPort
}

// quicPacketConn is the share of the socket that quic-go sees. It has no deadlines: quic-go
// sets one only to interrupt ReadFrom on shutdown, and quicStack.Close closes the connection first.
type quicPacketConn struct {
	scheduler *scheduler
	queue     chan *queuedDatagram
	closed    chan struct{}

	mutex sync.Mutex
	peers rotatingCache[netip.AddrPort, quicPeer]
}

// quicPeer determines how the packets to one remote socket are sent.
type quicPeer struct {
	local netip.Addr
	// class is that of the latest stream. Packets are encrypted, so streams cannot be told apart.
	class     Class
	hasStream bool
}

func newQUICPacketConn(scheduler *scheduler) *quicPacketConn {
	conn := &quicPacketConn{scheduler: scheduler, queue: make(chan *queuedDatagram, quicQueueLength), closed: make(chan struct{})}
	conn.peers.costLimit = maxInboundConnections + maxOutboundConnections
	return conn
}

func (c *quicPacketConn) setClass(remote netip.AddrPort, class Class) {
	c.updatePeer(remote, func(peer *quicPeer) {
		peer.class = class
		peer.hasStream = true
	})
}

func (c *quicPacketConn) updatePeer(remote netip.AddrPort, update func(*quicPeer)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peer, _ := c.peers.getValue(remote)
	update(&peer)
	c.peers.setValue(remote, peer, 1)
}

func (c *quicPacketConn) enqueueDatagram(datagram []byte, from Route) {
	if len(datagram) > maxReceivedDatagramSize {
		c.scheduler.counters.malformedDatagrams.Add(1)
		return
	}
	if from.Local.IsValid() {
		c.updatePeer(from.Remote, func(peer *quicPeer) { peer.local = from.Local })
	}
	select {
	case c.queue <- &queuedDatagram{bytes.Clone(datagram), from.Remote}:
	default: // QUIC treats the drop as congestion.
	}
}

func (c *quicPacketConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case datagram := <-c.queue:
		return copy(buffer, datagram.data), net.UDPAddrFromAddrPort(datagram.from), nil
	case <-c.closed:
		return 0, nil, ErrClosed
	}
}

func (c *quicPacketConn) WriteTo(datagram []byte, to net.Addr) (int, error) {
	remote := ConvertAddress(to)
	c.mutex.Lock()
	peer, _ := c.peers.getValue(remote)
	c.mutex.Unlock()
	err := c.scheduler.sendEntry(&outgoing{quicPacket: datagram, to: Route{remote, peer.local}, class: peer.class, isUnvalidated: !peer.hasStream})
	if errors.Is(err, ErrOverloaded) { // An error would close the connection.
		err = nil
	}
	return len(datagram), err
}

func (c *quicPacketConn) Close() error {
	close(c.closed)
	return nil
}

func (c *quicPacketConn) LocalAddr() net.Addr            { return c.scheduler.conn.LocalAddr() }
func (*quicPacketConn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*quicPacketConn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*quicPacketConn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

// SetReadBuffer keeps quic-go from logging a warning. NewBatchConn has already sized the buffers.
func (*quicPacketConn) SetReadBuffer(int) error { return nil }

// SetWriteBuffer is the counterpart of SetReadBuffer.
func (*quicPacketConn) SetWriteBuffer(int) error { return nil }
