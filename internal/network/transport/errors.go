package transport

import "errors"

var (
	// ErrOverloaded reports that a local or remote limit rejected the call. Retry later or elsewhere.
	ErrOverloaded = errors.New("overloaded")
	// ErrTimeout reports that the peer did not answer in time. The call may be retried.
	ErrTimeout = errors.New("peer did not respond")
	// ErrMalformedResponse reports a response that violates the transport protocol. Retry elsewhere.
	ErrMalformedResponse = errors.New("malformed response")
	// ErrMessageTooLarge reports a message above MaxRequestSize or MaxResponseSize. Do not retry.
	ErrMessageTooLarge = errors.New("message is too large")
	// ErrClosed reports that the endpoint is closed. Do not retry.
	ErrClosed = errors.New("endpoint is closed")
)
