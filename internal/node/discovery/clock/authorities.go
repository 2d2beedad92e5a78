package clock

import (
	"context"
	"fmt"
	"maps"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// maxAuthorityError leaves half of epoch.ClockAllowance to drift and to the authorities' own clocks.
	maxAuthorityError = 500 * time.Millisecond
	// authorityClockError is the assumed bound on the error of an honest authority's clock.
	authorityClockError = 250 * time.Millisecond
	// readingLifetime exceeds the longest check-in interval.
	readingLifetime = 90 * time.Second
	// maxProposedCorrection covers the drift of a machine that has run for weeks without NTP.
	maxProposedCorrection = time.Minute
)

// StartReading is called before a request with a fresh nonce is sent to an authority. The returned
// function takes the timestamp of the reply, once the caller has verified its signature.
func (c *Clock) StartReading() (finishReading func(authority record.PublicKey, timestamp int64)) {
	sentAt := c.readInstant()
	return func(authority record.PublicKey, timestamp int64) {
		c.addAuthorityReading(newReading(authority, sentAt, timestamp))
	}
}

// queryAuthorities asks all authorities at once, until their precise measurement cancels ctx. The result describes a failure.
func (c *Clock) queryAuthorities(ctx context.Context, callAuthority TimestampCall) error {
	authorities := c.config.GetAuthorities()
	q := c.newQuery(ctx, len(authorities), transport.CallOptions{IsRedundant: len(authorities) > authorities.WeakQuorumSize()})
	q.preferredCall = callAuthority
	defer q.close()
	for _, authority := range authorities {
		q.startCall(authority.Address, authority.Key)
	}
	answerCount := 0
	for range authorities {
		if r := <-q.readings; r != nil {
			answerCount++
			c.addAuthorityReading(*r)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return fmt.Errorf("answerCount=%d, but at least %d of %d must agree", answerCount, authorities.WeakQuorumSize(), len(authorities))
}

func (c *Clock) addAuthorityReading(added reading) {
	authorities := c.config.GetAuthorities()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.authorityReadings[added.signer] = added
	now := c.readInstant()
	maps.DeleteFunc(c.authorityReadings, func(signer record.PublicKey, r reading) bool {
		return authorities.FindIndex(signer) < 0 || !r.sentAt.isCurrent(now, readingLifetime, renewalJump)
	})
	if _, isUsable := c.authorityReadings[added.signer]; !isUsable {
		return
	}
	next, isSupported := c.measureWithAuthorities(authorities, added.sentAt, maxAuthorityError)
	if len(c.authorityReadings) >= authorities.WeakQuorumSize() {
		c.proposal = nil
	}
	switch latest := c.latest.Load(); {
	case isSupported:
		c.applyMeasurement(next)
	case next == nil && !latest.isPrecise(now):
		if coarse, isSupported := c.measureWithAuthorities(authorities, added.sentAt, maxCoarseError); isSupported {
			coarse.isCoarse, coarse.errorBound = true, 0
			c.applyMeasurement(coarse)
		}
	case next != nil:
		c.proposal = next
		if latest.isPrecise(now) && latest.isFromMembers && latest.errorBound == 0 && c.contradictsProposal(latest, now) {
			disputed := *latest
			disputed.isDisputed, c.baseline, c.anchor = true, nil, nil
			c.latest.Store(&disputed)
			c.applyProposal(now)
		}
	}
}

// measureWithAuthorities returns the measurement on which f+1 authorities agree, or nil. They include an honest one, and
// suffice to confirm the clock. A correction is supported only by 2f+1, because an honest one can have a faulty time source.
// It requires c.mutex.
func (c *Clock) measureWithAuthorities(authorities epoch.AuthoritySet, at instant, maxError time.Duration) (_ *measurement, isSupported bool) {
	intervals := make([]interval, 0, len(c.authorityReadings))
	for _, r := range c.authorityReadings {
		intervals = append(intervals, r.bounds)
	}
	bounds, ok := combineIntervals(intervals, authorities.WeakQuorumSize())
	if !ok {
		return nil, false
	}
	expected, isSynchronized := time.Duration(0), c.IsSynchronized()
	if isSynchronized {
		expected = c.latest.Load().extrapolateOffset(at)
	}
	offset, ok := bounds.selectOffset(expected, maxError)
	if !ok {
		return nil, false
	}
	next := &measurement{instant: at, offset: offset, errorBound: authorityClockError + bounds.computeMaxDistance(offset)}
	next.isFromMinority = countAgreeing(intervals, offset, maxError) < authorities.QuorumSize()
	isStep := isSynchronized && !c.latest.Load().isFromMembers && (offset-expected).Abs() > allowance
	return next, !next.isFromMinority || !isStep && next.confirmsLocalTime(c.anchor)
}

// contradictsProposal requires c.mutex.
func (c *Clock) contradictsProposal(m *measurement, now instant) bool {
	return c.proposal.isInForce(now) && (m.offset-c.proposal.offset).Abs() > allowance
}

// canApplyProposal requires c.mutex.
func (c *Clock) canApplyProposal(now instant) bool {
	return c.proposal.isInForce(now) && c.proposal.offset.Abs() <= maxProposedCorrection
}

// isOverruled reports whether seats and records prefer the proposal to m. Members without error bounds only
// compare system clocks, which can share an error. It requires c.mutex.
func (c *Clock) isOverruled(m *measurement, now instant) bool {
	return m.isFromMembers && m.errorBound == 0 && !c.baseline.isInForce(now) && c.canApplyProposal(now) && c.contradictsProposal(m, now)
}

// applyProposal gives seats and records the time of f+1 authorities, unless they have a better one. It requires c.mutex.
func (c *Clock) applyProposal(now instant) {
	if latest := c.latest.Load(); c.canApplyProposal(now) && (!latest.isInForce(now) || c.isOverruled(latest, now)) {
		disputed := *c.proposal
		disputed.isDisputed = true
		c.applyMeasurement(&disputed)
	}
}
