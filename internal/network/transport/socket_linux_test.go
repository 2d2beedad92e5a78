package transport_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/transport"
)

const readDelay = 200 * time.Millisecond

// slowReader leaves datagrams in the socket's buffer, as a process without CPU time does.
type slowReader struct{ transport.BatchConn }

func (r slowReader) ReadBatch(deliver transport.DatagramHandler) error {
	defer time.Sleep(readDelay)
	return r.BatchConn.ReadBatch(deliver)
}

func TestRequestAgeIncludesSocketBuffer(t *testing.T) {
	ages := make(chan time.Duration, 3)
	server := startEndpoint(t, transport.Config{
		Conn: slowReader{transport.NewBatchConn(openLoopbackSocket(t))},
		Handler: func(ctx context.Context, _ netip.AddrPort, _ []byte) []byte {
			ages <- transport.GetRequestAge(ctx)
			return nil
		},
	})
	client := startEndpoint(t, transport.Config{})
	for range 2 { // The kernel enables timestamps some time after the first read.
		client.Send(server.Address(), []byte{0}, transport.ClassLookup)
		<-ages
	}
	client.Send(server.Address(), []byte{1}, transport.ClassLookup)
	client.Send(server.Address(), []byte{2}, transport.ClassLookup)
	if age := max(<-ages, <-ages); age < readDelay {
		t.Errorf("age=%s, expected at least %s", age, readDelay)
	}
}
