package transport

import (
	"sync/atomic"
	"time"
)

const (
	// amplificationFactor bounds the bytes sent to an unvalidated address per byte received from it.
	amplificationFactor = 3
	// An exchange sends at most retransmissionFactor times its response's fragment count plus
	// retransmissionSlack datagrams, so that polling cannot multiply a handler's egress.
	retransmissionFactor = 3
	retransmissionSlack  = 16
)

type exchangeState uint8

const (
	stateReceiving exchangeState = iota
	stateDeferred                // The request is complete and waits for a token.
	stateRunning
	stateAnswered
	stateSilent // The handler returned nil, or the message is one-way.
	stateRejected
)

// exchange is the server's state machine for one call. It performs no I/O, and times are endpoint uptimes.
type exchange struct {
	callID   uint64
	route    Route
	isOneWay bool
	// hadToken is set if the first datagram had a valid token.
	hadToken bool

	state    exchangeState
	assembly assembly
	// request and context belong to the handler during stateRunning.
	request       []byte
	context       requestContext
	backlogCost   int
	response      []byte
	responseClass Class
	retryAfter    time.Duration

	// sentCount is the number of response datagrams sent so far.
	sentCount int
	// burst is the set of fragments that answered burstSequence.
	burst         fragmentSet
	burstSequence uint8
	isQueued      atomic.Bool

	isValidated bool
	// credit is the number of bytes that may still be sent while isValidated is false.
	credit int

	// latest is the header of the client's latest datagram, and held the response fragments that it has reported.
	latest     envelope
	held       fragmentSet
	receivedAt time.Duration
	// hasInlineTimeout applies inlineTimeout, also if the admission has lowered the class.
	hasInlineTimeout bool
}

// receivePacket accounts for a datagram of the client.
func (x *exchange) receivePacket(p *packet, datagramSize int, isValidated bool, now time.Duration) {
	x.latest = p.envelope
	x.receivedAt = now
	x.isValidated = x.isValidated || isValidated
	x.credit += amplificationFactor * datagramSize
	if p.kind == kindPoll {
		x.held = decodeFragmentSet(p.fragment)
	} else if x.state == stateReceiving {
		x.assembly.addFragment(p)
	}
}

func (x *exchange) rejectRequest(cause error) {
	x.state = stateRejected
	x.request = nil
	x.response = nil
	x.retryAfter = GetRetryAfter(cause)
}

// getMemorySize estimates the bytes that the exchange retains, bookkeeping included.
func (x *exchange) getMemorySize() int {
	const overhead = 512
	return overhead + len(x.assembly.buffer) + len(x.request) + len(x.response)
}

// hasLostBurst reports whether the client asks for a new burst and has missed much of the last.
func (x *exchange) hasLostBurst() bool {
	return x.latest.sequence != x.burstSequence && (x.burst&^x.held).countFragments() > x.burst.countFragments()/heavyLossDivisor
}

// makeReply returns what to send to the client, with token.
func (x *exchange) makeReply(token uint64, now time.Duration) transmission {
	header := envelope{
		callID: x.callID, token: token, sequence: x.latest.sequence,
		timestamp: x.latest.timestamp + uint32((now - x.receivedAt).Microseconds()),
	}
	reply := x.selectReply(header)
	if !x.hasCredit(&reply) {
		return transmission{}
	}
	x.credit -= reply.getTotalSize()
	return reply
}

func (x *exchange) selectReply(header envelope) transmission {
	switch {
	case x.state == stateDeferred:
		return makeControlTransmission(header, kindValidate, nil)
	case x.isOneWay && !x.isValidated:
		return makeControlTransmission(header, kindToken, nil)
	case x.isOneWay || x.state == stateSilent:
		return transmission{}
	case x.state == stateReceiving:
		return makeControlTransmission(header, kindProgress, x.assembly.received.encodeBitmap())
	case x.state == stateRejected:
		return makeControlTransmission(header, kindOverloaded, encodeRetryAfter(x.retryAfter))
	case x.state == stateRunning || x.isQueued.Load():
		return makeControlTransmission(header, kindProgress, makeFragmentRange(maxFragmentCount).encodeBitmap())
	case len(x.response) > MaxDatagramMessageSize:
		return makeControlTransmission(header, kindUseStream, nil)
	default:
		return x.makeResponse(header)
	}
}

// makeResponse returns a new burst for a new sequence number. A repeated one means that the client timed
// out, probably with the burst in flight. If not, the burst's last fragment makes it ask for the rest.
func (x *exchange) makeResponse(header envelope) transmission {
	header.kind = kindResponse
	layout := computeLayout(len(x.response))
	isNewBurst := x.burst == 0 || x.latest.sequence != x.burstSequence
	reply := transmission{envelope: header, message: x.response, fragments: x.burst.selectLast()}
	if isNewBurst {
		reply.fragments = layout.selectBurst(x.held, int(x.latest.burstLength))
		if !x.hasCredit(&reply) {
			reply.fragments &= layout.getDataFragments()
		}
	}
	if !x.hasCredit(&reply) {
		return makeControlTransmission(header, kindValidate, nil)
	}
	x.sentCount += reply.fragments.countFragments()
	if x.sentCount > retransmissionFactor*layout.totalCount+retransmissionSlack {
		x.rejectRequest(ErrOverloaded)
		return x.selectReply(header)
	}
	if isNewBurst {
		x.burst = reply.fragments
		x.burstSequence = x.latest.sequence
		reply.burstLength = uint8(x.burst.countFragments())
	}
	return reply
}

func (x *exchange) hasCredit(reply *transmission) bool {
	return x.isValidated || reply.getTotalSize() <= x.credit
}
