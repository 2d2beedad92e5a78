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

// callSettings holds everything that a context says about its calls.
type callSettings struct {
	CallOptions
	class, maxClass Class
	maxResponseSize int
}

type callSettingsKey struct{}

// callContext takes one allocation, where context.WithValue takes two.
type callContext struct {
	context.Context
	callSettings
}

func (c *callContext) Value(key any) any {
	if key == (callSettingsKey{}) {
		return &c.callSettings
	}
	return c.Context.Value(key)
}

func getCallSettings(ctx context.Context) callSettings {
	if settings, ok := ctx.Value(callSettingsKey{}).(*callSettings); ok {
		return *settings
	}
	return callSettings{class: ClassLookup, maxClass: ClassRound, maxResponseSize: MaxResponseSize}
}

func deriveCallContext(ctx context.Context) *callContext {
	return &callContext{ctx, getCallSettings(ctx)}
}

// WithCallOptions returns a context that applies options to the calls made with it. They keep
// the Supervision of ctx, unless options has an OnProgress.
func WithCallOptions(ctx context.Context, options CallOptions) context.Context {
	derived := deriveCallContext(ctx)
	if options.OnProgress == nil {
		options.Supervision = derived.Supervision
	}
	derived.CallOptions = options
	return derived
}

// WithSupervision returns a context whose calls have the options of ctx, with supervision.
func WithSupervision(ctx context.Context, supervision Supervision) context.Context {
	derived := deriveCallContext(ctx)
	derived.Supervision = supervision
	return derived
}

// WithMaxClass returns a context that bounds the class of WithCallProfile, for a method that also has more urgent callers.
func WithMaxClass(ctx context.Context, maxClass Class) context.Context {
	derived := deriveCallContext(ctx)
	derived.maxClass = maxClass
	return derived
}

// WithCallProfile returns a context whose calls are sent in class, and fail with ErrMessageTooLarge instead of
// downloading a stream response of more than maxResponseSize bytes. The defaults are ClassLookup and MaxResponseSize.
func WithCallProfile(ctx context.Context, class Class, maxResponseSize int) context.Context {
	derived := deriveCallContext(ctx)
	derived.class, derived.maxResponseSize = min(class, derived.maxClass), min(maxResponseSize, MaxResponseSize)
	return derived
}

// ReportProgress lets a Network other than an Endpoint call the OnProgress of ctx.
func ReportProgress(ctx context.Context, receivedBytes, totalBytes int) {
	if onProgress := getCallSettings(ctx).OnProgress; onProgress != nil {
		onProgress(receivedBytes, totalBytes)
	}
}
