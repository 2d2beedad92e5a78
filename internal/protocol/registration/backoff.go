package registration

import "example.com/cohortnet/internal/format/snapshot"

// The longest times, in ms, between two submissions and between two requests for headers during a renewalBackoff.
const maxPollInterval, backoffRefreshInterval = 14_000, 25_000

// renewalBackoff is the period, up to mempool.Schedule.GetBackoffAge, in which no deadline depends on an unsaved renewal.
// The coordinators keep it pooled, so more records and calls would only slow a late cohort. See journal/renewal-backoff.md.
type renewalBackoff struct {
	// endsAt is 0 outside such a period.
	endsAt int64
	// certificate is the latest one that a coordinator of signer returned, unverified. Only an escalation needs it.
	signer      *owner
	certificate *snapshot.Certificate
}

// updateBackoff ends the backoff on schedule, or once a request or a settled gap waits for the renewal.
func (r *Registration) updateBackoff(now int64) {
	if b := r.backoff; now >= b.endsAt || !r.status.IsConfirmed || r.needsOwnerReceipt() {
		r.backoff = renewalBackoff{}
		r.owners.applyCertificate(b.signer, b.certificate)
	}
}

// drawPollTime returns a random time from minDelay to maxPollInterval after now. It is at most r.backoff.endsAt.
func (r *Registration) drawPollTime(now, minDelay int64) int64 {
	return min(now+minDelay+r.random.Int64N(maxPollInterval-minDelay), r.backoff.endsAt)
}
