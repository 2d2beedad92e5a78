package transport

import (
	"sync"
	"time"
)

const (
	// The CPU is overloaded while the mean wait of about meanWaitSampleCount requests exceeds targetWait.
	targetWait          = 50 * time.Millisecond
	meanWaitSampleCount = 8
	// maxWaitSample keeps one stall from passing for an overload.
	maxWaitSample = 3 * targetWait
	// overloadHoldTime without a long mean wait ends the overload.
	overloadHoldTime = time.Second
)

// waitMonitor tells a standing queue for the CPU from a burst. It uses the mean wait and not the
// least, as CoDel would, because under a CPU quota some requests never wait. The zero value is
// ready for use, also concurrently.
type waitMonitor struct {
	mutex                      sync.Mutex
	meanWait                   time.Duration
	sampledAt, overloadedUntil time.Time
}

// addSample records the whole wait of a request, from its arrival until it was started or shed.
func (m *waitMonitor) addSample(wait time.Duration, class Class, now time.Time) {
	if class > ClassRecords && wait <= targetWait {
		return // It has overtaken the lookups.
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.sampledAt) > overloadHoldTime {
		m.meanWait = 0
	}
	m.sampledAt = now
	m.meanWait += (min(wait, maxWaitSample) - m.meanWait) / meanWaitSampleCount
	if m.meanWait > targetWait {
		m.overloadedUntil = now.Add(overloadHoldTime)
	}
}

func (m *waitMonitor) isOverloaded(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return now.Before(m.overloadedUntil)
}

// getMaxWait returns the wait beyond which a request of class is shed.
func (m *waitMonitor) getMaxWait(class Class, now time.Time) time.Duration {
	if m.isOverloaded(now) {
		return class.getPolicy().maxOverloadWait
	}
	return class.getPolicy().maxWait
}
