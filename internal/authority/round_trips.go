package authority

import (
	"context"
	"slices"
	"time"

	"example.com/cohortnet/internal/authority/ledger"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// A peer's round trip is the least of its latest roundTripSampleCount samples, because queues only add to it.
	// A probe yields two. A new peer gets the others at its check-ins, at least minSampleInterval apart.
	roundTripSampleCount = 4
	minSampleInterval    = 2 * time.Second
	// roundTripTolerance is the error, 8 ms, up to which a stated round trip needs no new vote.
	roundTripTolerance = 2
)

// roundTripSamples holds elements of epoch.RoundTrips, newest first. The zero value has none.
type roundTripSamples [roundTripSampleCount]uint8

func (s *roundTripSamples) addSample(roundTrip time.Duration) {
	copy(s[1:], s[:])
	s[0] = epoch.QuantizeRoundTrip(roundTrip)
}

func (s *roundTripSamples) isFull() bool { return s[len(s)-1] != 0 }

// getRoundTrip returns 0 without a sample.
func (s *roundTripSamples) getRoundTrip() uint8 {
	if count := slices.Index(s[:], 0); count >= 0 {
		return slices.Min(s[:max(count, 1)])
	}
	return slices.Min(s[:])
}

// hasOutdatedRoundTrip reports whether l needs the round trip of p from the authority at index. It requires presenceTable.mutex.
func (p *presence) hasOutdatedRoundTrip(l *ledger.Ledger, index int) bool {
	if !l.Policy().HasVersion4() || !p.isReachable {
		return false
	}
	stated, measured := l.GetRoundTrip(index, p.key), p.roundTrips.getRoundTrip()
	return measured != 0 && (stated == 0 || max(stated, measured)-min(stated, measured) > roundTripTolerance)
}

// sampleRoundTrip times a call that costs neither side a signature. A failure has no effect on the peer's presence.
func (t *presenceTable) sampleRoundTrip(ctx context.Context, p *presence) {
	ctx, cancel := withProbeOptions(ctx)
	defer cancel()
	sentAt := time.Now()
	if _, err := rpc.ObserveAddress.Call(ctx, t.probeClient, p.address, &rpc.Empty{}); err == nil {
		t.recordRoundTrip(p, time.Since(sentAt))
	}
}

func (t *presenceTable) recordRoundTrip(p *presence, roundTrip time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := p.roundTrips.getRoundTrip()
	if p.roundTrips.addSample(roundTrip); p.roundTrips.getRoundTrip() != previous {
		t.outdatedKeys[p.key] = true
	}
}

// queueSample asks for a further sample of a new peer. It requires t.mutex.
func (t *presenceTable) queueSample(p *presence, now time.Time) {
	if p.isReachable && !p.roundTrips.isFull() && p.sampleRequestCount < roundTripSampleCount && now.Sub(p.seenAt) >= minSampleInterval {
		select {
		case t.sampleQueue <- p:
			p.sampleRequestCount++
		default: // the next check-in tries again
		}
	}
}
