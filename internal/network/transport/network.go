package transport

import (
	"context"
	"net/netip"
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
	return &requestContext{parent, validated, arrivedAt}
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

// Network is the sending side of a transport. Implementations are safe for
// concurrent use and never modify the slices passed to them. They may retain them, so neither may callers.
type Network interface {
	// Call sends request in handshake-free datagrams and returns the response.
	// It switches to a QUIC stream when the request or the response is large.
	Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error)
	// CallStream sends request on a QUIC stream and returns the response.
	CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error)
	// Send transmits a one-way message with best-effort delivery. It does not block.
	Send(to netip.AddrPort, message []byte)
}
