package transport

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// pacingBurstSize lets the largest datagram message leave without delay.
	pacingBurstSize = maxFragmentCount * maxDatagramSize
	// maxPacingDelay bounds the pacing queue.
	maxPacingDelay = 500 * time.Millisecond
)

// sender encodes, paces, counts and writes outgoing datagrams.
type sender struct {
	conn     BatchConn
	pacer    *rate.Limiter
	counters *counters
	// mutex makes goroutines wait before they borrow a scratch buffer, rather than at the socket's write lock.
	mutex sync.Mutex
}

// sendTransmission writes t now or queues it. It fails with ErrOverloaded if the queue is full.
func (s *sender) sendTransmission(t *transmission, to netip.AddrPort) error {
	delay, err := s.reserveBandwidth(t)
	if err != nil {
		return err
	}
	if delay == 0 {
		return s.writeTransmission(t, to)
	}
	queued := *t // The transmissions of a broadcast share its message until they are encoded.
	time.AfterFunc(delay, func() {
		_ = s.writeTransmission(&queued, to) // A failure is equivalent to a loss in the network.
	})
	return nil
}

// reserveBandwidth returns how long t must wait. Messages of one fragment, such as votes
// and polls, never wait behind large ones.
func (s *sender) reserveBandwidth(t *transmission) (time.Duration, error) {
	if len(t.message) <= maxFragmentSize {
		return 0, nil
	}
	now := time.Now()
	if backlog := -s.pacer.TokensAt(now); backlog > float64(s.pacer.Limit())*maxPacingDelay.Seconds() {
		s.counters.overloads.Add(1)
		return 0, fmt.Errorf("%w: egress queue is full: queuedBytes=%.0f", ErrOverloaded, backlog)
	}
	return s.pacer.ReserveN(now, t.getTotalSize()).DelayFrom(now), nil
}

func (s *sender) writeTransmission(t *transmission, to netip.AddrPort) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	buffer := acquireScratchBuffer()
	defer scratchBuffers.Put(buffer)
	return s.writeDatagrams(t.encodeDatagrams(buffer), t.getDatagramSize(), to)
}

func (s *sender) writeDatagrams(datagrams []byte, datagramSize int, to netip.AddrPort) error {
	s.counters.sentBytes.Add(uint64(len(datagrams)))
	s.counters.sentDatagrams.Add(uint64(len(datagrams) / datagramSize))
	return s.conn.WriteBatch(datagrams, datagramSize, Route{Remote: to})
}
