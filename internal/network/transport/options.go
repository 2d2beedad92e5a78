package transport

import (
	"context"
	"time"
)

// CallOptions are performance hints for Call. They never change its result.
type CallOptions struct {
	// SmallResponse saves up to 1.2 kB of padding on the first request to a peer. It is
	// off by default because a first response above three times the request's size then
	// takes a second round trip. Set it when the response is known to be smaller.
	// See journal/transport.md.
	SmallResponse bool
	// DuplicateRequest sends a single-datagram request twice, so that one lost datagram
	// costs no timeout. It is off by default because it doubles the request's bytes.
	// Set it on latency-critical calls that are not raced. See journal/transport.md.
	DuplicateRequest bool
	// IsRedundant delays the first retransmission to redundantCallTimeout. It is off by default because
	// a lost request then costs that long. Set it when other servers are asked the same, so that
	// retransmissions do not multiply an overload. See journal/overload.md.
	IsRedundant bool
	// MinTimeout is the least time before a retransmission or a poll, until part of the response has arrived.
	// Set it if the handler waits and the caller repeats failed calls itself.
	MinTimeout time.Duration
	Supervision
}

// Supervision connects a call to a caller that can ask other servers instead. Its functions can be nil, and must not block.
type Supervision struct {
	// OnProgress is called as parts of the response arrive.
	OnProgress func(receivedBytes, totalBytes int)
	// While IsReplaceable returns true, a request that has had no reply is not retransmitted.
	IsReplaceable func() bool
	// IsHedge is set if another call for the same response is in flight.
	IsHedge bool
}

type callOptionsKey struct{}

// WithCallOptions returns a context that applies options to the calls made with it. They keep
// the Supervision of ctx, unless options has an OnProgress.
func WithCallOptions(ctx context.Context, options CallOptions) context.Context {
	if options.OnProgress == nil {
		options.Supervision = getCallOptions(ctx).Supervision
	}
	return context.WithValue(ctx, callOptionsKey{}, options)
}

// WithSupervision returns a context whose calls have the options of ctx, with supervision.
func WithSupervision(ctx context.Context, supervision Supervision) context.Context {
	options := getCallOptions(ctx)
	options.Supervision = supervision
	return context.WithValue(ctx, callOptionsKey{}, options)
}

// ReportProgress lets a Network other than an Endpoint call the OnProgress of ctx.
func ReportProgress(ctx context.Context, receivedBytes, totalBytes int) {
	if onProgress := getCallOptions(ctx).OnProgress; onProgress != nil {
		onProgress(receivedBytes, totalBytes)
	}
}

func getCallOptions(ctx context.Context) CallOptions {
	options, _ := ctx.Value(callOptionsKey{}).(CallOptions)
	return options
}

// callProfile holds what the method of a call determines.
type callProfile struct {
	class           Class
	maxResponseSize int
}

type (
	callProfileKey struct{}
	maxClassKey    struct{}
)

// WithMaxClass returns a context that bounds the class of WithCallProfile, for a method that also has more urgent callers.
func WithMaxClass(ctx context.Context, maxClass Class) context.Context {
	return context.WithValue(ctx, maxClassKey{}, maxClass)
}

// WithCallProfile returns a context whose calls are sent in class, and fail with ErrMessageTooLarge instead of
// downloading a stream response of more than maxResponseSize bytes. The defaults are ClassLookup and MaxResponseSize.
func WithCallProfile(ctx context.Context, class Class, maxResponseSize int) context.Context {
	if maxClass, isLimited := ctx.Value(maxClassKey{}).(Class); isLimited {
		class = min(class, maxClass)
	}
	return context.WithValue(ctx, callProfileKey{}, callProfile{class, min(maxResponseSize, MaxResponseSize)})
}

func getCallProfile(ctx context.Context) callProfile {
	if profile, ok := ctx.Value(callProfileKey{}).(callProfile); ok {
		return profile
	}
	return callProfile{ClassLookup, MaxResponseSize}
}
