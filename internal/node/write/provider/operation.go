package provider

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/protocol/registration"
)

// releaseTimeout bounds the time, from its request, for which a saved withdrawal waits for the release of its ticket.
const releaseTimeout = 4 * time.Second

// operation is one request. The provider's mutex guards it.
type operation struct {
	intent *intent
	// origin identifies the request that this one is or, through any number of updates, builds on.
	origin *intent
	// isResumed is set if the content comes from an earlier run, or updates such content. It can then be outdated.
	isResumed bool
	// isIndependent is set for a request of this run whose content owes nothing to the stored state.
	isIndependent bool
	// applyChange holds the updates of this run to resumed content, or is nil.
	applyChange func(*Advertisement)
	// version is the content version. It is 0 until the clock is measured and, for a resumed operation, the state publishes requests.
	// localRequestedAt is the time of the request on a clock that need not be measured.
	version, localRequestedAt int64
	// isChange is set if an older copy of the data directory can have other content. isRepeated is set if the previous request has saved the same.
	isChange, isRepeated bool
	startedAt            time.Time
	// needsWrite is set until the next attempt to store the topic has ended. isStored is set once one has succeeded.
	needsWrite, isStored bool
	writeErr             error
	// An operation without waiters is never refused: its callers were told that the provider keeps trying.
	waiterCount int
	// An operation that was signed is not refused either: the cohort can hold its record.
	isSigned bool

	// done is closed once confirmation or err is final.
	done         chan struct{}
	confirmation *Confirmation
	err          error
}

func newOperation(requested *intent) *operation {
	return &operation{intent: requested, origin: requested, startedAt: time.Now(), needsWrite: true, done: make(chan struct{})}
}

// isStoredRequest reports whether o was read from the topic's file.
func (o *operation) isStoredRequest() bool { return o.isResumed && o.applyChange == nil }

// addOperation makes next the latest request. applyChange is not nil if it has derived next from the
// previous one. Concurrent calls with equal intents share one operation.
func (w *worker) addOperation(next *intent, applyChange func(*Advertisement)) *operation {
	previous := w.state.getLatestOperation()
	if previous != nil && !previous.isResumed && previous.intent.equals(next) {
		previous.isIndependent = previous.isIndependent || applyChange == nil
		return previous
	}
	added := newOperation(next)
	added.localRequestedAt = w.provider.config.Clock.Now().UnixMilli()
	added.isRepeated, w.state.lastRequest = w.state.lastRequest == w.state.saved && next.equals(w.state.saved), next
	isReconciled := w.state.State().PublishesRequests()
	added.isIndependent = applyChange == nil || previous != nil && previous.isIndependent
	if applyChange != nil {
		added.isResumed, added.applyChange = !isReconciled, applyChange
	}
	if applyChange != nil && previous != nil {
		added.origin, added.isResumed = previous.origin, previous.isResumed && !isReconciled
		if applyEarlierChange := previous.applyChange; applyEarlierChange != nil && added.isResumed {
			added.applyChange = func(a *Advertisement) { applyEarlierChange(a); applyChange(a) }
		}
	}
	w.pruneOperations()
	w.state.operations = append(w.state.operations, added)
	if next.isWithdrawal() {
		w.state.saved, w.state.Saved, w.state.Unverified = nil, w.state.Known, 0
	}
	w.state.mayBeReleased = w.state.mayBeReleased || !isReconciled && added.isIndependent
	w.state.withdrawnAt = max(w.state.withdrawnAt, w.releasedAt) // A released ticket must be claimed again.
	w.pausedUntil = time.Time{}
	return added
}

// pruneOperations removes those without waiters, except the one that the core runs, and the latest, to which a refusal returns.
// It also keeps a stored request that waits, and has updates.
func (w *worker) pruneOperations() {
	var latest *operation
	for _, o := range w.state.operations {
		if o.waiterCount == 0 {
			latest = o
		}
	}
	w.state.operations = slices.DeleteFunc(w.state.operations, func(o *operation) bool {
		hasUpdates := latest != nil && o.isStoredRequest() && !w.state.State().PublishesRequests() && o.origin == latest.origin
		return o.waiterCount == 0 && o != latest && o.intent != w.running && !hasUpdates
	})
}

// dateOperations gives a version to each request that can have one. A repeated request keeps its version, so its record is a renewal.
func (w *worker) dateOperations(now int64) {
	s := &w.state
	for _, o := range s.operations {
		if o.isResumed && !s.State().PublishesRequests() {
			continue
		}
		if o.version > max(s.Known, now+restartDelay.Milliseconds()) && o.isStoredRequest() {
			o.version = 0 // It came from a fast clock.
		}
		switch highest := s.getHighestVersion(); {
		case o.version > 0:
		case o.isRepeated && s.saved != nil && s.State() == registration.StateCurrent:
			o.version = s.Saved
		default:
			o.version, o.isChange = max(now, highest+1), highest > 0
		}
		if o.intent.isWithdrawal() {
			s.saved, s.Saved = nil, max(s.Saved, o.version)
		}
	}
}

// confirmOperation ends confirmed and all earlier operations. Those that it builds on share its confirmation.
func (w *worker) confirmOperation(confirmed *operation, confirmation *Confirmation) {
	count := slices.Index(w.state.operations, confirmed) + 1
	if !slices.ContainsFunc(w.state.operations[count-1:], func(o *operation) bool { return o.intent.isWithdrawal() }) {
		w.state.saved, w.state.Saved = confirmed.intent, confirmed.version
	}
	for _, o := range w.state.operations[:count] {
		if o.isIndependent {
			w.state.Confirm()
		}
		switch {
		case o.origin != confirmed.origin:
			o.err = w.newNotSavedError(ErrSuperseded)
			close(o.done)
		case o.intent.isWithdrawal():
			o.confirmation = confirmation
			w.finishing = append(w.finishing, o)
		default:
			o.confirmation = confirmation
			close(o.done)
		}
	}
	w.state.operations = slices.Delete(w.state.operations, 0, count)
}

// refuseOperation ends refused and its later updates with err. The previous request is then the latest again.
func (w *worker) refuseOperation(refused *operation, err error) {
	isLater := false
	w.state.operations = slices.DeleteFunc(w.state.operations, func(o *operation) bool {
		if isLater = isLater || o == refused; !isLater || o.origin != refused.origin {
			return false
		}
		o.err, o.needsWrite, w.finishing = err, true, append(w.finishing, o)
		return true
	})
	w.provider.updateUplink()
}

// finishOperations releases the callers whose result a restart cannot undo, or whose disk has failed.
func (w *worker) finishOperations() {
	isReleasing := w.state.withdrawnAt > w.releasedAt && w.releaseTask.err == nil
	w.finishing = slices.DeleteFunc(w.finishing, func(o *operation) bool {
		if o.needsWrite || o.err == nil && isReleasing && time.Since(o.startedAt) < releaseTimeout {
			return false
		}
		close(o.done)
		return true
	})
}

// getResult returns the outcome of o. cause is why the caller stopped waiting, if o is not done.
func (w *worker) getResult(o *operation, cause error) (*Confirmation, error) {
	switch {
	case o.err != nil:
		return nil, o.err
	case o.confirmation != nil && !o.isStored && o.writeErr == nil:
		return nil, w.newNotSavedError(fmt.Errorf("%w: %w", cause, errNotWritten))
	case o.confirmation != nil && !o.isStored:
		return nil, fmt.Errorf("%w: topic=%q is withdrawn, but a restart can advertise it again until the data directory is writable: %w",
			ErrNotStored, w.state.topic, o.writeErr)
	case o.confirmation != nil:
		return o.confirmation, nil
	case w.state.isSuperseded(o):
		return nil, w.newNotSavedError(ErrSuperseded)
	}
	if err := w.getLastError(); err != nil {
		cause = fmt.Errorf("%w; last attempt: %v", cause, err) //nolint:errorlint // the provider keeps trying, so err must not classify this one
	}
	return nil, w.newNotSavedError(cause)
}

func (w *worker) newNotSavedError(cause error) error {
	quorumSize := cmp.Or(w.progress.QuorumSize, certificate.ComputeQuorumSize(w.provider.getParameters().CohortSize))
	return &NotSavedError{Topic: w.state.topic, AckCount: w.progress.AckCount, QuorumSize: quorumSize, Cause: cause}
}
