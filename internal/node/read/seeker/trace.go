package seeker

import (
	"context"
	"errors"
	"time"

	"example.com/cohortnet/internal/network/trace"
)

// Trace describes where a lookup that has ended spent its time. It reveals no rank, seed or server.
type Trace struct {
	// Phases lists every phase once, including those that took no time. They add up to the lookup's duration.
	Phases []TracePhase
	// CallCount and ByteCount cover the requests and responses of the lookup, without packet headers,
	// retransmissions and background work such as probes.
	CallCount, ByteCount int
}

// TracePhase is the total time of one phase.
type TracePhase struct {
	Name     string
	Duration time.Duration
}

// TraceLookup calls runLookup. If isEnabled, it then sets Trace in the result or the RefusedError.
func TraceLookup(ctx context.Context, isEnabled bool, runLookup func(context.Context) (*Result, error)) (*Result, error) {
	if !isEnabled {
		return runLookup(ctx)
	}
	ctx, recorder := trace.WithRecorder(ctx)
	result, err := runLookup(ctx)
	summary := recorder.Summarize()
	finished := &Trace{CallCount: summary.CallCount, ByteCount: summary.ByteCount}
	for _, phase := range trace.ListPhases() {
		finished.Phases = append(finished.Phases, TracePhase{phase.String(), summary.Durations[phase]})
	}
	if refused, isRefused := errors.AsType[*RefusedError](err); isRefused {
		refused.Trace = finished
	} else if err == nil {
		result.Trace = finished
	}
	return result, err
}
