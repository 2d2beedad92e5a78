package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"

	"example.com/cohortnet/internal/network/limit"
)

const (
	// minStreamBytesPerSecond is the rate at which a request must arrive, after silenceTimeout of slack.
	minStreamBytesPerSecond = 16 << 10
	maxInboundConnections   = 1024
	// Beyond maxUnvalidatedConnections, a handshake starts with a Retry, which costs a round trip.
	maxUnvalidatedConnections = 128
	handshakeCost             = 2 * time.Millisecond
)

// streamServer answers requests on inbound QUIC connections. It has its own memory
// bound, because a slow stream holds memory that datagrams must not have to wait for.
type streamServer struct {
	endpoint    *Endpoint
	conn        *quicPacketConn
	connections *limit.Semaphore[source]
	memory      *limit.Semaphore[source]
}

func startStreamServer(endpoint *Endpoint, stack *quicStack) error {
	server := &streamServer{
		endpoint:    endpoint,
		conn:        stack.conn,
		connections: limit.NewSemaphore[source](maxInboundConnections),
		memory:      limit.NewSemaphore[source](maxRequestMemory),
	}
	stack.transport.ConnContext = server.admitConnection
	stack.transport.VerifySourceAddress = func(net.Addr) bool {
		return server.connections.GetHeldAmount(source{}) >= maxUnvalidatedConnections || server.admitHandshake(source{}) != nil
	}
	certificate, err := generateCertificate()
	if err != nil {
		return err
	}
	listener, err := stack.transport.Listen(makeTLSConfig(certificate), makeQUICConfig(maxStreamsPerConnection))
	if err == nil {
		endpoint.goroutines.Go(func() { server.acceptConnections(listener) })
	}
	return err
}

// admitHandshake bills only CPU time. It assumes ClassTransfer, because only the streams reveal the class.
func (s *streamServer) admitHandshake(from source) error {
	request := s.endpoint.makeRequestContext(from, ClassTransfer, true, time.Now())
	return s.endpoint.admission.admitRequest(&request, handshakeCost)
}

// admitConnection runs before the handshake. ctx ends with the connection.
func (s *streamServer) admitConnection(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	from := getSource(ConvertAddress(client.RemoteAddr), client.AddrVerified)
	if from.isValidated {
		if err := s.admitHandshake(from); err != nil {
			return nil, err
		}
	}
	if !s.connections.TryAcquire(from, 1) {
		return nil, s.endpoint.admission.refuseRequest(0)
	}
	context.AfterFunc(ctx, func() { s.connections.Release(from, 1) })
	return ctx, nil
}

func (s *streamServer) acceptConnections(listener *quic.Listener) {
	for {
		connection, err := listener.Accept(s.endpoint.lifetime)
		if err != nil {
			return
		}
		s.endpoint.goroutines.Go(func() { s.acceptStreams(connection) })
	}
}

// acceptStreams closes connection once its last stream has timed out, even if the client keeps it alive.
func (s *streamServer) acceptStreams(connection *quic.Conn) {
	unusedTimer := time.AfterFunc(streamTimeout+silenceTimeout, func() { closeConnection(connection) })
	defer unusedTimer.Stop()
	for {
		stream, err := connection.AcceptStream(s.endpoint.lifetime)
		if err != nil {
			return
		}
		unusedTimer.Reset(streamTimeout + silenceTimeout)
		address := ConvertAddress(connection.RemoteAddr())
		inbound := &inboundStream{Stream: stream, server: s, address: address, source: getSource(address, true), startedAt: time.Now()}
		if inbound.reserveMemory(handlerMemory) {
			s.endpoint.goroutines.Go(func() { inbound.finishStream(inbound.serveRequest()) })
		} else {
			inbound.finishStream(ErrOverloaded)
		}
	}
}

// inboundStream carries one request and its response.
type inboundStream struct {
	*quic.Stream
	server       *streamServer
	address      netip.AddrPort
	source       source
	startedAt    time.Time
	reservedSize int
}

// reserveMemory also extends the read deadline by the time that size bytes may take.
func (s *inboundStream) reserveMemory(size int) bool {
	if !s.server.memory.TryAcquire(s.source, size) {
		s.server.endpoint.counters.overloads.Add(1)
		return false
	}
	s.reservedSize += size
	transferTime := computeTransferTime(float64(s.reservedSize-handlerMemory), minStreamBytesPerSecond)
	_ = s.SetReadDeadline(s.startedAt.Add(min(silenceTimeout+transferTime, streamTimeout))) // Always returns nil.
	return true
}

func (s *inboundStream) finishStream(err error) {
	s.server.memory.Release(s.source, s.reservedSize)
	s.CancelRead(getStreamErrorCode(err))
	if err != nil {
		s.CancelWrite(getStreamErrorCode(err))
	}
}

func (s *inboundStream) serveRequest() error {
	endpoint, deadline := s.server.endpoint, s.startedAt.Add(streamTimeout)
	request, bodySize, err := readStreamPrefix(s)
	if err = errors.Join(err, s.SetWriteDeadline(deadline)); err != nil {
		return err
	}
	response, class := endpoint.server.takeResponse(s.address, request.callID)
	if response == nil {
		if response, class, err = s.computeResponse(request, bodySize); err != nil {
			return err
		}
	}
	s.CancelRead(codeCanceled)
	switch {
	case request.kind == kindOneWay:
		response = nil // The empty response lets the sender release the message.
	case response == nil: // No reply at all: the stream stays open until the client cancels it.
		ctx, cancel := context.WithDeadline(s.Context(), deadline)
		defer cancel()
		<-ctx.Done()
		return ctx.Err()
	case len(response) > MaxResponseSize:
		return ErrMessageTooLarge
	}
	s.server.conn.setClass(s.address, class)
	endpoint.admission.chargeEgress(s.source, class, len(response), false)
	return writeStreamMessage(s, streamMessage{kindResponse, request.callID, response})
}

// computeResponse admits a request by its prefix, reads the rest and runs the handler.
func (s *inboundStream) computeResponse(request streamMessage, bodySize int) ([]byte, Class, error) {
	endpoint := s.server.endpoint
	profile := endpoint.config.GetProfile(request.body)
	ctx := endpoint.makeRequestContext(s.source, profile.Class, request.kind == kindOneWay, time.Now())
	if err := endpoint.admission.admitRequest(&ctx, profile.Cost); err != nil {
		return nil, 0, err
	}
	body, err := readStreamBody(s, request.body, bodySize, min(profile.MaxSize, MaxRequestSize), s.reserveMemory)
	if err != nil {
		return nil, 0, err
	}
	ctx.arrivedAt = time.Now()
	response := endpoint.config.Handler(&ctx, s.address, body)
	class := selectResponseClass(ctx.class, response)
	if ctx.class >= ClassControl && !ctx.isOneWay {
		class, err = endpoint.admission.admitResponse(s.source, class)
	}
	return response, class, err
}

func getStreamErrorCode(err error) quic.StreamErrorCode {
	switch {
	case errors.Is(err, ErrOverloaded):
		return codeOverloaded
	case errors.Is(err, ErrMessageTooLarge):
		return codeTooLarge
	default:
		return codeCanceled
	}
}
