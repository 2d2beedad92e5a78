package transport

import "time"

const (
	initialRetransmissionTimeout = 200 * time.Millisecond
	minRetransmissionTimeout     = 100 * time.Millisecond
	maxRetransmissionTimeout     = time.Second
	// handlerAllowance is the least time that a timeout leaves to the remote handler.
	handlerAllowance = 25 * time.Millisecond
	minReorderWindow = 10 * time.Millisecond
)

// roundTripEstimator smooths round-trip times as in RFC 6298. Its first timeout is 1.5 rather
// than 3 round trips, because a spurious retransmission costs only one datagram each way.
type roundTripEstimator struct{ smoothed, variation time.Duration }

func (r *roundTripEstimator) addSample(sample time.Duration) {
	if r.smoothed == 0 {
		r.smoothed, r.variation = sample, sample/8
		return
	}
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 4
	r.smoothed += (sample - r.smoothed) / 8
}

func (r *roundTripEstimator) getRetransmissionTimeout() time.Duration {
	if r.smoothed == 0 {
		return initialRetransmissionTimeout
	}
	timeout := r.smoothed + max(4*r.variation, handlerAllowance)
	return min(max(timeout, minRetransmissionTimeout), maxRetransmissionTimeout)
}

// getReorderWindow returns the gap after which the rest of a partial response counts as lost.
func (r *roundTripEstimator) getReorderWindow() time.Duration {
	return min(max(r.smoothed/8, minReorderWindow), minRetransmissionTimeout)
}

// measureRoundTrip returns the sample in a reply to a call that started at startedAt. Times are endpoint uptimes.
func measureRoundTrip(reply *packet, startedAt, now time.Duration) time.Duration {
	roundTrip := time.Duration(int32(uint32(now.Microseconds())-reply.timestamp)) * time.Microsecond
	return max(min(roundTrip, now-startedAt), time.Microsecond) // The server controls the timestamp.
}
