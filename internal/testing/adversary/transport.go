package adversary

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

var errDropped = fmt.Errorf("%w: message dropped by fault injection", rpc.ErrUnavailable)

// WrapHandler returns a handler that intercepts the calls which honest serves.
func (l *Liar) WrapHandler(honest transport.Handler) transport.Handler {
	l.honestHandler.Store(&honest)
	return func(ctx context.Context, from netip.AddrPort, request []byte) []byte {
		exchange := &Exchange{Remote: from, Request: request}
		l.serveExchange(ctx, exchange)
		if exchange.IsDropped || exchange.waitForDelay(ctx) != nil {
			return nil
		}
		return exchange.Response
	}
}

// serveExchange completes an incoming exchange, consulting the attached handler unless a rule answers first.
func (l *Liar) serveExchange(ctx context.Context, exchange *Exchange) {
	l.Intercept(IncomingRequest, exchange)
	if !exchange.IsDropped && exchange.Response == nil {
		exchange.Response = (*l.honestHandler.Load())(ctx, exchange.Remote, exchange.Request)
		l.Intercept(OutgoingResponse, exchange)
	}
}

func (e *Exchange) waitForDelay(ctx context.Context) error {
	if e.Delay == 0 {
		return nil
	}
	return request.Sleep(ctx, e.Delay)
}

// WrapNetwork returns a network that intercepts the messages which the peer sends through honest.
func (l *Liar) WrapNetwork(honest transport.Network) transport.Network {
	l.honestNetwork.Store(&honest)
	return &network{liar: l, honest: honest}
}

type network struct {
	liar   *Liar
	honest transport.Network
}

func (n *network) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.forwardCall(ctx, &Exchange{Remote: to, Request: request}, n.honest.Call)
}

func (n *network) CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return n.forwardCall(ctx, &Exchange{Remote: to, Request: request}, n.honest.CallStream)
}

func (n *network) forwardCall(ctx context.Context, exchange *Exchange, transmit func(context.Context, netip.AddrPort, []byte) ([]byte, error)) ([]byte, error) {
	n.liar.Intercept(OutgoingRequest, exchange)
	if exchange.IsDropped {
		return nil, errDropped
	}
	err := exchange.waitForDelay(ctx)
	if err == nil {
		exchange.Response, err = transmit(ctx, exchange.Remote, exchange.Request)
	}
	if err != nil {
		return nil, err
	}
	n.liar.Intercept(IncomingResponse, exchange)
	if exchange.IsDropped {
		return nil, errDropped
	}
	return exchange.Response, nil
}

func (n *network) Send(to netip.AddrPort, message []byte, class transport.Class) {
	exchange := &Exchange{Remote: to, Request: message}
	n.liar.Intercept(OutgoingRequest, exchange)
	if !exchange.IsDropped {
		n.sendAfter(exchange.Delay, to, exchange.Request, class)
	}
}

func (n *network) sendAfter(delay time.Duration, to netip.AddrPort, frame []byte, class transport.Class) {
	if delay > 0 {
		time.AfterFunc(delay, func() { n.honest.Send(to, frame, class) })
	} else {
		n.honest.Send(to, frame, class)
	}
}

// sendUnintercepted sends request, which the liar composed itself, one-way to recipients. It sends
// nothing while the liar's behavior is Honest.
func sendUnintercepted[Request, Response any](l *Liar, method rpc.Method[Request, Response], request *Request, recipients []netip.AddrPort) {
	current, frame := l.selectStrategy(), method.EncodeRequest(l.coalition.encoder, request)
	if current == nil {
		return
	}
	current.faultCount.Add(uint64(len(recipients)))
	for _, recipient := range recipients {
		(*l.honestNetwork.Load()).Send(recipient, frame, method.Class)
	}
}
