package provider

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/protocol/registration"
)

var (
	errNoAddress  = errors.New("the external address is unknown, and the advertisement has no addresses")
	errNotWritten = errors.New("the write to the data directory has not ended")
	errAmbiguous  = errors.New("the pending request waits until the authorities rule out a later write")
	errCopy       = errors.New("the stored registration is a copy, so it waits until the authorities rule out a later write, or it is advertised again")
)

// RegistrationStatus describes one registration or unfinished withdrawal.
type RegistrationStatus struct {
	Topic       string `json:"topic"`
	Withdrawing bool   `json:"withdrawing"`
	// Saved is set while the provider holds a receipt for an unexpired record, and is not banned.
	Saved bool `json:"saved"`
	// Lagging is set while a renewal is so late that the lease is at risk.
	Lagging   bool      `json:"lagging"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// RenewalLag is the time since the pending renewal was due.
	RenewalLag time.Duration `json:"renewal_lag_ns"`
	LastError  string        `json:"last_error,omitempty"`
}

// Stats counts a provider's writes since it started.
type Stats struct {
	Submissions     uint64 `json:"submissions"`
	Saved           uint64 `json:"saved"`
	Provisional     uint64 `json:"provisional"`
	InvalidReceipts uint64 `json:"invalid_receipts"`
	LateRenewals    uint64 `json:"late_renewals"`
	// RenewalLag is the largest current lag of any registration.
	RenewalLag time.Duration `json:"renewal_lag_ns"`
}

type counters struct {
	submissions, saved, provisional, invalidReceipts, lateRenewals atomic.Uint64
}

// ListRegistrations returns the status of every registration, ordered by topic.
func (p *Provider) ListRegistrations() []RegistrationStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statuses := make([]RegistrationStatus, 0, len(p.workers))
	for _, w := range p.workers {
		if w.state.getLatestIntent() != nil {
			statuses = append(statuses, w.getStatus())
		}
	}
	slices.SortFunc(statuses, func(a, b RegistrationStatus) int { return strings.Compare(a.Topic, b.Topic) })
	return statuses
}

// ListWarnings describes, in sorted order, the conditions of the topics that need an operator's attention.
func (p *Provider) ListWarnings() (warnings []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, w := range p.workers {
		if w.disk.err != nil {
			warnings = append(warnings, fmt.Sprintf("the state of topic=%q is not stored, so a restart can lose it: %v", w.state.topic, w.disk.err))
		}
		if w.state.Err() != nil || w.isBanned() || w.isCopyWaiting() {
			warnings = append(warnings, fmt.Sprintf("topic=%q is not advertised: %v", w.state.topic, w.getLastError()))
		}
		if w.state.State() == registration.StateAmbiguous {
			warnings = append(warnings, fmt.Sprintf("topic=%q keeps its last saved advertisement: %v", w.state.topic, errAmbiguous))
		}
		if w.state.Unverified > 0 {
			warnings = append(warnings, fmt.Sprintf("topic=%q is advertised from stored state, and the authorities have not yet ruled out a later write", w.state.topic))
		}
		if w.releaseTask.err != nil {
			warnings = append(warnings, fmt.Sprintf("the authorities have not confirmed the withdrawal from topic=%q: %v", w.state.topic, w.releaseTask.err))
		}
	}
	for _, reason := range p.dropReasons {
		warnings = append(warnings, reason.Error())
	}
	slices.Sort(warnings)
	return warnings
}

// isCopyWaiting reports whether only the authorities' failure keeps a copy from being published.
func (w *worker) isCopyWaiting() bool {
	return w.state.IsCopy && w.applied == nil && w.hasDirectoryTimedOut()
}

func (w *worker) getStatus() RegistrationStatus {
	now, latest := w.provider.config.Clock.Now(), w.state.getLatestOperation()
	status := RegistrationStatus{Topic: w.state.topic, Withdrawing: latest != nil && latest.intent.isWithdrawal()}
	if err := w.getLastError(); err != nil {
		status.LastError = err.Error()
	}
	if w.state.saved == nil || w.state.Err() != nil {
		return status
	}
	// Until its record is known, the renewal of a resumed advertisement counts as due at the start.
	status.RenewalLag = time.Since(w.provider.startedAt)
	if !w.expiresAt.IsZero() {
		status.RenewalLag = time.Duration(max(now.UnixMilli()-w.progress.RenewsAt, 0)) * time.Millisecond
	}
	// At least a fifth of the lease remains when a renewal becomes late.
	status.Lagging = status.RenewalLag >= min(w.state.saved.Advertisement.Lease/4, 10*time.Second)
	status.Saved = latest == nil && w.progress.Confirmation != nil && now.Before(w.expiresAt) && !w.isBanned()
	if latest == nil && w.progress.Confirmation != nil || status.Lagging {
		status.ExpiresAt = w.expiresAt
	}
	return status
}

// getLastError returns what keeps the worker from saving a record, or nil.
func (w *worker) getLastError() error {
	latest := w.state.getLatestOperation()
	switch {
	case w.clockTask.err != nil && !w.provider.config.Clock.IsSynchronized():
		return w.clockTask.err
	case latest != nil && (!latest.isStored || latest.version > w.disk.version) && latest.intent.isAdvertisement():
		return cmp.Or(w.disk.err, errNotWritten)
	case w.state.Err() != nil && w.applied == nil:
		return w.state.Err()
	case w.state.State() == registration.StateAmbiguous && latest != nil && latest.isResumed:
		return cmp.Or(w.progress.Err, errAmbiguous)
	case w.isCopyWaiting():
		return fmt.Errorf("%w: %w", errCopy, w.directoryTask.err)
	case !w.state.State().PublishesSaved() && w.applied == nil && cmp.Or(w.lookupTask.err, w.directoryTask.err) != nil:
		return cmp.Or(w.lookupTask.err, w.directoryTask.err)
	case w.lacksAddress(w.state.getLatestIntent()):
		return errNoAddress
	}
	return cmp.Or(w.ticketTask.err, w.progress.Err)
}

func (w *worker) reportLag() {
	status := w.getStatus()
	if status.Lagging && !w.isLagging {
		w.provider.counters.lateRenewals.Add(1)
		w.provider.config.Logger.Warn("renewal is late", "topic", status.Topic, "expires_at", status.ExpiresAt, "error", status.LastError)
	}
	w.isLagging = status.Lagging
}

// UsesPublicAddress reports whether any registration advertises the peer's external address.
func (p *Provider) UsesPublicAddress() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.hasWorker(func(w *worker) bool { return w.state.usesPublicAddress() })
}

// Stats returns the current counter values.
func (p *Provider) Stats() Stats {
	stats := Stats{
		Submissions:     p.counters.submissions.Load(),
		Saved:           p.counters.saved.Load(),
		Provisional:     p.counters.provisional.Load(),
		InvalidReceipts: p.counters.invalidReceipts.Load(),
		LateRenewals:    p.counters.lateRenewals.Load(),
	}
	for _, status := range p.ListRegistrations() {
		stats.RenewalLag = max(stats.RenewalLag, status.RenewalLag)
	}
	return stats
}
