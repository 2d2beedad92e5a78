package transport

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"
)

// Handler answers one request. It owns request and may retain it. A nil
// response sends no reply at all; the response to a one-way message is discarded.
// The handler must not modify the response after returning it.
// The transport authenticates nobody: from is only the sender's network address.
type Handler func(ctx context.Context, from netip.AddrPort, request []byte) []byte

// requestContext is the context of a handler.
type requestContext struct {
	context.Context
	validated bool
	arrivedAt time.Time
	extraCost atomic.Int64
}

type requestKey struct{}

func (c *requestContext) Value(key any) any {
	if key == (requestKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// NewRequestContext returns the context for the handler of a request that reached the socket at arrivedAt.
func NewRequestContext(parent context.Context, validated bool, arrivedAt time.Time) context.Context {
	return &requestContext{Context: parent, validated: validated, arrivedAt: arrivedAt}
}

// IsValidated reports, given a handler's context, whether the sender has shown that it
// receives traffic at its IP address. Otherwise that address may be forged.
func IsValidated(ctx context.Context) bool {
	request, ok := ctx.Value(requestKey{}).(*requestContext)
	return ok && request.validated
}

// GetRequestAge returns, given a handler's context, the time since its request arrived. On Linux
// that includes the wait in the socket's buffer.
func GetRequestAge(ctx context.Context) time.Duration {
	if request, ok := ctx.Value(requestKey{}).(*requestContext); ok {
		return time.Since(request.arrivedAt)
	}
	return 0
}

// LowerClass moves the request of a handler's context to class, if that is lower than its own.
// It returns ErrOverloaded if requests of class are being shed.
func LowerClass(ctx context.Context, class Class) error {
	const maxAge = 500 * time.Millisecond
	if class < ClassControl && GetRequestAge(ctx) > maxAge {
		return &OverloadError{RetryAfter: maxAge}
	}
	return nil
}

// Charge bills the sender of the request of a handler's context for CPU time beyond the request's profile.
func Charge(ctx context.Context, cost time.Duration) {
	if request, ok := ctx.Value(requestKey{}).(*requestContext); ok {
		request.extraCost.Add(int64(cost))
	}
}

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

// CallEach calls all recipients concurrently with one request, and returns once it has passed
// each outcome to handleResult, on the calling goroutine and in order of arrival.
func CallEach(ctx context.Context, network Network, recipients []netip.AddrPort, request []byte, handleResult ResultHandler) {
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
