package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
)

// maxOutboundConnections lets a coordinator reach a whole cohort at once, with room for other calls.
const maxOutboundConnections = 512

// connectionCache holds at most one outbound QUIC connection per peer.
type connectionCache struct {
	endpoint *Endpoint
	capacity int

	mutex   sync.Mutex
	entries map[netip.AddrPort]*cachedConnection
}

type cachedConnection struct {
	to netip.AddrPort
	// cancel aborts the handshake or closes the connection.
	cancel context.CancelFunc
	// dialFinished is closed once connection or dialError is set.
	dialFinished chan struct{}
	connection   *quic.Conn
	dialError    error

	// connectionCache.mutex guards the remaining fields.
	userCount  int
	releasedAt time.Duration
}

func newConnectionCache(endpoint *Endpoint) *connectionCache {
	return &connectionCache{endpoint: endpoint, capacity: maxOutboundConnections, entries: map[netip.AddrPort]*cachedConnection{}}
}

// acquireConnection returns the entry for to, dialing if necessary. The caller must call releaseConnection.
func (c *connectionCache) acquireConnection(to netip.AddrPort) (*cachedConnection, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[to]; entry != nil {
		entry.userCount++
		return entry, nil
	}
	if len(c.entries) >= c.capacity && !c.evictIdleConnection() {
		c.endpoint.counters.overloads.Add(1)
		return nil, fmt.Errorf("%w: all outbound connections are in use: limit=%d", ErrOverloaded, c.capacity)
	}
	ctx, cancel := context.WithCancel(c.endpoint.lifetime)
	entry := &cachedConnection{to: to, cancel: cancel, dialFinished: make(chan struct{}), userCount: 1}
	if !c.endpoint.startGoroutine(func() { c.runConnection(ctx, entry) }) {
		cancel()
		return nil, ErrClosed
	}
	c.entries[to] = entry
	return entry, nil
}

func (c *connectionCache) releaseConnection(entry *cachedConnection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.userCount--
	entry.releasedAt = c.endpoint.getUptime()
}

// removeConnection closes entry, so that the next call to its peer dials again.
func (c *connectionCache) removeConnection(entry *cachedConnection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry.cancel()
	if c.entries[entry.to] == entry {
		delete(c.entries, entry.to)
	}
}

// evictIdleConnection closes the least recently used entry without users, if any. It requires c.mutex.
func (c *connectionCache) evictIdleConnection() bool {
	var oldest *cachedConnection
	for _, entry := range c.entries {
		if entry.userCount == 0 && (oldest == nil || entry.releasedAt < oldest.releasedAt) {
			oldest = entry
		}
	}
	if oldest != nil {
		oldest.cancel()
		delete(c.entries, oldest.to)
	}
	return oldest != nil
}

// runConnection dials, then keeps entry cached until the connection or ctx ends.
func (c *connectionCache) runConnection(ctx context.Context, entry *cachedConnection) {
	if entry.connection, entry.dialError = c.dialPeer(ctx, entry.to); entry.dialError != nil {
		c.removeConnection(entry) // Before the waiters wake, so that their retries dial again.
		close(entry.dialFinished)
		return
	}
	close(entry.dialFinished)
	select {
	case <-entry.connection.Context().Done():
		c.removeConnection(entry)
	case <-ctx.Done():
		closeConnection(entry.connection)
	}
}

func (c *connectionCache) dialPeer(ctx context.Context, to netip.AddrPort) (*quic.Conn, error) {
	stack, err := c.endpoint.getQUICStack()
	if err != nil {
		return nil, err
	}
	c.endpoint.counters.dials.Add(1)
	const noIncomingStreams = -1
	return stack.transport.Dial(ctx, net.UDPAddrFromAddrPort(to), makeTLSConfig(), makeQUICConfig(noIncomingStreams))
}

func closeConnection(connection *quic.Conn) {
	_ = connection.CloseWithError(0, "") // Always returns nil.
}

func (c *cachedConnection) isDialFinished() bool {
	select {
	case <-c.dialFinished:
		return true
	default:
		return false
	}
}

func (c *cachedConnection) waitForDial(ctx context.Context) (*quic.Conn, error) {
	select {
	case <-c.dialFinished:
		return c.connection, c.dialError
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
