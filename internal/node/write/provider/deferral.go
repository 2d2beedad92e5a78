package provider

import (
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// deferral is the wait of a stored request for silent authorities, which alone can tell whether the cohort's record precedes it.
// That record is the last saved write in either case, so the worker renews it. The state ignores those renewals, so a restart waits again.
// They have the unverifiedBit, so they hide no withdrawal that the directory knows of.
type deferral struct {
	content *intent
	// latestRecord is the cohort's record in shard, or its latest renewal.
	latestRecord record.Record
	shard        *snapshot.ManifestEntry
}

// mustDeferStoredRequest reports whether the authorities have timed out, and the unmeasured clock that dated the stored request
// does not place it between issuedAt and now. That clock can be wrong, so it never causes a request to be dropped.
func (w *worker) mustDeferStoredRequest(content *intent, issuedAt int64) bool {
	p, s := w.provider, &w.state
	if !s.mayPrecedeStoredRequest(content, issuedAt) || w.isDirectoryRead || !p.hasWithdrawalMemory() || time.Since(p.startedAt) < directoryTimeout {
		return false
	}
	return slices.ContainsFunc(s.operations, func(o *operation) bool {
		return o.isStoredRequest() && (o.localRequestedAt < issuedAt-epoch.ClockAllowance || o.localRequestedAt > p.config.Clock.Now().UnixMilli())
	})
}

// startDeferral returns an error if shard can lack a later record, which a renewal of held would undo.
func (w *worker) startDeferral(content *intent, held record.Record, shard *snapshot.ManifestEntry) error {
	if err := w.observeShard(shard, w.provider.getStartTimestamp()); err != nil {
		return err
	}
	w.hasAmbiguousRecord, w.deferral = true, &deferral{content, held, shard}
	w.setListedRecord(held)
	return nil
}

// getDeferralContent returns the content to renew while a stored request is deferred, or nil.
func (w *worker) getDeferralContent() *intent {
	if w.deferral == nil || w.isReconciled || !slices.ContainsFunc(w.state.operations, (*operation).isStoredRequest) {
		return nil
	}
	return w.deferral.content
}

func (w *worker) isDeferralContent(content *intent) bool {
	return w.deferral != nil && content == w.deferral.content
}

// recordDeferralRenewal also dates the independent requests after signed, so that a restart does not drop them.
func (w *worker) recordDeferralRenewal(signed record.Record) {
	w.deferral.latestRecord = signed
	for _, o := range w.state.operations {
		if o.isIndependent {
			o.requestedAt = max(o.requestedAt, signed.IssuedAt())
		}
	}
}

// advanceDeferral applies the latest record once the directory has answered, or the stored request has ended.
func (w *worker) advanceDeferral() {
	if ended := w.deferral; ended != nil && (w.isDirectoryRead || w.getDeferralContent() == nil) {
		w.deferral = nil
		w.lookupTask.err = w.applyOwnRecord(&ended.latestRecord, ended.shard)
	}
}
