package clock

import (
	"slices"
	"time"
)

// interval bounds an offset: network time minus local wall time.
type interval struct{ lower, upper time.Duration }

func newInterval(a, b time.Duration) interval { return interval{min(a, b), max(a, b)} }

// findBounds returns the tightest bounds that signerCount intervals each support. They hold if any signerCount of the
// signers include an honest one, whoever answered first. They cross if the honest clocks differ by more than a round trip.
// It requires signerCount intervals.
func findBounds(intervals []interval, signerCount int) interval {
	lowerBounds, upperBounds := make([]time.Duration, len(intervals)), make([]time.Duration, len(intervals))
	for i, bounds := range intervals {
		lowerBounds[i], upperBounds[i] = bounds.lower, bounds.upper
	}
	slices.Sort(lowerBounds)
	slices.Sort(upperBounds)
	return interval{lowerBounds[len(intervals)-signerCount], upperBounds[signerCount-1]}
}

// combineIntervals is findBounds with its bounds in order. ok is false if there are too few intervals.
func combineIntervals(intervals []interval, signerCount int) (combined interval, ok bool) {
	if len(intervals) < signerCount {
		return interval{}, false
	}
	bounds := findBounds(intervals, signerCount)
	return newInterval(bounds.lower, bounds.upper), true
}

// clampOffset returns the offset between the bounds of i that is nearest to offset.
func (i interval) clampOffset(offset time.Duration) time.Duration {
	return min(max(offset, min(i.lower, i.upper)), max(i.lower, i.upper))
}

// computeMaxDistance returns the distance of offset from the farther bound of i.
func (i interval) computeMaxDistance(offset time.Duration) time.Duration {
	return max(offset-i.lower, i.upper-offset)
}

// isWithin reports whether every offset of i is within maxError of offset.
func (i interval) isWithin(offset, maxError time.Duration) bool {
	return i.computeMaxDistance(offset) <= maxError
}

func (i interval) getMidpoint() time.Duration { return i.lower/2 + i.upper/2 }

// selectOffset returns current if i contains it, so that a correct clock never steps, and otherwise
// the midpoint. ok is false if the result could be wrong by more than maxError.
func (i interval) selectOffset(current, maxError time.Duration) (offset time.Duration, ok bool) {
	if i.lower <= current && current <= i.upper && i.isWithin(current, maxError) {
		return current, true
	}
	return i.getMidpoint(), i.isWithin(i.getMidpoint(), maxError)
}

// countAgreeing returns the number of intervals that come within maxError of offset.
func countAgreeing(intervals []interval, offset, maxError time.Duration) (count int) {
	for _, bounds := range intervals {
		if bounds.lower <= offset+maxError && bounds.upper >= offset-maxError {
			count++
		}
	}
	return count
}
