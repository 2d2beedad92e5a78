package transport

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// reorderingLifetime is the time for which one reordered fragment delays the detection of loss.
const reorderingLifetime = 10 * time.Minute

// datagramClient connects call state machines to the scheduler and to timers.
type datagramClient struct {
	endpoint *Endpoint

	mutex  sync.Mutex // Also guards the calls and their groups.
	calls  map[uint64]*pendingCall
	window receiveWindow
	// reorderingEndsAt is the uptime until which calls expect reordered fragments.
	reorderingEndsAt time.Duration
}

// callGroup is the calls for which one goroutine waits.
type callGroup struct {
	options  CallOptions
	class    Class
	calls    []pendingCall
	finished chan *pendingCall
	// timer fires at wakeAt, which is not after the deadline of any call.
	timer  *time.Timer
	wakeAt time.Duration
}

type pendingCall struct {
	call
	group    *callGroup
	index    int
	to       netip.AddrPort
	isQueued atomic.Bool
}

// getResult requires a finished call.
func (p *pendingCall) getResult() ([]byte, error) {
	if p.err != nil {
		return nil, p.err
	}
	response, ok := p.response.restoreMessage()
	if !ok {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrMalformedResponse)
	}
	return response, nil
}

func (g *callGroup) scheduleWake(deadline, now time.Duration) {
	if deadline < g.wakeAt {
		g.wakeAt = deadline
		g.timer.Reset(deadline - now)
	}
}

// runCalls performs one datagram exchange with each recipient, and passes each to handleFinished.
func (c *datagramClient) runCalls(ctx context.Context, recipients []netip.AddrPort, request []byte, handleFinished func(*pendingCall)) {
	group := &callGroup{
		options: getCallOptions(ctx), class: getCallProfile(ctx).class,
		calls: make([]pendingCall, len(recipients)), finished: make(chan *pendingCall, len(recipients)),
		timer: time.NewTimer(datagramCallTimeout), wakeAt: math.MaxInt64,
	}
	defer group.timer.Stop()
	if group.class == ClassRecords && group.options.IsHedge { // Under overload, the earlier call is probably about to be served.
		group.class = ClassLookup
	}
	for index, to := range recipients {
		group.calls[index] = pendingCall{call: call{request: request, options: &group.options}, group: group, index: index, to: unmapAddress(to)}
		c.startCall(ctx, &group.calls[index])
	}
	for remainingCount := len(recipients); remainingCount > 0; {
		select {
		case pending := <-group.finished:
			remainingCount--
			handleFinished(pending)
		case <-ctx.Done():
			c.abortCalls(group, ctx.Err())
		case <-c.endpoint.lifetime.Done():
			c.abortCalls(group, ErrClosed)
		case <-group.timer.C:
			runtime.Gosched() // In a busy process, timers overtake the reader that holds the reply.
			c.handleTimeouts(group)
		}
	}
}

func (c *datagramClient) startCall(ctx context.Context, pending *pendingCall) {
	endpoint := c.endpoint
	err := ctx.Err()
	if err == nil {
		err = endpoint.checkMessage(pending.to, pending.request)
	}
	pending.id = endpoint.generateCallID(pending.to, kindRequest)
	pending.path = endpoint.peers.getPath(pending.to)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		err = c.sendTransmission(pending, pending.startCall(c.computeShare(pending), endpoint.getUptime()))
	}
	if err != nil {
		pending.err = err
		c.finishCall(pending)
		return
	}
	c.calls[pending.id] = pending
	pending.group.scheduleWake(pending.deadline, pending.startedAt)
}

// computeShare returns the part of the window that other calls than pending do not use. It requires c.mutex.
func (c *datagramClient) computeShare(pending *pendingCall) windowShare {
	if !c.window.isBounded() || pending.options.SmallResponse && pending.response.received == 0 {
		return windowShare{}
	}
	length := int(c.window.length)
	for _, other := range c.calls {
		if other != pending {
			length -= max(0, int(other.share.burstLength)-other.burst.receivedCount)
		}
		if length <= 1 {
			break
		}
	}
	return windowShare{uint8(max(length, 1)), c.window.getDuration()}
}

// sendTransmission requires c.mutex.
func (c *datagramClient) sendTransmission(pending *pendingCall, content transmission) error {
	entry := outgoing{transmission: content, to: Route{Remote: pending.to}, class: pending.group.class, isQueued: &pending.isQueued}
	return c.endpoint.scheduler.sendEntry(&entry)
}

// finishCall requires c.mutex.
func (c *datagramClient) finishCall(pending *pendingCall) {
	delete(c.calls, pending.id)
	pending.group.finished <- pending
}

func (c *datagramClient) abortCalls(group *callGroup, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range group.calls {
		if pending := &group.calls[index]; !pending.isFinished() {
			pending.err = cause
			c.finishCall(pending)
		}
	}
}

func (c *datagramClient) handleTimeouts(group *callGroup) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.endpoint.getUptime()
	group.wakeAt = math.MaxInt64
	for index := range group.calls {
		switch pending := &group.calls[index]; {
		case pending.isFinished():
		case now < pending.deadline:
			group.scheduleWake(pending.deadline, now)
		default:
			c.performAction(pending, pending.handleTimeout(now), now)
		}
	}
}

// handleReply matches reply by its call ID alone, because a multihomed server may answer from another address.
func (c *datagramClient) handleReply(reply *packet, from netip.AddrPort, arrivedAt time.Time) {
	peers, now := c.endpoint.peers, c.endpoint.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending := c.calls[reply.callID]
	if pending == nil {
		c.handleLateReply(reply, from, now)
		return
	}
	if !pending.hasReply {
		pending.path = peers.recordReply(pending.to, reply.token, measureRoundTrip(reply, now-pending.startedAt, now))
	}
	if pending.isOvertaken(reply) {
		c.reorderingEndsAt = now + reorderingLifetime
	}
	pending.expectsReordering = now < c.reorderingEndsAt
	action := pending.handleReply(reply, arrivedAt, now)
	if reply.kind == kindOverloaded {
		peers.recordOverload(pending.to, GetRetryAfter(pending.err))
	}
	c.performAction(pending, action, now)
}

// performAction treats a failed write like a lost datagram. It requires c.mutex.
func (c *datagramClient) performAction(pending *pendingCall, action callAction, now time.Duration) {
	if pending.isFinished() {
		if pending.err == nil && pending.burst.receivedCount >= minBurstLength {
			pending.burst.sentCount = pending.burst.receivedCount // The rest was not needed.
			c.window.addBurst(&pending.burst)
		}
		c.finishCall(pending)
		return
	}
	switch {
	case action == actionNextBurst:
		c.window.addBurst(&pending.burst)
		_ = c.sendTransmission(pending, pending.startBurst(c.computeShare(pending), now))
	case action == actionNone || pending.isQueued.Load():
	case action == actionRepeat:
		if !pending.hasReply {
			c.endpoint.peers.recordTimeout(pending.to, pending.timeout)
		}
		c.endpoint.counters.retransmissions.Add(1)
		_ = c.sendTransmission(pending, pending.makeRepetition(now))
	case action == actionCompleteRequest:
		c.endpoint.counters.retransmissions.Add(1)
		_ = c.sendTransmission(pending, pending.makeRequest(now, pending.missing))
	}
	pending.group.scheduleWake(pending.deadline, now)
}

// handleLateReply keeps the token in the reply to a one-way message or to a call that lost a race,
// which saves a round trip later. The call ID proves the reply without any state.
func (c *datagramClient) handleLateReply(reply *packet, from netip.AddrPort, now time.Duration) {
	endpoint, age := c.endpoint, getCallAge(reply.callID, now)
	if !reply.isLast || age > silenceTimeout {
		return
	}
	isOneWay := reply.kind != kindResponse && endpoint.key.isValidCallID(reply.callID, from, kindOneWay)
	if !endpoint.peers.hasRepliedWithin(from, age) && (isOneWay || endpoint.key.isValidCallID(reply.callID, from, kindRequest)) {
		endpoint.peers.recordReply(from, reply.token, measureRoundTrip(reply, age, now))
	}
	if isOneWay && reply.kind == kindValidate {
		header := envelope{callID: reply.callID, token: reply.token}
		endpoint.admission.sendNotice(makeControlTransmission(header, kindPoll, fragmentSet(0).encodeBitmap()), ClassControl, Route{Remote: from}, true)
	}
}
