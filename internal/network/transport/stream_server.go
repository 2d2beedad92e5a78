package transport

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/quic-go/quic-go"
)

// minStreamBytesPerSecond is the rate at which a request must arrive, after silenceTimeout of slack.
const minStreamBytesPerSecond = 32 << 10

// streamServer answers requests on inbound QUIC connections. It has its own request
// limiter, because a slow stream holds a slot that datagrams must not have to wait for.
type streamServer struct {
	endpoint                                         *Endpoint
	connectionLimiter, requestLimiter, memoryLimiter sourceLimiter
}

func startStreamServer(endpoint *Endpoint, transport *quic.Transport) error {
	server := &streamServer{
		endpoint:          endpoint,
		connectionLimiter: sourceLimiter{quotas: getConnectionQuotas()},
		requestLimiter:    sourceLimiter{quotas: getRequestQuotas()},
		memoryLimiter:     sourceLimiter{quotas: getMemoryQuotas()},
	}
	transport.ConnContext = server.admitConnection
	transport.VerifySourceAddress = func(address net.Addr) bool { // A Retry costs a round trip.
		return server.connectionLimiter.isUnderLoad(source{address: ConvertAddress(address)})
	}
	certificate, err := generateCertificate()
	if err != nil {
		return err
	}
	listener, err := transport.Listen(makeTLSConfig(certificate), makeQUICConfig(maxStreamsPerConnection))
	if err == nil {
		endpoint.goroutines.Go(func() { server.acceptConnections(listener) })
	}
	return err
}

// admitConnection applies the connection quotas before the handshake. ctx ends with the connection.
func (s *streamServer) admitConnection(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	from := source{ConvertAddress(client.RemoteAddr), client.AddrVerified}
	if !s.endpoint.acquireQuota(&s.connectionLimiter, from, 1) {
		return nil, ErrOverloaded
	}
	context.AfterFunc(ctx, func() { s.connectionLimiter.releaseUnits(from, 1) })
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
		s.endpoint.goroutines.Go(func() {
			err := s.serveStream(stream, source{address: ConvertAddress(connection.RemoteAddr()), validated: true})
			stream.CancelRead(getStreamErrorCode(err))
			if err != nil {
				stream.CancelWrite(getStreamErrorCode(err))
			}
		})
	}
}

func (s *streamServer) serveStream(stream *quic.Stream, from source) error {
	if !s.endpoint.acquireQuota(&s.requestLimiter, from, 1) {
		return ErrOverloaded
	}
	defer s.requestLimiter.releaseUnits(from, 1)
	deadline := time.Now().Add(streamTimeout)
	request, reservedSize, err := s.readRequest(stream, from)
	defer s.memoryLimiter.releaseUnits(from, reservedSize)
	if err = errors.Join(err, stream.SetWriteDeadline(deadline)); err != nil {
		return err
	}
	response := s.endpoint.server.takeResponse(exchangeKey{from.address, request.callID})
	if response == nil {
		response = s.endpoint.invokeHandler(from, request.body, time.Now())
	}
	switch {
	case request.kind == kindOneWay:
		response = nil // The empty response lets the sender release the message.
	case response == nil: // No reply at all: the stream stays open until the client cancels it.
		ctx, cancel := context.WithDeadline(stream.Context(), deadline)
		defer cancel()
		<-ctx.Done()
		return ctx.Err()
	case len(response) > MaxResponseSize:
		return ErrMessageTooLarge
	}
	return writeStreamMessage(stream, streamMessage{kindResponse, request.callID, response})
}

// readRequest extends the read deadline as data arrives. The caller must release reservedSize, also after an error.
func (s *streamServer) readRequest(stream *quic.Stream, from source) (request streamMessage, reservedSize int32, err error) {
	startedAt := time.Now()
	extendDeadline := func() {
		transferTime := time.Duration(reservedSize) * time.Second / minStreamBytesPerSecond
		_ = stream.SetReadDeadline(startedAt.Add(min(silenceTimeout+transferTime, streamTimeout))) // Always returns nil.
	}
	extendDeadline()
	request, err = readStreamMessage(stream, MaxRequestSize, func(size int) bool {
		admitted := s.endpoint.acquireQuota(&s.memoryLimiter, from, int32(size))
		if admitted {
			reservedSize += int32(size)
			extendDeadline()
		}
		return admitted
	})
	return request, reservedSize, err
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
