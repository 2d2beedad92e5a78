package transport

import (
	"cmp"
	"time"
)

const (
	// minBurstLength is the least window, in fragments. It still shows the spacing of datagrams.
	minBurstLength = 2
	// Random loss does not explain more than one lost fragment in heavyLossDivisor.
	heavyLossDivisor = 5
	// windowDecreaseFactor applies to the number of fragments that the queue of a slow link held.
	windowDecreaseFactor = 0.75
	// A burst whose fragments are less than fastFragmentGap apart on average, about 5 Mbit/s, opens
	// the window by fastWindowGain per fragment. A slower one opens it by one fragment per window.
	fastFragmentGap = 2 * time.Millisecond
	fastWindowGain  = 4
	// If all fragments are more than slowFragmentGap apart, about 1 Mbit/s, the window lasts at most
	// maxWindowDuration. It then grows by slowWindowGain fragments per window, because one more may overflow the queue.
	slowWindowGain    = 0.125
	slowFragmentGap   = 10 * time.Millisecond
	maxWindowDuration = 200 * time.Millisecond
)

// burstArrival describes how the fragments of one burst reached the client.
type burstArrival struct {
	sentCount, receivedCount int
	firstAt, lastAt          time.Time
	minGap                   time.Duration
}

func (b *burstArrival) addFragment(p *packet, arrivedAt time.Time) {
	if p.burstLength == 0 { // The original was lost, and perhaps the whole burst.
		b.sentCount = cmp.Or(b.sentCount, p.layout.totalCount)
		return
	}
	if b.receivedCount == 0 {
		b.firstAt = arrivedAt
	} else if gap := arrivedAt.Sub(b.lastAt); b.receivedCount == 1 || gap < b.minGap {
		b.minGap = gap
	}
	b.sentCount = int(p.burstLength)
	b.receivedCount++
	b.lastAt = arrivedAt
}

func (b *burstArrival) hasHeavyLoss() bool {
	return b.sentCount-b.receivedCount > max(1, b.sentCount/heavyLossDivisor)
}

func (b *burstArrival) getMeanGap() time.Duration {
	return b.lastAt.Sub(b.firstAt) / time.Duration(max(b.receivedCount-1, 1))
}

// receiveWindow bounds the response fragments that a client requests at a time, over all its
// calls, so that they fit the queue of a slow downlink. The zero value has no bound.
type receiveWindow struct {
	length float64
	// fragmentGap is the least spacing of the last burst that had several fragments.
	fragmentGap time.Duration
}

// windowShare is the part of the window for one burst. The zero value has no bound.
type windowShare struct {
	burstLength uint8
	// delay is the time for which the burst may wait on the downlink.
	delay time.Duration
}

func (w *receiveWindow) getDuration() time.Duration {
	return min(time.Duration(w.length)*w.fragmentGap, maxWindowDuration)
}

func (w *receiveWindow) isBounded() bool { return w.length != 0 }

// addBurst adapts the window to a burst that has ended.
func (w *receiveWindow) addBurst(burst *burstArrival) {
	length, receivedCount := w.length, float64(burst.receivedCount)
	if !w.isBounded() {
		length = maxFragmentCount
	}
	switch {
	case burst.hasHeavyLoss() && burst.getMeanGap() < fastFragmentGap:
		length = min(length, float64(burst.sentCount)) / 2
	case burst.hasHeavyLoss():
		length = windowDecreaseFactor * min(length, receivedCount)
	case burst.receivedCount < burst.sentCount:
		if w.isBounded() {
			length--
		}
	case burst.receivedCount >= minBurstLength && burst.getMeanGap() < fastFragmentGap:
		length += fastWindowGain * receivedCount
	case burst.minGap > slowFragmentGap || burst.receivedCount < minBurstLength:
		length += slowWindowGain * receivedCount / length
	default:
		length += receivedCount / length
	}
	if burst.minGap > slowFragmentGap {
		duration := maxWindowDuration
		if !w.isBounded() {
			duration /= 2 // The queue is unknown.
		}
		length = min(length, float64(duration/burst.minGap))
	}
	if burst.receivedCount >= minBurstLength {
		w.fragmentGap = burst.minGap
	}
	w.length = max(length, minBurstLength)
	if length >= maxFragmentCount {
		w.length = 0
	}
}
