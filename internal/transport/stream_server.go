package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sync/semaphore"
)

// Limits on the memory of the stream requests that are being received or handled.
const (
	maxRequestBytesPerConnection = 2 * MaxRequestSize
	maxRequestBytesPerEndpoint   = 8 * MaxRequestSize
)

// streamServer answers requests on inbound QUIC connections.
type streamServer struct {
	endpoint          *Endpoint
	connectionLimiter sourceLimiter
	memoryBudget      *semaphore.Weighted
}

func startStreamServer(endpoint *Endpoint, transport *quic.Transport) error {
	server := &streamServer{
		endpoint:          endpoint,
		connectionLimiter: sourceLimiter{quotas: getConnectionQuotas()},
		memoryBudget:      semaphore.NewWeighted(maxRequestBytesPerEndpoint),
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
	if !s.connectionLimiter.acquireSlot(from, s.endpoint.getUptime()) {
		s.endpoint.counters.overloads.Add(1)
		return nil, ErrOverloaded
	}
	context.AfterFunc(ctx, func() { s.connectionLimiter.releaseSlot(from) })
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

func (s *streamServer) acceptStreams(connection *quic.Conn) {
	connectionBudget := semaphore.NewWeighted(maxRequestBytesPerConnection)
	for {
		stream, err := connection.AcceptStream(s.endpoint.lifetime)
		if err != nil {
			return
		}
		s.endpoint.goroutines.Go(func() {
			memory := memoryReservation{connectionBudget: connectionBudget, endpointBudget: s.memoryBudget}
			defer memory.releaseMemory()
			err := s.serveStream(stream, ConvertAddress(connection.RemoteAddr()), &memory)
			stream.CancelRead(getStreamErrorCode(err))
			if err != nil {
				stream.CancelWrite(getStreamErrorCode(err))
			}
		})
	}
}

func (s *streamServer) serveStream(stream *quic.Stream, address netip.AddrPort, memory *memoryReservation) error {
	from := source{address: address, validated: true}
	if !s.endpoint.admitRequest(from) {
		return ErrOverloaded
	}
	defer s.endpoint.requestLimiter.releaseSlot(from)
	deadline := time.Now().Add(streamTimeout)
	if err := stream.SetDeadline(deadline); err != nil {
		return err
	}
	request, err := readStreamMessage(stream, MaxRequestSize, memory.reserveMemory)
	if err != nil {
		return err
	}
	response := s.endpoint.server.takeResponse(exchangeKey{address, request.callID})
	if response == nil {
		response = s.endpoint.config.Handler(s.endpoint.lifetime, address, request.body)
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

// memoryReservation is one request's share of its connection's and its endpoint's memory budgets.
type memoryReservation struct {
	connectionBudget, endpointBudget *semaphore.Weighted
	size                             int64
}

func (r *memoryReservation) reserveMemory(size int) bool {
	if !r.connectionBudget.TryAcquire(int64(size)) {
		return false
	}
	if !r.endpointBudget.TryAcquire(int64(size)) {
		r.connectionBudget.Release(int64(size))
		return false
	}
	r.size += int64(size)
	return true
}

func (r *memoryReservation) releaseMemory() {
	r.connectionBudget.Release(r.size)
	r.endpointBudget.Release(r.size)
}
