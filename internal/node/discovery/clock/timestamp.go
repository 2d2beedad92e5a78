package clock

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"net/http/httptrace"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// callTimeout is the round trip beyond which a timestamp is too imprecise to be of use.
	callTimeout = 2 * maxCoarseError
	// maxOffset keeps the arithmetic on a false timestamp from overflowing.
	maxOffset = 100 * 365 * 24 * time.Hour
)

// Serve answers timestamp requests on mux with the result of now, signed by key.
func Serve(mux *rpc.Mux, network record.NetworkID, key ed25519.PrivateKey, now func() time.Time) {
	rpc.GetTimestamp.Handle(mux, func(_ context.Context, _ netip.AddrPort, request *message.TimestampRequest) (*message.TimestampResponse, error) {
		return SignTimestamp(request, network, key, now()), nil
	})
}

// SignTimestamp returns the response to request at now.
func SignTimestamp(request *message.TimestampRequest, network record.NetworkID, key ed25519.PrivateKey, now time.Time) *message.TimestampResponse {
	return &message.TimestampResponse{Timestamp: now.UnixMilli(), Signature: record.SignMessage(key, request.ComputeDigest(network, now.UnixMilli()))}
}

// TimestampCall performs rpc.GetTimestamp as part of another method. The clock verifies and times the response.
type TimestampCall func(ctx context.Context, address netip.AddrPort, request *message.TimestampRequest) (*message.TimestampResponse, error)

// ServeBounded answers the requests for a member's time with the result of readTime, which is Clock.ReadBoundedTime.
func ServeBounded(mux *rpc.Mux, network record.NetworkID, key ed25519.PrivateKey, readTime func() (time.Time, time.Duration)) {
	rpc.GetBoundedTimestamp.Handle(mux, func(_ context.Context, _ netip.AddrPort, request *message.TimestampRequest) (*message.BoundedTimestampResponse, error) {
		now, errorBound := readTime()
		response := &message.BoundedTimestampResponse{Timestamp: now.UnixMilli(), ErrorBound: uint16(errorBound.Milliseconds())}
		response.Signature = record.SignMessage(key, response.ComputeDigest(network, request))
		return response, nil
	})
}

// reading is what one verified timestamp proves if its signer is honest.
type reading struct {
	signer record.PublicKey
	sentAt instant
	bounds interval
	// errorBound is the signer's message.BoundedTimestampResponse.ErrorBound.
	errorBound time.Duration
}

// newReading takes a timestamp that has just arrived, in reply to a request that left at sentAt.
func newReading(signer record.PublicKey, sentAt instant, timestamp int64) reading {
	offset := min(max(time.UnixMilli(timestamp).Sub(sentAt.wall), -maxOffset), maxOffset)
	const resolution = time.Millisecond
	return reading{signer: signer, sentAt: sentAt, bounds: interval{offset - time.Since(sentAt.monotonic), offset + resolution}}
}

// query collects the timestamps of one measurement.
type query struct {
	clock  *Clock
	ctx    context.Context
	cancel context.CancelFunc
	// isBounded selects rpc.GetBoundedTimestamp, which only members serve.
	isBounded bool
	// preferredCall, unless it is nil, replaces rpc.GetTimestamp for each signer that does not refuse it.
	preferredCall TimestampCall
	calls         sync.WaitGroup
	// readings receives one value per call: nil if the call failed.
	readings chan *reading
}

func (c *Clock) newQuery(ctx context.Context, maxCallCount int, options transport.CallOptions) *query {
	options.SmallResponse = true
	q := &query{clock: c, readings: make(chan *reading, maxCallCount)}
	q.ctx, q.cancel = context.WithCancel(transport.WithCallOptions(ctx, options))
	return q
}

// close ends the calls in flight and waits for them.
func (q *query) close() {
	q.cancel()
	q.calls.Wait()
}

func (q *query) startCall(address netip.AddrPort, signer record.PublicKey) {
	q.calls.Go(func() { q.readings <- q.fetchReading(address, signer) })
}

func (q *query) fetchReading(address netip.AddrPort, signer record.PublicKey) *reading {
	config := &q.clock.config
	if config.MemberKey != nil && signer == *config.MemberKey {
		sentAt := q.clock.readInstant()
		now, errorBound := q.clock.ReadBoundedTime()
		result := newReading(signer, sentAt, now.UnixMilli())
		result.errorBound = errorBound
		return &result
	}
	result, err := q.exchangeTimestamp(address, signer, q.preferredCall)
	// An authority or a relay of an earlier release refuses a method that it does not know.
	if q.preferredCall != nil && (errors.Is(err, rpc.ErrUnavailable) || errors.Is(err, rpc.ErrRejected)) {
		result, _ = q.exchangeTimestamp(address, signer, nil)
	}
	return result
}

// exchangeTimestamp performs one round trip. call is as in requestTimestamp.
func (q *query) exchangeTimestamp(address netip.AddrPort, signer record.PublicKey, call TimestampCall) (*reading, error) {
	ctx, getSentAt, cancel := q.startRoundTrip()
	defer cancel()
	response, digest, err := q.requestTimestamp(ctx, address, call)
	if err != nil {
		return nil, err
	}
	result := newReading(signer, getSentAt(), response.Timestamp)
	result.errorBound = time.Duration(response.ErrorBound) * time.Millisecond
	if !signer.VerifySignature(digest, response.Signature) {
		return nil, record.ErrInvalidSignature
	}
	return &result, nil
}

// startRoundTrip returns the context of one call, which ends callTimeout after the result of getSentAt. Through an HTTP
// relay, that excludes the TCP and TLS handshakes of the first connection, before which the nonce is not sent.
func (q *query) startRoundTrip() (_ context.Context, getSentAt func() instant, cancel func()) {
	ctx, cancelCall := context.WithCancel(q.ctx)
	startedAt, timer := q.clock.readInstant(), time.AfterFunc(callTimeout, cancelCall)
	var connectedAt atomic.Pointer[instant]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { timer.Stop() },
		GotConn: func(httptrace.GotConnInfo) {
			connectedAt.CompareAndSwap(nil, new(q.clock.readInstant()))
			timer.Reset(callTimeout - time.Since(connectedAt.Load().monotonic))
		},
	})
	return ctx, func() instant { return *cmp.Or(connectedAt.Load(), &startedAt) }, func() { timer.Stop(); cancelCall() }
}

// requestTimestamp returns an unverified response and the digest that it must sign. A nil call selects the clock's own method.
func (q *query) requestTimestamp(ctx context.Context, address netip.AddrPort, call TimestampCall) (_ *message.BoundedTimestampResponse, digest []byte, _ error) {
	config := &q.clock.config
	// Each call has its own nonce. A relay could answer a later call with a timestamp that it fetched for an earlier one.
	var request message.TimestampRequest
	_, _ = rand.Read(request.Nonce[:]) // never fails
	if q.isBounded {
		response, err := rpc.GetBoundedTimestamp.Call(ctx, config.Client, address, &request)
		if err != nil {
			return nil, nil, err
		}
		return response, response.ComputeDigest(config.Network, &request), nil
	}
	if call == nil {
		call = func(ctx context.Context, address netip.AddrPort, request *message.TimestampRequest) (*message.TimestampResponse, error) {
			return rpc.GetTimestamp.Call(ctx, config.Client, address, request)
		}
	}
	response, err := call(ctx, address, &request)
	if err != nil {
		return nil, nil, err
	}
	return &message.BoundedTimestampResponse{Timestamp: response.Timestamp, Signature: response.Signature}, request.ComputeDigest(config.Network, response.Timestamp), nil
}
