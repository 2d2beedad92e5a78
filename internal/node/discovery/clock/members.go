package clock

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/transport"
)

// While the result is open, the sample can grow after each hedgeDelay.
const hedgeDelay = 300 * time.Millisecond

// queryMembers synchronizes the clock with the members of a cohort. authoritiesDone is closed once the
// authorities have failed. Only a first measurement that is not disputed does not wait for that.
func (c *Clock) queryMembers(ctx context.Context, authoritiesDone <-chan struct{}) error {
	next, err := c.measureWithMembers(ctx)
	if next == nil {
		return err
	}
	c.mutex.Lock()
	isFirst := c.latest.Load() == nil && c.findDispute(next, c.readInstant()) == nil
	c.mutex.Unlock()
	if !isFirst {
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
	latest := c.latest.Load()
	sample := memberSample{seatCount: len(seats), startedAt: startedAt, current: latest.extrapolateOffset(startedAt), isRenewal: latest.isPrecise(startedAt)}
	q := c.newQuery(ctx, len(seats), transport.CallOptions{IsRedundant: len(seats) > 2*initialSampleSize})
	defer q.close()
	q.isBounded = true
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
				sample.addReading(r)
			}
			if agreed := sample.findAgreement(maxMemberError); agreed != nil && c.isConclusive(agreed) {
				return agreed, nil
			}
			if (finishedCount == sample.queriedCount || sample.queriedCount < sample.getMajoritySize()) && ctx.Err() == nil {
				growSample()
			}
		}
	}
	if agreed := sample.findAgreement(maxMemberError); agreed != nil && agreed.offset == sample.current {
		return agreed, nil
	}
	if compromise := sample.findCompromise(); compromise != nil {
		return compromise, nil
	}
	coarse := sample.findAgreement(maxCoarseError)
	if coarse != nil {
		coarse.isCoarse, coarse.errorBound = true, 0
	}
	return coarse, sample.describeFailure()
}

// isConclusive reports whether m bounds the true time tightly, or leaves the system clock or the baseline unchanged.
func (c *Clock) isConclusive(m *measurement) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return m.hasTightErrorBound() || m.offset == 0 || m.offset == c.baseline.extrapolateOffset(m.instant)
}

// isFromSystemClocks reports whether nothing links the members' measurement m to the authorities. It requires c.mutex.
func (c *Clock) isFromSystemClocks(m *measurement, now instant) bool {
	confirmsBaseline := c.baseline != nil && !c.baseline.isFromSystemClocks && (m.offset-c.baseline.extrapolateOffset(m.instant)).Abs() <= allowance
	confirmsProposal := c.proposal.isInForce(now) && !c.contradictsProposal(m, now)
	return m.errorBound == 0 && !confirmsBaseline && !confirmsProposal
}

// findDispute returns the reason for which lookups cannot rely on the members' measurement m, or nil. Members whose
// time derives from the authorities can advance a baseline, since only a pause of this machine explains the difference.
// It requires c.mutex.
func (c *Clock) findDispute(m *measurement, now instant) error {
	hasBaseline, baselineOffset := c.baseline.isInForce(now), c.baseline.extrapolateOffset(m.instant)
	switch shift := m.offset - baselineOffset; {
	case m.offset.Abs() > maxHonestSkew && c.isFromSystemClocks(m, now):
		return newSystemClockDispute(m) // A baseline from the same clocks is no evidence.
	case hasBaseline && shift.Abs() <= maxMemberError, m.errorBound > 0 && (!hasBaseline || shift > 0):
		return nil
	case c.contradictsProposal(m, now):
		return fmt.Errorf("offset=%v contradicts offset=%v of the authorities that answer", m.offset, c.proposal.offset)
	case c.proposal.isInForce(now) && shift > 0:
		return nil // The members can have their time from the same authorities, so that does not suffice to revive leases.
	case hasBaseline && c.baseline.isFromMembers && c.baseline.errorBound == 0 && shift > 0 && m.offset.Abs() <= allowance:
		return nil // The members have caught up with the system clock, which only they had contradicted.
	case hasBaseline:
		return fmt.Errorf("offset=%v contradicts the earlier offset=%v", m.offset, baselineOffset)
	case m.offset.Abs() > maxHonestSkew && !m.confirmsLocalTime(c.baseline):
		return newSystemClockDispute(m)
	}
	return nil
}

func newSystemClockDispute(m *measurement) error {
	return fmt.Errorf("offset=%v contradicts the system clock, and too few members have measured theirs with the authorities", m.offset)
}

// applyFallback applies next, unless the authorities have answered meanwhile. Members can renew a precise
// measurement that is in force, and advance a suspect one. They never set it back, which would revive expired leases,
// except from a disputed one, by which no lookup has judged. One that is also from their system clocks follows those.
func (c *Clock) applyFallback(next *measurement) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latest, now := c.latest.Load(), c.readInstant()
	dispute := c.findDispute(next, now)
	if next.isDisputed = dispute != nil; next.isDisputed && c.isOverruled(next, now) {
		return dispute
	}
	if latest.isPrecise(now) && (!latest.isDisputed || next.isDisputed && !latest.isFromSystemClocks || next.isCoarse) {
		shift := next.offset - latest.extrapolateOffset(next.instant)
		if isAcceptable := shift == 0 || latest.isSuspect && shift > 0; next.isCoarse || !isAcceptable || !latest.needsRenewal(now) {
			return cmp.Or(dispute, fmt.Errorf("offset=%v does not replace the measurement in force", next.offset))
		}
	}
	inherited := c.baseline.extrapolateErrorBound(now)
	if inherited > 0 && next.offset == c.baseline.extrapolateOffset(next.instant) && !next.isCoarse {
		next.errorBound = min(cmp.Or(next.errorBound, inherited), inherited)
		next.lookupLead = min(next.lookupLead, max(inherited-maxErrorBound, 0))
	}
	next.isFromSystemClocks = c.isFromSystemClocks(next, now)
	if next.errorBound == 0 && next.offset >= -maxHonestSkew { // The system clock can be the correct one.
		next.lookupLead = max(next.lookupLead, -next.offset)
	}
	c.applyMeasurement(next)
	return dispute
}
