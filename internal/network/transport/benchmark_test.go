package transport_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"example.com/cohortnet/internal/network/transport"
)

// callsPerClient makes the cost of a new endpoint negligible.
const callsPerClient = 4000

// BenchmarkCall measures both ends of a loopback call. With -cpu 1, its time is CPU time.
func BenchmarkCall(b *testing.B) {
	for _, variant := range []struct {
		name                      string
		useStream, disableOffload bool
		callsPerClient            int
	}{
		{"datagram", false, false, callsPerClient},
		{"datagram-no-offload", false, true, callsPerClient},
		{"datagram-new-endpoint", false, false, 1},
		{"stream", true, false, callsPerClient},
		{"stream-new-endpoint", true, false, 1},
	} {
		openSocket := func(b *testing.B) net.PacketConn {
			if variant.disableOffload {
				return plainConn{openLoopbackSocket(b)}
			}
			return openLoopbackSocket(b)
		}
		for _, responseSize := range []int{100, 3500, 25000} {
			b.Run(fmt.Sprintf("%s/%d", variant.name, responseSize), func(b *testing.B) {
				request, response := makePayload(200), makePayload(responseSize)
				server := startEndpoint(b, transport.Config{
					Conn:    openSocket(b),
					Handler: func(context.Context, netip.AddrPort, []byte) []byte { return response },
				})
				b.ReportAllocs()
				for remaining := b.N; remaining > 0; remaining -= variant.callsPerClient {
					client := startEndpoint(b, transport.Config{Conn: openSocket(b)})
					call := client.Call
					if variant.useStream {
						call = client.CallStream
					}
					for range min(remaining, variant.callsPerClient) {
						if received, err := call(b.Context(), server.Address(), request); len(received) != responseSize {
							b.Fatalf("received %d bytes, error %v", len(received), err)
						}
					}
					closeEndpoint(b, client)
				}
			})
		}
	}
}

// BenchmarkIdleEndpoint reports the heap and stack memory of an endpoint that has served one call.
func BenchmarkIdleEndpoint(b *testing.B) {
	measureMemory := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties the buffer pool.
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	client := startEndpoint(b, transport.Config{})
	before := measureMemory()
	endpointCount := min(b.N, 1000)
	for range endpointCount {
		checkCall(b, client.Call, startEndpoint(b, transport.Config{Handler: answerRequest}), 100, 100)
	}
	b.ReportMetric((measureMemory()-before)/float64(endpointCount), "B/endpoint")
}

// BenchmarkDecodingHandler includes the stack growth that a reflection-based decoder causes in a new goroutine.
func BenchmarkDecodingHandler(b *testing.B) {
	type nestedMessage struct{ Inner *nestedMessage }
	request, err := cbor.Marshal(nestedMessage{&nestedMessage{&nestedMessage{&nestedMessage{}}}})
	if err != nil {
		b.Fatal(err)
	}
	server := startEndpoint(b, transport.Config{Handler: func(_ context.Context, _ netip.AddrPort, request []byte) []byte {
		if cbor.Unmarshal(request, new(nestedMessage)) != nil {
			return nil
		}
		return request
	}})
	for remaining := b.N; remaining > 0; remaining -= callsPerClient {
		client := startEndpoint(b, transport.Config{})
		for range min(remaining, callsPerClient) {
			if _, err := client.Call(b.Context(), server.Address(), request); err != nil {
				b.Fatal(err)
			}
		}
	}
}

// BenchmarkCallEach measures both ends of one small call to each member of a cohort.
func BenchmarkCallEach(b *testing.B) {
	client, request := startEndpoint(b, transport.Config{}), makePayload(200)
	var recipients []netip.AddrPort
	for range 160 {
		config := transport.Config{Handler: func(_ context.Context, _ netip.AddrPort, request []byte) []byte { return request }}
		recipients = append(recipients, startEndpoint(b, config).Address())
	}
	b.ReportAllocs()
	for b.Loop() {
		transport.CallEach(b.Context(), client, recipients, request, func(_ int, _ []byte, err error) {
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
