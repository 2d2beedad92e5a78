package transport

import (
	"context"
	"net/netip"
)

// Network is the sending side of a transport. Implementations are safe for
// concurrent use and never modify the slices passed to them. They may retain them, so neither may callers.
type Network interface {
	// Call sends request in handshake-free datagrams and returns the response.
	// It switches to a QUIC stream when the request or the response is large.
	Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error)
	// CallStream sends request on a QUIC stream and returns the response.
	CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error)
	// Send transmits a one-way message with best-effort delivery. It does not block.
	Send(to netip.AddrPort, message []byte, class Class)
}

// ResultHandler receives the outcome of the call to the recipient at index.
type ResultHandler func(index int, response []byte, err error)

// Broadcaster is a Network that performs CallEach without a goroutine per recipient, for requests that fit datagrams.
type Broadcaster interface {
	CallEach(ctx context.Context, recipients []netip.AddrPort, request []byte, handleResult ResultHandler)
}

// CallEach calls all recipients concurrently with one request, and returns once it has passed
// each outcome to handleResult, on the calling goroutine and in order of arrival.
func CallEach(ctx context.Context, network Network, recipients []netip.AddrPort, request []byte, handleResult ResultHandler) {
	if broadcaster, ok := network.(Broadcaster); ok && len(request) <= MaxDatagramMessageSize {
		broadcaster.CallEach(ctx, recipients, request, handleResult)
	} else {
		CallSeparately(ctx, network, recipients, request, handleResult)
	}
}

// CallSeparately is CallEach with one goroutine and one Call per recipient.
func CallSeparately(ctx context.Context, network Network, recipients []netip.AddrPort, request []byte, handleResult ResultHandler) {
	results := make(chan callResult, len(recipients))
	for index, to := range recipients {
		go func() {
			response, err := network.Call(ctx, to, request)
			results <- callResult{index, response, err}
		}()
	}
	for range recipients {
		result := <-results
		handleResult(result.index, result.response, result.err)
	}
}

type callResult struct {
	index    int
	response []byte
	err      error
}
