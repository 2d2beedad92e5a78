package mempool

import (
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// Durations in milliseconds.
const (
	// discoveryPeriod lets every waiting provider learn of an announced cohort and escalate to it.
	// It is shorter than the shortest epoch, so handovers alone cannot prolong the flag.
	discoveryPeriod = 6_000
	// escalationRetryPeriod lets a provider that knows the cohort repeat a failed escalation.
	escalationRetryPeriod = 4_500
	// MaxEscalationInterval lets a waiting provider sign its next record and reach the members with it.
	MaxEscalationInterval = maxSigningInterval + MaxPassDuration
	// minSealHoldTime keeps writes that arrive just before a seal from making it incomplete. Their
	// providers escalate to the announced successor as well.
	minSealHoldTime = discoveryPeriod
)

// IsIncomplete returns the seat's flag for a checkpoint with this state and timestamp.
func (p *Pool) IsIncomplete(state State, timestamp int64) bool {
	return timestamp < p.recoversAt || p.isRefusing(timestamp) || p.hasStalled(state, timestamp) || p.mayHaveShedOverdueWrite(state, timestamp) ||
		p.hasInterruptedShortLease(timestamp) || p.mayHideUndiscoveredWrite(state, timestamp) || p.hasWaitingProvider(state, timestamp, p.isOverdue)
}

// IsSealIncomplete returns the seat's flag for a seal. Timers do not survive a handover, so the flag
// also covers the deadlines that would pass before those of the successor.
func (p *Pool) IsSealIncomplete(state State, timestamp int64) bool {
	if min(timestamp, p.sealsAt) < max(p.recoversAt, p.overload.retriedAt, p.getDiscoveryTime()) {
		return true // A sealed seat accepts no writes, so it never learns which providers are waiting.
	}
	return p.IsIncomplete(state, timestamp) || p.hasWaitingProvider(state, timestamp, p.isTooLateForSuccessor)
}

// hasWaitingProvider reports whether isMatch holds for a waiting provider and its entry in state.
func (p *Pool) hasWaitingProvider(state State, timestamp int64, isMatch func(*registration, *snapshot.Entry, int64) bool) bool {
	for _, r := range p.registrations {
		if p.isWaiting(r.log, timestamp) && isMatch(r, findEntry(state, r.log.latest), timestamp) {
			return true
		}
	}
	return false
}

func (p *Pool) isOverdue(r *registration, stored *snapshot.Entry, timestamp int64) bool {
	return p.getDeadline(r, stored, timestamp) <= timestamp
}

// isTooLateForSuccessor reports whether the timers of a successor can expire after the deadline of r.
func (p *Pool) isTooLateForSuccessor(r *registration, stored *snapshot.Entry, timestamp int64) bool {
	deadline := p.getDeadline(r, stored, timestamp)
	if r.log.findStartTime(getIssueTime(stored)) <= max(timestamp-minSealHoldTime, p.getDiscoveryTime(), p.recoversAt) && deadline <= timestamp+inheritedHoldTime {
		return true
	}
	if stored == nil || r.log.findRenewalStartTime(stored) == never {
		return false
	}
	// After a late announcement, a successor starts even the short timer of a renewal too late.
	reachesSuccessorAt := min(p.announcedAt, timestamp) + discoveryPeriod
	return deadline < reachesSuccessorAt+min(p.getSchedule(stored.Record).getHoldTime(), inheritedHoldTime)
}

// ObserveSuccessors records that the seat knows the header that replaces its cohort at sealsAt. Repeated calls have no effect.
func (p *Pool) ObserveSuccessors(now, sealsAt int64) {
	p.announcedAt = min(p.announcedAt, now)
	p.sealsAt = sealsAt
}

// InheritIncomplete records that the cohort imported a seal that more than f members flagged. The
// flag is then incomplete until the providers that were waiting are saved. Repeated calls have no effect.
func (p *Pool) InheritIncomplete() {
	if !p.hasInheritedFlag {
		p.hasInheritedFlag = true
		// The cause of the flag can have kept providers from this seat too, until the import.
		p.extendRecovery(max(p.getDiscoveryTime(), p.certifiedAt+escalationRetryPeriod))
	}
}

// ObserveNetworkRestart records that every provider has restarted, and may sign nothing before it has read its own record
// in a checkpoint with timestamp. The flag is then incomplete until each has had the time to do so and to escalate.
func (p *Pool) ObserveNetworkRestart(timestamp int64) {
	p.extendRecovery(timestamp + EscalationDelay + stallRecoveryPeriod)
}

// InheritOverdueWrites records that the cohort imported a seal whose few flags may be true or lies. The writes
// that were waiting at the handover are then overdue, so false flags have no effect once those are saved.
func (p *Pool) InheritOverdueWrites() { p.extendRecovery(p.getDiscoveryTime()) }

// ObserveGap records that the seat may lack inherited records until a checkpoint with timestamp. If their
// state has deleted a record by then, its overdue renewal would pass for a first record with time left.
func (p *Pool) ObserveGap(timestamp int64) {
	p.importedAt = max(p.importedAt, timestamp)
	if timestamp >= p.config.ActivatesAt+snapshot.RetentionMargin {
		p.extendRecovery(timestamp - p.getMinRetention())
	}
}

// getMinRetention returns the least time for which a state keeps a record after its punctual renewal has reached the seat.
func (p *Pool) getMinRetention() int64 {
	longest := Schedule{Lease: p.config.Parameters.MaxLease, SlotDuration: p.config.Parameters.RoundInterval}
	heldAge := longest.GetEscalationAge() + deliveryAllowance + discoveryPeriod
	return longest.Lease + snapshot.RetentionMargin - heldAge
}

func (p *Pool) extendRecovery(until int64) { p.recoversAt = max(p.recoversAt, until) }

// getDiscoveryTime returns when the seat holds every write that was waiting in a predecessor.
func (p *Pool) getDiscoveryTime() int64 {
	startedAt := p.getFirstStartTime()
	if startedAt >= p.config.ActivatesAt+MinStallDuration-maxClockDifference {
		return startedAt + stallRecoveryPeriod // Providers take such a late start for a stall.
	}
	return max(startedAt+discoveryPeriod, p.config.ActivatesAt, p.config.MemoryLostAt+MaxEscalationInterval)
}

// mayHideUndiscoveredWrite reports whether a listing has ended since the handover, by a lapse or by a withheld
// record, while the write that replaces it can still be on its way to a predecessor.
func (p *Pool) mayHideUndiscoveredWrite(state State, timestamp int64) bool {
	if p.overload.getTimerStart(timestamp) >= p.getDiscoveryTime() {
		return false
	}
	for entry := range state.Entries() {
		r, lapsesAt := entry.Record, p.getLapseTime(&entry)
		if timestamp < lapsesAt {
			continue
		}
		if !r.IsWithdrawal() && lapsesAt >= p.config.ActivatesAt+p.getSchedule(r).getHoldTime() || timestamp >= r.IssuedAt()+EscalationDelay && p.isBatched(r) {
			return true
		}
	}
	return false
}

func (p *Pool) isBatched(r record.Record) bool {
	return p.config.IsBatched != nil && p.config.IsBatched(r)
}
