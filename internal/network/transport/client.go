package transport

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"time"
)

// datagramClient connects call state machines to the socket and to timers.
type datagramClient struct {
	endpoint *Endpoint

	mutex sync.Mutex // Also guards the state machines in calls.
	calls map[uint64]*pendingCall
	// abandoned holds recent calls that were canceled before their first reply.
	abandoned rotatingCache[uint64, abandonedCall]
}

const abandonedGenerationSize = 64

type abandonedCall struct {
	to        netip.AddrPort
	startedAt time.Duration
}

type pendingCall struct {
	call
	to       netip.AddrPort
	timer    *time.Timer
	finished chan struct{}
}

func newDatagramClient(endpoint *Endpoint) *datagramClient {
	client := &datagramClient{endpoint: endpoint, calls: map[uint64]*pendingCall{}}
	client.abandoned.costLimit = abandonedGenerationSize
	return client
}

func generateCallID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[:]) // Never fails.
	return binary.BigEndian.Uint64(id[:])
}

// callPeer performs one datagram exchange.
func (c *datagramClient) callPeer(ctx context.Context, to netip.AddrPort, callID uint64, request []byte) ([]byte, error) {
	pending := &pendingCall{
		call: call{id: callID, request: request, options: getCallOptions(ctx)},
		to:   to, finished: make(chan struct{}),
	}
	if err := c.runCall(ctx, pending); err != nil {
		return nil, err
	}
	if report := pending.options.ReportRoundTrip; report != nil {
		report(c.endpoint.peers.GetLongRoundTrip())
	}
	response, ok := pending.response.restoreMessage()
	if !ok {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrMalformedResponse)
	}
	return response, nil
}

func (c *datagramClient) runCall(ctx context.Context, pending *pendingCall) error {
	first := c.registerCall(pending)
	defer c.unregisterCall(pending)
	if err := c.endpoint.sender.sendTransmission(&first, pending.to); err != nil {
		return err
	}
	for {
		select {
		case <-pending.finished:
			return pending.err
		case <-ctx.Done():
			return ctx.Err()
		case <-c.endpoint.lifetime.Done():
			return ErrClosed
		case <-pending.timer.C:
			runtime.Gosched() // In a busy process, timers overtake the reader that holds the reply.
			c.advanceCall(pending.id, nil)
		}
	}
}

func (c *datagramClient) registerCall(pending *pendingCall) transmission {
	now := c.endpoint.getUptime()
	pending.path = c.endpoint.peers.getPath(pending.to)
	first := pending.startCall(now, c.endpoint.config.DisableParity)
	pending.timer = time.NewTimer(pending.deadline - now)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls[pending.id] = pending
	return first
}

func (c *datagramClient) unregisterCall(pending *pendingCall) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pending.timer.Stop()
	delete(c.calls, pending.id)
	if !pending.replied {
		c.abandoned.setValue(pending.id, abandonedCall{pending.to, pending.startedAt}, 1)
	}
}

// advanceCall passes reply, or a timeout if reply is nil, to the call with callID. Replies are
// matched by call ID alone, because a multihomed server may answer from another address.
func (c *datagramClient) advanceCall(callID uint64, reply *packet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.endpoint.getUptime()
	pending := c.calls[callID]
	if pending == nil {
		c.recordLateReply(reply, now)
		return
	}
	if pending.isFinished() {
		return
	}
	var reaction transmission
	if reply == nil {
		reaction = pending.handleTimeout(now)
	} else {
		if !pending.replied {
			c.endpoint.peers.recordReply(pending.to, reply.token, measureRoundTrip(reply, pending.startedAt, now))
		}
		reaction = pending.handleReply(reply, now)
	}
	if pending.isFinished() {
		close(pending.finished)
		return
	}
	pending.timer.Reset(pending.deadline - now)
	if reaction.fragments != 0 {
		c.endpoint.counters.retransmissions.Add(1)
		// Holding the mutex keeps the caller from returning while its request is being read.
		// A failed write is equivalent to a lost datagram.
		_ = c.endpoint.sender.sendTransmission(&reaction, pending.to)
	}
}

// recordLateReply keeps the token of a server that lost a race, which saves a round trip on a later call.
func (c *datagramClient) recordLateReply(reply *packet, now time.Duration) {
	if abandoned, found := c.abandoned.getValue(reply.callID); found {
		c.abandoned.deleteValue(reply.callID)
		c.endpoint.peers.recordReply(abandoned.to, reply.token, measureRoundTrip(reply, abandoned.startedAt, now))
	}
}
