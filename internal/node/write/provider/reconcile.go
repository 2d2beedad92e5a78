package provider

import (
	"cmp"
	"context"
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
)

var errOutdated = fmt.Errorf("the stored registration is over %d days old, so the network cannot tell whether it was withdrawn; advertise or withdraw it again",
	message.WithdrawalRetention/(24*time.Hour).Milliseconds())

// reconciliation is the comparison of a resumed state with the network. A data directory that was restored
// from a backup, or that was not writable, lacks later writes. The worker publishes nothing from it until then.
type reconciliation struct {
	// isReconciled is also set once a request of this run is saved. isOutdated is set if only that can happen.
	isReconciled, isOutdated bool

	// isCohortConclusive is set if the cohort would hold any later write.
	isCohortRead, isCohortConclusive bool
	gapDeadline                      time.Time
	lookupTask, memberTask           task

	// directoryWithdrawnAt is the directory's answer, once isDirectoryRead is set.
	isDirectoryRead      bool
	directoryWithdrawnAt int64
	directoryTask        task
}

// advanceReconciliation reads the provider's latest record, which a cohort keeps for the longest lease after
// its issue time. If the cohort can have deleted or lost that, the directory's latest withdrawal decides.
func (w *worker) advanceReconciliation(now int64) {
	p, s := w.provider, &w.state
	needsDirectory := !w.isCohortConclusive && !w.isDirectoryRead && s.hasResumedAdvertisement()
	if needsDirectory && time.Since(p.startedAt) >= enrollment.MaxLedgerLead*time.Millisecond {
		w.startDirectoryRead()
	}
	switch {
	case !w.isCohortRead:
		w.startCohortRead(&w.lookupTask, p.config.FindRecord)
		if time.Since(p.startedAt) >= restartDelay {
			w.startCohortRead(&w.memberTask, p.findRecordAtMembers)
		}
		return
	case needsDirectory && w.isWaitingForDirectory(now):
		return
	case w.directoryWithdrawnAt > 0:
		w.adoptWrite(s.newWithdrawal(), w.directoryWithdrawnAt)
	}
	w.isOutdated = !w.isCohortConclusive && s.hasResumedAdvertisement() && w.isOlderThanRetention(now)
	w.isReconciled = !w.isOutdated
	if w.isOutdated {
		w.refuseUpdates()
	} else if needsDirectory && s.unverifiedSince == 0 {
		s.unverifiedSince = max(s.knownAt, 1)
	}
}

// isWaitingForDirectory allows the authorities at least one attempt. Without a valid ticket, nothing can be published before they return.
func (w *worker) isWaitingForDirectory(now int64) bool {
	return w.directoryTask.err == nil || time.Since(w.provider.startedAt) < directoryTimeout || w.grant.Ticket.ExpiresAt <= now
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
			w.refuseOperation(o, fmt.Errorf("%w: topic=%q: %w", ErrNotAdvertised, w.state.topic, errOutdated))
		}
	}
}

func (w *worker) startDirectoryRead() {
	p := w.provider
	startTimestamp, knownAt := p.getStartTimestamp(), cmp.Or(w.state.unverifiedSince, w.state.knownAt)
	var withdrawnAt int64
	w.startTask(&w.directoryTask, func(ctx context.Context) (err error) {
		if withdrawnAt, err = p.config.FindWithdrawal(ctx, w.topic, startTimestamp, knownAt); err != nil {
			return fmt.Errorf("ask the authorities for a later withdrawal: %w", err)
		}
		return nil
	}, func(err error) {
		w.isDirectoryRead, w.directoryWithdrawnAt = err == nil, withdrawnAt
	})
}

// verifyResumedAdvertisement withdraws one that was published without the directory's answer, if that shows a later withdrawal.
func (w *worker) verifyResumedAdvertisement() {
	s := &w.state
	switch {
	case s.unverifiedSince == 0 || !w.isReconciled || slices.ContainsFunc(s.operations, (*operation).isIndependent):
	case !s.getLatestIntent().isAdvertisement():
		s.unverifiedSince = 0
	case !w.isDirectoryRead:
		w.startDirectoryRead()
	case w.directoryWithdrawnAt > s.unverifiedSince:
		w.provider.config.Logger.Warn("withdrawing a stored registration that was withdrawn later", "topic", s.topic)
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
		if err == nil && !w.isReconciled && !w.isCohortRead {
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
		w.adoptWrite(content, held.IssuedAt())
		if w.state.saved.equals(content) {
			w.core.SetListed(*held)
			w.expiresAt = time.UnixMilli(held.ExpiresAt())
		}
	}
	if err := w.observeShard(shard, p.getStartTimestamp()); err != nil {
		return err
	}
	knownAt := w.state.knownAt
	if w.state.saved != nil {
		knownAt = w.state.savedAt
	}
	isRecent := p.config.Clock.Now().Add(restartDelay).UnixMilli() < knownAt+p.getParameters().MaxLease
	w.isCohortRead, w.isCohortConclusive = true, !shard.HasGap && (held != nil || isRecent)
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
		return fmt.Errorf("cohort=%s lacks the records of a predecessor, which can include the provider's own", shard.Cohort)
	}
	return nil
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
	s.removeOperations(func(o *operation) bool { return o.applyChange == nil && slices.Contains(overridden, o) })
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
