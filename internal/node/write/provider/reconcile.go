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

// reconciliationStep is what a resumed intent must be compared with next. A data directory that was
// restored from a backup lacks any later withdrawal or replacement, so the worker signs nothing until then.
type reconciliationStep int

const (
	// stepCohort reads the provider's latest record, which a cohort keeps for the longest lease.
	stepCohort reconciliationStep = iota
	// stepDirectory asks the authorities for a withdrawal that the cohort can have deleted or lost.
	stepDirectory
	stepDone
)

func (w *worker) needsReconciliation() bool {
	return w.current.isResumed && !w.current.intent.isWithdrawal() && w.reconciliation != stepDone
}

func (w *worker) startReconciliation() {
	if w.reconciliation == stepCohort {
		w.startRecordSearch()
	} else {
		w.startWithdrawalSearch()
	}
}

func (w *worker) startRecordSearch() {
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

func (w *worker) startWithdrawalSearch() {
	var withdrawnAt int64
	w.startTask(&w.reconcileTask, func(ctx context.Context) (err error) {
		withdrawnAt, err = w.provider.config.FindWithdrawal(ctx, w.topic, w.provider.getStartTimestamp())
		if err != nil {
			return fmt.Errorf("ask the authorities for a later withdrawal: %w", err)
		}
		return nil
	}, func(err error) {
		if err != nil || !w.needsReconciliation() {
			return
		}
		w.reconciliation = stepDone
		// An unsaved intent can follow a withdrawal without having requested its ticket yet.
		if stored := w.current.stored; withdrawnAt > 0 && (stored.IsSaved || withdrawnAt > stored.Since-restartDelay.Milliseconds()) {
			w.dropWithdrawnIntent()
		}
	})
}

func (w *worker) dropWithdrawnIntent() {
	w.provider.config.Logger.Warn("dropping a stored registration that was withdrawn later", "topic", w.current.intent.Topic)
	w.removeOperation(errSuperseded)
}

// applyOwnRecord handles the provider's record in shard, or nil. An error means that it must be read again.
func (w *worker) applyOwnRecord(held *record.Record, shard *snapshot.ManifestEntry) error {
	p := w.provider
	err := w.current.observeShard(shard, p.getStartTimestamp())
	// The provider signed held, so any shard suffices to show that the intent is outdated.
	if held != nil {
		w.reconcileIntent(*held)
	}
	if err != nil {
		return err
	}
	w.reconciliation = stepDone
	canLackWithdrawal := shard.HasGap || held == nil && shard.Timestamp > w.current.stored.Since+p.getParameters().MaxLease
	if canLackWithdrawal && p.config.Resolver.GetLatestHeader().ProtocolVersion >= epoch.Version3 {
		w.reconciliation = stepDirectory
	}
	return nil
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
		w.dropWithdrawnIntent()
		return
	}
	w.core.SetListed(held)
	later, err := recoverIntent(resumed.intent, held).validate(p.getParameters())
	if err != nil || !isLater || later.equals(resumed.intent) {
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

// postdateIntent keeps a restart from taking signed for a later intent, if it renews the predecessor of an unsaved one.
func (w *worker) postdateIntent(signed record.Record) {
	p, current := w.provider, w.current
	if current.getProgress().Confirmation == nil && !current.stored.IsSaved && !signed.IsWithdrawal() && !recoverIntent(current.intent, signed).equals(current.intent) {
		p.changeOperation(current, func() {
			p.store.logFailure(p.store.saveIntent(storedIntent{Intent: current.intent, Since: signed.IssuedAt()}))
		})
	}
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
