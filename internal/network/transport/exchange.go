package transport

import "time"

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
	stateRunning
	stateAnswered
	stateSilent // The handler returned nil, or the message is one-way.
	stateRejected
)

// exchange is the server's state machine for one call. It performs no I/O, and times are endpoint uptimes.
type exchange struct {
	state    exchangeState
	request  assembly
	response []byte
	// sentCount is the number of response datagrams sent so far.
	sentCount int

	validated bool
	// credit is the number of bytes that may still be sent while validated is false.
	credit int

	lastTimestamp  uint32
	lastReceivedAt time.Duration
}

// receivePacket accounts for a datagram of the client and reports whether it starts a new transmission.
func (x *exchange) receivePacket(p *packet, datagramSize int, validated bool, now time.Duration) bool {
	isNew := p.timestamp != x.lastTimestamp
	x.lastTimestamp, x.lastReceivedAt = p.timestamp, now
	x.validated = x.validated || validated
	x.credit += amplificationFactor * datagramSize
	if x.state == stateReceiving && p.kind != kindPoll {
		x.request.addFragment(p)
	}
	return isNew
}

// getMemorySize estimates the bytes that the exchange retains, bookkeeping included.
func (x *exchange) getMemorySize() int {
	const overhead = 256
	return overhead + len(x.request.buffer) + len(x.response)
}

// makeReply returns what to send to a client that holds the response fragments in held.
func (x *exchange) makeReply(header envelope, held fragmentSet, now time.Duration, disableParity bool) transmission {
	header.timestamp = x.lastTimestamp + uint32((now - x.lastReceivedAt).Microseconds())
	var reply transmission
	switch x.state {
	case stateReceiving:
		reply = makeControlTransmission(header, kindProgress, x.request.received.encodeBitmap())
	case stateRunning:
		reply = makeControlTransmission(header, kindProgress, makeFragmentRange(maxFragmentCount).encodeBitmap())
	case stateAnswered:
		reply = x.makeResponse(header, held, disableParity)
	case stateRejected:
		reply = makeControlTransmission(header, kindOverloaded, nil)
	case stateSilent:
	}
	if !x.hasCredit(&reply) {
		return transmission{}
	}
	x.credit -= reply.getTotalSize()
	return reply
}

func (x *exchange) makeResponse(header envelope, held fragmentSet, disableParity bool) transmission {
	if len(x.response) > MaxDatagramMessageSize {
		return makeControlTransmission(header, kindUseStream, nil)
	}
	header.kind = kindResponse
	layout := computeLayout(len(x.response))
	reply := transmission{envelope: header, message: x.response, fragments: layout.getAllFragments() &^ held}
	if x.sentCount == 0 {
		reply.fragments = layout.selectInitialFragments(disableParity)
	} else if held == 0 {
		// The response is probably still in flight. If not, one fragment makes the client poll for the rest.
		reply.fragments = makeFragmentRange(1)
	}
	if !x.hasCredit(&reply) {
		reply.fragments &= layout.getDataFragments()
	}
	if !x.hasCredit(&reply) {
		return makeControlTransmission(header, kindValidate, nil)
	}
	sentCount := x.sentCount + reply.fragments.countFragments()
	if sentCount > retransmissionFactor*layout.totalCount+retransmissionSlack {
		return makeControlTransmission(header, kindOverloaded, nil)
	}
	x.sentCount = sentCount
	return reply
}

func (x *exchange) hasCredit(reply *transmission) bool {
	return x.validated || reply.getTotalSize() <= x.credit
}
