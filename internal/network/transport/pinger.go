package transport

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// referenceCount destinations are pinged in turn, so that a queue counts only if all their paths share it.
	referenceCount = 3
	// referenceLifetime bounds the age of a base round trip, and the traffic to a former client.
	referenceLifetime = 30 * time.Second
	pingTimeout       = 2 * time.Second
	// maxPendingPingCount bounds the unanswered pings of one reference.
	maxPendingPingCount = 4
	pingCost            = headerSize + ipv6Overhead
	// minPingSpacing is the least traffic between two pings, in bytes. An endpoint that sends less per
	// historyDuration does not ping.
	minPingSpacing  = 12 << 10
	historyDuration = 3 * time.Second
	// markInterval is the resolution of the history.
	markInterval = 20 * time.Millisecond
)

// sendMark is the number of bytes that an endpoint had sent before a time.
type sendMark struct {
	at       time.Time
	sentSize int64
}

type pendingPing struct {
	sendMark
	id uint64
}

// reference is a recent destination whose round trip is measured.
type reference struct {
	route Route
	// baseRoundTrip is the least sample, or zero before the first.
	baseRoundTrip time.Duration
	pending       []pendingPing
}

func (r *reference) isResponsive(now time.Time) bool {
	return len(r.pending) == 0 || now.Sub(r.pending[0].at) < pingTimeout
}

// delaySample is the result of one ping.
type delaySample struct {
	sentAt time.Time
	// queueDelay is negative while a queue drains that the base round trip included.
	queueDelay time.Duration
	// drainRate is the rate, in bytes per second, of a link on which the endpoint's own traffic causes queueDelay.
	drainRate float64
	// laterSize is the number of bytes sent after the ping.
	laterSize int64
	// followsLoss is set if the previous ping of the same reference was lost.
	followsLoss bool
}

// discountStalls reduces the delay by a multiple of the time for which the ping and its echo waited
// for a CPU. A starved host also delays datagrams where no timestamp shows it, as in a tunnel's process.
func (s *delaySample) discountStalls(stallTime time.Duration) {
	const stallFactor = 16
	s.queueDelay -= min(stallFactor*stallTime, max(s.queueDelay, 0))
}

// estimateDrainTime returns when the queue will be empty if nothing more is sent.
func (s *delaySample) estimateDrainTime() time.Time {
	return s.sentAt.Add(s.queueDelay + computeTransferTime(float64(s.laterSize), s.drainRate))
}

// pinger measures the queue of the uplink. Most destinations get one response and acknowledge
// nothing, so it sends small pings behind the data. It performs no I/O and is not safe for concurrent use.
type pinger struct {
	// candidates are the latest destinations. The first is one that the endpoint chose, so that clients alone cannot feign a queue.
	candidates [referenceCount]Route
	references []*reference
	adoptedAt  time.Time
	nextIndex  int
	history    []sendMark
	// pingedSize is the value of sentSize at the last ping.
	sentSize, pingedSize int64
}

func (p *pinger) addCandidate(entry *outgoing) {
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

// renewReferences returns the new references if size more bytes need pings and no reference is usable. The
// caller must ping them first. All base round trips then include the same queue, usually an empty one.
func (p *pinger) renewReferences(size int, now time.Time) []*reference {
	p.trimHistory(now.Add(-historyDuration))
	p.references = slices.DeleteFunc(p.references, func(known *reference) bool { return !known.isResponsive(now) })
	if p.countRecentBytes()+int64(size) < minPingSpacing || len(p.references) > 0 && now.Sub(p.adoptedAt) < referenceLifetime {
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
	p.pingedSize = p.sentSize
	return p.references
}

// recordSent adds size bytes to the history. It returns the reference to ping if spacing bytes have left since the last ping.
func (p *pinger) recordSent(size, spacing int, now time.Time) *reference {
	if len(p.history) == 0 || now.Sub(p.history[len(p.history)-1].at) >= markInterval {
		p.history = append(p.history, sendMark{now, p.sentSize})
	}
	p.sentSize += int64(size)
	if p.sentSize-p.pingedSize < int64(spacing) || p.countRecentBytes() < minPingSpacing {
		return nil
	}
	for range p.references {
		p.nextIndex = (p.nextIndex + 1) % len(p.references)
		if next := p.references[p.nextIndex]; len(next.pending) < maxPendingPingCount {
			p.pingedSize = p.sentSize
			return next
		}
	}
	return nil
}

func (p *pinger) trimHistory(startsAt time.Time) {
	expiredCount := 0
	for expiredCount < len(p.history) && p.history[expiredCount].at.Before(startsAt) {
		expiredCount++
	}
	p.history = p.history[expiredCount:]
}

func (p *pinger) countRecentBytes() int64 {
	if len(p.history) == 0 {
		return 0
	}
	return p.sentSize - p.history[0].sentSize
}

// startPing returns the ID of a new ping.
func (p *pinger) startPing(to *reference, now time.Time) uint64 {
	id := rand.Uint64() // The runtime's generator is unpredictable.
	to.pending = append(to.pending, pendingPing{sendMark{now, p.sentSize}, id})
	return id
}

// finishPing consumes the echo of the ping with id. ok is false if it is unknown or only sets a base round trip.
func (p *pinger) finishPing(id uint64, echoedAt time.Time) (sample delaySample, ok bool) {
	for _, known := range p.references {
		index := slices.IndexFunc(known.pending, func(ping pendingPing) bool { return ping.id == id })
		if index < 0 {
			continue
		}
		ping, previousBase := known.pending[index], known.baseRoundTrip
		known.pending = slices.Delete(known.pending, 0, index+1) // The earlier ones are lost.
		roundTrip := max(echoedAt.Sub(ping.at), time.Nanosecond)
		if previousBase == 0 || roundTrip < known.baseRoundTrip {
			known.baseRoundTrip = roundTrip
		}
		queueDelay := roundTrip - previousBase
		sample = delaySample{ping.at, queueDelay, p.computeDrainRate(ping.sendMark, queueDelay), p.sentSize - ping.sentSize, index > 0}
		if queueDelay < emptyQueueDelay {
			p.trimHistory(ping.at.Add(-markInterval)) // Earlier bytes cause no later queue, and those that were dropped overstate the drain rate.
		}
		return sample, previousBase != 0 && sample.drainRate > 0
	}
	return delaySample{}, false
}

// computeDrainRate inverts the equation of a first-in, first-out queue with a constant rate:
// queueDelay is the maximum, over all earlier times, of the bytes sent since then divided by the rate, less the time since then.
func (p *pinger) computeDrainRate(ping sendMark, queueDelay time.Duration) (drainRate float64) {
	for _, mark := range p.history {
		if mark.sentSize < ping.sentSize {
			duration := max(queueDelay+ping.at.Sub(mark.at), time.Microsecond)
			drainRate = max(drainRate, float64(ping.sentSize-mark.sentSize)/duration.Seconds())
		}
	}
	return drainRate
}
