package transport

import (
	"errors"
	"time"
)

const (
	// silenceTimeout ends a call whose server has sent nothing for this long.
	silenceTimeout = 5 * time.Second
	// datagramCallTimeout ends a call whose server keeps reporting progress.
	datagramCallTimeout = 30 * time.Second
	// maxPollInterval bounds the delay that losing the response of a slow handler adds.
	maxPollInterval = 400 * time.Millisecond
	// redundantCallTimeout exceeds the time after which servers shed a request.
	redundantCallTimeout = 700 * time.Millisecond
	// maxReactionCount bounds the retransmissions and buffers that a server can elicit from one call.
	maxReactionCount = 16
)

// errUseStream ends the datagram phase of a call whose response needs QUIC.
var errUseStream = errors.New("response requires a stream")

// call is the client's state machine for one datagram exchange. The client drives all loss
// recovery; the server has no timers. call performs no I/O, and times are endpoint uptimes.
type call struct {
	id      uint64
	request []byte
	options CallOptions
	path    path

	startedAt, lastReplyAt time.Duration
	// deadline is the time at which handleTimeout is due.
	deadline      time.Duration
	backoff       time.Duration
	lastTimestamp int64
	reactionCount int
	// requestDelivered is set while the server is known to hold the whole request.
	requestDelivered bool
	replied          bool
	response         assembly
	err              error
}

func (c *call) isFinished() bool { return c.err != nil || c.response.isComplete() }

// startCall returns the first transmission.
func (c *call) startCall(now time.Duration, disableParity bool) transmission {
	c.startedAt, c.lastReplyAt, c.lastTimestamp = now, now, -1
	c.backoff = c.path.roundTrip.getRetransmissionTimeout()
	if c.options.IsRedundant {
		c.backoff = max(c.backoff, redundantCallTimeout)
	}
	layout := computeLayout(len(c.request))
	if c.options.DuplicateRequest {
		return c.makeRequest(now, layout.getAllFragments())
	}
	return c.makeRequest(now, layout.selectInitialFragments(disableParity))
}

// handleTimeout returns the one datagram that restarts a stalled exchange.
func (c *call) handleTimeout(now time.Duration) transmission {
	if now < c.deadline {
		return transmission{}
	}
	if now-c.lastReplyAt >= silenceTimeout || now-c.startedAt >= datagramCallTimeout {
		c.err = ErrTimeout
		return transmission{}
	}
	limit := maxRetransmissionTimeout
	if c.replied {
		limit = max(maxPollInterval, c.path.roundTrip.getRetransmissionTimeout())
	}
	c.backoff = min(2*c.backoff, limit)
	if !c.requestDelivered && len(c.request) <= maxFragmentSize {
		return c.makeRequest(now, makeFragmentRange(1))
	}
	return c.makePoll(now)
}

// handleReply consumes a packet of the server and returns the immediate reaction, if any.
func (c *call) handleReply(p *packet, now time.Duration) transmission {
	c.lastReplyAt, c.path.token = now, p.token
	c.replied, c.requestDelivered = true, true
	switch p.kind {
	case kindResponse:
		c.addResponseFragment(p, now)
	case kindProgress:
		missing := computeLayout(len(c.request)).getAllFragments() &^ decodeFragmentSet(p.fragment)
		c.requestDelivered = missing == 0
		if missing != 0 && c.allowReaction() {
			return c.makeRequest(now, missing)
		}
	case kindValidate:
		if c.allowReaction() {
			return c.makePoll(now)
		}
	case kindUseStream:
		c.err = errUseStream
	default:
		c.err = ErrOverloaded
	}
	return transmission{}
}

func (c *call) addResponseFragment(p *packet, now time.Duration) {
	if !c.response.acceptsPacket(p) && c.allowReaction() {
		c.response = assembly{} // The server lost its state and ran the handler again.
	}
	if c.response.addFragment(p) {
		if c.options.OnProgress != nil {
			c.options.OnProgress(min(c.response.received.countFragments()*p.layout.fragmentSize, p.layout.messageSize), p.layout.messageSize)
		}
		c.deadline = now + c.path.roundTrip.getReorderWindow()
		c.backoff = c.path.roundTrip.getRetransmissionTimeout() / 2 // handleTimeout doubles it.
	}
}

func (c *call) allowReaction() bool {
	c.reactionCount++
	return c.reactionCount <= maxReactionCount
}

func (c *call) makeRequest(now time.Duration, fragments fragmentSet) transmission {
	// Padding raises the amplification limit of a client without a token to three full datagrams.
	padded := c.path.token == 0 && !c.options.SmallResponse && len(c.request) <= maxFragmentSize
	return transmission{envelope: c.beginTransmission(now), message: c.request, fragments: fragments, padded: padded}
}

func (c *call) makePoll(now time.Duration) transmission {
	return makeControlTransmission(c.beginTransmission(now), kindPoll, c.response.received.encodeBitmap())
}

// beginTransmission restarts the timeout and returns a request envelope with a new timestamp.
func (c *call) beginTransmission(now time.Duration) envelope {
	c.deadline = now + c.backoff
	c.lastTimestamp = max(now.Microseconds(), c.lastTimestamp+1)
	return envelope{kind: kindRequest, timestamp: uint32(c.lastTimestamp), callID: c.id, token: c.path.token}
}
