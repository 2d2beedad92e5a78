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

// Paths summarizes the round-trip times of all servers. It is zero until a server has answered.
type Paths struct {
	// Mean and Deviation describe the round trip to a new server. They rest on PeerCount servers.
	Mean, Deviation time.Duration
	PeerCount       int
}

// addPeer takes the first round trip of a server. Later ones would favor the servers that the client prefers.
func (p *Paths) addPeer(sample time.Duration) {
	const averagedCount = 16
	sample = min(sample, maxRetransmissionTimeout)
	if p.PeerCount > 0 {
		p.Deviation += ((sample - p.Mean).Abs() - p.Deviation) / time.Duration(min(p.PeerCount, averagedCount))
	}
	p.PeerCount++
	p.Mean += (sample - p.Mean) / time.Duration(min(p.PeerCount, averagedCount))
}

// getEstimator returns the estimate for a server without samples.
func (p *Paths) getEstimator() roundTripEstimator {
	return roundTripEstimator{p.Mean, max(p.Deviation, p.Mean/8)}
}
