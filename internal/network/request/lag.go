package request

import "time"

// A timer that fires late shows that the process waits for a CPU. The response then waits too, at each of the goroutines and
// sockets that it passes, and a hedge would only add work. See journal/read-path-overload.md.
const (
	// toleratedTimerLag covers one time slice of the kernel.
	toleratedTimerLag = 4 * time.Millisecond
	// Any further lag defers a hedge lagFactor times as long, but at most by maxLagDeferral.
	lagFactor      = 16
	maxLagDeferral = 800 * time.Millisecond
)

// deferForLag postpones the calls in flight if their timer has fired lag after its time. It reports false
// if that is usual, or if it has already postponed all of them.
func deferForLag(calls []*attempt, lag time.Duration) (isDeferred bool) {
	if lag <= toleratedTimerLag {
		return false
	}
	for _, call := range calls {
		if !call.isDeferred {
			call.mutex.Lock()
			call.dueAt = call.dueAt.Add(lag + min(lagFactor*(lag-toleratedTimerLag), maxLagDeferral))
			call.mutex.Unlock()
			call.isDeferred, isDeferred = true, true
		}
	}
	return isDeferred
}
