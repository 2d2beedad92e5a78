package clock

import (
	"fmt"
	"time"

	"example.com/cohortnet/internal/format/certificate"
)

const (
	// maxMemberError leaves 400 ms of epoch.ClockAllowance to drift and to the median member's clock.
	maxMemberError = 600 * time.Millisecond
	// maxErrorBound leaves jumpThreshold of epoch.ClockAllowance to the local clock. A larger bound adds to the lookup time.
	maxErrorBound = allowance - jumpThreshold
	// maxHonestSkew is the largest difference between two system clocks that are within their allowance.
	maxHonestSkew = 2 * allowance
	// initialSampleSize seats are asked until one of them answers.
	initialSampleSize = 15
)

// memberSample collects the readings of a growing random sample of a cohort.
type memberSample struct {
	seatCount, queriedCount int
	startedAt               instant
	// current is the offset that the clock applies.
	current time.Duration
	// isRenewal is set if a precise measurement is in force, which members cannot set back.
	isRenewal bool
	// intervals bound the members' clocks. trueIntervals bound the true time, and exist for members with an error bound.
	intervals, trueIntervals []interval
}

func (s *memberSample) addReading(r *reading) {
	s.intervals = append(s.intervals, r.bounds)
	if r.errorBound > 0 {
		s.trueIntervals = append(s.trueIntervals, interval{r.bounds.lower - r.errorBound, r.bounds.upper + r.errorBound})
	}
}

// findAgreement returns the measurement on which the answers so far agree, or nil. That takes a majority of all
// seats: liars can hold the majority of a sample, and an honest member that has not measured its clock can be wrong.
func (s *memberSample) findAgreement(maxError time.Duration) *measurement {
	bounds, ok := combineIntervals(s.intervals, s.getMajoritySize())
	if !ok {
		return nil
	}
	if bounds.isWithin(s.current, maxError) {
		kept, corrected := s.newMeasurement(s.current, bounds), s.newMeasurement(bounds.getMidpoint(), bounds)
		if !s.isRenewal && kept.errorBound == 0 && corrected.hasTightErrorBound() {
			return corrected // The members' error and the distance from them can add up to over allowance.
		}
		return kept
	}
	if offset, ok := bounds.selectOffset(0, maxError); ok {
		return s.newMeasurement(offset, bounds)
	}
	return nil
}

// findCompromise is for a complete sample whose majority neither confirms the clock nor bounds the true time. It returns nil
// if the members' clocks differ by more than honest ones can, or if the round trips are too long.
func (s *memberSample) findCompromise() *measurement {
	bounds, ok := combineIntervals(s.intervals, s.getMajoritySize())
	if !ok || !bounds.isWithin(bounds.getMidpoint(), allowance+maxMemberError) {
		return nil
	}
	if !bounds.isWithin(bounds.getMidpoint(), maxMemberError) {
		bounds = findBounds(s.intervals, s.getWeakQuorumSize())
	}
	if !bounds.isWithin(bounds.getMidpoint(), maxMemberError) {
		return nil
	}
	// A clock that is behind accepts expired leases. So one that can be right is set back no further than to an
	// honest member's, however asymmetric the path is.
	if nearest := bounds.clampOffset(0); bounds.upper <= maxMemberError && nearest >= -maxHonestSkew {
		return s.newMeasurement(nearest, bounds)
	}
	return s.newMeasurement(bounds.getMidpoint(), bounds)
}

// newMeasurement takes its error bound from f+1 members. They include an honest one whose time derives from the authorities.
// Without one, the true time is at most allowance after the upper end of memberBounds, which bound an honest member's clock.
func (s *memberSample) newMeasurement(offset time.Duration, memberBounds interval) *measurement {
	maxTrueOffset := memberBounds.upper + allowance
	result := &measurement{instant: s.startedAt, offset: offset, isFromMembers: true}
	if bounds, ok := combineIntervals(s.trueIntervals, s.getWeakQuorumSize()); ok && bounds.isWithin(offset, allowance) {
		result.errorBound, maxTrueOffset = bounds.computeMaxDistance(offset), bounds.upper
	}
	result.lookupLead = max(maxTrueOffset-offset-maxErrorBound, 0)
	return result
}

func (m *measurement) hasTightErrorBound() bool {
	return m.errorBound > 0 && m.errorBound <= maxErrorBound
}

func (s *memberSample) getMajoritySize() int { return s.seatCount/2 + 1 }

func (s *memberSample) getWeakQuorumSize() int { return certificate.ComputeFaultLimit(s.seatCount) + 1 }

// computeSize returns the number of members to query while the result is open. With 20% liars, a quorum
// usually holds an honest majority. Complete silence can be caused by overload, which more requests would worsen.
func (s *memberSample) computeSize() int {
	switch quorumSize := certificate.ComputeQuorumSize(s.seatCount); {
	case len(s.intervals) == 0:
		return min(initialSampleSize, s.seatCount)
	case s.queriedCount < quorumSize:
		return quorumSize
	}
	return s.seatCount
}

func (s *memberSample) describeFailure() error {
	err := fmt.Errorf("answerCount=%d, but %d of %d must agree", len(s.intervals), s.getMajoritySize(), s.seatCount)
	if bounds, ok := combineIntervals(s.intervals, len(s.intervals)/2+1); ok {
		return fmt.Errorf("%w; their median offset=%v", err, bounds.getMidpoint().Round(10*time.Millisecond))
	}
	return err
}
