package clock

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// maxMemberError leaves 400 ms of epoch.ClockAllowance to drift and to the median member's clock.
	maxMemberError = 600 * time.Millisecond
	// initialSampleSize seats are asked until one of them answers.
	initialSampleSize = 15
	// While the result is open, the sample can grow after each hedgeDelay.
	hedgeDelay = 300 * time.Millisecond
)

// memberSample collects the intervals of a growing random sample of a cohort.
type memberSample struct {
	seatCount, queriedCount int
	// current is the offset that the clock applies.
	current   time.Duration
	intervals []interval
}

// decideOffset returns the offset to apply, if the answers so far determine one. That takes a majority of all
// seats: liars can hold the majority of a sample, and an honest member that has not measured its clock can be wrong.
func (s *memberSample) decideOffset(maxError time.Duration) (time.Duration, bool) {
	bounds, ok := combineIntervals(s.intervals, s.getMajoritySize())
	switch {
	case !ok:
		return 0, false
	case bounds.isWithin(s.current, maxError):
		return s.current, true
	}
	return bounds.selectOffset(0, maxError)
}

func (s *memberSample) getMajoritySize() int { return s.seatCount/2 + 1 }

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

// queryMembers synchronizes the clock with the members of a cohort.
func (c *Clock) queryMembers(ctx context.Context) error {
	cohort, err := c.config.ResolveCohort(ctx)
	if err != nil {
		return err
	}
	// Both clocks are read first, so that a jump during the measurement voids it.
	startedAt := c.readInstant()
	seats := rand.Perm(len(cohort.Members))
	sample := memberSample{seatCount: len(seats), current: c.getOffset()}
	q := c.newQuery(ctx, len(seats), transport.CallOptions{IsRedundant: len(seats) > 2*initialSampleSize})
	defer q.close()
	growSample := func() {
		size := sample.computeSize()
		for _, seat := range seats[sample.queriedCount:size] {
			q.startCall(cohort.Members[seat].Address, cohort.Members[seat].IdentityKey)
		}
		sample.queriedCount = size
	}

	ticker := time.NewTicker(hedgeDelay)
	defer ticker.Stop()
	growSample()
	for finishedCount := 0; finishedCount < sample.queriedCount; {
		select {
		case <-ticker.C:
			growSample()
		case r := <-q.readings:
			finishedCount++
			if r != nil {
				ticker.Reset(hedgeDelay) // Answers that are still arriving indicate load, not silence.
				sample.intervals = append(sample.intervals, r.bounds)
			}
			if offset, ok := sample.decideOffset(maxMemberError); ok {
				return c.applyFallback(&measurement{instant: startedAt, offset: offset})
			}
			if (finishedCount == sample.queriedCount || sample.queriedCount < sample.getMajoritySize()) && ctx.Err() == nil {
				growSample()
			}
		}
	}
	if offset, ok := sample.decideOffset(maxCoarseError); ok {
		_ = c.applyFallback(&measurement{instant: startedAt, offset: offset, isCoarse: true}) // The query has failed for lookups either way.
	}
	return sample.describeFailure()
}

// applyFallback applies next. Members can renew a precise measurement that is in force, but not change it.
func (c *Clock) applyFallback(next *measurement) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.IsSynchronized() && (next.isCoarse || next.offset != c.getOffset()) {
		return fmt.Errorf("offset=%v does not confirm the measurement in force", next.offset)
	}
	c.applyMeasurement(next)
	return nil
}
