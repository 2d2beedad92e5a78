package api

import (
	"errors"
	"fmt"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/node/write/provider"
)

// Status is the outcome of an operation.
type Status string

// Successful outcomes.
const (
	StatusComplete Status = "complete"
	StatusPartial  Status = "partial"
	StatusSaved    Status = "saved"
)

// Failures. Only StatusRefused and StatusNotSaved can change when the same request is repeated.
const (
	// StatusRefused means that the node could not obtain a complete result.
	StatusRefused Status = "refused"
	// StatusNotSaved means that no quorum acknowledged a write in time. The node keeps trying.
	StatusNotSaved Status = "not_saved"
	// StatusInvalid means that a parameter is malformed or out of range.
	StatusInvalid Status = "invalid"
	// StatusConflict means that the node's mode or its topic limit rules out the write, or that a later write replaced it.
	StatusConflict Status = "conflict"
	// StatusNotFound means that the node has no such registration.
	StatusNotFound Status = "not_found"
	// StatusDenied means that the request failed access control.
	StatusDenied Status = "denied"
	// StatusFailed covers all other errors, such as a full disk.
	StatusFailed Status = "failed"
)

// Error is a failed operation.
type Error struct {
	Status Status  `json:"status"`
	Reason string  `json:"reason"`
	Faults []Fault `json:"faults,omitempty"`
	// CompleteBy is that of seeker.RefusedError.
	CompleteBy time.Time `json:"complete_by,omitzero"`
	// ResumeToken is set if a refused sample had pinned a snapshot. See SampleQuery.
	ResumeToken string `json:"resume_token,omitempty"`
	// Trace is set for a refused sample with SampleQuery.IncludeTrace.
	Trace *Trace `json:"trace,omitempty"`
	// AckCount and QuorumSize are set for StatusNotSaved.
	AckCount   *int `json:"ack_count,omitempty"`
	QuorumSize *int `json:"quorum_size,omitempty"`
}

// NewError returns an Error with a formatted reason.
func NewError(status Status, format string, arguments ...any) *Error {
	return &Error{Status: status, Reason: fmt.Sprintf(format, arguments...)}
}

// Error returns the reason.
func (e *Error) Error() string { return e.Reason }

// ClassifyError returns the Error that describes err.
func ClassifyError(err error) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	if refused, ok := errors.AsType[*seeker.RefusedError](err); ok {
		return &Error{Status: StatusRefused, Reason: err.Error(), Faults: convertAll(refused.Faults, newFault), CompleteBy: refused.CompleteBy, Trace: newTrace(refused.Trace)}
	}
	switch notSaved, isNotSaved := errors.AsType[*provider.NotSavedError](err); {
	case errors.Is(err, node.ErrSeekOnly), errors.Is(err, provider.ErrTopicLimit), errors.Is(err, provider.ErrSuperseded):
		return &Error{Status: StatusConflict, Reason: err.Error()}
	case errors.Is(err, provider.ErrNotAdvertised):
		return &Error{Status: StatusNotFound, Reason: err.Error()}
	case isNotSaved:
		return &Error{Status: StatusNotSaved, Reason: err.Error(), AckCount: &notSaved.AckCount, QuorumSize: &notSaved.QuorumSize}
	case errors.Is(err, codec.ErrMalformed), errors.Is(err, seeker.ErrInvalidArgument), errors.Is(err, provider.ErrInvalidArgument):
		return &Error{Status: StatusInvalid, Reason: err.Error()}
	default:
		return &Error{Status: StatusFailed, Reason: err.Error()}
	}
}
