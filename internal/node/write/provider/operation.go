package provider

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"example.com/cohortnet/internal/protocol/registration"
)

// operation is one intent with its progress, which the topic's worker publishes to other goroutines.
type operation struct {
	intent *intent
	// stored is the content of the intent's file when the operation started.
	stored storedIntent
	// isResumed is set if the intent comes from an earlier run, and isReplacement if it follows another one.
	isResumed, isReplacement bool
	// gapDeadline ends the wait of a resumed operation for a gap to close. Only the worker uses it.
	gapDeadline time.Time
	// done is closed after the first confirmation, or once there will be none.
	done chan struct{}

	mutex sync.Mutex
	// progress has a Confirmation only once a record of this intent is saved.
	progress registration.Status
	err      error
}

func newOperation(stored storedIntent) *operation {
	return &operation{intent: stored.Intent, stored: stored, done: make(chan struct{})}
}

func (o *operation) isDone() bool {
	select {
	case <-o.done:
		return true
	default:
		return false
	}
}

// finish releases the waiting callers. Only the first call has an effect.
func (o *operation) finish(err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isDone() {
		o.err = err
		close(o.done)
	}
}

func (o *operation) getProgress() registration.Status {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.progress
}

func (o *operation) updateProgress(status registration.Status) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if status.IsConfirmed && status.Confirmation != o.progress.Confirmation {
		o.progress.Confirmation = status.Confirmation
		o.progress.RenewsAt = status.RenewsAt
	}
	o.progress.AckCount = status.AckCount
	o.progress.QuorumSize = cmp.Or(status.QuorumSize, o.progress.QuorumSize)
	o.progress.Err = status.Err
}

// getResult returns the latest confirmation, or else a *NotSavedError. cause is why the caller stopped waiting.
func (o *operation) getResult(cause error) (*Confirmation, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.progress.Confirmation != nil {
		return o.progress.Confirmation, nil
	}
	cause = cmp.Or(o.err, cause)
	if o.progress.Err != nil {
		cause = fmt.Errorf("%w; last attempt: %w", cause, o.progress.Err)
	}
	return nil, &NotSavedError{Topic: o.intent.Topic, AckCount: o.progress.AckCount, QuorumSize: o.progress.QuorumSize, Cause: cause}
}
