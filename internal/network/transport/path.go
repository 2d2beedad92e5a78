package transport

import (
	"fmt"
	"math"
	"net/netip"
	"sync"
	"time"
)

const (
	// A path stays cached for at least pathRetention, unless pathGenerationSize others are used meanwhile.
	pathRetention      = 5 * time.Minute
	pathGenerationSize = 2048
	// flowPeriod is how long, at least, a destination counts towards Config.MaxFlowCount.
	flowPeriod = time.Minute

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

// path is what a client remembers about one server.
type path struct {
	roundTrip roundTripEstimator
	token     uint64 // Zero if the client holds none.
	updatedAt time.Duration
}

// pathTable holds the paths of recently called servers. Times are endpoint uptimes.
type pathTable struct {
	maxFlowCount int

	mutex          sync.Mutex
	paths          rotatingCache[netip.AddrPort, path]
	pathsRotatedAt time.Duration
	// overall covers all servers and is the estimate for an unknown one.
	overall        roundTripEstimator
	flows          rotatingCache[netip.AddrPort, struct{}]
	flowsRotatedAt time.Duration
}

func newPathTable(maxFlowCount int) *pathTable {
	table := &pathTable{maxFlowCount: maxFlowCount}
	table.paths.costLimit, table.flows.costLimit = pathGenerationSize, math.MaxInt
	return table
}

// getPath returns the path to a server. It has a token only if that server answered within tokenPeriod.
func (t *pathTable) getPath(to netip.AddrPort, now time.Duration) path {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known, found := t.paths.getValue(to); found && now-known.updatedAt < tokenPeriod {
		return known
	}
	return path{roundTrip: t.overall}
}

// recordReply takes the token and a round-trip sample from the first reply to a call.
func (t *pathTable) recordReply(to netip.AddrPort, reply *packet, callStartedAt, now time.Duration) {
	roundTrip := time.Duration(int32(uint32(now.Microseconds())-reply.timestamp)) * time.Microsecond
	roundTrip = max(min(roundTrip, now-callStartedAt), time.Microsecond) // The server controls the timestamp.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, _ := t.paths.getValue(to)
	known.token, known.updatedAt = reply.token, now
	known.roundTrip.addSample(roundTrip)
	if now-t.pathsRotatedAt >= pathRetention {
		t.paths.rotateGenerations()
		t.pathsRotatedAt = now
	}
	t.paths.setValue(to, known, 1)
	// The cap limits how far one slow server can delay retransmissions to the others.
	t.overall.addSample(min(roundTrip, t.overall.getRetransmissionTimeout()))
}

// estimateLongRoundTrip returns a time that few servers' round trips exceed.
func (t *pathTable) estimateLongRoundTrip() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.overall.smoothed + 2*t.overall.variation
}

// admitFlow counts to as a recent destination, or fails if there are too many.
func (t *pathTable) admitFlow(to netip.AddrPort, now time.Duration) error {
	if t.maxFlowCount == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for range min(2, int((now-t.flowsRotatedAt)/flowPeriod)) {
		t.flows.rotateGenerations()
		t.flowsRotatedAt = now
	}
	if _, found := t.flows.getValue(to); !found && t.flows.countEntries() >= t.maxFlowCount {
		return fmt.Errorf("%w: too many recent destinations: maxFlowCount=%d", ErrOverloaded, t.maxFlowCount)
	}
	t.flows.setValue(to, struct{}{}, 1)
	return nil
}
