package api

import (
	"time"

	"example.com/cohortnet/internal/node/read/seeker"
)

// Trace is seeker.Trace.
type Trace struct {
	Phases    []TracePhase `json:"phases"`
	CallCount int          `json:"call_count"`
	ByteCount int          `json:"byte_count"`
}

// TracePhase is the total time of one phase of a lookup.
type TracePhase struct {
	Name                 string  `json:"name"`
	DurationMilliseconds float64 `json:"duration_ms"`
}

// newTrace returns nil for a nil source.
func newTrace(source *seeker.Trace) *Trace {
	if source == nil {
		return nil
	}
	newPhase := func(phase seeker.TracePhase) TracePhase {
		return TracePhase{phase.Name, float64(phase.Duration) / float64(time.Millisecond)}
	}
	return &Trace{convertAll(source.Phases, newPhase), source.CallCount, source.ByteCount}
}
