package mempool

import (
	"math"
	"slices"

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
	// maxEscalationInterval lets a waiting provider sign its next record and reach the members with it.
	maxEscalationInterval = maxSigningInterval + MaxPassDuration
	// changeHoldTime applies to a change of a live record. Only its provider's second record may be due.
	changeHoldTime = registrationBound - maxSigningInterval - deliveryAllowance
	// inheritedHoldTime is the part of a hold time that a successor can use. Its predecessor's seal is
	// incomplete if less remains.
	inheritedHoldTime = maxHoldTime / 2
	// minSealHoldTime keeps writes that arrive just before a seal from making it incomplete. Their
	// providers escalate to the announced successor as well.
	minSealHoldTime = discoveryPeriod
	// maxReclassificationDelay bounds the time as a change that does not count against a renewal's hold time.
	// Both fit the shortest lease, so a censor gains nothing by saving a copy that has expired meanwhile.
	maxReclassificationDelay = maxHoldTime / 2
	// importPeriod is how long after its start or a gap a seat may still lack the records that its cohort stores.
	importPeriod = 30_000
)

// IsIncomplete returns the seat's flag for a checkpoint with this state and timestamp.
func (p *Pool) IsIncomplete(state State, timestamp int64) bool {
	return timestamp < p.recoversAt || p.isRefusing(timestamp) || p.hasStalled(state, timestamp) || p.mayHaveShedOverdueWrite(state, timestamp) ||
		p.mayHideUndiscoveredWrite(state, timestamp) ||
		p.hasObligation(state, timestamp, timestamp, func(o obligation) bool { return o.deadline <= timestamp })
}

// IsSealIncomplete returns the seat's flag for a seal. Timers do not survive a handover, so the flag
// also covers the deadlines that would pass before those of the successor.
func (p *Pool) IsSealIncomplete(state State, timestamp int64) bool {
	if min(timestamp, p.sealsAt) < max(p.recoversAt, p.overload.retriedAt) {
		return true // A sealed seat accepts no writes, so it never learns which providers are waiting.
	}
	return p.IsIncomplete(state, timestamp) || p.hasObligation(state, timestamp, math.MaxInt64, func(o obligation) bool {
		if o.heldAt <= timestamp-minSealHoldTime && o.deadline <= timestamp+inheritedHoldTime {
			return true
		}
		// After a late announcement, a successor starts even the short timer of a renewal too late.
		reachesSuccessorAt := min(p.announcedAt, timestamp) + discoveryPeriod
		return o.isRenewal && o.deadline < reachesSuccessorAt+o.holdTime
	})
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

// InheritOverdueWrites records that the cohort imported a seal whose few flags may be true or lies. The writes
// that were waiting at the handover are then overdue, so false flags have no effect once those are saved.
func (p *Pool) InheritOverdueWrites() { p.extendRecovery(p.getDiscoveryTime()) }

// ObserveGap records that the seat may lack inherited records until a checkpoint with timestamp. If their
// state has deleted a record by then, its overdue renewal would pass for a first record with time left.
func (p *Pool) ObserveGap(timestamp int64) {
	p.importEndsAt = max(p.importEndsAt, timestamp+importPeriod)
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
	if p.config.StartedAt >= p.config.ActivatesAt+MinStallDuration-maxClockDifference {
		return p.config.StartedAt + stallRecoveryPeriod // Providers take such a late start for a stall.
	}
	return max(p.config.StartedAt+discoveryPeriod, p.config.ActivatesAt)
}

// getLapseTime returns the earliest timestamp of a snapshot that a seeker can use after stored expires.
func (p *Pool) getLapseTime(stored *snapshot.Entry) int64 {
	if stored == nil {
		return 0
	}
	return stored.Record.ExpiresAt() - p.getSchedule(stored.Record).getReadHorizon()
}

// obligation describes a held write that is due in some state.
type obligation struct {
	// deadline is the first timestamp at which a checkpoint without the write is incomplete.
	heldAt, deadline int64
	isRenewal        bool
	// holdTime is the longest that a successor holds the write if it is a renewal.
	holdTime int64
}

// hasObligation reports whether isViolated holds for a held write that is due in state at timestamp.
// It does not look up the writes whose deadline is after maxDeadline in every state.
func (p *Pool) hasObligation(state State, timestamp, maxDeadline int64, isViolated func(obligation) bool) bool {
	isWriteViolated := func(w *write, lastStored *snapshot.Entry) bool {
		if !w.isHeld() || p.getEarliestExpiry(w) > maxDeadline {
			return false
		}
		o, found := p.findObligation(w, lastStored, state, timestamp)
		return found && isViolated(o)
	}
	for w, lastStored := range p.iterateWrites {
		if isWriteViolated(w, lastStored) {
			return true
		}
	}
	return slices.ContainsFunc(p.served, func(s servedWrite) bool { return isWriteViolated(s.write, s.previous) })
}

// findObligation reports whether w is held, and due in state at timestamp. lastStored is the latest
// certified entry that w would replace.
func (p *Pool) findObligation(w *write, lastStored *snapshot.Entry, state State, timestamp int64) (obligation, bool) {
	if !w.isHeld() || !w.Record.IsLive(timestamp) {
		return obligation{}, false
	}
	heldAt := w.timers[0].startedAt
	stored := findEntry(state, w.Record)
	if stored == nil && lastStored != nil && lastStored.Record.IsLive(heldAt) {
		stored = lastStored // An overdue renewal stays one when the state deletes the expired record.
	}
	writeKind, isDue := classifyWrite(w.Entry, stored)
	deadline := p.getDeadline(w, writeKind, stored, timestamp)
	if p.isOverdue(w, lastStored, timestamp) {
		deadline = p.getLapseTime(stored)
	}
	return obligation{
		heldAt:    heldAt,
		deadline:  deadline,
		isRenewal: writeKind == kindRenewal,
		holdTime:  min(p.getSchedule(w.Record).getHoldTime(), inheritedHoldTime),
	}, isDue
}

// isOverdue reports whether w is past its deadline, given the certified entry that it is classified against.
func (p *Pool) isOverdue(w *write, stored *snapshot.Entry, timestamp int64) bool {
	return w.isHeld() && w.isDue && p.getDeadline(w, w.kind, stored, timestamp) <= timestamp
}

// getDeadline returns the first timestamp at which a checkpoint without w, which is held, is incomplete.
func (p *Pool) getDeadline(w *write, writeKind kind, stored *snapshot.Entry, timestamp int64) int64 {
	earliest := p.getLapseTime(stored)
	if stored == nil && w.heldRenewal == nil {
		earliest = w.earliestDeadline
	}
	return max(p.getTimerExpiry(w, writeKind, stored, timestamp), earliest)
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

// getEarliestExpiry returns a lower bound of getTimerExpiry for w, which is held, over all stored records.
func (p *Pool) getEarliestExpiry(w *write) int64 {
	heldAt := w.timers[0].startedAt
	if w.wasOverdue || w.heldRenewal != nil || heldAt <= p.getDiscoveryTime() {
		return 0
	}
	return min(p.getLatestExpiry(heldAt), heldAt+min(changeHoldTime, p.getSchedule(w.Record).getHoldTime()))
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

// getTimerExpiry returns when the coordinators have had enough time to save w, which is held and due.
func (p *Pool) getTimerExpiry(w *write, writeKind kind, stored *snapshot.Entry, timestamp int64) int64 {
	heldAt := w.timers[0].startedAt
	if w.wasOverdue || p.mayBeDueSinceHandover(heldAt, stored, timestamp) {
		return heldAt
	}
	expiresAt := p.getLatestExpiry(heldAt)
	if renewal := w.heldRenewal; renewal != nil && (stored == nil || renewal.issuedAt > stored.Record.IssuedAt()) {
		expiresAt = min(expiresAt, renewal.expiresAt) // The flag of a withheld renewal outlasts its lease.
	}
	if writeKind == kindChange && stored != nil && stored.Record.IsLive(w.timers[0].issuedAt-maxSigningInterval) {
		return min(expiresAt, heldAt+changeHoldTime)
	}
	if writeKind != kindRenewal {
		return expiresAt
	}
	index := slices.IndexFunc(w.timers, func(t timer) bool { return t.issuedAt >= getRenewalThreshold(stored) })
	if index < 0 {
		return expiresAt
	}
	startedAt := max(w.timers[index].startedAt, p.getReclassificationTime(w, stored, timestamp))
	return min(expiresAt, startedAt+p.getSchedule(w.Record).getHoldTime())
}

// mayBeDueSinceHandover reports whether a write that is held since heldAt was waiting at the handover, and
// the cohort has saved stored since. It can then have waited for any time without being due, which flags no seal.
func (p *Pool) mayBeDueSinceHandover(heldAt int64, stored *snapshot.Entry, timestamp int64) bool {
	isTimerRunning := heldAt <= p.getDiscoveryTime() && timestamp < p.getLatestExpiry(heldAt)
	return isTimerRunning && stored != nil && p.isBatched(stored.Record)
}

// mayHideUndiscoveredWrite reports whether the cohort has saved a withheld record that ends a listing, while
// the write that replaces it can still be waiting in a predecessor only.
func (p *Pool) mayHideUndiscoveredWrite(state State, timestamp int64) bool {
	if timestamp >= p.getDiscoveryTime() {
		return false
	}
	for entry := range state.Entries() {
		if timestamp >= max(entry.Record.IssuedAt()+EscalationDelay, p.getLapseTime(&entry)) && p.isBatched(entry.Record) {
			return true
		}
	}
	return false
}

func (p *Pool) isBatched(r record.Record) bool {
	return p.config.IsBatched != nil && p.config.IsBatched(r)
}

// getReclassificationTime returns since when w has had a renewal's priority, given that it has it at
// now. Time spent in a backlog of changes must not count against a renewal's short hold time. A write
// that seemed a change only because the seat lacked the stored record was always a renewal.
func (p *Pool) getReclassificationTime(w *write, stored *snapshot.Entry, now int64) int64 {
	if w.kind == kindRenewal || now < p.importEndsAt {
		return w.reclassifiedAt
	}
	reclassifiedAt := now
	if w.isHeld() {
		reclassifiedAt = min(now, w.timers[0].startedAt+maxReclassificationDelay)
	}
	// A censor gains no time by saving an old change of a provider whose renewal it has withheld.
	if renewal := w.heldRenewal; renewal != nil && renewal.issuedAt > stored.Record.IssuedAt() {
		return min(reclassifiedAt, renewal.startedAt)
	}
	return reclassifiedAt
}
