package transport

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// maxQueuedSendBytes bounds the one-way messages that are waiting for QUIC.
	maxQueuedSendBytes = 64 << 20
	// readErrorDelay keeps a persistent socket error from occupying a core.
	readErrorDelay = time.Millisecond
)

// Endpoint is a Network and a server on one UDP socket. After Close, calls fail with ErrClosed.
type Endpoint struct {
	config    Config
	conn      BatchConn
	startedAt time.Time
	// arrivedAt belongs to the read loop.
	arrivedAt time.Time

	counters    counters
	sender      sender
	peers       *PeerTable
	flows       *flowTable
	client      *datagramClient
	server      *datagramServer
	connections *connectionCache
	sendBudget  *semaphore.Weighted

	lifetime   context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	// mutex orders the start of goroutines and of quicStack before the cancellation of lifetime.
	mutex     sync.Mutex
	quicStack *quicStack // Nil until QUIC is first used.
}

var _ Network = (*Endpoint)(nil)

// NewEndpoint starts serving on config.Conn. An idle endpoint has one goroutine and no timer.
func NewEndpoint(config Config) (*Endpoint, error) {
	if err := config.validateFields(); err != nil {
		return nil, err
	}
	e := &Endpoint{
		config:     config,
		conn:       NewBatchConn(config.Conn),
		startedAt:  time.Now(),
		peers:      NewPeerTable(),
		flows:      newFlowTable(config.MaxFlowCount),
		sendBudget: semaphore.NewWeighted(maxQueuedSendBytes),
	}
	egressRate := rate.Limit(cmp.Or(config.EgressBytesPerSecond, DefaultEgressBytesPerSecond))
	e.sender = sender{conn: e.conn, pacer: rate.NewLimiter(egressRate, pacingBurstSize), counters: &e.counters}
	e.client, e.server, e.connections = newDatagramClient(e), newDatagramServer(e), newConnectionCache(e)
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	e.goroutines.Go(e.runReadLoop)
	return e, nil
}

// Address returns the local address of the socket.
func (e *Endpoint) Address() netip.AddrPort { return ConvertAddress(e.conn.LocalAddr()) }

// Peers returns the table of the servers that the endpoint has called.
func (e *Endpoint) Peers() *PeerTable { return e.peers }

// Egress describes an endpoint's capacity to send.
type Egress struct {
	// BitsPerSecond is the lesser of the bandwidth budget and the measured rate of the uplink.
	BitsPerSecond int `json:"bits_per_second"`
	// IsLinkLimited reports that the uplink is slower than the budget.
	IsLinkLimited bool `json:"is_link_limited"`
	// Utilization is the recently used share of the capacity, from 0 to 1.
	Utilization float64 `json:"utilization"`
}

// GetEgress returns the current capacity to send.
func (e *Endpoint) GetEgress() Egress { return Egress{BitsPerSecond: 8 * int(e.sender.pacer.Limit())} }

// Call implements Network. It fails with ErrTimeout after 5 s without any reply.
func (e *Endpoint) Call(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return e.callPeer(ctx, unmapAddress(to), request, len(request) > MaxDatagramMessageSize)
}

// CallStream implements Network.
func (e *Endpoint) CallStream(ctx context.Context, to netip.AddrPort, request []byte) ([]byte, error) {
	return e.callPeer(ctx, unmapAddress(to), request, true)
}

// Send implements Network. A message that fits datagrams is sent once, with parity if it has several fragments.
func (e *Endpoint) Send(to netip.AddrPort, message []byte, _ Class) {
	to = unmapAddress(to)
	if e.admitMessage(to, message) != nil {
		return
	}
	if len(message) > MaxDatagramMessageSize {
		e.sendOverStream(to, message)
		return
	}
	known := e.peers.getPath(to)
	_ = e.sender.sendTransmission(&transmission{ // Delivery is best effort.
		envelope:  envelope{kind: kindOneWay, callID: generateCallID(), token: known.token},
		message:   message,
		fragments: computeLayout(len(message)).selectInitialFragments(e.config.DisableParity),
	}, to)
}

// Close cancels calls and handlers, closes the socket, and waits for
// the endpoint's goroutines. It is idempotent. A handler must not call it.
func (e *Endpoint) Close() (err error) {
	e.closeOnce.Do(func() {
		e.mutex.Lock()
		e.cancel()
		stack := e.quicStack
		e.mutex.Unlock()
		if stack != nil {
			err = stack.Close()
		}
		err = errors.Join(err, e.conn.Close())
		e.goroutines.Wait()
	})
	return err
}

func (e *Endpoint) callPeer(ctx context.Context, to netip.AddrPort, request []byte, useStream bool) (response []byte, err error) {
	callID := generateCallID()
	if err = cmp.Or(ctx.Err(), e.admitMessage(to, request)); err == nil {
		if !useStream {
			response, err = e.client.callPeer(ctx, to, callID, request)
		}
		if useStream || errors.Is(err, errUseStream) {
			response, err = e.callOverStream(ctx, to, streamMessage{kindRequest, callID, request})
		}
	}
	if err == nil {
		return response, nil
	}
	if e.lifetime.Err() != nil {
		err = ErrClosed
	}
	return nil, fmt.Errorf("call peer: address=%s: %w", to, err)
}

func (e *Endpoint) sendOverStream(to netip.AddrPort, message []byte) {
	size := int64(len(message))
	if !e.sendBudget.TryAcquire(size) {
		e.counters.overloads.Add(1)
		return
	}
	queued := streamMessage{kind: kindOneWay, body: bytes.Clone(message)}
	e.startGoroutine(func() {
		defer e.sendBudget.Release(size)
		_, _ = e.callOverStream(e.lifetime, to, queued) // Delivery is best effort.
	})
}

// admitMessage checks an outgoing message against the endpoint's limits.
func (e *Endpoint) admitMessage(to netip.AddrPort, message []byte) error {
	if !to.IsValid() || to.Port() == 0 || to.Addr().IsMulticast() {
		return errors.New("destination is not a unicast IP address with a nonzero port")
	}
	if len(message) > MaxRequestSize {
		return fmt.Errorf("%w: size=%d, limit=%d", ErrMessageTooLarge, len(message), MaxRequestSize)
	}
	return e.flows.addDestination(to, e.getUptime())
}

// acquireQuota takes amount from the quotas of from in limiter, or counts the rejection.
func (e *Endpoint) acquireQuota(limiter *sourceLimiter, from source, amount int32) bool {
	admitted := limiter.acquireUnits(from, amount, e.getUptime())
	if !admitted {
		e.counters.overloads.Add(1)
	}
	return admitted
}

func (e *Endpoint) invokeHandler(from source, request []byte, arrivedAt time.Time) []byte {
	return e.config.Handler(NewRequestContext(e.lifetime, from.validated, arrivedAt), from.address, request)
}

func (e *Endpoint) getUptime() time.Duration { return time.Since(e.startedAt) }

// startGoroutine runs task in a goroutine that Close awaits, and reports false if the endpoint is closed.
func (e *Endpoint) startGoroutine(task func()) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return false
	}
	e.goroutines.Go(task)
	return true
}

func (e *Endpoint) runReadLoop() {
	dispatchDatagram := e.dispatchDatagram
	for e.lifetime.Err() == nil {
		err := e.conn.ReadBatch(dispatchDatagram)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Windows reports an oversized datagram as a read error.
			time.Sleep(readErrorDelay)
		}
	}
}

func (e *Endpoint) dispatchDatagram(datagram []byte, route Route, arrivedAt time.Time) {
	from := route.Remote
	e.arrivedAt = arrivedAt
	e.counters.receivedBytes.Add(uint64(len(datagram)))
	e.counters.receivedDatagrams.Add(1)
	if len(datagram) > 0 && datagram[0]&quicHeaderBits != 0 {
		if stack, err := e.getQUICStack(); err == nil {
			stack.conn.enqueueDatagram(datagram, from)
		}
		return
	}
	switch p, ok := decodePacket(datagram); {
	case !ok:
		e.counters.malformedDatagrams.Add(1)
	case !p.kind.isFromClient():
		e.client.advanceCall(p.callID, &p)
	case e.config.Handler != nil:
		e.server.handlePacket(&p, len(datagram), from)
	}
}

// getQUICStack starts QUIC on first use; most peers never need it.
func (e *Endpoint) getQUICStack() (stack *quicStack, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	if e.quicStack == nil {
		e.quicStack, err = startQUICStack(e)
	}
	return e.quicStack, err
}
