package transport_test

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

func TestArrivalTimeIncludesSocketBuffer(t *testing.T) {
	socket := transport.NewBatchConn(openLoopbackSocket(t))
	t.Cleanup(func() { _ = socket.Close() })
	waitForArrivalTimes(t, socket)
}

func TestSustainedOverflowCountsAsShedWrite(t *testing.T) {
	conn := openLoopbackSocket(t)
	socket := transport.NewBatchConn(conn)
	waitForArrivalTimes(t, socket)
	err := conn.SetReadBuffer(10_000)
	for range 200 {
		err = errors.Join(err, socket.WriteBatch([]byte{0}, 1, transport.Route{Remote: transport.ConvertAddress(socket.LocalAddr())}))
	}
	time.Sleep(2_100 * time.Millisecond)
	server := startEndpoint(t, transport.Config{Conn: socket, Handler: answerRequest})
	_, callErr := startEndpoint(t, transport.Config{Conn: openLoopbackSocket(t)}).Call(t.Context(), server.Address(), makeRequest(4, 10))
	if err := errors.Join(err, callErr); err != nil {
		t.Fatal(err)
	}
	if server.Statistics().ShedWrites == 0 {
		t.Error("ShedWrites=0, expected at least 1")
	}
}

func waitForArrivalTimes(t *testing.T, socket transport.BatchConn) {
	t.Helper()
	const readDelay = 50 * time.Millisecond
	var age time.Duration
	for range 100 { // The kernel enables timestamps some time after the request.
		writeErr := socket.WriteBatch([]byte{0}, 1, transport.Route{Remote: transport.ConvertAddress(socket.LocalAddr())})
		time.Sleep(readDelay)
		readErr := socket.ReadBatch(func(_ []byte, _ transport.Route, arrivedAt time.Time) { age = time.Since(arrivedAt) })
		if err := errors.Join(writeErr, readErr); err != nil {
			t.Fatal(err)
		}
		if age >= readDelay {
			return
		}
	}
	t.Errorf("age=%s, expected at least %s", age, readDelay)
}

// connectedSocket accepts datagrams from one address only, as a NAT does.
type connectedSocket struct {
	net.PacketConn
	remote netip.AddrPort
}

func (s connectedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	for {
		if size, from, err := s.PacketConn.ReadFrom(buffer); err != nil || transport.ConvertAddress(from) == s.remote {
			return size, from, err
		}
	}
}

func TestWildcardSocketRepliesFromTheCalledAddress(t *testing.T) {
	for _, test := range []struct{ wildcard, client, server string }{
		{"0.0.0.0:0", "127.0.0.1:0", "127.0.0.2"},
		{"[::]:0", "127.0.0.1:0", "127.0.0.3"},
		{"[::]:0", "[::1]:0", "::1"},
	} {
		t.Run(test.server, func(t *testing.T) {
			serverSocket, serverErr := transport.ListenUDP(netip.MustParseAddrPort(test.wildcard))
			clientSocket, clientErr := transport.ListenUDP(netip.MustParseAddrPort(test.client))
			if err := errors.Join(serverErr, clientErr); err != nil {
				t.Skipf("the address family is unavailable: %v", err)
			}
			server := startEndpoint(t, transport.Config{Conn: serverSocket, Handler: answerRequest})
			address := netip.AddrPortFrom(netip.MustParseAddr(test.server), server.Address().Port())
			client := startEndpoint(t, transport.Config{Conn: connectedSocket{clientSocket, address}})
			for _, responseSize := range []int{10, 25_000, 100_000} {
				if response, err := client.Call(t.Context(), address, makeRequest(4, responseSize)); len(response) != responseSize {
					t.Errorf("received %d of %d bytes, error %v", len(response), responseSize, err)
				}
			}
		})
	}
}

func TestSmallReceiveBufferIsReported(t *testing.T) {
	socket := openLoopbackSocket(t)
	endpoint := startEndpoint(t, transport.Config{Conn: socket})
	if err := socket.SetReadBuffer(100_000); err != nil {
		t.Fatal(err)
	}
	if err := endpoint.CheckReceiveBuffer(); err == nil || !strings.Contains(err.Error(), "100000 bytes") {
		t.Errorf("error=%v, expected it to name the size", err)
	}
}
