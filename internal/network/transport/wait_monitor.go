package transport

import (
	"sync"
	"time"
)

const (
	// The CPU is overloaded once at least minLongWaitCount requests in a row, over overloadInterval,
	// have waited longer than targetWait. A round's burst of cryptography is shorter.
	targetWait       = 50 * time.Millisecond
	minLongWaitCount = 4
	overloadInterval = 300 * time.Millisecond
	// overloadHoldTime without a long wait ends the overload.
	overloadHoldTime = time.Second
)

// waitMonitor tells a standing queue for the CPU from a burst, as CoDel (RFC 8289) does for
// packets. The zero value is ready for use, also concurrently.
type waitMonitor struct {
	mutex                           sync.Mutex
	longWaitCount                   int
	firstLongWaitAt, lastLongWaitAt time.Time
	overloadedUntil                 time.Time
}

// addSample records the whole wait of a request, from its arrival until it was started or shed.
func (m *waitMonitor) addSample(wait time.Duration, class Class, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if wait <= targetWait {
		if class <= ClassRecords { // A higher class overtakes the queue.
			m.longWaitCount = 0
		}
		return
	}
	if m.longWaitCount == 0 || now.Sub(m.lastLongWaitAt) > overloadHoldTime {
		m.longWaitCount = 0
		m.firstLongWaitAt = now
	}
	m.longWaitCount++
	m.lastLongWaitAt = now
	isStanding := m.longWaitCount >= minLongWaitCount && now.Sub(m.firstLongWaitAt) >= overloadInterval
	if isStanding || now.Before(m.overloadedUntil) {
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
