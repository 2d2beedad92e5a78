package rpc

import (
	"errors"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/network/transport"
)

// Errors that a server can report, besides codec.ErrMalformed. The server is untrusted, so each
// describes that server only, and another one may answer.
var (
	// ErrRejected reports a request that the server considers invalid.
	ErrRejected = errors.New("request rejected")
	// ErrUnavailable reports that the server does not have the data or the role yet. A retry may succeed.
	ErrUnavailable = errors.New("unavailable")
	// ErrOverloaded reports that the server exceeded a rate or queue limit. A later retry may succeed.
	ErrOverloaded = fmt.Errorf("server %w", transport.ErrOverloaded)
	// ErrWrongNetwork reports a server with another genesis.
	ErrWrongNetwork = errors.New("peer belongs to another network")
)

const (
	statusOK           = 0
	maxErrorTextLength = 256
)

// statusErrors holds the error for each status from 1. The first is the default.
var statusErrors = [...]error{ErrRejected, codec.ErrMalformed, ErrUnavailable, ErrOverloaded, ErrWrongNetwork}

// EncodeError returns the response frame for err.
func EncodeError(err error) []byte {
	index := slices.IndexFunc(statusErrors[:], func(sentinel error) bool { return errors.Is(err, sentinel) })
	if IsOverload(err) { // transport.LowerClass fails with the transport's own error.
		index = slices.Index(statusErrors[:], ErrOverloaded)
	}
	text := err.Error()
	return append([]byte{byte(max(index, 0) + 1)}, text[:min(len(text), maxErrorTextLength)]...)
}

func decodeError(frame []byte) error {
	if len(frame) == 0 || int(frame[0]) > len(statusErrors) || len(frame) > 1+maxErrorTextLength {
		return fmt.Errorf("%w: response of %d bytes has no valid status", codec.ErrMalformed, len(frame))
	}
	return fmt.Errorf("%w: server replied %q", statusErrors[frame[0]-1], frame[1:])
}

// IsOverload reports whether err is an explicit overload reply.
func IsOverload(err error) bool {
	return errors.Is(err, transport.ErrOverloaded)
}
