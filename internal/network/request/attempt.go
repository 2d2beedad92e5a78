package request

import (
	"net/netip"
	"sync"
	"time"
)

const (
	// handlerAllowance is the time that a hedge delay leaves for the remote handler and both schedulers.
	handlerAllowance = 15 * time.Millisecond
	// minTimedLength is the least number of bytes from which a transfer rate is derived. Shapers pass smaller bursts at once.
	minTimedLength = 4_000
	// minCreditedLength bytes of any response defer a hedge, or 1.5 times the expected length.
	minCreditedLength = 40_000
)

// attempt is one call in flight. The transport reports its progress from another goroutine.
type attempt struct {
	address   netip.AddrPort
	startedAt time.Time
	// dueAt is when the call is overdue if nothing has arrived.
	dueAt time.Time
	// isLastResort is set if no other candidate was left.
	isLastResort bool
	// isHedge is set if another call was in flight.
	isHedge bool
	// isOverdue is set while overduePeers counts the call.
	isOverdue bool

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

// getProgress returns the received bytes, and when the call is overdue if no more arrive.
func (a *attempt) getProgress() (length int, stalledAt time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.length, a.lastDataAt.Add(a.dueAt.Sub(a.startedAt) + lossRecoveryTime)
}

// computeWholeDeadline returns when the call is overdue if its response should take transferTime. A response that
// keeps arriving gets up to one more reply time, because no hedge could overtake it sooner.
func (a *attempt) computeWholeDeadline(transferTime time.Duration) time.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.length == 0 {
		return a.dueAt
	}
	deadline := a.dueAt.Add(transferTime)
	return deadline.Add(min(max(a.lastDataAt.Add(handlerAllowance).Sub(deadline), 0), a.dueAt.Sub(a.startedAt)))
}

// arrivesSlowly reports whether the data after the first datagram has taken minSlowTransferTime per minTimedLength bytes, and at least that in all.
func (a *attempt) arrivesSlowly() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.lastDataAt.Sub(a.firstDataAt) >= minSlowTransferTime*time.Duration(max(a.length-a.firstLength, minTimedLength))/minTimedLength
}

// isReplaceable reports whether a hedge is as good as a retransmission.
func (a *attempt) isReplaceable() bool {
	length, _ := a.getProgress()
	return length == 0 && !a.isLastResort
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
