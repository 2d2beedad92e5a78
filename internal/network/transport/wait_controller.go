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

	// Every filterInterval, the logarithm of the share that passes the filter changes by filterGain times the
	// relative error of the wait, and decays by filterDecay. The decay equalizes peers that share a CPU.
	filterInterval = 250 * time.Millisecond
	filterGain     = 0.4
	filterDecay    = 0.95
	// filteredWait is the wait for which the filter aims. It is short, because each step of a round waits that long.
	filteredWait = 35 * time.Millisecond
	// While at most minLookupCount lookups per interval pass, they are hardly its cause, and the aim is sparseLookupWait.
	minLookupCount   = 2
	sparseLookupWait = 2 * targetWait
	// minDecreaseFactor bounds the effect of one stall.
	minDecreaseFactor = 0.4
	// From minPassShare, the filter opens within 3 s.
	minPassShare = 1.0 / 256
)

// waitController sets the share of lookups that a server reads at all, so that requests wait about
// filteredWait for the CPU. It uses the mean wait and not the least, as CoDel would, because under a
// CPU quota some requests never wait. It is safe for concurrent use.
type waitController struct {
	conn BatchConn

	mutex                      sync.Mutex
	meanWait                   time.Duration
	sampledAt, overloadedUntil time.Time

	// timer is nil unless the filter is being adjusted.
	timer     *time.Timer
	secret    uint32
	passShare float64
	filter    LookupFilter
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
		c.timer = time.AfterFunc(filterInterval, c.adjustFilter)
	}
}

// computeFactor returns the change of passShare that the last interval calls for. It requires c.mutex.
func (c *waitController) computeFactor() float64 {
	if c.sampleCount == 0 {
		return 1 / minDecreaseFactor
	}
	meanWait, allowedWait := c.totalWait/time.Duration(c.sampleCount), filteredWait
	if c.lookupCount <= minLookupCount {
		allowedWait = sparseLookupWait
	}
	relativeWait := meanWait.Seconds() / allowedWait.Seconds()
	return max(math.Exp(filterGain*(1-relativeWait)), minDecreaseFactor)
}

func (c *waitController) adjustFilter() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.passShare = min(max(c.computeFactor()*math.Pow(c.passShare, filterDecay), minPassShare), 1)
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

// getMaxWait returns the wait beyond which a request of class is shed. The short waits of an overload keep
// the filter from oscillating.
func (c *waitController) getMaxWait(class Class, now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.Before(c.overloadedUntil) && (c.lookupCount >= minLookupCount || c.meanWait > sparseLookupWait) {
		return class.getPolicy().maxOverloadWait
	}
	return class.getPolicy().maxWait
}
