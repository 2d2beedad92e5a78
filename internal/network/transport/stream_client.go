package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/quic-go/quic-go"
)

// minLivenessTimeout is the least time that a cached connection gets to acknowledge a request.
const minLivenessTimeout = 2 * time.Second

// callOverStream sends request on a QUIC stream and returns the body of the response.
func (e *Endpoint) callOverStream(ctx context.Context, to netip.AddrPort, request streamMessage) ([]byte, error) {
	stack, err := e.getQUICStack()
	if err != nil {
		return nil, err
	}
	stack.conn.setClass(to, getCallProfile(ctx).class)
	streamContext, cancel := context.WithTimeout(ctx, streamTimeout)
	defer cancel()
	response, wasStale, err := e.attemptStreamCall(streamContext, to, request)
	if wasStale && streamContext.Err() == nil {
		response, _, err = e.attemptStreamCall(streamContext, to, request)
	}
	switch {
	case err == nil:
		return response, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case streamContext.Err() != nil:
		return nil, ErrTimeout
	default:
		return nil, translateQUICError(err)
	}
}

// attemptStreamCall sets wasStale if the call failed because a cached connection had ended.
func (e *Endpoint) attemptStreamCall(ctx context.Context, to netip.AddrPort, request streamMessage) (response []byte, wasStale bool, err error) {
	cached, err := e.connections.acquireConnection(to)
	if err != nil {
		return nil, false, err
	}
	defer e.connections.releaseConnection(cached)
	isReused := cached.isDialFinished()
	connection, err := cached.waitForDial(ctx)
	if err != nil {
		return nil, false, err
	}
	// The timer outlasts a failed call, so that callers with short deadlines also detect a dead connection.
	livenessTimer := startLivenessTimer(connection)
	response, err = exchangeOnStream(ctx, connection, request)
	if err == nil {
		livenessTimer.Stop()
	} else if errors.Is(err, net.ErrClosed) { // Every connection error of quic-go matches it.
		e.connections.removeConnection(cached)
		wasStale = isReused
	}
	return response, wasStale, err
}

// startLivenessTimer closes connection unless a packet arrives soon. After a partition, a new
// handshake recovers sooner than the exponential backoff of the old connection.
func startLivenessTimer(connection *quic.Conn) *time.Timer {
	before := connection.ConnectionStats()
	return time.AfterFunc(max(minLivenessTimeout, 8*before.SmoothedRTT), func() {
		if connection.ConnectionStats().PacketsReceived == before.PacketsReceived {
			closeConnection(connection)
		}
	})
}

func exchangeOnStream(ctx context.Context, connection *quic.Conn, request streamMessage) ([]byte, error) {
	stream, err := connection.OpenStreamSync(ctx)
	if err != nil {
		return nil, err
	}
	cancelStream := func() {
		stream.CancelWrite(codeCanceled)
		stream.CancelRead(codeCanceled)
	}
	defer context.AfterFunc(ctx, cancelStream)()
	// If the write fails, the server has reset the stream or the connection has ended. The read reports why.
	_ = writeStreamMessage(stream, request)
	response, err := readStreamResponse(ctx, stream)
	if err != nil {
		cancelStream()
		return nil, err
	}
	stream.CancelRead(codeCanceled) // Releases the stream even if its end has not been read.
	return response, nil
}

func readStreamResponse(ctx context.Context, stream io.Reader) ([]byte, error) {
	response, bodySize, err := readStreamPrefix(stream)
	if err != nil {
		return nil, err
	}
	if onProgress := getCallOptions(ctx).OnProgress; onProgress != nil {
		stream = io.TeeReader(stream, &progressWriter{onProgress, len(response.body), bodySize})
	}
	return readStreamBody(stream, response.body, bodySize, getCallProfile(ctx).maxResponseSize, func(int) bool { return true })
}

// progressWriter reports the number of bytes written to it.
type progressWriter struct {
	onProgress                func(receivedBytes, totalBytes int)
	receivedBytes, totalBytes int
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.receivedBytes += len(data)
	w.onProgress(w.receivedBytes, w.totalBytes)
	return len(data), nil
}

func translateQUICError(err error) error {
	streamError, isStreamError := errors.AsType[*quic.StreamError](err)
	transportError, isTransportError := errors.AsType[*quic.TransportError](err)
	networkError, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case isStreamError && streamError.ErrorCode == codeOverloaded,
		isTransportError && transportError.ErrorCode == quic.ConnectionRefused:
		return ErrOverloaded
	case isStreamError && streamError.ErrorCode == codeTooLarge:
		return fmt.Errorf("%w: the request or the response exceeds the server's limit", ErrMessageTooLarge)
	case isNetworkError && networkError.Timeout():
		return fmt.Errorf("%w: %w", ErrTimeout, err)
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("%w: stream is truncated", ErrMalformedResponse)
	default:
		return err
	}
}
