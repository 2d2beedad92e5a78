package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/testing/netem"
)

const roundTripTime = 80 * time.Millisecond

func makePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(payload)
	return payload
}

// makeRequest returns a request of at least 4 bytes that asks answerRequest for responseSize bytes.
func makeRequest(requestSize, responseSize int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(responseSize)), makePayload(requestSize-4)...)
}

// answerRequest answers only requests that arrived intact.
func answerRequest(_ context.Context, _ netip.AddrPort, request []byte) []byte {
	if len(request) < 4 || !bytes.Equal(request[4:], makePayload(len(request)-4)) {
		return nil
	}
	return makePayload(int(binary.BigEndian.Uint32(request)))
}

func countRequests(count *atomic.Int64, delay time.Duration) transport.Handler {
	return func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
		count.Add(1)
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
		return answerRequest(ctx, from, request)
	}
}

type callFunction func(context.Context, netip.AddrPort, []byte) ([]byte, error)

// checkCall verifies the response of one call and returns its duration.
func checkCall(t testing.TB, call callFunction, server *transport.Endpoint, requestSize, responseSize int) time.Duration {
	t.Helper()
	startedAt := time.Now()
	response, err := call(t.Context(), server.Address(), makeRequest(requestSize, responseSize))
	if err != nil || response == nil || !bytes.Equal(response, makePayload(responseSize)) {
		t.Errorf("requestSize=%d, responseSize=%d: received %d bytes, error %v", requestSize, responseSize, len(response), err)
	}
	return time.Since(startedAt)
}

func openLoopbackSocket(t testing.TB) *net.UDPConn {
	t.Helper()
	conn, err := transport.ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

// startEndpoint uses a loopback socket unless config has a connection.
func startEndpoint(t testing.TB, config transport.Config) *transport.Endpoint {
	t.Helper()
	if config.Conn == nil {
		config.Conn = openLoopbackSocket(t)
	}
	endpoint, err := transport.NewEndpoint(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { closeEndpoint(t, endpoint) })
	return endpoint
}

func closeEndpoint(t testing.TB, endpoint *transport.Endpoint) {
	t.Helper()
	if err := endpoint.Close(); err != nil {
		t.Errorf("close endpoint: %v", err)
	}
}

// virtualNetwork connects in-memory sockets through netem, for use inside synctest.Test.
type virtualNetwork struct {
	t        *testing.T
	emulator *netem.Emulator

	memory *netem.MemoryNetwork

	mutex      sync.Mutex
	shouldDrop func(from netip.AddrPort) bool
}

func newVirtualNetwork(t *testing.T, loss float64) *virtualNetwork {
	t.Helper()
	emulator, err := netem.New(netem.Config{Seed: 1, Links: [][]netem.Link{{{Delay: roundTripTime / 2, Loss: loss}}}})
	if err != nil {
		t.Fatal(err)
	}
	return &virtualNetwork{t: t, emulator: emulator, memory: netem.NewMemoryNetwork()}
}

const (
	clientPort = 1
	serverPort = 2
)

func (n *virtualNetwork) startEndpoint(port uint16, config transport.Config) *transport.Endpoint {
	return n.startHost(getLoopbackAddress(port), netem.AccessLink{}, config)
}

func getLoopbackAddress(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
}

func (n *virtualNetwork) startHost(address netip.AddrPort, link netem.AccessLink, config transport.Config) *transport.Endpoint {
	conn := n.emulator.Wrap(filteredSocket{n.memory.Listen(address), n})
	conn.SetAccessLink(link)
	config.Conn = conn
	return startEndpoint(n.t, config)
}

func (n *virtualNetwork) startPair(handler transport.Handler) (client, server *transport.Endpoint) {
	return n.startEndpoint(clientPort, transport.Config{}), n.startEndpoint(serverPort, transport.Config{Handler: handler})
}

// dropNextDatagrams drops the next count datagrams from port.
func (n *virtualNetwork) dropNextDatagrams(port uint16, count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.shouldDrop = func(from netip.AddrPort) bool {
		if from.Port() != port {
			return false
		}
		count--
		return count >= 0
	}
}

// filteredSocket applies virtualNetwork.shouldDrop.
type filteredSocket struct {
	transport.BatchConn
	network *virtualNetwork
}

func (s filteredSocket) WriteBatch(datagrams []byte, datagramSize int, to transport.Route) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for len(datagrams) > 0 && !transport.IsProbe(datagrams) && s.network.shouldDrop != nil && s.network.shouldDrop(transport.ConvertAddress(s.LocalAddr())) {
		datagrams = datagrams[datagramSize:]
	}
	return s.BatchConn.WriteBatch(datagrams, datagramSize, to)
}
