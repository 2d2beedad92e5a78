package request

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// handlerAllowance is the time that a hedge delay leaves for the remote handler and both schedulers.
	handlerAllowance = 15 * time.Millisecond
	// minTimedLength is the least number of bytes from which a transfer rate is derived.
	minTimedLength = 4_000
	// minCreditedLength bytes of any response defer a hedge, or twice the expected length.
	minCreditedLength = 40_000
)

// attempt is one call in flight. The transport reports its progress from another goroutine.
type attempt struct {
	address   netip.AddrPort
	startedAt time.Time
	// hedgeDelay is the time after which the call is overdue if nothing has arrived.
	hedgeDelay time.Duration

	mutex                   sync.Mutex
	firstDataAt, lastDataAt time.Time
	firstLength, length     int
	receivedLength          int
}

// addProgress records that receivedLength bytes of the current response have arrived. A call can span several.
func (a *attempt) addProgress(receivedLength, _ int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	byteCount := receivedLength
	if receivedLength >= a.receivedLength {
		byteCount -= a.receivedLength
	}
	a.receivedLength = receivedLength
	a.lastDataAt = time.Now()
	if a.length == 0 {
		a.firstDataAt, a.firstLength = a.lastDataAt, byteCount
	}
	a.length += byteCount
}

// computeDueTime returns when the call becomes overdue. Each of up to maxLength received bytes buys
// byteAllowance, so a slow link is not mistaken for silence, and a trickle cannot hold a request for long.
func (a *attempt) computeDueTime(byteAllowance time.Duration, maxLength int) time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.startedAt.Add(a.hedgeDelay + time.Duration(min(a.length, maxLength))*byteAllowance)
}

// computeTiming returns the time until the first data of a call that ended at endedAt, and the time
// per byte after that, or 0 if there were too few.
func (a *attempt) computeTiming(endedAt time.Time) (roundTrip, byteTime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.length == 0 {
		return endedAt.Sub(a.startedAt), 0
	}
	if timedLength := a.length - a.firstLength; timedLength >= minTimedLength {
		byteTime = max(a.lastDataAt.Sub(a.firstDataAt)/time.Duration(timedLength), 1)
	}
	return a.firstDataAt.Sub(a.startedAt), byteTime
}
