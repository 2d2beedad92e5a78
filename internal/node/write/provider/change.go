package provider

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/record"
)

// Each report of a change is a vote of the authorities. After changeBurst reports, a topic makes one per half of the longest lease.
const changeBurst = 8

// changeState is a worker's report of its changes. The directory remembers their time for longer than
// the cohort holds their content, so that a backup from before a change is recognized.
type changeState struct {
	changeLimiter *rate.Limiter
	changeTask    task
	// attemptedAt is the changedAt of the latest attempt.
	attemptedAt int64
}

func (p *Provider) newChangeLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(time.Duration(p.getParameters().MaxLease/2)*time.Millisecond), changeBurst)
}

// recordChange dates the running request if signed is its first record, and an older copy of the data directory can have other content.
func (w *worker) recordChange(signed record.Record) {
	s := &w.state
	o := s.findOperation(w.running)
	if o == nil || o.isSigned || signed.IsWithdrawal() {
		return
	}
	isFirst := s.knownAt == 0
	isRepeated := w.isReconciled && s.unverifiedSince == 0 && len(s.operations) == 1 && o.intent.equals(s.saved)
	if !isFirst && !isRepeated {
		s.changedAt = max(s.changedAt, signed.IssuedAt())
	}
}

// needsChangeReport is false until a verification has ended, because the report would hide a withdrawal.
func (w *worker) needsChangeReport() bool {
	s := &w.state
	return s.changedAt > s.reportedAt && w.disk.err == nil &&
		w.isReconciled && s.unverifiedSince == 0 && w.applied.isAdvertisement() && !w.isBanned() && w.provider.hasWithdrawalMemory()
}

// reportChange waits for the disk, because the node's own file must not look older than the directory's time.
// Only a new time needs a new vote, so the rate limit lets a failed report be repeated with its own.
func (w *worker) reportChange() {
	if w.provider.lacksWithdrawalMemory() {
		w.state.reportedAt = 0
	}
	if w.changeTask.isRunning || !w.needsChangeReport() || w.disk.intent.ChangedAt != w.state.changedAt {
		return
	}
	hasFailed := w.changeTask.err != nil
	switch {
	case hasFailed && w.attemptedAt == w.state.changedAt:
	case w.needsFinalRenewal || w.changeLimiter.Allow():
		w.attemptedAt = w.state.changedAt
	case !hasFailed:
		return
	}
	changedAt := w.attemptedAt
	w.startTask(&w.changeTask, func(ctx context.Context) error {
		return w.provider.config.ReportChange(ctx, w.topic, changedAt)
	}, func(err error) {
		if err == nil {
			w.state.reportedAt = changedAt
		}
	})
}
