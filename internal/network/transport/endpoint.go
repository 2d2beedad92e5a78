package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/network/limit"
)

const (
	// readErrorDelay keeps a persistent socket error from occupying a core.
	readErrorDelay = time.Millisecond
)

// Endpoint is a Network and a server on one UDP socket. After Close, calls fail with ErrClosed.
type Endpoint struct {
	config    Config
	conn      BatchConn
	startedAt time.Time
	key       endpointKey
	// lastCallTime is the start time in the latest call ID, in microseconds.
	lastCallTime atomic.Int64

	counters    counters
	scheduler   *scheduler
	admission   *admission
	peers       *PeerTable
	flows       *flowTable
	client      *datagramClient
	server      *datagramServer // Nil without a handler.
	connections *connectionCache
	// sendMemory bounds the one-way messages that are waiting for QUIC.
	sendMemory *limit.Semaphore[netip.AddrPort]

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
	config.applyDefaults()
	e := &Endpoint{
		config:     config,
		conn:       NewBatchConn(config.Conn),
		startedAt:  time.Now(),
		key:        generateEndpointKey(),
		peers:      NewPeerTable(),
		flows:      newFlowTable(config.MaxFlowCount),
		sendMemory: limit.NewSemaphore[netip.AddrPort](maxRequestMemory),
	}
	e.scheduler = newScheduler(e.conn, config.BudgetBitsPerSecond, &e.counters)
	e.admission = newAdmission(e.scheduler, &e.counters)
	e.client = &datagramClient{endpoint: e, calls: map[uint64]*pendingCall{}}
	e.connections = newConnectionCache(e)
	if config.Handler != nil {
		e.server = newDatagramServer(e)
	}
	e.lifetime, e.cancel = context.WithCancel(context.Background())
	if config.HasReplyWriter {
		e.scheduler.replyWriter = newReplyWriter(e.lifetime, e.conn)
		e.goroutines.Go(e.scheduler.replyWriter.writeReplies)
	}
	e.goroutines.Go(e.runReadLoop)
	return e, nil
}

// Address returns the local address of the socket.
func (e *Endpoint) Address() netip.AddrPort { return ConvertAddress(e.conn.LocalAddr()) }

// Peers returns the table of the servers that the endpoint has called.
func (e *Endpoint) Peers() *PeerTable { return e.peers }

// GetEgress returns the current capacity to send. A peer that is short of CPU time never appears idle.
func (e *Endpoint) GetEgress() Egress {
	const overloadedUtilization = 0.5
	egress := e.scheduler.getEgress()
	if e.admission.waits.isOverloaded(time.Now()) {
		egress.Utilization = max(egress.Utilization, overloadedUtilization)
	}
	return egress
}

// CheckReceiveBuffer returns an error with the remedy if the system granted a smaller socket buffer than requested.
func (e *Endpoint) CheckReceiveBuffer() error {
	if size := getReceiveBufferSize(e.conn); size != 0 && size < socketBufferSize {
		return fmt.Errorf("the UDP receive buffer holds %d bytes, so bursts may be lost; run sysctl -w net.core.rmem_max=%d and restart", size, socketBufferSize)
	}
	return nil
}

// Call implements Network. It fails with ErrTimeout after 5 s without any reply.
func (e *Endpoint) Call(ctx context.Context, to netip.AddrPort, request []byte) (response []byte, err error) {
	if len(request) > MaxDatagramMessageSize {
		return e.CallStream(ctx, to, request)
	}
	e.CallEach(ctx, []netip.AddrPort{to}, request, func(_ int, result []byte, callErr error) { response, err = result, callErr })
	return response, err
}

// CallStream implements Network.
func (e *Endpoint) CallStream(ctx context.Context, to netip.AddrPort, request []byte) (response []byte, err error) {
	e.releaseReader()
	to = unmapAddress(to)
	if err = cmp.Or(ctx.Err(), e.checkMessage(to, request)); err == nil {
		response, err = e.callOverStream(ctx, to, streamMessage{kind: kindRequest, body: request})
	}
	return response, e.describeFailure(to, err)
}

// Send implements Network. A message that fits datagrams is sent once, with parity if it has several fragments.
func (e *Endpoint) Send(to netip.AddrPort, message []byte, class Class) {
	to = unmapAddress(to)
	if e.checkMessage(to, message) != nil {
		return
	}
	if len(message) > MaxDatagramMessageSize {
		e.sendOverStream(to, message, class)
		return
	}
	header := envelope{
		kind: kindOneWay, callID: e.generateCallID(to, kindOneWay),
		token: e.peers.getPath(to).token, timestamp: uint32(e.getUptime().Microseconds()),
	}
	content := transmission{envelope: header, message: message, fragments: computeLayout(len(message)).selectBurst(0, 0)}
	_ = e.scheduler.sendEntry(&outgoing{transmission: content, to: Route{Remote: to}, class: class}) // Delivery is best effort.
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
		e.scheduler.Close()
		err = errors.Join(err, e.conn.Close())
		e.goroutines.Wait()
	})
	return err
}

// CallEach implements Broadcaster. It fetches any responses that need QUIC last.
func (e *Endpoint) CallEach(ctx context.Context, recipients []netip.AddrPort, request []byte, handleResult ResultHandler) {
	e.releaseReader()
	var redirected []*pendingCall
	e.client.runCalls(ctx, recipients, request, func(finished *pendingCall) {
		if response, err := finished.getResult(); errors.Is(err, errUseStream) {
			redirected = append(redirected, finished)
		} else {
			handleResult(finished.index, response, e.describeFailure(finished.to, err))
		}
	})
	for _, finished := range redirected {
		response, err := e.callOverStream(ctx, finished.to, streamMessage{kindRequest, finished.id, request})
		handleResult(finished.index, response, e.describeFailure(finished.to, err))
	}
}

// describeFailure returns nil for a nil cause.
func (e *Endpoint) describeFailure(to netip.AddrPort, cause error) error {
	if cause == nil {
		return nil
	}
	if e.lifetime.Err() != nil {
		cause = ErrClosed
	}
	return fmt.Errorf("call peer: address=%s: %w", to, cause)
}

func (e *Endpoint) sendOverStream(to netip.AddrPort, message []byte, class Class) {
	if !e.sendMemory.TryAcquire(to, len(message)) {
		e.counters.overloads.Add(1)
		return
	}
	e.startGoroutine(func() {
		defer e.sendMemory.Release(to, len(message))
		_, _ = e.callOverStream(WithCallProfile(e.lifetime, class, 0), to, streamMessage{kind: kindOneWay, body: message}) // Delivery is best effort.
	})
}

// checkMessage checks an outgoing message against the endpoint's limits.
func (e *Endpoint) checkMessage(to netip.AddrPort, message []byte) error {
	if !to.IsValid() || to.Port() == 0 || to.Addr().IsMulticast() {
		return errors.New("destination is not a unicast IP address with a nonzero port")
	}
	if e.config.IsDialable != nil && !e.config.IsDialable(to) {
		return ErrNotDialable
	}
	if len(message) > MaxRequestSize {
		return fmt.Errorf("%w: size=%d, limit=%d", ErrMessageTooLarge, len(message), MaxRequestSize)
	}
	return e.flows.addDestination(to, e.getUptime())
}

// generateCallID gives each call another start time.
func (e *Endpoint) generateCallID(to netip.AddrPort, kind packetKind) uint64 {
	for {
		previous := e.lastCallTime.Load()
		if startedAt := max(e.getUptime().Microseconds(), previous+1); e.lastCallTime.CompareAndSwap(previous, startedAt) {
			return e.key.computeCallID(uint32(startedAt), to, kind)
		}
	}
}

func (e *Endpoint) makeRequestContext(from source, class Class, isOneWay bool, arrivedAt time.Time) requestContext {
	return requestContext{Context: e.lifetime, admission: e.admission, source: from, class: class, isOneWay: isOneWay, arrivedAt: arrivedAt}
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

// runReadLoop reads the socket until it closes, or until another goroutine has replaced this one during a handler.
func (e *Endpoint) runReadLoop() {
	dispatchDatagram := e.dispatchDatagram
	for e.lifetime.Err() == nil {
		err := e.conn.ReadBatch(dispatchDatagram)
		if e.server != nil && !e.server.dispatcher.serveInline() || errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Windows reports an oversized datagram as a read error.
			time.Sleep(readErrorDelay)
		}
	}
}

func (e *Endpoint) dispatchDatagram(datagram []byte, from Route, arrivedAt time.Time) {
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
	case p.kind == kindProbe:
		e.answerProbe(&p, from, arrivedAt)
	case p.kind == kindEcho:
		e.scheduler.handleEcho(&p, arrivedAt)
	case !p.kind.isFromClient():
		e.client.handleReply(&p, from.Remote, arrivedAt)
	case e.server != nil:
		e.server.handlePacket(&p, len(datagram), from, arrivedAt)
	}
}

// answerProbe keeps an endpoint without a handler invisible to all but its servers.
func (e *Endpoint) answerProbe(probe *packet, from Route, arrivedAt time.Time) {
	if e.server != nil || e.peers.hasRepliedWithin(from.Remote, tokenPeriod) {
		header := envelope{callID: probe.callID, timestamp: uint32(time.Since(arrivedAt).Microseconds())}
		// In a lower class the echo would wait for the pacer. Its receiver takes that for a CPU stall, and discounts its own queue.
		e.admission.sendNotice(makeControlTransmission(header, kindEcho, nil), ClassRound, from, false)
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
