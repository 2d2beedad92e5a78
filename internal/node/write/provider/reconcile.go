package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/node/discovery/enrollment"
)

const (
	// gapTimeout bounds the wait for a cohort to import its predecessor's records. They may be lost, and the
	// provider must then register before the gap ends, or the first complete snapshot would omit it.
	gapTimeout = 30 * time.Second
	// directoryTimeout, from the provider's start, bounds the wait for the authorities. The first record
	// must be saved while members that restarted with the provider still flag their snapshots.
	directoryTimeout = enrollment.MaxLedgerLead*time.Millisecond + taskTimeout
	// unverifiedBit is set in the issue time of a record that was signed while topicState.isUnverified held, or for a deferral.
	// Such a record is later than a write that it may undo, so it proves nothing to a run from the same backup.
	unverifiedBit = 2
	// pendingRequestBit is set in the issue time of a record that was signed while a later request was pending.
	// A renewal is sent before its time is stored, so only this bit tells it from a later write of the same content.
	pendingRequestBit = 4
)

var (
	errOutdated = fmt.Errorf("the stored registration is over %d days old, so the network cannot tell whether it was withdrawn; advertise or withdraw it again",
		message.WithdrawalRetention/(24*time.Hour).Milliseconds())
	errChangedLater      = errors.New("the stored registration is older than a change that the cohort no longer holds; advertise or withdraw it again")
	errCopyNotRemembered = errors.New("the stored registration is a copy, and before protocol version 3 the network cannot rule out a later write; advertise or withdraw it again")
	errRequestDropped    = errors.New("a pending request of the previous release was not applied, because the cohort holds a later record; repeat it if it is still valid")
	errAmbiguousRecord   = errors.New("the pending request waits until the authorities rule out a later write")
	errCopyUnverified    = errors.New("the stored registration is a copy, so it waits until the authorities rule out a later write, or it is advertised again")
)

// reconciliation is the comparison of a resumed state with the network. A data directory that was restored
// from a backup, or that was not writable, lacks later writes. The worker publishes nothing from it until then.
type reconciliation struct {
	// isReconciled is also set once a request of this run is saved. outdatedErr is not nil if only that can happen.
	isReconciled bool
	outdatedErr  error

	// isCohortConclusive is set if the cohort would hold any later write.
	isCohortRead, isCohortConclusive bool
	gapDeadline                      time.Time
	lookupTask, memberTask           task
	// hasAmbiguousRecord is set once the cohort has shown a record that can precede or follow the stored request.
	hasAmbiguousRecord bool
	// deferral is not nil if the authorities have timed out on that record.
	deferral *deferral

	// directoryTimes is the directory's answer, once isDirectoryRead is set.
	isDirectoryRead bool
	directoryTimes  message.WriteHistory
	directoryTask   task
}

// advanceReconciliation reads the provider's latest record, which a cohort keeps for the longest lease after
// its issue time. If the cohort can have deleted or lost that, the directory's latest withdrawal and change decide.
func (w *worker) advanceReconciliation(now int64) {
	p, s := w.provider, &w.state
	w.advanceDeferral()
	needsDirectory := !w.isCohortConclusive && !w.isDirectoryRead && s.hasResumedAdvertisement()
	if (needsDirectory || w.hasAmbiguousRecord && !w.isDirectoryRead) && time.Since(p.startedAt) >= enrollment.MaxLedgerLead*time.Millisecond {
		w.startDirectoryRead()
	}
	switch {
	case w.deferral != nil:
		return
	case !w.isCohortRead:
		w.startCohortRead(&w.lookupTask, p.config.FindRecord)
		if time.Since(p.startedAt) >= restartDelay {
			w.startCohortRead(&w.memberTask, p.findRecordAtMembers)
		}
		return
	case needsDirectory && w.isWaitingForDirectory(now):
		return
	case w.directoryTimes.WithdrawnAt > w.directoryTimes.ChangedAt:
		w.adoptWrite(s.newWithdrawal(), w.directoryTimes.WithdrawnAt)
	}
	if w.outdatedErr = w.checkResumedState(now); w.outdatedErr != nil {
		w.refuseUpdates()
		return
	}
	w.isReconciled = true
	if w.lacksChange() {
		s.saved = nil // A stored request is later than that change.
	}
	if needsDirectory && s.unverifiedSince == 0 {
		s.unverifiedSince = max(s.knownAt, 1)
	}
}

// isWaitingForDirectory allows the authorities at least one attempt. Without a valid ticket, nothing can be published before they return.
// A copy has no timeout, because it is likely to be a backup.
func (w *worker) isWaitingForDirectory(now int64) bool {
	return w.directoryTask.err == nil || time.Since(w.provider.startedAt) < directoryTimeout || w.grant.Ticket.ExpiresAt <= now || w.state.isCopy
}

// isCopyWaiting reports whether only the authorities' failure keeps a copy from being published.
func (w *worker) isCopyWaiting() bool {
	return w.state.isCopy && w.applied == nil && w.directoryTask.err != nil && time.Since(w.provider.startedAt) >= directoryTimeout
}

// lacksChange reports whether the directory knows of a change that is later than the saved advertisement, and that this state did not make.
func (w *worker) lacksChange() bool {
	times := w.directoryTimes
	return !w.isCohortConclusive && times.ChangedAt > max(times.WithdrawnAt, w.state.savedAt, w.state.changedAt)
}

// checkResumedState returns an error if the resumed advertisement must not be published unless the cohort confirms it.
func (w *worker) checkResumedState(now int64) error {
	switch s := &w.state; {
	case w.isCohortConclusive || !s.hasResumedAdvertisement():
		return nil
	case w.lacksChange() && (w.directoryTimes.ChangedAt > s.knownAt || !slices.ContainsFunc(s.operations, (*operation).isStoredRequest)):
		return errChangedLater
	case w.isOlderThanRetention(now):
		return errOutdated
	case s.isCopy && (!s.isRemembered || !w.provider.hasWithdrawalMemory() || s.knownAt < w.directoryTimes.RememberedSince):
		return errCopyNotRemembered
	}
	return nil
}

// isOlderThanRetention reports whether the directory can have forgotten a later withdrawal. Earlier releases
// stored no time of a renewal, but their tickets show until when they ran.
func (w *worker) isOlderThanRetention(now int64) bool {
	activeAt := w.state.knownAt
	if !w.state.isTracked && w.grant.Ticket.ExpiresAt > 0 {
		activeAt = max(activeAt, w.grant.Ticket.ExpiresAt)
	}
	return activeAt > 0 && now-activeAt > message.WithdrawalRetention
}

// refuseUpdates ends the updates of outdated content.
func (w *worker) refuseUpdates() {
	for _, o := range slices.Clone(w.state.operations) {
		if o.isResumed && o.applyChange != nil {
			w.refuseOperation(o, fmt.Errorf("%w: topic=%q: %w", ErrNotAdvertised, w.state.topic, w.outdatedErr))
		}
	}
}

func (w *worker) startDirectoryRead() {
	p := w.provider
	startTimestamp, knownAt := p.getStartTimestamp(), cmp.Or(w.state.unverifiedSince, w.state.knownAt)
	var times message.WriteHistory
	w.startTask(&w.directoryTask, func(ctx context.Context) (err error) {
		if times, err = p.config.FindWithdrawal(ctx, w.topic, startTimestamp, knownAt); err != nil {
			return fmt.Errorf("ask the authorities for a later write: %w", err)
		}
		return nil
	}, func(err error) {
		w.isDirectoryRead, w.directoryTimes = err == nil, times
	})
}

// verifyResumedAdvertisement withdraws one that was published without the directory's answer, if that shows a later write.
func (w *worker) verifyResumedAdvertisement() {
	p, s, times := w.provider, &w.state, w.directoryTimes
	switch {
	case !s.isUnverified() || !w.isReconciled:
	case !s.getLatestIntent().isAdvertisement():
		s.unverifiedSince = 0
	case !w.isDirectoryRead:
		w.startDirectoryRead()
	case times.WithdrawnAt > max(s.unverifiedSince, times.ChangedAt):
		p.config.Logger.Warn("withdrawing a stored registration that was withdrawn later", "topic", s.topic)
		w.addOperation(s.newWithdrawal(), nil)
	case times.ChangedAt > max(s.unverifiedSince, s.changedAt):
		p.config.Logger.Warn("withdrawing a stored registration that was changed later", "topic", s.topic)
		p.dropReasons[w.topic] = fmt.Errorf("topic=%q is not advertised: %w", s.topic, errChangedLater)
		w.addOperation(s.newWithdrawal(), nil)
	default:
		s.unverifiedSince = 0
	}
}

func (w *worker) startCohortRead(t *task, findRecord func(context.Context, record.TopicID, record.PublicKey) (*record.Record, *snapshot.ManifestEntry, error)) {
	config := &w.provider.config
	var held *record.Record
	var shard *snapshot.ManifestEntry
	w.startTask(t, func(ctx context.Context) (err error) {
		held, shard, err = findRecord(ctx, w.topic, record.GetPublicKey(config.Key))
		if err != nil {
			return fmt.Errorf("read the provider's own record: %w", err)
		}
		return nil
	}, func(err error) {
		if err == nil && !w.isReconciled && !w.isCohortRead && w.deferral == nil {
			t.err = w.applyOwnRecord(held, shard)
		}
	})
}

// applyOwnRecord handles the provider's record in shard, or nil. An error means that it must be read again.
func (w *worker) applyOwnRecord(held *record.Record, shard *snapshot.ManifestEntry) error {
	p := w.provider
	// The provider signed held, so any shard suffices to show that the state is outdated.
	if held != nil {
		content, err := w.recoverIntent(*held)
		if err != nil {
			return fmt.Errorf("parse the provider's own record: %w", err)
		}
		if !shard.HasGap && w.mustDeferStoredRequest(content, held.IssuedAt()) {
			return w.startDeferral(content, *held, shard)
		}
		if err := w.orderStoredRequest(content, held.IssuedAt()); err != nil {
			return err
		}
		w.adoptRecord(content, held.IssuedAt())
		if w.state.saved.equals(content) {
			w.setListedRecord(*held)
		}
	}
	if err := w.observeShard(shard, p.getStartTimestamp()); err != nil {
		return err
	}
	// As long as nothing would be published anyway, the end of the gap can still supply the latest record.
	if shard.HasGap {
		w.outdatedErr = w.checkResumedState(p.config.Clock.Now().UnixMilli())
		if w.outdatedErr != nil || w.state.isCopy && !w.isDirectoryRead && w.state.hasResumedAdvertisement() {
			return newGapError(shard)
		}
	}
	knownAt := w.state.knownAt
	if w.state.saved != nil {
		knownAt = w.state.savedAt
	}
	isRecent := p.config.Clock.Now().Add(restartDelay).UnixMilli() < knownAt+p.getParameters().MaxLease
	w.isCohortRead, w.isCohortConclusive, w.state.mayLackRenewals = true, !shard.HasGap && (held != nil || isRecent), false
	return nil
}

func (w *worker) setListedRecord(held record.Record) {
	w.core.SetListed(held)
	w.expiresAt = time.UnixMilli(held.ExpiresAt())
}

// orderStoredRequest dates the stored request after a record that can be an unstored renewal, unless the directory
// knows of a later write, as after a rollback of the disk. It returns an error until the authorities answer or time out.
func (w *worker) orderStoredRequest(content *intent, issuedAt int64) error {
	s := &w.state
	if !s.mayPrecedeStoredRequest(content, issuedAt) {
		return nil
	}
	w.hasAmbiguousRecord = true
	if !w.isDirectoryRead && w.provider.hasWithdrawalMemory() && time.Since(w.provider.startedAt) < directoryTimeout {
		return errAmbiguousRecord
	}
	if w.directoryTimes.GetLatest() <= s.knownAt {
		s.knownAt = issuedAt
	}
	return nil
}

// observeShard returns an error if shard can lack a record that was saved before startTimestamp.
// It ignores gaps from gapTimeout after the first one.
func (r *reconciliation) observeShard(shard *snapshot.ManifestEntry, startTimestamp int64) error {
	if shard.HasGap && r.gapDeadline.IsZero() {
		r.gapDeadline = time.Now().Add(gapTimeout)
	}
	// A snapshot holds every record that was saved one clock error before its timestamp.
	minTimestamp := startTimestamp + epoch.ClockAllowance
	switch {
	case shard.Timestamp < minTimestamp:
		return fmt.Errorf("the snapshot with the provider's own record has timestamp=%d, minTimestamp=%d", shard.Timestamp, minTimestamp)
	case shard.HasGap && time.Now().Before(r.gapDeadline):
		return newGapError(shard)
	}
	return nil
}

func newGapError(shard *snapshot.ManifestEntry) error {
	return fmt.Errorf("cohort=%s lacks the records of a predecessor, which can include the provider's own", shard.Cohort)
}

// adoptRecord is adoptWrite for the provider's record in the cohort. It also resumes what the run that signed it still owed to the directory.
func (w *worker) adoptRecord(content *intent, issuedAt int64) {
	s, previous := &w.state, w.state
	w.adoptWrite(content, issuedAt)
	if issuedAt <= previous.knownAt || content.isWithdrawal() {
		return
	}
	// An unverified record can come from a state that has made the directory's latest change, so only a withdrawal ends it.
	isUnverified := issuedAt&unverifiedBit != 0 && w.provider.hasWithdrawalMemory()
	if isUnverified && previous.unverifiedSince == 0 || !content.equals(previous.saved) {
		s.changedAt = issuedAt
	}
	if isUnverified {
		s.unverifiedSince = cmp.Or(previous.unverifiedSince, previous.knownAt, 1)
	}
}

// adoptWrite applies a write with content that the network holds. It replaces everything in the state that is older than issuedAt.
func (w *worker) adoptWrite(content *intent, issuedAt int64) {
	s := &w.state
	previous := s.getLatestIntent()
	overridden := slices.DeleteFunc(slices.Clone(s.operations), func(o *operation) bool {
		return !o.isResumed || !s.isOverridden(o, content, issuedAt)
	})
	if issuedAt > s.knownAt {
		s.unverifiedSince = 0
	}
	if content.isWithdrawal() && issuedAt > s.knownAt {
		s.withdrawnAt = issuedAt // The run that withdrew may not have released the ticket.
	}
	if content.equals(s.saved) {
		content = s.saved
	}
	if issuedAt > s.savedAt {
		s.setSaved(content, issuedAt)
	}
	s.knownAt = max(s.knownAt, issuedAt)
	dropped := s.removeOperations(func(o *operation) bool { return o.applyChange == nil && slices.Contains(overridden, o) })
	if s.hasPendingWithdrawal() {
		s.saved = nil
	}
	if len(dropped) > 0 && !s.isTracked && content.isAdvertisement() {
		w.provider.dropReasons[w.topic] = fmt.Errorf("topic=%q: %w", s.topic, errRequestDropped)
	}
	for _, o := range overridden {
		if o.applyChange != nil {
			w.repeatUpdate(o)
		}
	}
	switch latest := s.getLatestIntent(); {
	case latest.equals(previous):
	case latest == nil:
		w.provider.config.Logger.Warn("dropping a stored registration that was withdrawn later", "topic", s.topic)
	default:
		w.provider.config.Logger.Warn("replacing a stored registration with its later version", "topic", s.topic)
	}
	w.provider.updateUplink()
}

// repeatUpdate applies update, which was made to outdated content, to the saved advertisement.
func (w *worker) repeatUpdate(update *operation) {
	if w.state.saved == nil {
		w.refuseOperation(update, fmt.Errorf("%w: topic=%q", ErrNotAdvertised, w.state.topic))
		return
	}
	updated, err := w.state.saved.changeAdvertisement(update.applyChange).validate(w.provider.getParameters())
	if err != nil {
		w.refuseOperation(update, fmt.Errorf("%w: %w", ErrInvalidArgument, err))
		return
	}
	update.intent = updated
}
