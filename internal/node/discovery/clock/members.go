package clock

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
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

// queryMembers synchronizes the clock with the members of a cohort. authoritiesDone is closed once the
// authorities have failed. Only a first measurement does not wait for that.
func (c *Clock) queryMembers(ctx context.Context, authoritiesDone <-chan struct{}) error {
	next, err := c.measureWithMembers(ctx)
	if next == nil {
		return err
	}
	if c.latest.Load() != nil {
		<-authoritiesDone
	}
	return cmp.Or(c.applyFallback(next), err)
}

func (c *Clock) selectCohort(ctx context.Context) (*epoch.Cohort, error) {
	c.mutex.Lock()
	isRetry := c.lastError != nil
	c.mutex.Unlock()
	if isRetry && c.config.DrawCohort != nil {
		return c.config.DrawCohort(ctx)
	}
	return c.config.ResolveCohort(ctx)
}

// measureWithMembers returns a precise measurement, or else an error and possibly a coarse one.
func (c *Clock) measureWithMembers(ctx context.Context) (*measurement, error) {
	cohort, err := c.selectCohort(ctx)
	if err != nil {
		return nil, err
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
				return &measurement{instant: startedAt, offset: offset, isFromMembers: true}, nil
			}
			if (finishedCount == sample.queriedCount || sample.queriedCount < sample.getMajoritySize()) && ctx.Err() == nil {
				growSample()
			}
		}
	}
	if offset, ok := sample.decideOffset(maxCoarseError); ok {
		return &measurement{instant: startedAt, offset: offset, isCoarse: true, isFromMembers: true}, sample.describeFailure()
	}
	return nil, sample.describeFailure()
}

// applyFallback applies next, unless the authorities have answered meanwhile. Members can renew a precise
// measurement that is in force, and advance a suspect one. They never set it back, which would revive expired leases,
// except from a disputed one, by which no lookup has judged.
func (c *Clock) applyFallback(next *measurement) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest, now := c.latest.Load(), c.readInstant()
	next.isDisputed = c.baseline.isInForce(now) && (next.offset-c.baseline.offset).Abs() > maxMemberError
	if latest.isPrecise(now) && (!latest.isDisputed || next.isDisputed || next.isCoarse) {
		isAcceptable := next.offset == latest.offset || latest.isSuspect && next.offset > latest.offset
		if next.isCoarse || !isAcceptable || !latest.needsRenewal(now) {
			return fmt.Errorf("offset=%v does not replace the measurement in force, isDisputed=%t", next.offset, latest.isDisputed)
		}
	}
	if !next.isDisputed || !c.config.IsLookupOnly {
		c.applyMeasurement(next)
	}
	if next.isDisputed {
		return fmt.Errorf("offset=%v contradicts the earlier offset=%v", next.offset, c.baseline.offset)
	}
	return nil
}
