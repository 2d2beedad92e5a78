package transport

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"
)

func encodeAllFragments(message []byte) [][]byte {
	t := transmission{envelope: envelope{kind: kindRequest}, message: message, fragments: computeLayout(len(message)).getAllFragments()}
	return slices.Collect(slices.Chunk(t.encodeDatagrams(new(scratchBuffer)), t.getDatagramSize()))
}

func TestAnySufficientFragmentsRestoreMessage(t *testing.T) {
	generator := rand.NewChaCha8([32]byte{1})
	random := rand.New(generator)
	for size := MaxDatagramMessageSize; size >= 0; size -= 128 {
		message := make([]byte, size)
		_, _ = generator.Read(message)
		datagrams := encodeAllFragments(message)
		var received assembly
		for _, index := range random.Perm(len(datagrams))[:computeLayout(size).dataCount] {
			if p, ok := decodePacket(datagrams[index]); !ok || !received.addFragment(&p) || received.addFragment(&p) {
				t.Fatalf("size=%d: fragment %d was not accepted exactly once", size, index)
			}
		}
		if restored, ok := received.restoreMessage(); !ok || !bytes.Equal(restored, message) {
			t.Fatalf("size=%d, fragments=%b: restored message differs", size, received.received)
		}
	}
}

func TestCorruptFragmentIsDetected(t *testing.T) {
	var received assembly
	for _, datagram := range encodeAllFragments(make([]byte, 5000)) {
		datagram[headerSize] ^= 1
		p, _ := decodePacket(datagram)
		received.addFragment(&p)
	}
	if _, ok := received.restoreMessage(); ok {
		t.Error("the checksum of a corrupt message matched")
	}
}

// FuzzDatagramSequence passes arbitrary datagrams to the decoder and to both state machines.
func FuzzDatagramSequence(f *testing.F) {
	for _, size := range []int{0, 8, 1300} {
		datagrams := encodeAllFragments(make([]byte, size))
		f.Add(datagrams[0], datagrams[len(datagrams)-1], datagrams[1])
	}
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var server exchange
		client := call{request: make([]byte, 3000), options: new(CallOptions)}
		receivedBytes, sentBytes := 0, 0
		for _, datagram := range [][]byte{first, second, third} {
			p, ok := decodePacket(datagram)
			if !ok {
				continue
			}
			var header [headerSize]byte
			if p.encodeHeader(header[:]); !bytes.HasPrefix(datagram, header[:]) {
				t.Fatalf("header %x was encoded again as %x", datagram[:headerSize], header)
			}
			if !p.kind.isFromClient() {
				client.handleReply(&p, time.Time{}, 0)
				new(receiveWindow).addBurst(&client.burst)
				reaction := client.makeRequest(0, client.missing)
				reaction.encodeDatagrams(new(scratchBuffer))
				continue
			}
			if server.receivePacket(&p, len(datagram), false, 0); server.assembly.isComplete() {
				server.assembly.restoreMessage()
				server.state, server.response = stateAnswered, make([]byte, p.timestamp%10000)
			}
			reply := server.makeReply(0, 0)
			receivedBytes, sentBytes = receivedBytes+len(datagram), sentBytes+len(reply.encodeDatagrams(new(scratchBuffer)))
			if sentBytes > amplificationFactor*receivedBytes {
				t.Fatalf("sentBytes=%d, receivedBytes=%d", sentBytes, receivedBytes)
			}
		}
	})
}

type closableBuffer struct{ bytes.Buffer }

func (*closableBuffer) Close() error { return nil }

func FuzzReadStreamMessage(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 2, 7, 8})
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 9, 0, 255, 255, 255})
	f.Fuzz(func(t *testing.T, input []byte) {
		reservedSize := 0
		stream := bytes.NewReader(input)
		message, bodySize, err := readStreamPrefix(stream)
		if err != nil {
			return
		}
		message.body, err = readStreamBody(stream, message.body, bodySize, MaxRequestSize, func(size int) bool {
			reservedSize += size
			return true
		})
		if reservedSize > 4*len(input)+initialReadSize {
			t.Fatalf("reservedSize=%d for an input of %d bytes", reservedSize, len(input))
		}
		var encoded closableBuffer
		if err == nil && (writeStreamMessage(&encoded, message) != nil || !bytes.HasPrefix(input, encoded.Bytes())) {
			t.Fatalf("input %x was encoded again as %x", input, encoded.Bytes())
		}
	})
}

func TestTokenIsBoundToKeyAddressAndTime(t *testing.T) {
	key, otherKey := generateEndpointKey(), generateEndpointKey()
	address := netip.MustParseAddr("192.0.2.1")
	token := key.issueToken(address, 5*tokenPeriod)
	for period := range 10 {
		if valid := key.isValidToken(token, address, time.Duration(period)*tokenPeriod); valid != (period == 5 || period == 6) {
			t.Errorf("token of period 5 in period %d: valid=%t", period, valid)
		}
	}
	if key.isValidToken(token, address.Next(), 5*tokenPeriod) || otherKey.isValidToken(token, address, 5*tokenPeriod) {
		t.Error("token is valid for another address or key")
	}
}

func TestRotatingCacheIsBoundedAndKeepsUsedEntries(t *testing.T) {
	cache := rotatingCache[int, int]{costLimit: 100}
	for key := range 1000 {
		cache.setValue(key, key, 10)
		if _, found := cache.getValue(0); !found || cache.countEntries() > 20 {
			t.Fatalf("key=%d: found=%t, entryCount=%d", key, found, cache.countEntries())
		}
	}
}
