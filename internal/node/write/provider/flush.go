package provider

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
)

const (
	// flushRetryDelay is the time between attempts to store a topic, unless a request comes first.
	flushRetryDelay = time.Second
	// renewalStoreInterval bounds the age of the stored issue time while a topic is only renewed. Syncs at
	// every renewal would delay those of the seat logs on the same disk.
	renewalStoreInterval = time.Hour
)

// diskState describes a topic's files. Writes run in the background, so a slow disk delays no renewal.
type diskState struct {
	// intent is the content of the intent's file, unless err is set.
	intent storedIntent
	// version is the highest content version in that file, even if err is set.
	version      int64
	isGrantDirty bool
	isFlushing   bool
	// err is the result of the latest attempt, which is repeated at retryAt.
	err     error
	retryAt time.Time
}

func (w *worker) listUnfinishedOperations() []*operation {
	return slices.Concat(w.state.operations, w.finishing)
}

// needsFlush reports whether the files differ from the state, and an attempt is due.
func (w *worker) needsFlush() bool {
	switch {
	case slices.ContainsFunc(w.listUnfinishedOperations(), func(o *operation) bool { return o.needsWrite }):
		return true
	case w.disk.err != nil:
		return !time.Now().Before(w.disk.retryAt)
	}
	return w.disk.isGrantDirty || w.isIntentDirty(w.state.encodeState())
}

// isIntentDirty reports whether stored must replace the intent's file. A worker that stops also stores its latest renewal.
// So does one with a pending change under protocol version 3, whose records have no content version.
func (w *worker) isIntentDirty(stored storedIntent) bool {
	needsIssueTime := w.ctx.Err() != nil || stored.Previous != nil && w.provider.lacksVersion(epoch.Version4)
	return !stored.equals(w.disk.intent) && (needsIssueTime || !stored.isRecentRenewalOf(w.disk.intent))
}

func (w *worker) startFlush() {
	if w.disk.isFlushing || !w.needsFlush() {
		return
	}
	w.disk.isFlushing = true
	w.provider.tasks.Go(func() {
		w.provider.mutex.Lock()
		defer w.provider.mutex.Unlock()
		for w.needsFlush() {
			w.flushState()
			w.wake()
		}
		w.disk.isFlushing = false
	})
}

// flushState makes one attempt to store the topic. It releases the provider's mutex during the writes.
func (w *worker) flushState() {
	p, stored, storedGrant := w.provider, w.state.encodeState(), w.grant
	hasFailed, operations := w.disk.err != nil, w.listUnfinishedOperations()
	if !hasFailed && !w.isIntentDirty(stored) {
		stored = w.disk.intent
	}
	isIntentDirty, isGrantDirty := hasFailed || !w.disk.intent.equals(stored), hasFailed || w.disk.isGrantDirty || w.disk.intent.Intent == nil
	operations = slices.DeleteFunc(operations, func(o *operation) bool { return o.isStored && !o.needsWrite })
	// An operation that is refused during the writes needs another attempt.
	wasRefused := make(map[*operation]bool)
	for _, o := range operations {
		wasRefused[o] = o.err != nil
	}
	w.disk.isGrantDirty = false
	if stored.Intent == nil {
		p.history.KnownAt = max(p.history.KnownAt, w.state.Known)
	}

	p.mutex.Unlock()
	isIntentStored, err := true, error(nil)
	if isIntentDirty {
		isIntentStored, err = w.writeIntent(stored, len(operations) > 0)
	}
	if err == nil && isGrantDirty && stored.Intent != nil && storedGrant.Ticket.ExpiresAt > 0 {
		err = p.store.saveGrant(w.topic, storedGrant)
	}
	p.mutex.Lock()

	if !hasFailed {
		p.store.logFailure(err)
	}
	w.disk.intent, w.disk.err, w.disk.retryAt = stored, err, time.Now().Add(flushRetryDelay)
	if isIntentDirty && isIntentStored {
		w.disk.version = stored.Known
	}
	for _, o := range operations {
		o.needsWrite, o.isStored, o.writeErr = o.err != nil && !wasRefused[o], o.isStored || isIntentStored, err
	}
	for _, o := range operations {
		if !o.isStored && o.intent.isAdvertisement() && o.waiterCount > 0 {
			w.refuseOperation(o, fmt.Errorf("%w: topic=%q is unchanged: %w", ErrNotStored, w.state.topic, err))
		}
	}
}

// writeIntent reports whether the requests in stored survive a restart. A new withdrawal does even on a
// full disk, where it renames the topic's file. If that fails too it removes the file, and after a restart the lease ends by itself.
func (w *worker) writeIntent(stored storedIntent, hasNewRequest bool) (isStored bool, err error) {
	p := w.provider
	if stored.Intent == nil {
		p.storeHistory()
		err = p.store.removeTopic(w.topic)
		return err == nil, err
	}
	err = p.store.saveIntent(stored)
	if err == nil || !hasNewRequest || !stored.Intent.isWithdrawal() {
		return err == nil, err
	}
	return p.store.markWithdrawn(w.topic, cmp.Or(stored.RequestVersion, stored.WithdrawnAt)) == nil || p.store.removeTopic(w.topic) == nil, err
}
