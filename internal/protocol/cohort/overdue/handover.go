package overdue

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
)

// Durations in milliseconds.
const (
	// discoveryPeriod lets every waiting provider learn of an announced cohort and escalate to it.
	// It is shorter than the shortest epoch, so handovers alone cannot prolong the flag.
	discoveryPeriod = 6_000
	// A complete seal states that no timer which matters to the successor started over maxInheritedAge before the handover.
	maxInheritedAge = maxHoldTime / 2
	// firstRetryPeriod lets a provider repeat its first calls to a cohort.
	firstRetryPeriod = 4_500
)

// recordHandover treats the timers of the predecessors as lost.
func (t *Tracker) recordHandover() {
	startedAt, activatesAt := t.config.Watermark.StartedAt, t.config.ActivatesAt
	since := activatesAt - maxInheritedAge
	t.discoveredAt = max(startedAt+discoveryPeriod, activatesAt)
	if !t.config.IsRestart {
		t.discoveredAt = max(t.discoveredAt, t.config.MemoryLostAt+signingPeriod)
	}
	t.addLoss(since, t.discoveredAt)
	if startedAt >= activatesAt+MinStallDuration-epoch.MaxClockDifference {
		t.RecordLoss(since, startedAt) // Providers take such a late start for a stall.
	}
}

// InheritOverdueWrites records that the cohort imported a seal that is not complete. The writes that were waiting at
// the handover are then overdue, so false flags have no effect once those are saved.
func (t *Tracker) InheritOverdueWrites() { t.addLoss(unknownTime, t.discoveredAt) }

// InheritIncomplete records that the cohort imported a seal that more than f members flagged. The cause can have kept
// providers from this seat too, until the import. Repeated calls have no effect.
func (t *Tracker) InheritIncomplete() {
	if !t.hasInheritedFlag {
		t.hasInheritedFlag = true
		t.addLoss(unknownTime, max(t.discoveredAt, t.certifiedAt+firstRetryPeriod))
	}
}

// ObserveGap records that the seat may lack inherited records until a checkpoint with timestamp. If their
// state has deleted a record by then, its overdue renewal would pass for a first record with time left.
func (t *Tracker) ObserveGap(timestamp int64) {
	t.importedAt = max(t.importedAt, timestamp)
	if timestamp >= t.config.ActivatesAt+snapshot.RetentionMargin {
		t.addLoss(unknownTime, timestamp-t.getMinRetention())
	}
}

// isUnvouched reports whether a running timer with startedAt is inherited, and no complete seal holds stored. Its write
// can then have waited for any time while an earlier record listed the provider, which flags no seal.
func (t *Tracker) isUnvouched(stored *snapshot.Entry, startedAt, timestamp int64) bool {
	isInherited := startedAt <= t.discoveredAt && timestamp < startedAt+maxHoldTime
	return isInherited && t.config.IsBatched != nil && t.config.IsBatched(stored.Record)
}

// ObserveSuccessors records that the seat knows the header that replaces its cohort at sealsAt. Repeated calls have no effect.
func (t *Tracker) ObserveSuccessors(now, sealsAt int64) {
	t.announcedAt = min(t.announcedAt, now)
	t.sealsAt = sealsAt
}

// IsSealIncomplete returns the seat's flag for a seal with this state and timestamp.
func (t *Tracker) IsSealIncomplete(state State, timestamp int64) bool {
	return t.IsIncomplete(state, timestamp) || t.hasLossAtSealing(timestamp) || t.hasWaitingProvider(state, timestamp, t.isTooOldToInherit) ||
		t.config.ProtocolVersion < epoch.Version3 && t.hasWaitingProvider(state, timestamp, t.isTooOldForVersion2)
}

// hasLossAtSealing is needed because a sealed seat accepts no writes, so the repeated calls never reach it.
func (t *Tracker) hasLossAtSealing(timestamp int64) bool {
	_, isOpen := t.losses.findOpenInterval(min(timestamp, t.sealsAt))
	return isOpen
}

// isTooOldToInherit reports whether the timer of a successor can expire after the deadline of l.
func (t *Tracker) isTooOldToInherit(l *timerLog, stored *snapshot.Entry, timestamp int64) bool {
	return t.getStartTime(l, stored) <= timestamp-maxInheritedAge && t.getDeadline(l, stored, timestamp) <= timestamp+maxHoldTime-maxInheritedAge
}

// isTooOldForVersion2 is isTooOldToInherit for a successor of protocol version 2, which starts the timer of
// a renewal at its activation instead of maxInheritedAge earlier.
func (t *Tracker) isTooOldForVersion2(l *timerLog, stored *snapshot.Entry, timestamp int64) bool {
	deadline, latestDeadline := t.getDeadline(l, stored, timestamp), timestamp+maxHoldTime-maxInheritedAge
	if stored == nil || l.findRenewalArrival(stored) == noDeadline || deadline > latestDeadline {
		return false
	}
	reachesSuccessorAt := min(t.announcedAt, timestamp) + discoveryPeriod
	return t.getStartTime(l, stored) <= timestamp-discoveryPeriod || deadline < reachesSuccessorAt+t.getSchedule(stored.Record).GetHoldTime()
}
