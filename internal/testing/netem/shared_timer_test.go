package netem_test

import (
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
)

// Each wave starts after the previous one has arrived, so the emulator's goroutine ends and starts again.
func TestRealSocketsDeliverAllDatagramsInOrderAndNeverEarly(t *testing.T) {
	const socketCount, waveCount, waveLength, delay = 8, 5, 10, 3 * time.Millisecond
	emulator, err := netem.New(netem.Config{Links: [][]netem.Link{{{Delay: delay, Jitter: 2 * delay}}}})
	if err != nil {
		t.Fatal(err)
	}
	var sockets sync.WaitGroup
	defer sockets.Wait()
	for range socketCount {
		socket, err := transport.ListenUDP(makeAddress(0))
		if err != nil {
			t.Fatal(err)
		}
		conn := emulator.Wrap(socket)
		t.Cleanup(func() { _ = conn.Close() })
		sockets.Go(func() {
			for range waveCount {
				checkWave(t, conn, waveLength, delay)
			}
		})
	}
}

// checkWave sends datagramCount numbered datagrams from conn to itself.
func checkWave(t *testing.T, conn net.PacketConn, datagramCount int, minDelay time.Duration) {
	t.Helper()
	sentAt, err := time.Now(), conn.SetReadDeadline(time.Now().Add(time.Minute))
	for index := range datagramCount {
		_, writeErr := conn.WriteTo(binary.BigEndian.AppendUint32(nil, uint32(index)), conn.LocalAddr())
		err = errors.Join(err, writeErr)
	}
	for expected := range datagramCount {
		buffer := make([]byte, 4)
		_, _, readErr := conn.ReadFrom(buffer)
		index, elapsed := int(binary.BigEndian.Uint32(buffer)), time.Since(sentAt)
		if err = errors.Join(err, readErr); err != nil || index != expected || elapsed < minDelay {
			t.Errorf("index=%d, elapsed=%v, error=%v, expected index %d after at least %v", index, elapsed, err, expected, minDelay)
			return
		}
	}
}
