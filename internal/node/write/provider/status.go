package provider

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// RegistrationStatus describes one registration or unfinished withdrawal.
type RegistrationStatus struct {
	Topic       string `json:"topic"`
	Withdrawing bool   `json:"withdrawing"`
	// Saved is set while the provider holds a receipt for an unexpired record.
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
	now := p.config.Clock.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statuses := make([]RegistrationStatus, 0, len(p.operations))
	for _, o := range p.operations {
		statuses = append(statuses, o.getStatus(now))
	}
	slices.SortFunc(statuses, func(a, b RegistrationStatus) int { return strings.Compare(a.Topic, b.Topic) })
	return statuses
}

func (o *operation) getStatus(now time.Time) RegistrationStatus {
	progress := o.getProgress()
	status := RegistrationStatus{Topic: o.intent.Topic, Withdrawing: o.intent.isWithdrawal()}
	if progress.Err != nil {
		status.LastError = progress.Err.Error()
	}
	if progress.Confirmation != nil && !status.Withdrawing {
		status.ExpiresAt = progress.Confirmation.ExpiresAt
		status.Saved = now.Before(status.ExpiresAt)
		status.RenewalLag = max(now.Sub(time.UnixMilli(progress.RenewsAt)), 0)
		// At least a fifth of the lease remains when a renewal becomes late.
		status.Lagging = status.RenewalLag >= min(o.intent.Advertisement.Lease/4, 10*time.Second)
	}
	return status
}

// UsesPublicAddress reports whether any registration advertises the peer's external address.
func (p *Provider) UsesPublicAddress() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, o := range p.operations {
		if o.intent.usesPublicAddress() {
			return true
		}
	}
	return false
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
