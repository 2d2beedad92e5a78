package transport

import (
	"sync/atomic"
	"time"
)

// minFullBufferWait is less than the time to read a full buffer of the default size. A drop behind a
// shorter queue has another cause, such as a wrong checksum, which any sender can supply.
const minFullBufferWait = 250 * time.Microsecond

// overflowMonitor detects that a socket's receive buffer is full for most of the time, and so keeps writes
// out despite their retransmissions. It measures time, because a short burst can cause any number of drops.
// Only the reading goroutine may call observeRead.
type overflowMonitor struct {
	previous socketRead
	// fullAt is the last time at which the buffer may have been full.
	fullAt time.Time
	// excess is the time with a full buffer minus the time without, since that difference was last zero.
	excess        time.Duration
	overflowCount atomic.Uint64
}

// socketRead describes one datagram. dropCount is the socket's cumulative count at its arrival.
type socketRead struct {
	arrivedAt, readAt time.Time
	dropCount         uint32
	// hasBufferSpace is set if the buffer was known to be far from full at readAt.
	hasBufferSpace bool
}

func (m *overflowMonitor) observeRead(read socketRead) {
	previous := m.previous
	m.previous = read
	if !read.hasBufferSpace {
		m.fullAt = read.readAt
	}
	interval, wait := max(read.arrivedAt.Sub(previous.arrivedAt), 0), previous.readAt.Sub(previous.arrivedAt)
	if read.dropCount == previous.dropCount || wait < minFullBufferWait || m.fullAt.Before(previous.arrivedAt) {
		m.excess = max(m.excess-interval, 0)
		return
	}
	fullDuration, limit := min(interval, wait), ClassControl.getPolicy().maxWait
	if m.excess+fullDuration >= limit {
		m.overflowCount.Add(1)
	}
	m.excess = max(min(m.excess+fullDuration, limit)-(interval-fullDuration), 0)
}
