package transport

import "time"

const (
	// initialLinkRate, 20 Mbit/s, lets a sample's records leave in one burst. Rates are in bytes per second.
	initialLinkRate = 2_500_000
	maxLinkRate     = MaxBitsPerSecond / 8
	minLinkRate     = 16_000
	// A sample shows congestion if the queue exceeds congestedDelay and holds more than congestedBacklog
	// bytes of this endpoint. The second condition keeps a share of a link whose queue a TCP flow fills.
	congestedDelay   = 30 * time.Millisecond
	congestedBacklog = 16 << 10
	// decreaseFactor of the measured rate lets the queue drain. lossyDecreaseFactor applies if the queue has also
	// dropped a probe, because the measured rate then includes dropped bytes.
	decreaseFactor      = 0.9
	lossyDecreaseFactor = 0.5
	// The rate grows once per round trip, by increaseStep times the number of consecutive round trips
	// below emptyQueueDelay, up to maxStepCount.
	emptyQueueDelay = 5 * time.Millisecond
	increaseStep    = 0.01
	maxStepCount    = 25
	// Few uplinks are slower than lowLinkRate, 1.5 Mbit/s. Below it the rate at most halves at a time, and only while it is used up.
	lowLinkRate = 187_500
	// A rate doubles after staleRateAge without a change, or after staleLowRateAge if it is below lowLinkRate.
	staleRateAge    = 5 * time.Minute
	staleLowRateAge = 5 * time.Second
	// A queue that outlasts the endpoint's decreases for foreignQueueTime is not its own. When it ends, so do they.
	foreignQueueTime = 4 * time.Second
	// maxSpacingExponent bounds the doubling of the probe spacing on a link with spare capacity.
	maxSpacingExponent = 4
)

// delayController sets the pacing rate from the queueing delay of the uplink. It is not safe for concurrent use.
type delayController struct {
	rate                   float64
	changedAt, decreasedAt time.Time
	// isLimiting is set if the rate has delayed a datagram since changedAt. An unused rate does not grow.
	isLimiting bool
	// congestedCount is the number of consecutive samples with congestion, and drainRate their greatest.
	congestedCount  int
	drainRate       float64
	hasLostProbe    bool
	stepCount       int
	spacingExponent int
	latestSample    delaySample
	// queuedSince is the start of the current queue, or zero, and rateBeforeQueue a rate that the link had carried until then.
	queuedSince     time.Time
	rateBeforeQueue float64
}

func (s *delaySample) isCongested() bool {
	return s.queueDelay > congestedDelay && s.drainRate*s.queueDelay.Seconds() > congestedBacklog
}

// addSample reports whether sample has confirmed congestion.
func (c *delayController) addSample(sample delaySample, now time.Time) bool {
	if sample.sentAt.Before(c.decreasedAt) {
		return false
	}
	c.trackQueue(sample, now)
	c.latestSample = sample
	if !sample.isCongested() {
		c.resetCongestion()
		c.considerIncrease(sample, now)
		return false
	}
	c.spacingExponent = 0
	c.congestedCount++
	c.drainRate = max(c.drainRate, sample.drainRate)
	c.hasLostProbe = c.hasLostProbe || sample.followsLoss
	if c.congestedCount < referenceCount {
		return false
	}
	floor := min(c.rate, lowLinkRate)
	if c.isLimiting {
		floor = min(c.rate/2, lowLinkRate)
	}
	factor := decreaseFactor
	if c.hasLostProbe {
		factor = lossyDecreaseFactor
	}
	c.setRate(min(c.rate, max(factor*c.drainRate, floor)), now)
	c.resetCongestion()
	c.decreasedAt = now
	c.stepCount = 0
	return true
}

// trackQueue restores the rate if sample shows that a queue of other traffic has ended.
func (c *delayController) trackQueue(sample delaySample, now time.Time) {
	if sample.sentAt.Sub(c.latestSample.sentAt) > historyDuration {
		c.queuedSince = time.Time{} // Separate bursts meet separate queues.
	}
	switch hasQueue := sample.queueDelay > congestedDelay; {
	case hasQueue && c.queuedSince.IsZero():
		c.queuedSince = sample.sentAt
		c.rateBeforeQueue = min(c.rate, c.latestSample.drainRate, initialLinkRate)
	case !hasQueue && !c.queuedSince.IsZero():
		if c.latestSample.sentAt.Sub(c.queuedSince) > foreignQueueTime && c.rate < c.rateBeforeQueue/2 {
			c.setRate(c.rateBeforeQueue, now)
		}
		c.queuedSince = time.Time{}
	}
}

func (c *delayController) considerIncrease(sample delaySample, now time.Time) {
	switch {
	case sample.sentAt.Before(c.changedAt) || sample.queueDelay < -emptyQueueDelay:
		return
	case !c.isLimiting:
		c.spacingExponent = min(c.spacingExponent+1, maxSpacingExponent)
		return
	case sample.queueDelay > emptyQueueDelay:
		c.stepCount = 1
	default:
		c.stepCount = min(c.stepCount+1, maxStepCount)
	}
	c.setRate((1+increaseStep*float64(c.stepCount))*c.rate, now)
}

// relaxStaleRate reports whether it changed the rate. Otherwise a peer that sends little
// because its link seems slow would never learn that the link has recovered.
func (c *delayController) relaxStaleRate(now time.Time) bool {
	maxAge := staleRateAge
	if c.rate < lowLinkRate {
		maxAge = staleLowRateAge
	}
	if c.rate >= initialLinkRate || now.Sub(c.changedAt) < maxAge {
		return false
	}
	c.setRate(min(2*c.rate, initialLinkRate), now)
	return true
}

func (c *delayController) setRate(rate float64, now time.Time) {
	c.rate = min(max(rate, minLinkRate), maxLinkRate)
	c.changedAt = now
	c.isLimiting = false
	c.spacingExponent = 0
}

func (c *delayController) resetCongestion() {
	c.congestedCount = 0
	c.drainRate = 0
	c.hasLostProbe = false
}

// estimateBacklogDelay returns the longest time in which the endpoint's own bytes leave a queue that is not congested.
// It is zero unless the uplink is busy and was measured to be slow.
func (c *delayController) estimateBacklogDelay(now time.Time) time.Duration {
	if now.Sub(c.latestSample.sentAt) > probeTimeout || c.rate >= initialLinkRate {
		return 0
	}
	return min(computeTransferTime(congestedBacklog, c.rate), maxPause)
}

// getProbeSpacing returns the number of bytes between two probes.
func (c *delayController) getProbeSpacing() int {
	return max(minProbeSpacing, int(c.rate*emptyQueueDelay.Seconds())) << c.spacingExponent
}
