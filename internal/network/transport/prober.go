package transport

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// referenceCount destinations are probed in turn, so that a queue counts only if all their paths share it.
	referenceCount = 3
	// referenceLifetime bounds the age of a base round trip, and the traffic to a former client.
	referenceLifetime = 30 * time.Second
	probeTimeout      = 2 * time.Second
	// maxPendingProbeCount bounds the unanswered probes of one reference.
	maxPendingProbeCount = 4
	probeCost            = headerSize + ipv6Overhead
	// minProbeSpacing is the least traffic between two probes, in bytes. An endpoint that sends less per
	// historyDuration does not probe.
	minProbeSpacing = 12 << 10
	historyDuration = 3 * time.Second
	// markInterval is the resolution of the history.
	markInterval = 20 * time.Millisecond
)

// sendMark is the number of bytes that an endpoint had sent before a time.
type sendMark struct {
	at       time.Time
	sentSize int64
}

type pendingProbe struct {
	sendMark
	id uint64
}

// reference is a recent destination whose round trip is measured.
type reference struct {
	route Route
	// baseRoundTrip is the least sample, or zero before the first.
	baseRoundTrip time.Duration
	pending       []pendingProbe
}

func (r *reference) isResponsive(now time.Time) bool {
	return len(r.pending) == 0 || now.Sub(r.pending[0].at) < probeTimeout
}

// delaySample is the result of one probe.
type delaySample struct {
	sentAt time.Time
	// queueDelay is negative while a queue drains that the base round trip included.
	queueDelay time.Duration
	// drainRate is the rate, in bytes per second, of a link on which the endpoint's own traffic causes queueDelay.
	drainRate float64
	// laterSize is the number of bytes sent after the probe.
	laterSize int64
	// followsLoss is set if the previous probe of the same reference was lost.
	followsLoss bool
}

// discountStalls reduces the delay by a multiple of the time for which the probe and its echo waited
// for a CPU. A starved host also delays datagrams where no timestamp shows it, as in a tunnel's process.
func (s *delaySample) discountStalls(stallTime time.Duration) {
	const stallFactor = 16
	s.queueDelay -= min(stallFactor*stallTime, max(s.queueDelay, 0))
}

// estimateDrainTime returns when the queue will be empty if nothing more is sent.
func (s *delaySample) estimateDrainTime() time.Time {
	return s.sentAt.Add(s.queueDelay + computeTransferTime(float64(s.laterSize), s.drainRate))
}

// prober measures the queue of the uplink. Most destinations get one response and acknowledge
// nothing, so it sends small probes behind the data. It performs no I/O and is not safe for concurrent use.
type prober struct {
	// candidates are the latest destinations. The first is one that the endpoint chose, so that clients alone cannot feign a queue.
	candidates [referenceCount]Route
	references []*reference
	adoptedAt  time.Time
	nextIndex  int
	history    []sendMark
	// probedSize is the value of sentSize at the last probe.
	sentSize, probedSize int64
}

func (p *prober) addCandidate(entry *outgoing) {
	if entry.isUnvalidated || slices.ContainsFunc(p.candidates[:], func(known Route) bool { return known.Remote == entry.to.Remote }) {
		return
	}
	candidates := p.candidates[:]
	if entry.kind != kindRequest && entry.kind != kindOneWay {
		candidates = candidates[1:]
	}
	copy(candidates[1:], candidates)
	candidates[0] = entry.to
}

// renewReferences returns the new references if size more bytes need probing and no reference is usable. The
// caller must probe them first. All base round trips then include the same queue, usually an empty one.
func (p *prober) renewReferences(size int, now time.Time) []*reference {
	p.trimHistory(now.Add(-historyDuration))
	p.references = slices.DeleteFunc(p.references, func(known *reference) bool { return !known.isResponsive(now) })
	if p.countRecentBytes()+int64(size) < minProbeSpacing || len(p.references) > 0 && now.Sub(p.adoptedAt) < referenceLifetime {
		return nil
	}
	p.references = nil
	for _, candidate := range p.candidates {
		if candidate.Remote.IsValid() {
			p.references = append(p.references, &reference{route: candidate})
		}
	}
	p.adoptedAt = now
	p.history = nil
	p.probedSize = p.sentSize
	return p.references
}

// recordSent adds size bytes to the history. It returns the reference to probe if spacing bytes have left since the last probe.
func (p *prober) recordSent(size, spacing int, now time.Time) *reference {
	if len(p.history) == 0 || now.Sub(p.history[len(p.history)-1].at) >= markInterval {
		p.history = append(p.history, sendMark{now, p.sentSize})
	}
	p.sentSize += int64(size)
	if p.sentSize-p.probedSize < int64(spacing) || p.countRecentBytes() < minProbeSpacing {
		return nil
	}
	for range p.references {
		p.nextIndex = (p.nextIndex + 1) % len(p.references)
		if next := p.references[p.nextIndex]; len(next.pending) < maxPendingProbeCount {
			p.probedSize = p.sentSize
			return next
		}
	}
	return nil
}

func (p *prober) trimHistory(startsAt time.Time) {
	expiredCount := 0
	for expiredCount < len(p.history) && p.history[expiredCount].at.Before(startsAt) {
		expiredCount++
	}
	p.history = p.history[expiredCount:]
}

func (p *prober) countRecentBytes() int64 {
	if len(p.history) == 0 {
		return 0
	}
	return p.sentSize - p.history[0].sentSize
}

// startProbe returns the ID of a new probe.
func (p *prober) startProbe(to *reference, now time.Time) uint64 {
	id := rand.Uint64() // The runtime's generator is unpredictable.
	to.pending = append(to.pending, pendingProbe{sendMark{now, p.sentSize}, id})
	return id
}

// finishProbe consumes the echo of the probe with id. ok is false if it is unknown or only sets a base round trip.
func (p *prober) finishProbe(id uint64, echoedAt time.Time) (sample delaySample, ok bool) {
	for _, known := range p.references {
		index := slices.IndexFunc(known.pending, func(probe pendingProbe) bool { return probe.id == id })
		if index < 0 {
			continue
		}
		probe, previousBase := known.pending[index], known.baseRoundTrip
		known.pending = slices.Delete(known.pending, 0, index+1) // The earlier ones are lost.
		roundTrip := max(echoedAt.Sub(probe.at), time.Nanosecond)
		if previousBase == 0 || roundTrip < known.baseRoundTrip {
			known.baseRoundTrip = roundTrip
		}
		queueDelay := roundTrip - previousBase
		sample = delaySample{probe.at, queueDelay, p.computeDrainRate(probe.sendMark, queueDelay), p.sentSize - probe.sentSize, index > 0}
		if queueDelay < emptyQueueDelay {
			p.trimHistory(probe.at.Add(-markInterval)) // Earlier bytes cause no later queue, and those that were dropped overstate the drain rate.
		}
		return sample, previousBase != 0 && sample.drainRate > 0
	}
	return delaySample{}, false
}

// computeDrainRate inverts the equation of a first-in, first-out queue with a constant rate:
// queueDelay is the maximum, over all earlier times, of the bytes sent since then divided by the rate, less the time since then.
func (p *prober) computeDrainRate(probe sendMark, queueDelay time.Duration) (drainRate float64) {
	for _, mark := range p.history {
		if mark.sentSize < probe.sentSize {
			duration := max(queueDelay+probe.at.Sub(mark.at), time.Microsecond)
			drainRate = max(drainRate, float64(probe.sentSize-mark.sentSize)/duration.Seconds())
		}
	}
	return drainRate
}
