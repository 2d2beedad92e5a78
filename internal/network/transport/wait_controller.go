package transport

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// An overload of the CPU starts when the mean wait of about meanWaitSampleCount requests exceeds targetWait.
	targetWait          = 50 * time.Millisecond
	meanWaitSampleCount = 8
	// maxWaitSample keeps one stall from passing for an overload.
	maxWaitSample = 3 * targetWait
	// overloadHoldTime without a long mean wait ends the overload.
	overloadHoldTime = time.Second

	// Every filterInterval, the logarithm of the share that passes the filter falls by integralGain times the error,
	// and by proportionalGain times its change. It also decays by filterDecay, which equalizes peers that share a CPU.
	filterInterval   = 250 * time.Millisecond
	integralGain     = 0.25
	proportionalGain = 0.1
	filterDecay      = 0.96
	// filteredWait is the wait for which the filter aims. It is short, because each step of a round waits that long.
	filteredWait = 30 * time.Millisecond
	// maxWaitRatio bounds the ratio of the wait and its aim, in both directions.
	maxWaitRatio = 8.0
	// idleFactor multiplies the share after an interval without any sample.
	idleFactor = 4
	// From minPassShare, the filter opens within 3 s.
	minPassShare = 1.0 / 256
)

// waitController is a proportional-integral controller of the share of lookups that a server reads at all.
// Its error is the logarithm of each interval's mean wait for the CPU, relative to filteredWait. Idle intervals
// then outweigh the bursts of rounds, which no shedding would shorten. It does not use the least wait,
// as CoDel would, because under a CPU quota some requests never wait. It is safe for concurrent use.
type waitController struct {
	conn BatchConn

	mutex                      sync.Mutex
	meanWait                   time.Duration
	sampledAt, overloadedUntil time.Time

	// timer is nil unless the filter is being adjusted.
	timer                *time.Timer
	secret               uint32
	passShare, waitError float64
	filter               LookupFilter
	// totalWait is the sum of sampleCount waits since the last adjustment, lookupCount of which had passed the filter.
	totalWait                time.Duration
	sampleCount, lookupCount int
}

// addSample records the whole wait of a request, from its arrival until it was started or shed.
func (c *waitController) addSample(wait time.Duration, class Class, now time.Time) {
	if class > ClassRecords && wait <= targetWait {
		return // It has overtaken the lookups.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Sub(c.sampledAt) > overloadHoldTime {
		c.meanWait = 0
	}
	c.sampledAt = now
	c.meanWait += (min(wait, maxWaitSample) - c.meanWait) / meanWaitSampleCount
	if c.meanWait > targetWait {
		c.overloadedUntil = now.Add(overloadHoldTime)
		c.startFiltering()
	}
	if c.timer != nil {
		c.totalWait += wait
		c.sampleCount++
		if class <= ClassLookup {
			c.lookupCount++
		}
	}
}

// startFiltering requires c.mutex.
func (c *waitController) startFiltering() {
	if c.timer == nil {
		c.secret = rand.Uint32()
		c.passShare = 1
		c.waitError = 0
		c.timer = time.AfterFunc(filterInterval, c.adjustFilter)
	}
}

// updateError returns the factor by which the last interval changes passShare. It requires c.mutex.
func (c *waitController) updateError() float64 {
	meanWait, previousError := c.totalWait/time.Duration(max(c.sampleCount, 1)), c.waitError
	c.waitError = math.Log(min(max(meanWait.Seconds()/filteredWait.Seconds(), 1/maxWaitRatio), maxWaitRatio))
	factor := math.Exp(-integralGain*c.waitError - proportionalGain*(c.waitError-previousError))
	switch {
	case c.sampleCount == 0:
		return idleFactor
	case c.lookupCount == 0: // A stricter filter would save nothing, and the kernel compiles each one.
		return max(factor, 1)
	default:
		return factor
	}
}

func (c *waitController) adjustFilter() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	factor := c.updateError()
	c.passShare = min(max(factor*math.Pow(c.passShare, filterDecay), minPassShare), 1)
	c.totalWait = 0
	c.sampleCount = 0
	c.lookupCount = 0
	if filter := newLookupFilter(c.secret, c.passShare); filter != c.filter {
		c.filter = filter
		c.conn.SetLookupFilter(filter)
	}
	if c.passShare < 1 {
		c.timer.Reset(filterInterval)
	} else {
		c.timer = nil
	}
}

func (c *waitController) getFilter() LookupFilter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.filter
}

func (c *waitController) isOverloaded(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return now.Before(c.overloadedUntil) || c.filter != LookupFilter{}
}

// getMaxWait returns the wait beyond which a request of class is shed. The short waits of an overload protect
// the rounds until the filter has adjusted.
func (c *waitController) getMaxWait(class Class, now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Before(c.overloadedUntil) {
		return class.getPolicy().maxOverloadWait
	}
	return class.getPolicy().maxWait
}
