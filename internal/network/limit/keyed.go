package limit

import (
	"maps"
	"sync"
	"time"
)

const (
	// evictionSampleSize is the number of keys among which a full table evicts the least used.
	evictionSampleSize = 8
	// maxDebtFactor bounds a bucket's debt, as a multiple of the burst.
	maxDebtFactor = 4
	// sweepInterval is the least time between two removals of the keys whose buckets are full.
	sweepInterval = 10 * time.Second
)

// Keyed is a token bucket per key, in a table of bounded size. A full table evicts a lightly used
// key, so new keys are always limited and cannot displace the heavy ones. It is safe for concurrent use.
//
// A bucket is stored as the time at which it is full again (the generic cell rate algorithm).
type Keyed[Key comparable] struct {
	perSecond     float64
	burstDuration time.Duration
	maxKeyCount   int
	createdAt     time.Time

	mutex sync.Mutex
	// Times are offsets from createdAt.
	fullAt  map[Key]time.Duration
	sweptAt time.Duration
}

// NewKeyed returns a limiter whose buckets hold burst tokens and gain perSecond tokens per second.
func NewKeyed[Key comparable](perSecond, burst float64, maxKeyCount int) *Keyed[Key] {
	limiter := &Keyed[Key]{perSecond: perSecond, maxKeyCount: maxKeyCount, createdAt: time.Now()}
	limiter.burstDuration = limiter.computeRefillTime(burst)
	return limiter
}

// Allow takes cost tokens from the bucket of key if it has that many, and reports whether it did.
func (l *Keyed[Key]) Allow(key Key, cost float64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.createdAt)
	fullAt := max(l.fullAt[key], now) + l.computeRefillTime(cost)
	if fullAt-now > l.burstDuration {
		return false
	}
	l.storeBucket(key, fullAt, now)
	return true
}

// Charge takes cost tokens from the bucket of key, which can go into a bounded debt. It reports whether the bucket was in debt before.
func (l *Keyed[Key]) Charge(key Key, cost float64) (wasInDebt bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Since(l.createdAt)
	previous := max(l.fullAt[key], now)
	l.storeBucket(key, min(previous+l.computeRefillTime(cost), now+(1+maxDebtFactor)*l.burstDuration), now)
	return previous-now > l.burstDuration
}

// GetDelay returns the time until the bucket of key is out of debt.
func (l *Keyed[Key]) GetDelay(key Key) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(0, l.fullAt[key]-time.Since(l.createdAt)-l.burstDuration)
}

func (l *Keyed[Key]) computeRefillTime(tokens float64) time.Duration {
	return time.Duration(tokens / l.perSecond * float64(time.Second))
}

// storeBucket requires l.mutex.
func (l *Keyed[Key]) storeBucket(key Key, fullAt, now time.Duration) {
	if l.fullAt == nil || now-l.sweptAt >= sweepInterval {
		l.removeFullBuckets(now)
	}
	if _, found := l.fullAt[key]; !found && len(l.fullAt) >= l.maxKeyCount {
		l.evictKey()
	}
	l.fullAt[key] = fullAt
}

// removeFullBuckets builds a new map, because a map never shrinks. It requires l.mutex.
func (l *Keyed[Key]) removeFullBuckets(now time.Duration) {
	maps.DeleteFunc(l.fullAt, func(_ Key, fullAt time.Duration) bool { return fullAt <= now })
	l.fullAt = maps.Collect(maps.All(l.fullAt))
	l.sweptAt = now
}

// evictKey relies on the random start of map iteration. It requires l.mutex.
func (l *Keyed[Key]) evictKey() {
	var leastUsed Key
	sampleSize := 0
	for key, fullAt := range l.fullAt {
		if sampleSize == 0 || fullAt < l.fullAt[leastUsed] {
			leastUsed = key
		}
		sampleSize++
		if sampleSize == evictionSampleSize {
			break
		}
	}
	delete(l.fullAt, leastUsed)
}
