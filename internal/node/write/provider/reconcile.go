package provider

import (
	"context"
	"fmt"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// gapTimeout bounds the wait for a cohort to import its predecessor's records. They may be lost, and the
// provider must then register before the gap ends, or the first complete snapshot would omit it.
const gapTimeout = 30 * time.Second

// needsReconciliation reports whether the current intent may be outdated: a data directory that was
// restored from a backup lacks the later withdrawal or replacement. The cohort keeps that record for
// the longest lease after its issue time, so the worker reads it before it signs anything.
func (w *worker) needsReconciliation() bool {
	return w.current.isResumed && !w.current.intent.isWithdrawal() && !w.isReconciled
}

func (w *worker) startReconciliation() {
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
		if err == nil && w.needsReconciliation() {
			w.reconcileTask.err = w.applyOwnRecord(held, shard)
		}
	})
}

// applyOwnRecord handles the provider's record in shard, or nil. An error means that it must be read again.
func (w *worker) applyOwnRecord(held *record.Record, shard *snapshot.ManifestEntry) error {
	startedAt := w.provider.config.Clock.Now().Add(-time.Since(w.provider.startedAt))
	err := w.current.observeShard(shard, startedAt.UnixMilli())
	// The provider signed held, so any shard suffices to show that the intent is outdated.
	if held != nil {
		w.reconcileIntent(*held)
	}
	w.isReconciled = err == nil
	return err
}

// observeShard returns an error if shard can lack a record that was saved before startTimestamp.
// It ignores gaps from gapTimeout after the first one.
func (o *operation) observeShard(shard *snapshot.ManifestEntry, startTimestamp int64) error {
	if shard.HasGap && o.gapDeadline.IsZero() {
		o.gapDeadline = time.Now().Add(gapTimeout)
	}
	// A snapshot holds every record that was saved one clock error before its timestamp.
	minTimestamp := startTimestamp + epoch.ClockAllowance
	switch {
	case shard.Timestamp < minTimestamp:
		return fmt.Errorf("the snapshot with the provider's own record has timestamp=%d, minTimestamp=%d", shard.Timestamp, minTimestamp)
	case shard.HasGap && time.Now().Before(o.gapDeadline):
		return fmt.Errorf("cohort=%s lacks the records of a predecessor, which can include the provider's own", shard.Cohort)
	}
	return nil
}

// reconcileIntent drops or replaces the resumed intent if held, the cohort's record, shows a later one.
func (w *worker) reconcileIntent(held record.Record) {
	p, resumed := w.provider, w.current
	isLater := held.IssuedAt() > resumed.stored.Since
	if isLater && held.IsWithdrawal() {
		p.config.Logger.Warn("dropping a stored registration that was withdrawn later", "topic", resumed.intent.Topic)
		w.removeOperation(errSuperseded)
		return
	}
	w.core.SetListed(held)
	// Until an intent is saved, the provider renews its predecessor, so a later record proves nothing.
	later, err := recoverIntent(resumed.intent, held).validate(p.getParameters())
	if err != nil || !isLater || !resumed.stored.IsSaved || later.equals(resumed.intent) {
		return
	}
	p.changeOperation(resumed, func() {
		p.config.Logger.Warn("replacing a stored registration with its later version", "topic", resumed.intent.Topic)
		adopted := newOperation(p.store.markSaved(later, held.IssuedAt()))
		adopted.isResumed = true // A fresher shard can hold a still later record.
		adopted.gapDeadline = resumed.gapDeadline
		p.startOperation(adopted)
	})
}

// recoverIntent returns the intent for the topic of previous that yields signed.
func recoverIntent(previous *intent, signed record.Record) *intent {
	content := signed.Content()
	advertisement := &Advertisement{
		Addresses: content.Addresses, Tags: content.Tags, Capacity: content.Capacity, Payload: content.Payload,
		Endorsements: content.Endorsements, Lease: time.Duration(signed.Lease()) * time.Millisecond,
	}
	if previous.usesPublicAddress() && len(content.Addresses) == 1 && parseMultiaddr(content.Addresses[0]).IsValid() {
		advertisement.Addresses = nil
	}
	return &intent{Topic: previous.Topic, Advertisement: advertisement}
}
