package transport

import (
	"sync/atomic"
	"time"
)

// Sizes of the IP and UDP headers of one datagram.
const (
	ipv4Overhead = 28
	ipv6Overhead = 48
)

// outgoing is an entry of the egress scheduler: a transmission, or one QUIC packet.
type outgoing struct {
	transmission
	quicPacket []byte
	to         Route
	class      Class
	// isUnvalidated marks a reply to an address that may be forged.
	isUnvalidated bool
	// isQueued, if not nil, is set while the entry waits, so that its owner does not retransmit it.
	isQueued *atomic.Bool

	queuedAt  time.Time
	isStarted bool
}

func (o *outgoing) countDatagrams() int {
	if o.quicPacket != nil {
		return 1
	}
	return o.fragments.countFragments()
}

// getDatagramCost returns the size of each datagram on the link.
func (o *outgoing) getDatagramCost() int {
	size := len(o.quicPacket)
	if o.quicPacket == nil {
		size = o.getDatagramSize()
	}
	if o.to.Remote.Addr().Is4() {
		return size + ipv4Overhead
	}
	return size + ipv6Overhead
}

func (o *outgoing) getTotalCost() int { return o.countDatagrams() * o.getDatagramCost() }

// takeDatagrams removes the first count datagrams from the entry and returns their encoding, which may use buffer.
func (o *outgoing) takeDatagrams(count int, buffer *scratchBuffer, now time.Time) (datagrams []byte, datagramSize int) {
	if packet := o.quicPacket; packet != nil {
		o.quicPacket = nil
		return packet, len(packet)
	}
	chunk := o.transmission
	chunk.isLookup = o.class <= ClassLookup && (o.kind == kindRequest || o.kind == kindOneWay)
	chunk.fragments = o.fragments.selectFirst(count)
	chunk.timestamp += uint32(now.Sub(o.queuedAt).Microseconds()) // The wait is no part of the round trip.
	o.fragments &^= chunk.fragments
	chunk.isContinued = o.fragments != 0
	return chunk.encodeDatagrams(buffer), chunk.getDatagramSize()
}

func (o *outgoing) setQueued(isQueued bool) {
	if o.isQueued != nil {
		o.isQueued.Store(isQueued)
	}
}
