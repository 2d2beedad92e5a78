package provider

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/registration"
)

const (
	// pollInterval is the longest sleep of a worker that is not idle.
	pollInterval = time.Second
	// restartDelay is the largest difference between the clocks of two runs of a process.
	restartDelay = 2 * epoch.ClockAllowance * time.Millisecond
)

// worker makes the cohort, the authorities and the disk follow the state of one topic. Only its own
// goroutine uses core and reported. The provider's mutex guards the fields after them.
type worker struct {
	provider *Provider
	topic    record.TopicID
	ctx      context.Context
	cancel   context.CancelFunc
	wakeup   chan struct{}
	// completions receives the functions that apply the results of background work.
	completions chan func()

	core *registration.Registration
	// reported is the latest confirmation that was passed to OnWrite.
	reported *Confirmation

	state topicState
	// finishing holds the refused operations and saved withdrawals whose callers still wait.
	finishing []*operation
	// applied is the latest content that core has received, and running the one that it signs.
	applied, running *intent
	// public describes the latest known default address. appliedPublic and appliedVersion are what core has received with applied.
	public, appliedPublic publication
	appliedVersion        int64
	// progress is a copy of the core's status. expiresAt ends the latest lease that the cohort is known to hold.
	progress  registration.Status
	expiresAt time.Time
	// isResumed is set if the state comes from an earlier run.
	isResumed, isLagging, needsFinalRenewal          bool
	clockTask, lookupTask, memberTask, directoryTask task
	disk                                             diskState
	ticketState
	changeState
}

// startWorker requires p.mutex.
func (p *Provider) startWorker(topic record.TopicID, state topicState) *worker {
	w := &worker{provider: p, topic: topic, state: state, wakeup: make(chan struct{}, 1), completions: make(chan func())}
	w.ctx, w.cancel = context.WithCancel(p.ctx)
	w.changeLimiter = p.newChangeLimiter()
	w.resetCore()
	p.workers[topic] = w
	p.tasks.Go(w.run)
	return w
}

// resetCore ends all writes to the cohort.
func (w *worker) resetCore() {
	p := w.provider
	w.core = registration.New(registration.Config{
		Genesis: p.config.Genesis, Key: p.config.Key, Topic: w.topic, Directory: p.directory, Uplink: p.uplink, Seed: rand.Uint64(),
	})
	w.applied, w.running, w.progress = nil, nil, w.core.Status()
	if w.grant.Ticket.ExpiresAt > 0 {
		w.core.SetTicket(&w.grant.Ticket)
	}
}

func (w *worker) wake() {
	select {
	case w.wakeup <- struct{}{}:
	default:
	}
}

// run returns once the provider is closed or the topic has ended.
func (w *worker) run() {
	p, topic := w.provider, w.state.topic
	defer w.cancel()
	loaded, isVersion1 := p.store.loadGrant(w.topic)
	p.mutex.Lock()
	w.grant, w.public, w.disk.isGrantDirty = loaded, publication{loaded.PublicAddress, loaded.IsReachable}, isVersion1
	w.resetCore()
	p.mutex.Unlock()
	timer := time.NewTimer(pollInterval)
	defer timer.Stop()
	for {
		if saved := w.core.Status().Confirmation; saved != nil && saved != w.reported {
			w.reported = saved
			p.counters.saved.Add(1)
			p.config.OnWrite(Event{topic, saved.Record, saved})
		}
		out, delay, hasEnded := w.advanceState()
		if hasEnded {
			return
		}
		for _, signed := range out.Signed {
			p.counters.submissions.Add(1)
			p.config.OnWrite(Event{Topic: topic, Record: signed})
		}
		w.startCalls(out.Calls)
		timer.Reset(delay)
		select {
		case <-w.ctx.Done():
		case <-w.wakeup:
		case <-timer.C:
		case applyResult := <-w.completions:
			applyResult()
		}
	}
}

// advanceState returns the records and calls to send, and the time until the next call.
func (w *worker) advanceState() (out registration.Output, delay time.Duration, hasEnded bool) {
	p := w.provider
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w.applyProgress()
	if w.ctx.Err() != nil {
		w.disk.retryAt = time.Time{}
		w.startFlush()
		return out, 0, true
	}
	w.updateFinalRenewal()
	delay = pollInterval
	if p.config.Clock.IsSynchronized() {
		out, delay = w.advanceCore(p.config.Clock.Now().UnixMilli())
	} else {
		w.startTask(&w.clockTask, p.config.Clock.Synchronize, func(error) {})
	}
	w.startFlush()
	w.finishOperations()
	w.reportLag()
	hasEnded = w.state.getLatestIntent() == nil && w.state.withdrawnAt == 0 && len(w.finishing) == 0 && !w.disk.isFlushing && w.disk.err == nil
	if hasEnded {
		delete(p.workers, w.topic)
	}
	return out, delay, hasEnded
}

// applyProgress updates the state after a response.
func (w *worker) applyProgress() {
	previous, status := w.progress, w.core.Status()
	w.progress = status
	if status.Confirmation != previous.Confirmation {
		w.expiresAt = status.Confirmation.ExpiresAt
	}
	if status.Answer == previous.Answer {
		return
	}
	w.state.IsTracked = true
	if confirmed := w.state.findOperation(w.running); confirmed != nil {
		w.confirmOperation(confirmed, status.Answer)
	}
}

// advanceCore gives the core its inputs, and starts the background work that it or the state needs.
func (w *worker) advanceCore(now int64) (out registration.Output, delay time.Duration) {
	w.updatePublicAddress()
	w.advanceResolver(now)
	w.dateOperations(now)
	target := w.selectIntent()
	// A liar may hold back a record that this key signed just before a restart. A
	// withdrawal or replacement needs a later issue time, or a replay would undo it.
	isReplacement := target != nil && (target.isWithdrawal() || (w.isResumed || w.applied != nil) && target != w.applied && !target.equals(w.state.saved))
	if remaining := restartDelay - time.Since(w.provider.startedAt); remaining > 0 && isReplacement {
		return out, remaining
	}
	delay = pollInterval
	if target != nil {
		w.applyContent(target)
		w.core.SetPendingRequest(target != w.state.getLatestIntent())
		out = w.core.Advance(now)
		if !w.core.HasQueuedContent() {
			w.running = w.applied
		}
		for _, signed := range out.Signed {
			w.recordSignature(signed)
		}
		w.progress = w.core.Status()
		delay = time.Duration(min(out.Deadline-now, w.getPollInterval().Milliseconds())) * time.Millisecond
	} else if w.applied.isAdvertisement() {
		w.resetCore()
	}
	if out.NeedsHeaders {
		w.provider.directory.refreshHeaders()
	}
	w.updateTicket(out.NeedsTicket, now)
	w.reportChange()
	return out, delay
}

// selectIntent returns the content to publish: the latest request that can be signed, or else the saved advertisement, or nil.
func (w *worker) selectIntent() *intent {
	for _, o := range slices.Backward(w.state.operations) {
		if w.isReady(o) && !w.lacksUnits(o.intent) && !w.lacksAddress(o.intent) {
			return o.intent
		}
	}
	if !w.state.State().PublishesSaved() || w.lacksAddress(w.state.saved) {
		return nil
	}
	return w.state.saved
}

// isReady reports whether o may leave the node. An advertisement waits until the disk holds its version,
// so a higher version in the network shows that the disk is outdated. A withdrawal does not wait.
func (w *worker) isReady(o *operation) bool {
	isAllowed := o.version > 0 && (!o.isResumed || w.state.State().PublishesRequests())
	return isAllowed && (o.isStored && o.version <= w.disk.version || o.intent.isWithdrawal())
}

func (w *worker) applyContent(target *intent) {
	version := w.state.findVersion(target)
	if target == w.applied && version == w.appliedVersion && (w.appliedPublic == w.public || !target.usesPublicAddress()) {
		return
	}
	content := target.buildContent(version, w.public)
	// The flag stays until the content changes, because clearing it would be a change of every provider when the authorities return.
	if o := w.state.findOperation(target); w.state.State() != registration.StateCurrent && target.isAdvertisement() && (o == nil || !o.isIndependent) {
		content.Flags |= record.FlagUnconfirmed
	}
	if err := w.core.SetContent(content); err != nil {
		panic("provider: a validated intent cannot be signed: " + err.Error())
	}
	w.applied, w.appliedVersion, w.appliedPublic = target, version, w.public
}

// updatePublicAddress keeps the stored address until the provider's own record has been compared with it.
func (w *worker) updatePublicAddress() {
	if !w.state.usesPublicAddress() {
		return
	}
	if address := w.provider.config.GetPublicAddress(); address.IsValid() && address != w.public.address {
		w.public = publication{address: address}
	}
	if isReachable, isKnown := w.provider.config.FindReachability(w.public.address); isKnown {
		w.public.isReachable = isReachable
	}
	if w.state.State() != registration.StateReadingCohort && w.public != (publication{w.grant.PublicAddress, w.grant.IsReachable}) {
		w.grant.PublicAddress, w.grant.IsReachable, w.disk.isGrantDirty = w.public.address, w.public.isReachable, true
	}
}

func (w *worker) lacksAddress(requested *intent) bool {
	return requested.usesPublicAddress() && !w.public.address.IsValid()
}
