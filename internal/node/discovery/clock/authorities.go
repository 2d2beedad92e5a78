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
	// readingLifetime exceeds the longest check-in interval.
	readingLifetime = 90 * time.Second
	// maxInitialCorrection covers the drift of a machine that has run for weeks without NTP.
	maxInitialCorrection = time.Minute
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
func (c *Clock) queryAuthorities(ctx context.Context) error {
	authorities := c.config.GetAuthorities()
	q := c.newQuery(ctx, len(authorities), transport.CallOptions{IsRedundant: len(authorities) > authorities.WeakQuorumSize()})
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
	if offset, ok := c.decideAuthorityOffset(authorities, maxAuthorityError); ok {
		c.applyMeasurement(&measurement{instant: added.sentAt, offset: offset})
	} else if offset, ok := c.decideAuthorityOffset(authorities, maxCoarseError); ok && !c.latest.Load().isPrecise(now) {
		c.applyMeasurement(&measurement{instant: added.sentAt, offset: offset, isCoarse: true})
	}
}

// decideAuthorityOffset requires c.mutex. f+1 authorities include an honest one, and suffice for a
// plausible offset. Any other takes 2f+1, because honest authorities can share a faulty time source.
func (c *Clock) decideAuthorityOffset(authorities epoch.AuthoritySet, maxError time.Duration) (time.Duration, bool) {
	intervals := make([]interval, 0, len(c.authorityReadings))
	for _, r := range c.authorityReadings {
		intervals = append(intervals, r.bounds)
	}
	bounds, ok := combineIntervals(intervals, authorities.WeakQuorumSize())
	if !ok {
		return 0, false
	}
	expected, isInitial := time.Duration(0), true
	if c.IsSynchronized() {
		expected, isInitial = c.getOffset(), c.latest.Load().isFromMembers
	}
	offset, ok := bounds.selectOffset(expected, maxError)
	isPlausible := (offset-expected).Abs() <= epoch.ClockAllowance*time.Millisecond || isInitial && offset.Abs() <= maxInitialCorrection
	return offset, ok && (isPlausible || countAgreeing(intervals, offset, maxError) >= authorities.QuorumSize())
}
