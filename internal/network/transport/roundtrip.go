package transport

import "time"

const (
	initialRetransmissionTimeout = 200 * time.Millisecond
	minRetransmissionTimeout     = 100 * time.Millisecond
	maxRetransmissionTimeout     = time.Second
	// handlerAllowance is the least time that a timeout leaves to the remote handler.
	handlerAllowance = 25 * time.Millisecond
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

// measureRoundTrip returns the sample in a reply to a call of callAge. now is the endpoint's uptime.
func measureRoundTrip(reply *packet, callAge, now time.Duration) time.Duration {
	roundTrip := time.Duration(int32(uint32(now.Microseconds())-reply.timestamp)) * time.Microsecond
	return max(min(roundTrip, callAge), time.Microsecond) // The server controls the timestamp.
}
