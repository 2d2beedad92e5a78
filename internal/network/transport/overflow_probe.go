package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	overflowProbeInterval = 100 * time.Millisecond
	// A probe is lost if it is unread after overflowProbeCount intervals, and as many more losses than arrivals
	// are an overflow. Together that is the longest wait of ClassControl.
	overflowProbeCount = 10
)

// probedConn replaces overflowMonitor on systems that do not report a socket's drops. While it receives
// traffic, it sends datagrams to itself, which a full receive buffer drops like any other.
type probedConn struct {
	portableConn
	self net.Addr
	// A probe is secret followed by its index in isUnread.
	secret        []byte
	hasTraffic    atomic.Bool
	overflowCount atomic.Uint64

	mutex     sync.Mutex
	isUnread  [overflowProbeCount]bool
	nextIndex int
	// excess is the number of lost probes minus that of read ones, since that difference was last zero.
	excess int
	// isLoopbackOpen is set once a probe has arrived. A firewall can drop them all.
	isLoopbackOpen, isProbing bool
}

func newProbedConn(conn net.PacketConn) *probedConn {
	self := ConvertAddress(conn.LocalAddr())
	if self.Addr().IsUnspecified() {
		self = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), self.Port())
	}
	return &probedConn{portableConn: portableConn{PacketConn: conn}, self: net.UDPAddrFromAddrPort(self), secret: []byte(rand.Text())}
}

func (c *probedConn) ReadBatch(deliver DatagramHandler) error {
	return c.portableConn.ReadBatch(func(datagram []byte, from Route, arrivedAt time.Time) {
		if index, isProbe := bytes.CutPrefix(datagram, c.secret); isProbe && len(index) == 1 {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.isUnread[index[0]%overflowProbeCount], c.isLoopbackOpen = false, true
			return
		}
		if !c.hasTraffic.Swap(true) {
			c.startProbing()
		}
		deliver(datagram, from, arrivedAt)
	})
}

// startProbing uses a timer: a probe that the reader sent itself would find the space that it has just freed.
func (c *probedConn) startProbing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isProbing {
		c.isProbing = true
		time.AfterFunc(0, c.sendProbe)
	}
}

func (c *probedConn) sendProbe() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, previousIndex := c.nextIndex, (c.nextIndex+overflowProbeCount-1)%overflowProbeCount
	if hasBacklog := c.isUnread[previousIndex] && c.isLoopbackOpen; !c.hasTraffic.Swap(false) && !hasBacklog {
		c.isProbing, c.excess, c.isUnread = false, 0, [overflowProbeCount]bool{}
		return
	}
	if !c.isUnread[index] || !c.isLoopbackOpen {
		c.excess = max(c.excess-1, 0)
	} else if c.excess = min(c.excess+1, overflowProbeCount); c.excess == overflowProbeCount {
		c.overflowCount.Add(1)
	}
	c.isUnread[index], c.nextIndex = true, (index+1)%overflowProbeCount
	if _, err := c.WriteTo(append(bytes.Clone(c.secret), byte(index)), c.self); !errors.Is(err, net.ErrClosed) {
		time.AfterFunc(overflowProbeInterval, c.sendProbe)
	}
}

func (c *probedConn) getOverflowCount() uint64 { return c.overflowCount.Load() }

// getOverflowCount returns a count that grows while the receive buffer of conn is full for most of the time.
func getOverflowCount(conn BatchConn) uint64 {
	if socket, ok := conn.(interface{ getOverflowCount() uint64 }); ok {
		return socket.getOverflowCount()
	}
	return 0
}
