package mempool

import "example.com/cohortnet/internal/format/snapshot"

// Durations in milliseconds.
const (
	// changeHoldTime applies to any lease that replaces a stored one. After a restart of its provider, only
	// the second one may be later than that.
	changeHoldTime = registrationBound - maxSigningInterval - deliveryAllowance
	// inheritedHoldTime is the part of a hold time that a successor can use. Its predecessor's seal is
	// incomplete if less remains.
	inheritedHoldTime = maxHoldTime / 2
)

// getDeadline returns the first timestamp at which a checkpoint is incomplete if it has stored, which can be nil, for
// the waiting provider of r. It is never if no timer is for a later lease. spec/writes.md proves that it is early enough.
func (p *Pool) getDeadline(r *registration, stored *snapshot.Entry, timestamp int64) int64 {
	expiresAt := p.getTimerExpiry(r, stored, timestamp)
	if p.findOverdueIssueTime(r, timestamp) > getIssueTime(stored) {
		expiresAt = min(expiresAt, timestamp)
	}
	return max(p.getLapseTime(stored), expiresAt)
}

// findOverdueIssueTime returns the issue time of the latest lease that has been overdue by timestamp as the
// first unsaved one, or 0. Saving an earlier record, or deleting the stored one, gives it no new time.
func (p *Pool) findOverdueIssueTime(r *registration, timestamp int64) int64 {
	if p.getLapseTime(r.stored) > timestamp || p.getTimerExpiry(r, r.stored, timestamp) > timestamp {
		return r.log.overdueIssuedAt
	}
	return r.log.listTimersAfter(getIssueTime(r.stored))[0].issuedAt
}

// getTimerExpiry returns when the coordinators have had enough time to replace stored.
func (p *Pool) getTimerExpiry(r *registration, stored *snapshot.Entry, timestamp int64) int64 {
	heldAt := r.log.findStartTime(getIssueTime(stored))
	switch {
	case stored == nil:
		return max(r.log.earliestDeadline, p.getLatestExpiry(heldAt))
	case heldAt == never || p.mayBeDueSinceHandover(heldAt, stored, timestamp):
		return heldAt
	case stored.Record.IsWithdrawal():
		return p.getLatestExpiry(heldAt)
	}
	renewalExpiry := p.getRenewalStartTime(r, stored) + p.getSchedule(stored.Record).getHoldTime()
	return min(p.getLatestExpiry(heldAt), heldAt+changeHoldTime, renewalExpiry)
}

// getRenewalStartTime returns since when the seat has held a due renewal of stored, or never. Until the cohort saved that
// content, the renewal had only the priority of a change. That time is exempt, as far as the lease of stored allows.
func (p *Pool) getRenewalStartTime(r *registration, stored *snapshot.Entry) int64 {
	changedAt := r.changedAt
	if r.isChangedBy(stored) {
		changedAt = p.getChangeTime()
	}
	schedule := p.getSchedule(stored.Record)
	arrivedAt := r.log.findStartTime(stored.Record.IssuedAt() - 1)
	if arrivedAt <= max(p.recoversAt, p.getDiscoveryTime()) {
		changedAt = 0 // stored can have been escalated long before it arrived.
	}
	scheduledAt := arrivedAt + schedule.GetEscalationAge() - schedule.GetChangeTimeout() - probeAllowance
	startedAt := max(r.log.findRenewalStartTime(stored), min(changedAt, scheduledAt))
	if startedAt <= p.getDiscoveryTime() {
		return min(startedAt, p.config.ActivatesAt) // The predecessor can have ignored it since it sealed.
	}
	return startedAt
}

// getChangeTime returns the earliest slot that can have a record which p.state lacks. It returns 0 if
// the seat may have yet to import that record.
func (p *Pool) getChangeTime() int64 {
	if p.certifiedAt <= p.importedAt {
		return 0
	}
	return p.certifiedAt + p.config.Parameters.RoundInterval
}

// getLatestExpiry returns when the timer of any write that is held since heldAt has expired.
func (p *Pool) getLatestExpiry(heldAt int64) int64 {
	switch {
	case heldAt <= p.recoversAt:
		return heldAt
	case heldAt <= p.getDiscoveryTime():
		return min(heldAt+maxHoldTime, p.config.ActivatesAt+inheritedHoldTime)
	}
	return heldAt + maxHoldTime
}

// mayBeDueSinceHandover reports whether a write that is held since heldAt was waiting at the handover, and
// the cohort has saved stored since. It can then have waited for any time without being due, which flags no seal.
func (p *Pool) mayBeDueSinceHandover(heldAt int64, stored *snapshot.Entry, timestamp int64) bool {
	isTimerRunning := heldAt <= p.getDiscoveryTime() && timestamp < p.getLatestExpiry(heldAt)
	return isTimerRunning && stored != nil && p.isBatched(stored.Record)
}

// getEarliestDeadline returns the time before which no snapshot owes a first record with this grant, because
// its ticket is too new, or 0. A flash crowd causes handovers, each of which would shorten its hold time.
func (p *Pool) getEarliestDeadline(now int64, grant snapshot.Grant) int64 {
	// A provider that waits for longer than its ticket lasts shows a new one for this share of the time at most.
	const lifetimeDivisor = 100
	parameters := p.config.Parameters
	grantedAt := grant.ExpiresAt - parameters.TicketLifetime
	if grantedAt > now+maxClockDifference {
		return 0 // The lifetime has been reduced.
	}
	// A renewal can have a new ticket too, and passes for a first record once the stored one is deleted.
	retention := parameters.MaxLease + snapshot.RetentionMargin - Schedule{Lease: parameters.MaxLease}.GetRenewalAge(1)
	return grantedAt + min(registrationBound, retention, parameters.TicketLifetime/lifetimeDivisor) - deliveryAllowance
}

// getLapseTime returns the earliest timestamp of a snapshot that a seeker can use after stored expires.
func (p *Pool) getLapseTime(stored *snapshot.Entry) int64 {
	if stored == nil {
		return 0
	}
	return stored.Record.ExpiresAt() - p.getSchedule(stored.Record).getReadHorizon()
}
