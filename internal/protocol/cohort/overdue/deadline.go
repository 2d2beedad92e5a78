package overdue

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// changeHoldTime, in ms, applies to any lease that replaces a stored one. After a restart of its provider, only
// the second one may be later than that.
const changeHoldTime = RegistrationBound - maxSigningInterval - deliveryAllowance

// GetDeadline returns when the provider of key must be saved, judged at now from the certified state. That is never
// before the end of a loss interval that flags every state. It is later than any timestamp if key has no timer.
func (t *Tracker) GetDeadline(key Key, now int64) int64 {
	l := t.logs[key]
	if l == nil {
		return noDeadline
	}
	deadline := t.getDeadline(l, l.stored, now)
	for _, interval := range t.generalLosses {
		if interval.until >= interval.since+changeHoldTime {
			deadline = max(deadline, interval.until)
		}
	}
	return deadline
}

// getDeadline returns the first timestamp at which a checkpoint is incomplete if it has stored, which can be nil, for
// the waiting provider of l. It is at least noDeadline if no timer is for a later lease.
func (t *Tracker) getDeadline(l *timerLog, stored *snapshot.Entry, timestamp int64) int64 {
	expiresAt := t.getTimerExpiry(l, stored, timestamp)
	if t.findOverdueIssueTime(l, timestamp) > getIssueTime(stored) {
		expiresAt = min(expiresAt, timestamp)
	}
	return max(getStoredLapseTime(stored), expiresAt)
}

// findOverdueIssueTime returns the issue time of the latest lease that has been overdue by timestamp as the
// first unsaved one, or 0. Saving an earlier record, or deleting the stored one, gives it no new time.
func (t *Tracker) findOverdueIssueTime(l *timerLog, timestamp int64) int64 {
	if getStoredLapseTime(l.stored) > timestamp || t.getTimerExpiry(l, l.stored, timestamp) > timestamp {
		return l.overdueIssuedAt
	}
	return l.listTimersAfter(getIssueTime(l.stored))[0].issuedAt
}

// getStartTime returns the earliest start among the timers of the leases that are later than stored, or noDeadline.
func (t *Tracker) getStartTime(l *timerLog, stored *snapshot.Entry) int64 {
	return t.losses.getStartTime(l.findArrivalAfter(getIssueTime(stored)))
}

// getTimerExpiry returns when the coordinators have had enough time to replace stored.
func (t *Tracker) getTimerExpiry(l *timerLog, stored *snapshot.Entry, timestamp int64) int64 {
	switch startedAt := t.getStartTime(l, stored); {
	case stored == nil:
		return max(l.earliestDeadline, startedAt+maxHoldTime)
	case startedAt == noDeadline || t.isUnvouched(stored, startedAt, timestamp):
		return startedAt
	case stored.Record.IsWithdrawal():
		return startedAt + maxHoldTime
	default:
		return min(startedAt+changeHoldTime, t.getRenewalStartTime(l, stored)+t.getSchedule(stored.Record).GetHoldTime())
	}
}

// getRenewalStartTime returns since when the seat has held a due renewal of stored, or noDeadline. Until the cohort saved that
// content, the renewal had only the priority of a change. That time is exempt, as far as the lease of stored allows.
func (t *Tracker) getRenewalStartTime(l *timerLog, stored *snapshot.Entry) int64 {
	startedAt := t.losses.getStartTime(l.findRenewalArrival(stored))
	storedStartedAt := t.losses.getStartTime(l.findArrivalAfter(stored.Record.IssuedAt() - 1))
	if storedStartedAt <= t.discoveredAt {
		return startedAt // stored can have been escalated to a predecessor at any time.
	}
	changedAt := l.changedAt
	if l.isChangedBy(stored) {
		changedAt = t.getChangeTime()
	}
	schedule := t.getSchedule(stored.Record)
	scheduledAt := storedStartedAt + schedule.GetEscalationAge() - schedule.GetChangeTimeout() - SampleAllowance
	return max(startedAt, min(changedAt, scheduledAt))
}

// getChangeTime returns the earliest slot that can have a record which the certified state lacks. It returns 0 if
// the seat may have yet to import that record.
func (t *Tracker) getChangeTime() int64 {
	if t.certifiedAt <= t.importedAt {
		return 0
	}
	return t.certifiedAt + t.config.Parameters.RoundInterval
}

// getEarliestDeadline returns the time before which no snapshot owes a first record with this grant, because
// its ticket is too new, or 0. A flash crowd causes handovers, each of which would shorten its hold time.
func (t *Tracker) getEarliestDeadline(now int64, grant snapshot.Grant) int64 {
	// A provider that waits for longer than its ticket lasts shows a new one for this share of the time at most.
	const lifetimeDivisor = 100
	parameters := t.config.Parameters
	grantedAt := grant.ExpiresAt - parameters.TicketLifetime
	if grantedAt > now+epoch.MaxClockDifference {
		return 0 // The lifetime has been reduced.
	}
	// A renewal can have a new ticket too, and passes for a first record once the stored one is deleted.
	retention := parameters.MaxLease + snapshot.RetentionMargin - Schedule{Lease: parameters.MaxLease}.GetRenewalAge(1)
	return grantedAt + min(RegistrationBound, retention, parameters.TicketLifetime/lifetimeDivisor) - deliveryAllowance
}

// getStoredLapseTime returns 0 if stored is nil.
func getStoredLapseTime(stored *snapshot.Entry) int64 {
	if stored == nil {
		return 0
	}
	return GetLapseTime(stored.Record)
}

// getIssueTime returns 0 if stored is nil.
func getIssueTime(stored *snapshot.Entry) int64 {
	if stored == nil {
		return 0
	}
	return stored.Record.IssuedAt()
}
