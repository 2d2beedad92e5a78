package integration

import (
	"net"
	"testing"

	"example.com/cohortnet/internal/frontend/httpapi"
	"example.com/cohortnet/internal/node"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// serveAPI returns the URL at which node serves its API until the test ends.
func serveAPI(tb testing.TB, node *node.Peer) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	result := make(chan error)
	go func() { result <- httpapi.Serve(tb.Context(), listener, httpapi.Config{Peer: node}) }()
	tb.Cleanup(func() { requireNoError(tb, <-result) })
	return "http://" + listener.Addr().String()
}
