package transport

import (
	"errors"
	"fmt"
	"time"
)

var (
	// ErrOverloaded reports that a local or remote limit rejected the call. Retry later or elsewhere.
	ErrOverloaded = errors.New("overloaded")
	// ErrTimeout reports that the peer did not answer in time. The call may be retried.
	ErrTimeout = errors.New("peer did not respond")
	// ErrMalformedResponse reports a response that violates the transport protocol. Retry elsewhere.
	ErrMalformedResponse = errors.New("malformed response")
	// ErrMessageTooLarge reports a message above MaxRequestSize or MaxResponseSize. Do not retry.
	ErrMessageTooLarge = errors.New("message is too large")
	// ErrNotDialable reports a destination that Config.IsDialable refuses. Do not retry.
	ErrNotDialable = errors.New("the network does not allow this destination")
	// ErrClosed reports that the endpoint is closed. Do not retry.
	ErrClosed = errors.New("endpoint is closed")
)

// MaxRetryAfter bounds the delay that a server can request.
const MaxRetryAfter = 2 * time.Second

// OverloadError is ErrOverloaded with the server's estimate of when it has capacity again.
type OverloadError struct{ RetryAfter time.Duration }

func (e *OverloadError) Error() string {
	return fmt.Sprintf("%v: retryAfter=%s", ErrOverloaded, e.RetryAfter)
}

// Unwrap returns ErrOverloaded.
func (*OverloadError) Unwrap() error { return ErrOverloaded }

// GetRetryAfter returns the delay of the OverloadError in err, or zero if there is none.
func GetRetryAfter(err error) time.Duration {
	if overload, ok := errors.AsType[*OverloadError](err); ok {
		return min(overload.RetryAfter, MaxRetryAfter)
	}
	return 0
}
