package transport

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"
)

// blockedWriteConn blocks each write until unblocked is closed.
type blockedWriteConn struct {
	BatchConn
	unblocked chan struct{}
}

func (c blockedWriteConn) WriteBatch(datagrams []byte, datagramSize int, to Route) error {
	<-c.unblocked
	return c.BatchConn.WriteBatch(datagrams, datagramSize, to)
}

func TestReplyWriterLetsHandlersRunDuringAWrite(t *testing.T) {
	const callCount = 8 * defaultHandlerCount
	openSocket := func() *net.UDPConn {
		conn, err := ListenUDP(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		return conn
	}
	conn, handled := blockedWriteConn{NewBatchConn(openSocket()), make(chan struct{})}, make(chan struct{}, callCount)
	server, err := NewEndpoint(Config{
		Conn: conn, HasReplyWriter: true,
		GetProfile: func([]byte) RequestProfile { return RequestProfile{Class: ClassRound, MaxSize: MaxRequestSize} },
		Handler: func(_ context.Context, _ netip.AddrPort, request []byte) []byte {
			select {
			case handled <- struct{}{}:
			default:
			}
			return request
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	client, err := NewEndpoint(Config{Conn: openSocket()})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()

	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(conn.unblocked)
	for index := range byte(callCount) {
		calls.Go(func() {
			if response, err := client.Call(t.Context(), server.Address(), []byte{index}); err != nil || string(response) != string([]byte{index}) {
				t.Errorf("response=%v, err=%v, expected the request with index=%d", response, err, index)
			}
		})
	}
	for handledCount := range callCount {
		select {
		case <-handled:
		case <-time.After(silenceTimeout):
			t.Fatalf("handledCount=%d while a write is blocked, expected callCount=%d", handledCount, callCount)
		}
	}
}
