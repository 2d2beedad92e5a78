package overdue

import "example.com/cohortnet/internal/format/snapshot"

// IsIncomplete returns the seat's flag for a checkpoint with this state and timestamp.
func (t *Tracker) IsIncomplete(state State, timestamp int64) bool {
	t.recordStall(timestamp)
	return t.mayHaveLostExpiredTimer(state, timestamp) || t.hasWaitingProvider(state, timestamp, t.isOverdue)
}

// hasWaitingProvider reports whether isMatch holds for a waiting provider and its entry in state.
func (t *Tracker) hasWaitingProvider(state State, timestamp int64, isMatch func(*timerLog, *snapshot.Entry, int64) bool) bool {
	for _, l := range t.logs {
		if t.isWaiting(l, timestamp) && isMatch(l, state.Find(l.latest), timestamp) {
			return true
		}
	}
	return false
}

func (t *Tracker) isOverdue(l *timerLog, stored *snapshot.Entry, timestamp int64) bool {
	return t.getDeadline(l, stored, timestamp) <= timestamp
}

// mayHaveLostExpiredTimer reports whether an escalation that the seat can have missed would flag state at timestamp.
func (t *Tracker) mayHaveLostExpiredTimer(state State, timestamp int64) bool {
	since, isOpen := t.losses.findOpenInterval(timestamp)
	if !isOpen {
		return false
	}
	if timestamp >= since+t.getMinRetention() || t.mayHaveLostFirstRecord(timestamp) {
		return true
	}
	for entry := range state.Entries() {
		if timestamp >= GetLapseTime(entry.Record) && (t.mayBeRenewedSince(&entry, since) ||
			timestamp >= entry.Record.IssuedAt()+EscalationDelay && t.isUnvouched(&entry, since, timestamp)) {
			return true
		}
	}
	return false
}

// mayBeRenewedSince reports whether a punctual renewal of stored can have arrived at since or later.
func (t *Tracker) mayBeRenewedSince(stored *snapshot.Entry, since int64) bool {
	return stored.Record.IsLive(since) && stored.Record.IssuedAt()+t.getSchedule(stored.Record).getRenewalArrivalAge() >= since
}

// mayHaveLostFirstRecord reports whether a missed write that is no renewal can be overdue at timestamp.
func (t *Tracker) mayHaveLostFirstRecord(timestamp int64) bool {
	since, isOpen := t.generalLosses.findOpenInterval(timestamp)
	return isOpen && timestamp >= since+changeHoldTime
}

// getMinRetention returns the least time for which a state keeps a record after its punctual renewal has arrived.
func (t *Tracker) getMinRetention() int64 {
	longest := Schedule{Lease: t.config.Parameters.MaxLease, SlotDuration: t.config.Parameters.RoundInterval}
	return longest.Lease + snapshot.RetentionMargin - longest.getRenewalArrivalAge()
}
