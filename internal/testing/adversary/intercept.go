package adversary

import (
	"net/netip"
	"time"

	"example.com/cohortnet/internal/network/rpc"
)

// Stage is a point at which a message passes between the honest peer and the transport.
type Stage int

// A served call passes the first two stages, and a call of the honest peer the last two.
const (
	IncomingRequest Stage = iota
	OutgoingResponse
	OutgoingRequest
	IncomingResponse
)

// Exchange is one request and, once it exists, its response. Intercept replaces frames and never
// modifies their bytes.
type Exchange struct {
	// Remote is the other party.
	Remote  netip.AddrPort
	Request []byte
	// Response, if set at IncomingRequest, is sent without consulting the honest peer.
	Response []byte
	// IsDropped discards the message that is passing.
	IsDropped bool
	// Delay postpones an outgoing message.
	Delay time.Duration
}

// Intercept applies the liar's current behavior to exchange.
func (l *Liar) Intercept(stage Stage, exchange *Exchange) {
	current := l.selectStrategy()
	if current == nil {
		return
	}
	for _, r := range current.rules {
		if r.stage != stage || exchange.IsDropped {
			continue
		}
		if result := r.apply(l, exchange); result != unchanged {
			exchange.IsDropped = result == dropped
			current.faultCount.Add(1)
		}
	}
}

// selectStrategy returns nil while the liar's behavior is Honest.
func (l *Liar) selectStrategy() *strategy {
	if l.fixedStrategy != nil {
		return l.fixedStrategy
	}
	behaviors := *l.coalition.behaviors.Load()
	rotation := (l.now() + l.rotationOffset) / rotationInterval.Milliseconds()
	return l.coalition.strategies[behaviors[rotation%int64(len(behaviors))]]
}

// verdict is what a rule did to a message.
type verdict int

const (
	unchanged verdict = iota
	altered
	dropped
)

func dropIf(condition bool) verdict {
	if condition {
		return dropped
	}
	return unchanged
}

func reportAlteredIf(condition bool) verdict {
	if condition {
		return altered
	}
	return unchanged
}

// rule is one step of a behavior.
type rule struct {
	stage Stage
	apply func(*Liar, *Exchange) verdict
}

// call is an Exchange with its bodies decoded. response is nil at the request stages.
type call[Request, Response any] struct {
	*Exchange
	request  *Request
	response *Response
}

// newRule returns a rule that applies edit to the well-formed, successful calls of method.
func newRule[Request, Response any](stage Stage, method rpc.Method[Request, Response], edit func(*Liar, *call[Request, Response]) verdict) rule {
	isRequestStage := stage == IncomingRequest || stage == OutgoingRequest
	return rule{stage, func(l *Liar, exchange *Exchange) verdict {
		if !method.Matches(exchange.Request) {
			return unchanged
		}
		c := &call[Request, Response]{Exchange: exchange}
		var err error
		if c.request, err = method.DecodeRequest(exchange.Request); err == nil && !isRequestStage {
			c.response, err = method.DecodeResponse(exchange.Response)
		}
		if err != nil {
			return unchanged
		}
		result := edit(l, c)
		switch {
		case result != altered:
		case c.response != nil:
			exchange.Response = method.EncodeResponse(c.response)
		default:
			exchange.Request = method.EncodeRequest(l.coalition.encoder, c.request)
		}
		return result
	}}
}
