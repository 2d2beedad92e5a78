package provider

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// gapTimeout bounds the wait for a cohort to import its predecessor's records. They may be lost, and the
// provider must then register before the gap ends, or the first complete snapshot would omit it.
const gapTimeout = 30 * time.Second

// reconciliation is the comparison of a resumed state with the network. A data directory that was restored
// from a backup, or that was not writable, lacks later writes. The worker publishes nothing from it until then.
type reconciliation struct {
	// isReconciled is also set once a request of this run is saved.
	isReconciled  bool
	gapDeadline   time.Time
	reconcileTask task
}

// startReconciliation reads the provider's latest record, which a cohort keeps for the longest lease after its issue time.
func (w *worker) startReconciliation(now int64) {
	// An earlier release dated requests before it had measured its clock.
	if !w.state.isTracked && w.state.knownAt > now+restartDelay.Milliseconds() {
		w.state.knownAt = 0
	}
	config := &w.provider.config
	var held *record.Record
	var shard *snapshot.ManifestEntry
	w.startTask(&w.reconcileTask, func(ctx context.Context) (err error) {
		held, shard, err = config.FindRecord(ctx, w.topic, record.GetPublicKey(config.Key))
		if err != nil {
			return fmt.Errorf("read the provider's own record: %w", err)
		}
		return nil
	}, func(err error) {
		if err == nil && !w.isReconciled {
			w.reconcileTask.err = w.applyOwnRecord(held, shard)
		}
	})
}

// applyOwnRecord handles the provider's record in shard, or nil. An error means that it must be read again.
func (w *worker) applyOwnRecord(held *record.Record, shard *snapshot.ManifestEntry) error {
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
	startedAt := w.provider.config.Clock.Now().Add(-time.Since(w.provider.startedAt))
	err := w.observeShard(shard, startedAt.UnixMilli())
	w.isReconciled = err == nil
	return err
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
	overridden := slices.DeleteFunc(slices.Clone(s.operations), func(o *operation) bool { return !o.isResumed || !s.isOverridden(o, content, issuedAt) })
	if content.isWithdrawal() && issuedAt > s.knownAt {
		s.withdrawnAt = issuedAt // The run that withdrew may not have released the ticket.
	}
	if content.equals(s.saved) {
		content = s.saved
	}
	s.setSaved(content, issuedAt)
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
