package trace

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const maxDuration = time.Duration(math.MaxInt64)

// Summary is a finished trace. It holds no rank, seed or address.
type Summary struct {
	// Durations is indexed by Phase, and adds up to the time from WithRecorder to Summarize.
	Durations [PhaseCount]time.Duration
	// CallCount and ByteCount cover the requests and responses of the lookup's own calls, without packet
	// headers, retransmissions and background work such as probes.
	CallCount, ByteCount int
	Pin, Fetch           Requests
}

// Requests describes the successful requests of one kind.
type Requests struct {
	// ReplyTime is the maximum of Request.ReplyTime.
	ReplyTime time.Duration
	// IsHedged is set if any Request.IsHedged was.
	IsHedged bool
}

// Summarize returns the trace until now, in O(n log n) for n spans.
func (r *Recorder) Summarize() Summary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	type boundary struct {
		offset time.Duration
		phase  Phase
		change int
	}
	duration := time.Since(r.startedAt)
	boundaries := make([]boundary, 0, 2*len(r.intervals)+1)
	for _, span := range r.intervals {
		if start, end := max(span.start, 0), min(span.end, duration); start < end {
			boundaries = append(boundaries, boundary{start, span.phase, 1}, boundary{end, span.phase, -1})
		}
	}
	boundaries = append(boundaries, boundary{offset: duration})
	slices.SortFunc(boundaries, func(a, b boundary) int { return cmp.Compare(a.offset, b.offset) })

	summary := r.counters
	var openCounts [PhaseCount]int
	var offset time.Duration
	for _, next := range boundaries {
		phase := PhaseCount - 1
		for phase > Other && openCounts[phase] == 0 {
			phase--
		}
		summary.Durations[phase] += next.offset - offset
		offset = next.offset
		openCounts[next.phase] += next.change
	}
	return summary
}
