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
	admission    *admission
	source       source
	payer        account
	class        Class
	isOneWay     bool
	isExpendable bool
	isBinding    bool
	// isExcess is set if a binding request exceeds its host's share of the backlog. It then waits for the rest of its class.
	isExcess bool
	// hasOwnQuota is set by ExemptFromHostShare.
	hasOwnQuota bool
	// isFirstContact is set by MarkFirstContact.
	isFirstContact bool
	arrivedAt      time.Time

	dispatcher *dispatcher // Nil for a stream.
	// activeQueue is the queue in which the handler counts as active, if any.
	activeQueue *handlerQueue
}

// Done implements context.Context. A handler calls it when it starts to wait.
func (c *requestContext) Done() <-chan struct{} {
	if c.dispatcher != nil {
		c.dispatcher.suspendHandler(c)
	}
	return c.Context.Done()
}

type requestKey struct{}

func (c *requestContext) Value(key any) any {
	if key == (requestKey{}) {
		return c
	}
	return c.Context.Value(key)
}

// IsValidated reports, given a handler's context, whether the sender has shown that it
// receives traffic at its IP address. Otherwise that address may be forged.
func IsValidated(ctx context.Context) bool {
	request, ok := ctx.Value(requestKey{}).(*requestContext)
	return ok && request.source.isValidated
}

// LowerClass moves the request of a handler's context to class, if that is lower than its own. If
// class is being shed, it returns ErrOverloaded instead. Only the handler's goroutine may call it.
func LowerClass(ctx context.Context, class Class) error {
	request, ok := ctx.Value(requestKey{}).(*requestContext)
	if !ok || class >= request.class {
		return nil
	}
	return request.admission.assignClass(request, class)
}

// ExemptFromHostShare keeps a datagram response from counting against a validated sender's share of the egress,
// because the handler has charged it to a quota of its own. Only the handler's goroutine may call it.
func ExemptFromHostShare(ctx context.Context) {
	if request, ok := ctx.Value(requestKey{}).(*requestContext); ok {
		request.hasOwnQuota = true
	}
}

// MarkFirstContact lets the responses of a method whose clients never have a token fill twice the allowance of unvalidated
// sources. Each is still at most three times its request. Only the handler's goroutine may call it.
func MarkFirstContact(ctx context.Context) {
	if request, ok := ctx.Value(requestKey{}).(*requestContext); ok {
		request.isFirstContact = true
	}
}

// Charge bills the sender of the request of a handler's context for CPU time beyond the request's
// profile, unless the request is binding. Only the handler's goroutine may call it.
func Charge(ctx context.Context, cost time.Duration) {
	if request, ok := ctx.Value(requestKey{}).(*requestContext); ok {
		request.admission.chargeCPU(request, cost)
	}
}
