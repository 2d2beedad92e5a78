package clock

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// tolerance is the offset below which a clock counts as correct. Together with
// the measurement error of maxRoundTripTime/2 it makes up the protocol's clock
// allowance of 1 s.
const tolerance = 500 * time.Millisecond

// estimate collects the clock offsets that the queried members reported.
type estimate struct {
	queriedCount int
	offsets      []time.Duration // ascending
}

func (e *estimate) addOffset(offset time.Duration) {
	index, _ := slices.BinarySearch(e.offsets, offset)
	e.offsets = slices.Insert(e.offsets, index, offset)
}

// boundMedian returns an interval that contains the median offset of all queried
// members, whatever the members that have not answered would report. It returns
// false until a majority has answered.
//
// The median of the answers alone is not safe: liars can answer first.
func (e *estimate) boundMedian() (lower, upper time.Duration, ok bool) {
	majority := e.queriedCount/2 + 1
	if len(e.offsets) < majority {
		return 0, 0, false
	}
	return e.offsets[len(e.offsets)-majority], e.offsets[majority-1], true
}

// confirms reports whether the median is within tolerance of offset.
func (e *estimate) confirms(offset time.Duration) bool {
	lower, upper, ok := e.boundMedian()
	return ok && lower >= offset-tolerance && upper <= offset+tolerance
}

// decideOffset returns the offset to apply, if the answers so far determine one.
// Any sample can confirm current, but only all seatCount members can replace it.
func (e *estimate) decideOffset(current time.Duration, seatCount int) (time.Duration, bool) {
	switch {
	case e.confirms(current):
		return current, true
	case e.queriedCount < seatCount:
		return 0, false
	case e.confirms(0):
		return 0, true
	}
	// The bounds must be within tolerance of each other. Their midpoint then errs
	// by at most half of it, and the next measurement confirms it.
	lower, upper, _ := e.boundMedian()
	midpoint := lower/2 + upper/2
	return midpoint, e.confirms(lower)
}

// computeSampleSize returns the number of members to query while the result is open. Only
// disagreement with current involves the whole cohort. Silence can be caused by overload,
// which more requests would worsen.
func (e *estimate) computeSampleSize(current time.Duration) int {
	dissentCount := 0
	for _, offset := range e.offsets {
		if offset < current-tolerance || offset > current+tolerance {
			dissentCount++
		}
	}
	switch {
	case 3*dissentCount > e.queriedCount:
		return math.MaxInt
	case len(e.offsets) > 0:
		return max(hedgedSampleSize, e.queriedCount)
	}
	return sampleSize
}

// String describes an undecided estimate.
func (e *estimate) String() string {
	text := fmt.Sprintf("answerCount=%d, but %d of %d queried members must agree", len(e.offsets), e.queriedCount/2+1, e.queriedCount)
	if len(e.offsets) > 0 {
		text += fmt.Sprintf("; their median offset=%v", e.offsets[len(e.offsets)/2].Round(time.Millisecond))
	}
	return text
}
