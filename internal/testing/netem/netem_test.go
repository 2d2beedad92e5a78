package netem_test

import (
	"encoding/binary"
	"errors"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
)

type departure struct {
	index uint32
	at    time.Time
}

// recordingConn records the datagrams that leave the emulator. A port number is a region index.
type recordingConn struct {
	net.PacketConn
	region     uint16
	mutex      sync.Mutex
	departures []departure
}

func makeAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
}

func (c *recordingConn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(makeAddress(c.region)) }

func (c *recordingConn) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.departures = append(c.departures, departure{binary.BigEndian.Uint32(datagram), time.Now()})
	return len(datagram), nil
}

// takeDepartures waits until nothing is in flight.
func (c *recordingConn) takeDepartures() (departures []departure) {
	time.Sleep(time.Minute)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	departures, c.departures = c.departures, nil
	return departures
}

func newEmulator(t *testing.T, links ...[]netem.Link) *netem.Emulator {
	t.Helper()
	emulator, err := netem.New(netem.Config{Seed: 1, Links: links, GetRegion: func(address netip.AddrPort) int { return int(address.Port()) }})
	if err != nil {
		t.Fatal(err)
	}
	return emulator
}

// sendBatch sends count datagrams that take 1,000 bytes each on the wire.
func sendBatch(t *testing.T, conn *netem.Conn, region uint16, index uint32, count int) {
	t.Helper()
	const datagramSize = 972
	datagrams := make([]byte, count*datagramSize)
	binary.BigEndian.PutUint32(datagrams, index)
	if err := conn.WriteBatch(datagrams, datagramSize, transport.Route{Remote: makeAddress(region)}); err != nil {
		t.Fatal(err)
	}
}

func TestDelayFollowsRegionMatrix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, startedAt := &recordingConn{region: 1}, time.Now()
		emulator := newEmulator(t, make([]netem.Link, 2), []netem.Link{{Delay: 3 * time.Second}, {Delay: time.Second}})
		conn := emulator.Wrap(socket)
		sendBatch(t, conn, 0, 3, 1)
		sendBatch(t, conn, 1, 1, 1)
		sendBatch(t, conn, 9, 0, 1)
		if err := emulator.SetLinks([][]netem.Link{{{}, {}}, {{}, {Delay: 2 * time.Second}}}); err != nil {
			t.Fatal(err)
		}
		sendBatch(t, conn, 1, 2, 1)
		departures := socket.takeDepartures()
		for index := range 4 {
			if departures[index].index != uint32(index) || departures[index].at.Sub(startedAt) != time.Duration(index)*time.Second {
				t.Errorf("departure %d is %+v", index, departures[index])
			}
		}
	})
}

func TestJitterIsBoundedAndKeepsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := netem.Link{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond}
		socket, startedAt := &recordingConn{}, time.Now()
		conn := newEmulator(t, []netem.Link{link}).Wrap(socket)
		for index := range uint32(1000) {
			sendBatch(t, conn, 0, index, 1)
			time.Sleep(time.Millisecond)
		}
		delays := map[time.Duration]bool{}
		for index, departure := range socket.takeDepartures() {
			delay := departure.at.Sub(startedAt) - time.Duration(index)*time.Millisecond
			if delays[delay] = true; departure.index != uint32(index) || delay < link.Delay || delay > link.Delay+link.Jitter {
				t.Fatalf("departure %d has index=%d, delay=%v", index, departure.index, delay)
			}
		}
		if len(delays) < 900 {
			t.Errorf("%d distinct delays, expected at least 900", len(delays))
		}
	})
}

// Seed 1, 100,000 datagrams. The tolerance of five standard deviations has a false-failure probability of 6e-7.
func TestLossAppliesToEachDatagram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &recordingConn{}
		conn := newEmulator(t, []netem.Link{{Loss: 0.1}}).Wrap(socket)
		deliveredCount := 0
		for range 100 {
			sendBatch(t, conn, 0, 0, 1000)
			deliveredCount += len(socket.takeDepartures())
		}
		if math.Abs(float64(deliveredCount-90000)) > 5*math.Sqrt(9000) {
			t.Errorf("deliveredCount=%d, expected about 90000", deliveredCount)
		}
	})
}

func TestBandwidthCapsQueueAndDrop(t *testing.T) {
	const bitsPerSecond = 8_000_000 // One datagram per millisecond.
	for _, uplinkCap := range []int64{0, bitsPerSecond} {
		synctest.Test(t, func(t *testing.T) {
			socket, startedAt := &recordingConn{}, time.Now()
			conn := newEmulator(t, []netem.Link{{BitsPerSecond: bitsPerSecond - uplinkCap}}).Wrap(socket)
			conn.SetAccessLink(netem.AccessLink{UplinkBitsPerSecond: uplinkCap})
			for range 40 {
				sendBatch(t, conn, 0, 0, 10)
			}
			departures := socket.takeDepartures()
			if duration := departures[len(departures)-1].at.Sub(startedAt); len(departures) != 250 || duration != 250*time.Millisecond {
				t.Errorf("uplinkCap=%d: %d datagrams left in %v, expected 250 in 250ms", uplinkCap, len(departures), duration)
			}
		})
	}
}

func TestOneWayPartitionAndHeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		emulator := newEmulator(t)
		isDelivered := func(from, to uint16) bool {
			socket := &recordingConn{region: from}
			sendBatch(t, emulator.Wrap(socket), to, 0, 1)
			return len(socket.takeDepartures()) == 1
		}
		emulator.SetPartition(func(from, to netip.AddrPort) bool { return from.Port() < to.Port() })
		if isDelivered(0, 1) || !isDelivered(1, 0) {
			t.Error("expected the partition to block only the direction from 0 to 1")
		}
		if emulator.SetPartition(nil); !isDelivered(0, 1) {
			t.Error("expected delivery after the partition healed")
		}
		if emulator.Close(); isDelivered(0, 1) {
			t.Error("expected no delivery after Close")
		}
	})
}

func TestInvalidLinksAreRejected(t *testing.T) {
	for _, row := range [][]netem.Link{{{}, {}}, {{Loss: 1.5}}, {{Loss: math.NaN()}}, {{Delay: -1}}, {{Jitter: -1}}, {{BitsPerSecond: -1}}} {
		if _, err := netem.New(netem.Config{Links: [][]netem.Link{row}}); err == nil {
			t.Errorf("row=%+v was accepted", row)
		}
	}
}

func TestRealSocketDeliversAfterDelay(t *testing.T) {
	const delay = 20 * time.Millisecond
	emulator, emulatorError := netem.New(netem.Config{Links: [][]netem.Link{{{Delay: delay}}}})
	socket, err := transport.ListenUDP(makeAddress(0))
	if err := errors.Join(emulatorError, err); err != nil {
		t.Fatal(err)
	}
	conn, buffer, startedAt := emulator.Wrap(socket), make([]byte, 10), time.Now()
	conn.SetAccessLink(netem.AccessLink{DownlinkBitsPerSecond: 1e6})
	_, writeError := conn.WriteTo([]byte("ping"), conn.LocalAddr())
	size, _, readError := conn.ReadFrom(buffer)
	if err := errors.Join(writeError, readError, conn.Close()); err != nil || string(buffer[:size]) != "ping" || time.Since(startedAt) < delay {
		t.Errorf("received %q after %v, error %v", buffer[:size], time.Since(startedAt), err)
	}
	if _, err := conn.WriteTo(buffer, conn.LocalAddr()); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error=%v, expected net.ErrClosed", err)
	}
}

// receiveThrough runs send and returns the offsets at which its datagrams have passed the receiver's link.
func receiveThrough(t *testing.T, link netem.AccessLink, send func(sender *netem.Conn)) (offsets []time.Duration) {
	t.Helper()
	network, emulator, startedAt := netem.NewMemoryNetwork(), newEmulator(t), time.Now()
	receiver := emulator.Wrap(network.Listen(makeAddress(0)))
	receiver.SetAccessLink(link)
	var reader sync.WaitGroup
	reader.Go(func() {
		for err := error(nil); err == nil; {
			err = receiver.ReadBatch(func([]byte, transport.Route, time.Time) { offsets = append(offsets, time.Since(startedAt)) })
		}
	})
	send(emulator.Wrap(network.Listen(makeAddress(1))))
	time.Sleep(time.Minute)
	if err := receiver.Close(); err != nil {
		t.Fatal(err)
	}
	reader.Wait()
	return offsets
}

func TestDownlinkSpacesDatagramsAndDropsBeyondItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := netem.AccessLink{DownlinkBitsPerSecond: 800_000, QueueDelay: 30 * time.Millisecond}
		offsets := receiveThrough(t, link, func(sender *netem.Conn) { sendBatch(t, sender, 0, 0, 20) })
		if expected := []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond}; !slices.Equal(offsets, expected) {
			t.Errorf("offsets=%v, expected %v", offsets, expected)
		}
	})
}

// Seed 1, 2,000 intervals. The tolerance of five standard deviations has a false-failure probability of 1e-6.
func TestBurstLossDropsWholeIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := netem.AccessLink{BurstLoss: 0.1, BurstDuration: 5 * time.Millisecond}
		countByInterval := map[time.Duration]int{}
		offsets := receiveThrough(t, link, func(sender *netem.Conn) {
			for range 10_000 {
				sendBatch(t, sender, 0, 0, 1)
				time.Sleep(time.Millisecond)
			}
		})
		for _, offset := range offsets {
			countByInterval[offset.Truncate(link.BurstDuration)]++
		}
		if len(offsets) != 5*len(countByInterval) || math.Abs(float64(len(countByInterval)-1800)) > 5*math.Sqrt(180) {
			t.Errorf("%d datagrams arrived in %d intervals, expected 5 each in about 1800", len(offsets), len(countByInterval))
		}
	})
}
