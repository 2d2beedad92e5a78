package transport

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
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
	sender *sender
	queue  chan *queuedDatagram
	closed chan struct{}
}

func newQUICPacketConn(sender *sender) *quicPacketConn {
	return &quicPacketConn{sender: sender, queue: make(chan *queuedDatagram, quicQueueLength), closed: make(chan struct{})}
}

func (c *quicPacketConn) enqueueDatagram(datagram []byte, from netip.AddrPort) {
	if len(datagram) > maxReceivedDatagramSize {
		c.sender.counters.malformedDatagrams.Add(1)
		return
	}
	select {
	case c.queue <- &queuedDatagram{bytes.Clone(datagram), from}:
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
	return len(datagram), c.sender.writeDatagrams(datagram, len(datagram), ConvertAddress(to))
}

func (c *quicPacketConn) Close() error {
	close(c.closed)
	return nil
}

func (c *quicPacketConn) LocalAddr() net.Addr            { return c.sender.conn.LocalAddr() }
func (*quicPacketConn) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (*quicPacketConn) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (*quicPacketConn) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }

// SetReadBuffer keeps quic-go from logging a warning. NewBatchConn has already sized the buffers.
func (*quicPacketConn) SetReadBuffer(int) error { return nil }

// SetWriteBuffer is the counterpart of SetReadBuffer.
func (*quicPacketConn) SetWriteBuffer(int) error { return nil }
