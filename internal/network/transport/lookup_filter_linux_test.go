package transport

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

func TestKernelDropsTheSameDatagramsAsTheFilter(t *testing.T) {
	conn, err := ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	socket := NewBatchConn(conn)
	t.Cleanup(func() { _ = socket.Close() })
	if err := socket.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	const datagramCount = 900
	random := rand.New(rand.NewPCG(1, 2))
	for _, passShare := range []float64{0.5, minPassShare, 1} {
		filter, dropCount := newLookupFilter(random.Uint32(), passShare), 0
		socket.SetLookupFilter(filter)
		for index := range datagramCount {
			// Lookups, QUIC packets and requests of other classes take turns.
			datagram := make([]byte, headerSize)
			(&packet{envelope: envelope{kind: kindRequest, isLookup: index%3 != 2, callID: random.Uint64()}}).encodeHeader(datagram)
			if index%3 == 1 {
				datagram[0] |= quicHeaderBits
			}
			if err := socket.WriteBatch(datagram, headerSize, Route{Remote: ConvertAddress(socket.LocalAddr())}); err != nil {
				t.Fatal(err)
			}
			if filter.DropsDatagram(datagram) {
				dropCount++
				continue
			}
			var received []byte
			err := socket.ReadBatch(func(datagram []byte, _ Route, _ time.Time) { received = bytes.Clone(datagram) })
			if err != nil || !bytes.Equal(received, datagram) {
				t.Fatalf("passShare=%v: received %x, error=%v, expected %x", passShare, received, err, datagram)
			}
		}
		if expected := int((1 - passShare) * datagramCount / 3); dropCount < expected*8/10 || dropCount > expected*12/10 {
			t.Errorf("passShare=%v: dropCount=%d, expected about %d", passShare, dropCount, expected)
		}
	}
	if fullAt := socket.(*offloadConn).overflows.fullAt; !fullAt.IsZero() {
		t.Errorf("fullAt=%v, expected that filtered datagrams do not pass for an overflow", fullAt)
	}
}
