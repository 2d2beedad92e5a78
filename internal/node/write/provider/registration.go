package provider

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hedge"
)

const (
	// pollInterval is how often a saved registration reads the wall clock and the
	// public address. A timer would not do: timers stop while a machine is suspended.
	pollInterval  = time.Second
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// restartDelay is the largest difference between the clocks of two runs of a process.
	restartDelay = 2 * epoch.ClockAllowance * time.Millisecond
)

// registration carries out one intent. Only its worker goroutine signs and sends.
type registration struct {
	provider *Provider
	intent   *intent
	ctx      context.Context
	cancel   context.CancelCauseFunc
	saved    chan struct{} // closed after the first confirmation
	stopped  chan struct{} // closed when the worker has returned

	// Only the worker uses these.
	record      *record.Record // the latest one, or nil if a new one must be signed
	grant       grant
	storedGrant []byte // the content of the grant's file
	// stalledGeneration is the generation in which the previous attempt timed out, or 0.
	stalledGeneration uint64

	mutex    sync.Mutex
	progress progress
}

// progress is what the worker publishes to other goroutines.
type progress struct {
	confirmation *Confirmation // of the latest saved record
	renewAt      time.Time
	lastError    error
	ackCount     int
	quorumSize   int
}

func (r *registration) getProgress() progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

func (r *registration) updateProgress(update func(*progress)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.progress)
}

func (r *registration) waitUntilSaved(ctx context.Context) (*Confirmation, error) {
	var cause error
	select {
	case <-r.saved:
	case <-r.ctx.Done():
		cause = context.Cause(r.ctx)
	case <-ctx.Done():
		cause = ctx.Err()
	}
	state := r.getProgress()
	if state.confirmation != nil {
		return state.confirmation, nil
	}
	if state.lastError != nil {
		cause = fmt.Errorf("%w; last attempt: %w", cause, state.lastError)
	}
	return nil, &NotSavedError{Topic: r.intent.Topic, AckCount: state.ackCount, QuorumSize: state.quorumSize, Cause: cause}
}

// run is the worker. previousStopped is the stopped channel of the registration that r replaces, or nil.
func (r *registration) run(previousStopped <-chan struct{}) {
	defer close(r.stopped)
	if previousStopped != nil {
		<-previousStopped
	}
	if previousStopped != nil || r.intent.isWithdrawal() {
		// A liar may hold back a record that this key signed just before a restart. A
		// withdrawal or replacement needs a later issue time, or a replay would undo it.
		if hedge.Sleep(r.ctx, restartDelay-time.Since(r.provider.startedAt)) != nil {
			return
		}
	}

	r.loadGrant()
	err := r.saveRecord()
	if err == nil && r.intent.isWithdrawal() && r.provider.config.ReleaseTicket != nil {
		r.releaseTicket()
	}
	if errors.Is(err, ErrTopicLimit) || err == nil && r.intent.isWithdrawal() {
		r.provider.removeRegistration(r)
		r.cancel(err)
	}
	if err != nil {
		return
	}
	close(r.saved)
	for err == nil && r.waitForRenewal() {
		err = r.renewRecord()
	}
}

// waitForRenewal returns true when the record is due for replacement, or false once r is canceled.
func (r *registration) waitForRenewal() bool {
	r.storeGrant()
	r.renewTicket()
	for r.ctx.Err() == nil {
		remaining := r.getProgress().renewAt.Sub(r.provider.config.Clock.Now())
		if remaining <= 0 || r.hasAddressChanged() {
			return true
		}
		_ = hedge.Sleep(r.ctx, min(remaining, pollInterval)) // the loop condition handles cancellation
	}
	return false
}

func (r *registration) hasAddressChanged() bool {
	address := r.provider.config.GetPublicAddress()
	return r.intent.usesPublicAddress() && address.IsValid() && address != r.grant.PublicAddress
}

func (r *registration) renewRecord() error {
	warning := time.AfterFunc(r.getLagLimit(), func() {
		state := r.getProgress()
		r.provider.counters.lateRenewals.Add(1)
		r.provider.config.Logger.Warn("renewal is late", "topic", r.intent.Topic,
			"expires_at", state.confirmation.ExpiresAt, "error", state.lastError)
	})
	defer warning.Stop()
	r.record = nil
	return r.saveRecord()
}

// getLagLimit returns the duration after which an unfinished renewal is late. At
// least a fifth of the lease then remains.
func (r *registration) getLagLimit() time.Duration {
	return min(r.intent.Advertisement.Lease/4, 10*time.Second)
}

// saveRecord submits until a record is saved or r is canceled. It also gives up on
// a first record for which there is no topic slot.
func (r *registration) saveRecord() error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		confirmation, err := r.attemptSave()
		if err == nil {
			r.publishConfirmation(confirmation)
			return nil
		}
		if r.ctx.Err() != nil || errors.Is(err, ErrTopicLimit) && r.getProgress().confirmation == nil {
			return err
		}
		r.updateProgress(func(state *progress) { state.lastError = err })
		if err := hedge.Sleep(r.ctx, delay-rand.N(delay/2)); err != nil {
			return err
		}
	}
}

func (r *registration) publishConfirmation(confirmation *Confirmation) {
	r.provider.counters.saved.Add(1)
	r.provider.config.OnWrite(Event{r.intent.Topic, confirmation.Record, confirmation})
	issuedAt := confirmation.Record.IssuedAt()
	lease := float64(confirmation.Record.ExpiresAt() - issuedAt)
	// A renewal is due after 45 to 55% of the lease. The first has a wider range, which spreads out
	// providers that started together.
	jitter := 0.1
	if r.getProgress().confirmation == nil {
		jitter = 0.2
	}
	renewAt := time.UnixMilli(issuedAt + int64(lease*(0.55-jitter*rand.Float64())))
	r.updateProgress(func(state *progress) {
		state.confirmation, state.renewAt, state.lastError = confirmation, renewAt, nil
	})
}
