package transport

import (
	"bytes"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// boundedSocket has a receive buffer of 50 datagrams, and receives all that it sends unless isFirewalled is set.
type boundedSocket struct {
	net.PacketConn
	buffer       chan []byte
	isFirewalled bool
	isClosed     atomic.Bool
}

func (*boundedSocket) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(netip.MustParseAddrPort("0.0.0.0:7410"))
}

func (s *boundedSocket) addDatagram(datagram []byte) {
	select {
	case s.buffer <- bytes.Clone(datagram):
	default:
	}
}

func (s *boundedSocket) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	} else if !s.isFirewalled {
		s.addDatagram(datagram)
	}
	return len(datagram), nil
}

func (s *boundedSocket) ReadFrom(datagram []byte) (int, net.Addr, error) {
	select {
	case received := <-s.buffer:
		return copy(datagram, received), s.LocalAddr(), nil
	case <-time.After(time.Minute):
		return 0, nil, net.ErrClosed
	}
}

func TestProbesShowOnlyASustainedOverflow(t *testing.T) {
	const readDuration, floodInterval = 7 * time.Millisecond, 311 * time.Microsecond
	for name, test := range map[string]struct {
		floodDuration                 time.Duration
		isFirewalled, expectsOverflow bool
	}{
		"no flood":        {0, false, false},
		"short burst":     {500 * time.Millisecond, false, false},
		"sustained flood": {3 * time.Second, false, true},
		"firewall":        {0, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			socket := &boundedSocket{buffer: make(chan []byte, 50), isFirewalled: test.isFirewalled}
			conn := newProbedConn(socket)
			go func() {
				for conn.ReadBatch(func([]byte, Route, time.Time) { time.Sleep(readDuration) }) == nil {
					continue
				}
			}()
			sendTraffic := func(duration, interval time.Duration) {
				for start := time.Now(); time.Since(start) < duration; time.Sleep(interval) {
					socket.addDatagram([]byte{0})
				}
			}
			sendTraffic(5*time.Second, 3*readDuration)
			sendTraffic(test.floodDuration, floodInterval)
			sendTraffic(5*time.Second, 3*readDuration)
			if count := getOverflowCount(conn); count > 0 != test.expectsOverflow {
				t.Errorf("%s: overflowCount=%d", name, count)
			}
			socket.isClosed.Store(true)
			time.Sleep(2 * time.Minute)
		})
	}
}
