package provider

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/registration"
)

const (
	// pollInterval is how often a worker reads the wall clock and the public
	// address. A timer would not do: timers stop while a machine is suspended.
	pollInterval = time.Second
	// restartDelay is the largest difference between the clocks of two runs of a process.
	restartDelay = 2 * epoch.ClockAllowance * time.Millisecond
)

var errNoAddress = errors.New("the external address is unknown, and the advertisement has no addresses")

// worker carries out the successive operations of one topic. Only its own goroutine uses the fields after completions.
type worker struct {
	provider *Provider
	topic    record.TopicID
	ctx      context.Context
	cancel   context.CancelFunc
	wakeup   chan struct{}
	// completions receives the functions that apply the results of background work.
	completions chan func()

	core *registration.Registration
	// current is the latest operation, and applied is the one whose content core has.
	current, applied *operation
	// reported is the latest confirmation that was passed to OnWrite.
	reported  *Confirmation
	isLagging bool
	// isReconciled is set once a resumed intent has been compared with the cohort's record.
	isReconciled bool
	grant        grant
	isGrantDirty bool

	clockTask, ticketTask, reconcileTask task
}

func newWorker(p *Provider, topic record.TopicID) *worker {
	w := &worker{provider: p, topic: topic, wakeup: make(chan struct{}, 1), completions: make(chan func())}
	w.ctx, w.cancel = context.WithCancel(p.ctx)
	w.core = w.newCore()
	return w
}

func (w *worker) newCore() *registration.Registration {
	p := w.provider
	return registration.New(registration.Config{
		Genesis: p.config.Genesis, Key: p.config.Key, Topic: w.topic, Directory: p.directory, Uplink: p.uplink, Seed: rand.Uint64(),
	})
}

func (w *worker) wake() {
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

// run returns once the provider is closed or the topic has no operation.
func (w *worker) run() {
	defer w.cancel()
	w.loadGrant()
	timer := time.NewTimer(pollInterval)
	defer timer.Stop()
	for w.ctx.Err() == nil {
		w.current = w.provider.takeOperation(w.topic)
		if w.current == nil {
			return
		}
		timer.Reset(w.advanceCore())
		w.publishProgress()
		select {
		case <-w.ctx.Done():
		case <-w.wakeup:
		case <-timer.C:
		case applyResult := <-w.completions:
			applyResult()
		}
	}
}

// advanceCore gives the core its inputs, carries out its output, and returns the time until the next call.
func (w *worker) advanceCore() time.Duration {
	config := &w.provider.config
	if !config.Clock.IsSynchronized() {
		w.startTask(&w.clockTask, config.Clock.Synchronize, func(error) {})
		return pollInterval
	}
	if w.needsReconciliation() {
		w.startReconciliation()
		return pollInterval
	}
	// A liar may hold back a record that this key signed just before a restart. A
	// withdrawal or replacement needs a later issue time, or a replay would undo it.
	if remaining := restartDelay - time.Since(w.provider.startedAt); remaining > 0 && (w.current.isReplacement || w.current.intent.isWithdrawal()) {
		return remaining
	}
	w.updateContent()
	if w.applied == nil {
		return pollInterval
	}

	now := config.Clock.Now().UnixMilli()
	out := w.core.Advance(now)
	for _, signed := range out.Signed {
		w.provider.counters.submissions.Add(1)
		config.OnWrite(Event{Topic: w.applied.intent.Topic, Record: signed})
	}
	w.startCalls(out.Calls)
	if out.NeedsHeaders {
		w.provider.directory.refreshHeaders()
	}
	if out.NeedsTicket || w.isTicketAging(now) {
		w.startTicketRequest()
	}
	return time.Duration(min(out.Deadline-now, pollInterval.Milliseconds())) * time.Millisecond
}

// updateContent passes a new intent or public address to the core.
func (w *worker) updateContent() {
	config := &w.provider.config
	hasChanged := w.applied != w.current
	if w.current.intent.usesPublicAddress() {
		if address := config.GetPublicAddress(); address.IsValid() && address != w.grant.PublicAddress {
			w.grant.PublicAddress = address
			w.isGrantDirty = true
			hasChanged = true
		}
	}
	if !hasChanged || w.lacksAddress() {
		return
	}
	if err := w.core.SetContent(w.current.intent.buildContent(w.grant.PublicAddress)); err != nil {
		panic("provider: a validated intent cannot be signed: " + err.Error())
	}
	w.applied = w.current
}

func (w *worker) lacksAddress() bool {
	return w.current.intent.usesPublicAddress() && !w.grant.PublicAddress.IsValid()
}

// publishProgress reports new confirmations and errors, and ends the current operation once it is saved.
func (w *worker) publishProgress() {
	status := w.core.Status()
	if status.Confirmation != nil && status.Confirmation != w.reported {
		w.reported = status.Confirmation
		w.provider.counters.saved.Add(1)
		w.provider.config.OnWrite(Event{w.current.intent.Topic, status.Confirmation.Record, status.Confirmation})
	}
	status.IsConfirmed = status.IsConfirmed && w.applied == w.current
	status.Err = cmp.Or(w.getBlockingError(), status.Err)
	isFirstConfirmation := status.IsConfirmed && w.current.getProgress().Confirmation == nil
	w.current.updateProgress(status)
	if isFirstConfirmation {
		w.completeOperation()
	}
	if status.IsConfirmed {
		w.storeGrant()
	}
	w.reportLag()
}

// getBlockingError returns what keeps the core from working, or nil.
func (w *worker) getBlockingError() error {
	switch {
	case w.clockTask.err != nil && !w.provider.config.Clock.IsSynchronized():
		return w.clockTask.err
	case w.needsReconciliation():
		return w.reconcileTask.err
	case w.lacksAddress():
		return errNoAddress
	}
	return w.ticketTask.err
}

func (w *worker) completeOperation() {
	p, current := w.provider, w.current
	if !current.intent.isWithdrawal() {
		current.finish(nil)
		if !current.stored.IsSaved {
			p.changeOperation(current, func() { p.store.markSaved(current.intent, w.reported.Record.IssuedAt()) })
		}
		return
	}
	p.releaseCount.Add(1)
	defer p.releaseCount.Add(-1)
	if w.removeOperation(nil) {
		w.releaseTicket()
	}
}

// removeOperation ends the current operation with err and forgets the topic. It returns false if a
// later call has replaced the operation.
func (w *worker) removeOperation(err error) bool {
	if !w.provider.removeOperation(w.current) {
		return false
	}
	w.current.finish(err)
	w.core = w.newCore()
	w.applied = nil
	w.grant = grant{}
	w.isGrantDirty = false
	w.wake()
	return true
}

func (w *worker) reportLag() {
	config := &w.provider.config
	status := w.current.getStatus(config.Clock.Now())
	if status.Lagging && !w.isLagging {
		w.provider.counters.lateRenewals.Add(1)
		config.Logger.Warn("renewal is late", "topic", status.Topic, "expires_at", status.ExpiresAt, "error", status.LastError)
	}
	w.isLagging = status.Lagging
}
