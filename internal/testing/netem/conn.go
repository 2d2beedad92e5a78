package netem

import (
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

const (
	// maxQueueDelay is the buffer of a capped link. Datagrams that would wait longer are dropped.
	maxQueueDelay = 250 * time.Millisecond
	// datagramOverhead is the size of the IPv4 and UDP headers, which count towards bandwidth caps.
	datagramOverhead = 28
)

// Conn is a socket whose outgoing datagrams are subject to an Emulator. It has no goroutine while
// nothing is in flight. It implements transport.BatchConn and keeps a batch in one system call.
type Conn struct {
	transport.BatchConn
	emulator            *Emulator
	address             netip.AddrPort
	uplinkBitsPerSecond atomic.Int64
	queue               *delayQueue

	mutex  sync.Mutex
	random *rand.Rand
	// uplinkIdleAt and linkIdleAt, by destination region, are the times at which the capped links drain.
	uplinkIdleAt time.Time
	linkIdleAt   map[int]time.Time
}

// Wrap applies the emulator to conn, which must be bound to a specific IP address. The result owns conn.
func (e *Emulator) Wrap(conn net.PacketConn) *Conn {
	batchConn, address := transport.NewBatchConn(conn), transport.ConvertAddress(conn.LocalAddr())
	source := rand.NewPCG(e.seed, uint64(crc32.ChecksumIEEE([]byte(address.String()))))
	return &Conn{
		BatchConn:  batchConn,
		emulator:   e,
		address:    address,
		queue:      newDelayQueue(batchConn),
		random:     rand.New(source), //nolint:gosec // Emulated loss must be reproducible from a seed.
		linkIdleAt: map[int]time.Time{},
	}
}

// SetBandwidth caps everything that the socket sends. Zero removes the cap.
func (c *Conn) SetBandwidth(bitsPerSecond int64) { c.uplinkBitsPerSecond.Store(bitsPerSecond) }

// WriteTo implements net.PacketConn. A dropped datagram is not an error, and an empty one is dropped.
func (c *Conn) WriteTo(datagram []byte, to net.Addr) (int, error) {
	if len(datagram) == 0 {
		return 0, nil
	}
	if err := c.WriteBatch(datagram, len(datagram), transport.ConvertAddress(to)); err != nil {
		return 0, err
	}
	return len(datagram), nil
}

// WriteBatch implements transport.BatchConn. The datagrams that survive arrive together, at the time of the last.
func (c *Conn) WriteBatch(datagrams []byte, datagramSize int, to netip.AddrPort) error {
	link, region, ok := c.emulator.findLink(c.address, to)
	if !ok {
		return nil
	}
	if link == (Link{}) && c.uplinkBitsPerSecond.Load() == 0 {
		return c.BatchConn.WriteBatch(datagrams, datagramSize, to)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	batch := &delayedBatch{datagrams: make([]byte, 0, len(datagrams)), datagramSize: datagramSize, to: to}
	for datagram := range slices.Chunk(datagrams, datagramSize) {
		sentAt, fits := c.serializeDatagram(len(datagram), link, region, now)
		if fits && c.random.Float64() >= link.Loss {
			batch.datagrams, batch.dueAt = append(batch.datagrams, datagram...), sentAt
		}
	}
	if len(batch.datagrams) == 0 {
		return nil
	}
	batch.dueAt = batch.dueAt.Add(link.Delay + time.Duration(c.random.Float64()*float64(link.Jitter)))
	return c.queue.addBatch(batch)
}

// SetReadBuffer does nothing, because Wrap has sized the kernel buffers. quic-go logs a warning without it.
func (*Conn) SetReadBuffer(int) error { return nil }

// SetWriteBuffer is the counterpart of SetReadBuffer.
func (*Conn) SetWriteBuffer(int) error { return nil }

// Close closes the socket and drops its datagrams in flight.
func (c *Conn) Close() error {
	c.queue.discardBatches()
	return c.BatchConn.Close()
}

// serializeDatagram passes a datagram through the uplink and then through link. It returns the time
// at which the last bit leaves, or false if the queue is full. It requires c.mutex.
func (c *Conn) serializeDatagram(size int, link Link, region int, now time.Time) (sentAt time.Time, fits bool) {
	uplinkIdleAt := computeDeparture(now, c.uplinkIdleAt, size, c.uplinkBitsPerSecond.Load())
	sentAt = computeDeparture(uplinkIdleAt, c.linkIdleAt[region], size, link.BitsPerSecond)
	if sentAt.Sub(now) > maxQueueDelay {
		return sentAt, false
	}
	c.uplinkIdleAt, c.linkIdleAt[region] = uplinkIdleAt, sentAt
	return sentAt, true
}

func computeDeparture(arrivedAt, idleAt time.Time, size int, bitsPerSecond int64) time.Time {
	if bitsPerSecond <= 0 {
		return arrivedAt
	}
	serialization := time.Duration(int64(size+datagramOverhead) * 8 * int64(time.Second) / bitsPerSecond)
	return arrivedAt.Add(max(0, idleAt.Sub(arrivedAt)) + serialization)
}
