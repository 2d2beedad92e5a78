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
	// maxBackoff bounds the timeout for a server that has not replied.
	maxBackoff = 4 * time.Second
	// redundantCallTimeout exceeds the time after which servers shed a request.
	redundantCallTimeout = 700 * time.Millisecond
	// The end of a burst counts as lost after gapTimeoutFactor mean gaps, but not before minGapTimeout.
	gapTimeoutFactor = 3
	minGapTimeout    = 50 * time.Millisecond
	// On a link that reorders, missing fragments count as lost after a quarter of the round trip, as in RFC 8985,
	// but not before minReorderingTimeout.
	reorderingDivisor    = 4
	minReorderingTimeout = 10 * time.Millisecond
	// maxReactionCount bounds the retransmissions and buffers that a server can elicit from one call without progress.
	maxReactionCount = 16
)

// errUseStream ends the datagram phase of a call whose response needs QUIC.
var errUseStream = errors.New("response requires a stream")

// callAction is what a call must transmit next.
type callAction uint8

const (
	actionNone callAction = iota
	// actionRepeat sends one datagram that asks again for the current burst.
	actionRepeat
	// actionCompleteRequest sends the fragments in call.missing.
	actionCompleteRequest
	actionNextBurst
)

// call is the client's state machine for one datagram exchange. The client drives all loss
// recovery; the server has no timers. call performs no I/O, and times are endpoint uptimes.
type call struct {
	id      uint64
	request []byte
	options *CallOptions
	path    path

	startedAt, lastReplyAt time.Duration
	// deadline is the time at which handleTimeout is due.
	deadline, timeout time.Duration
	reactionCount     int
	// missing is the set of request fragments that the server last reported to lack.
	missing  fragmentSet
	hasReply bool

	// sequence numbers the requested bursts.
	sequence uint8
	share    windowShare
	burst    burstArrival
	// heldAtBurstStart is response.received when the current burst was requested.
	heldAtBurstStart fragmentSet
	// expectsReordering makes the burst outlast its last fragment, which sets hasLastFragment.
	expectsReordering, hasLastFragment bool
	response                           assembly
	err                                error
}

func (c *call) isFinished() bool { return c.err != nil || c.response.isComplete() }

// startCall returns the first transmission.
func (c *call) startCall(share windowShare, now time.Duration) transmission {
	c.startedAt = now
	c.lastReplyAt = now
	c.share = share
	c.timeout = max(c.path.roundTrip.getRetransmissionTimeout(), c.path.backoff)
	if c.options.IsRedundant {
		c.timeout = max(c.timeout, redundantCallTimeout)
	}
	layout := computeLayout(len(c.request))
	if c.options.DuplicateRequest {
		return c.makeRequest(now, layout.getAllFragments())
	}
	return c.makeRequest(now, layout.selectBurst(0, 0))
}

func (c *call) handleTimeout(now time.Duration) callAction {
	if now-c.lastReplyAt >= silenceTimeout || now-c.startedAt >= datagramCallTimeout {
		c.err = ErrTimeout
		return actionNone
	}
	if c.hasLastFragment || c.burst.minGap > slowFragmentGap { // In the second case, a slow link has dropped the end of the burst.
		return actionNextBurst
	}
	c.timeout = min(2*c.timeout, maxBackoff)
	if c.hasReply {
		c.timeout = min(c.timeout, maxRetransmissionTimeout)
	}
	c.restartTimeout(now)
	if !c.hasReply && c.options.IsReplaceable != nil && c.options.IsReplaceable() {
		return actionNone
	}
	return actionRepeat
}

// handleReply consumes a packet of the server that reached the socket at arrivedAt.
func (c *call) handleReply(p *packet, arrivedAt time.Time, now time.Duration) callAction {
	c.lastReplyAt = now
	c.path.token = p.token
	c.hasReply = true
	c.timeout = min(c.timeout, maxRetransmissionTimeout)
	switch p.kind {
	case kindResponse:
		return c.addResponseFragment(p, arrivedAt, now)
	case kindProgress:
		c.missing = computeLayout(len(c.request)).getAllFragments() &^ decodeFragmentSet(p.fragment)
		if c.missing != 0 {
			return c.limitReaction(actionCompleteRequest)
		}
		c.timeout = maxRetransmissionTimeout // The server is busy, and will send the response unasked.
		c.deadline = now + c.getTimeout()
	case kindValidate:
		return c.limitReaction(actionRepeat)
	case kindUseStream:
		c.err = errUseStream
	case kindOverloaded:
		c.err = &OverloadError{RetryAfter: decodeRetryAfter(p.fragment)}
	default:
		c.err = ErrMalformedResponse
	}
	return actionNone
}

func (c *call) addResponseFragment(p *packet, arrivedAt time.Time, now time.Duration) callAction {
	if !c.response.acceptsPacket(p) && c.limitReaction(actionNextBurst) != actionNone {
		c.response = assembly{} // The server lost its state and ran the handler again.
	}
	isCurrent, isNew := p.sequence == c.sequence, c.response.addFragment(p)
	if isNew {
		if isCurrent {
			c.burst.addFragment(p, arrivedAt)
		}
		if c.options.OnProgress != nil {
			c.options.OnProgress(c.response.countReceivedBytes(), p.layout.messageSize)
		}
		c.deadline = now + max(minGapTimeout, gapTimeoutFactor*c.burst.getMeanGap())
		c.timeout = c.path.roundTrip.getRetransmissionTimeout()
	}
	switch {
	case !isCurrent || !p.isLast && !c.hasLastFragment:
		return actionNone
	case c.response.received == c.heldAtBurstStart:
		return c.limitReaction(actionNextBurst)
	case c.expectsReordering && p.burstLength != 0 && c.burst.receivedCount < c.burst.sentCount:
		if isNew || !c.hasLastFragment {
			c.deadline = now + max(minReorderingTimeout, c.path.roundTrip.smoothed/reorderingDivisor)
		}
		c.hasLastFragment = true
		return actionNone
	default:
		return actionNextBurst
	}
}

// isOvertaken reports whether p is a response fragment that arrives after a later one of its burst.
func (c *call) isOvertaken(p *packet) bool {
	earlier := c.heldAtBurstStart
	if p.sequence == c.sequence {
		earlier = c.response.received &^ earlier
	}
	return p.kind == kindResponse && p.burstLength != 0 && !c.response.received.hasIndex(p.fragmentIndex) && earlier>>p.fragmentIndex != 0
}

// limitReaction counts a reaction, and returns action unless there were too many.
func (c *call) limitReaction(action callAction) callAction {
	c.reactionCount++
	if c.reactionCount > maxReactionCount {
		return actionNone
	}
	return action
}

// startBurst returns the poll for the next burst.
func (c *call) startBurst(share windowShare, now time.Duration) transmission {
	c.sequence++
	c.share = share
	c.burst, c.hasLastFragment = burstArrival{}, false
	c.heldAtBurstStart = c.response.received
	return c.makeRepetition(now)
}

// makeRepetition returns the request if it is one datagram and unanswered, and otherwise a poll.
func (c *call) makeRepetition(now time.Duration) transmission {
	if !c.hasReply && len(c.request) <= maxFragmentSize {
		return c.makeRequest(now, makeFragmentRange(1))
	}
	return makeControlTransmission(c.beginTransmission(now), kindPoll, c.response.received.encodeBitmap())
}

func (c *call) makeRequest(now time.Duration, fragments fragmentSet) transmission {
	// Padding raises the amplification limit of a client without a token to three full datagrams.
	isPadded := c.path.token == 0 && !c.options.SmallResponse && len(c.request) <= maxFragmentSize
	return transmission{envelope: c.beginTransmission(now), message: c.request, fragments: fragments, isPadded: isPadded}
}

func (c *call) getTimeout() time.Duration {
	if c.response.received == 0 {
		return max(c.timeout, c.options.MinTimeout)
	}
	return c.timeout
}

func (c *call) restartTimeout(now time.Duration) {
	c.deadline = min(now+c.getTimeout()+c.share.delay, c.lastReplyAt+silenceTimeout)
}

// beginTransmission restarts the timeout and returns a request envelope.
func (c *call) beginTransmission(now time.Duration) envelope {
	c.restartTimeout(now)
	return envelope{
		kind: kindRequest, callID: c.id, token: c.path.token,
		timestamp: uint32(now.Microseconds()), sequence: c.sequence, burstLength: c.share.burstLength,
	}
}
