package provider

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/registration"
)

// Each report of a change is a vote of the authorities. After changeBurst reports, a topic makes one per half of the longest lease.
const changeBurst = 8

// changeState is a worker's report of its changes. The directory remembers their time for longer than
// the cohort holds their content, so that a backup from before a change is recognized.
type changeState struct {
	changeLimiter *rate.Limiter
	changeTask    task
	// attemptedAt is the version of the latest attempt.
	attemptedAt int64
}

func (p *Provider) newChangeLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(time.Duration(p.getParameters().MaxLease/2)*time.Millisecond), changeBurst)
}

// recordSignature must be called for each record that the core signs.
func (w *worker) recordSignature(signed record.Record) {
	s := &w.state
	version := s.findVersion(w.running)
	s.ObserveSignature(version, signed.IssuedAt())
	o := s.findOperation(w.running)
	switch {
	case signed.IsWithdrawal():
		s.withdrawnAt = version
	case o != nil && o.isChange:
		s.Changed = max(s.Changed, version)
	}
	if o != nil {
		o.isSigned = true
	}
}

// needsChangeReport is false until the state is current, because an update of outdated content would hide a withdrawal.
func (w *worker) needsChangeReport() bool {
	s := &w.state
	return s.Changed > s.reportedAt && w.disk.err == nil &&
		s.State() == registration.StateCurrent && w.applied.isAdvertisement() && !w.isBanned() && !w.provider.lacksVersion(epoch.Version3)
}

// reportChange waits for the disk, because the node's own file must not look older than the directory's time.
// Only a new time needs a new vote, so the rate limit lets a failed report be repeated with its own.
func (w *worker) reportChange() {
	if w.changeTask.isRunning || !w.needsChangeReport() || w.disk.intent.Changed != w.state.Changed {
		return
	}
	hasFailed := w.changeTask.err != nil
	switch {
	case hasFailed && w.attemptedAt == w.state.Changed:
	case w.needsFinalRenewal || w.changeLimiter.Allow():
		w.attemptedAt = w.state.Changed
	case !hasFailed:
		return
	}
	changedAt := w.attemptedAt
	w.startTask(&w.changeTask, func(ctx context.Context) error {
		return w.provider.config.Authorities.ReportChange(ctx, w.topic, changedAt)
	}, func(err error) {
		if err == nil {
			w.state.reportedAt = changedAt
		}
	})
}
