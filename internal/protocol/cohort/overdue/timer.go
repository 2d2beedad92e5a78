package overdue

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// noDeadline is later than any timestamp, also after the addition of a hold time.
	noDeadline = math.MaxInt64 / 2
	// maxTimerCount exceeds the number of unsaved leases of at least 30 s that an honest provider signs within
	// RegistrationBound after its last withdrawal. A timer is therefore evicted only once the next one has expired.
	maxTimerCount = 32
	// lockDelay is how long, in ms, after the timestamp of a certified checkpoint the members' locks can
	// still admit a smaller vector: the signing window and their clock errors.
	lockDelay = 3_000 + epoch.MaxClockDifference
)

// timer records when a lease was first escalated to the seat. No checkpoint changes it. It ignores the
// ticket, because anyone can pair a record with another ticket of its provider.
type timer struct {
	issuedAt, arrivedAt int64
	contentHash         uint64
}

// timerLog holds the timers of one topic and provider.
type timerLog struct {
	// timers is ordered by issue time.
	timers []timer
	seed   maphash.Seed
	// latest is the latest lease that was escalated. The provider counts as waiting until it expires.
	latest record.Record
	// stored is the latest record seen in a certified checkpoint, or nil.
	stored *snapshot.Entry
	// changedAt is the result of getChangeTime when the content of stored last changed, or 0.
	changedAt int64
	// earliestDeadline applies to a first record. It follows from the oldest ticket.
	earliestDeadline int64
	// overdueIssuedAt is the result of findOverdueIssueTime when the stored record was last replaced.
	overdueIssuedAt int64
	// endedAt is the first certified timestamp at which the provider was no longer waiting, or noDeadline.
	endedAt int64
}

// NeedsTimer reports whether r, which was escalated at now, is a lease that its provider can still be waiting for.
// One that is not due becomes so if a censor saves an earlier withdrawal or change of that provider.
func (t *Tracker) NeedsTimer(now int64, r record.Record) bool {
	return !r.IsWithdrawal() && now-r.IssuedAt() <= t.getSchedule(r).GetMaxArrivalAge()+MaxPassDuration
}

// StartTimer records the escalation of the valid entry at now. stored is its provider's entry in the certified state, or nil.
func (t *Tracker) StartTimer(now int64, entry snapshot.Entry, stored *snapshot.Entry) {
	l := t.logs[GetKey(entry.Record)]
	if l == nil {
		l = &timerLog{seed: maphash.MakeSeed(), latest: entry.Record, stored: stored, earliestDeadline: noDeadline}
		t.logs[GetKey(entry.Record)] = l
	}
	if entry.Record.Supersedes(l.latest) {
		l.latest = entry.Record
	}
	l.endedAt = noDeadline
	l.earliestDeadline = min(l.earliestDeadline, t.getEarliestDeadline(now, entry.Grant))
	l.addTimer(timer{entry.Record.IssuedAt(), now, entry.Record.HashContent(l.seed)})
}

func (l *timerLog) addTimer(added timer) {
	index, found := l.findTimer(added.issuedAt)
	if found {
		l.timers[index].arrivedAt = min(l.timers[index].arrivedAt, added.arrivedAt)
		return
	}
	l.timers = slices.Insert(l.timers, index, added)
	switch {
	case len(l.timers) <= maxTimerCount:
	case l.timers[0].issuedAt <= getIssueTime(l.stored):
		l.timers = slices.Delete(l.timers, 0, 1)
	default:
		l.timers = slices.Delete(l.timers, 1, 2) // The first one decides while the cohort saves nothing.
	}
}

func (l *timerLog) listTimersAfter(issuedAt int64) []timer {
	index, _ := l.findTimer(issuedAt + 1)
	return l.timers[index:]
}

func (l *timerLog) findTimer(issuedAt int64) (index int, found bool) {
	return slices.BinarySearchFunc(l.timers, issuedAt, func(t timer, target int64) int { return cmp.Compare(t.issuedAt, target) })
}

// findArrivalAfter returns the earliest arrival among the timers whose lease is later than issuedAt, or noDeadline.
func (l *timerLog) findArrivalAfter(issuedAt int64) int64 {
	arrivedAt := int64(noDeadline)
	for _, t := range l.listTimersAfter(issuedAt) {
		arrivedAt = min(arrivedAt, t.arrivedAt)
	}
	return arrivedAt
}

// findRenewalArrival returns the earliest arrival among the timers of due renewals of stored, or noDeadline.
func (l *timerLog) findRenewalArrival(stored *snapshot.Entry) int64 {
	arrivedAt := int64(noDeadline)
	for _, t := range l.listTimersAfter(GetRenewalThreshold(stored.Record) - 1) {
		if t.arrivedAt < arrivedAt && t.contentHash == stored.Record.HashContent(l.seed) {
			arrivedAt = t.arrivedAt
		}
	}
	return arrivedAt
}

// isChangedBy reports whether next replaces l.stored with other content.
func (l *timerLog) isChangedBy(next *snapshot.Entry) bool {
	return l.stored == nil || next.Record.Supersedes(l.stored.Record) && !next.Record.HasSameContent(l.stored.Record)
}

// replaceStored records that the latest certified checkpoint, and none before changedAt, holds stored.
func (t *Tracker) replaceStored(l *timerLog, stored *snapshot.Entry, changedAt int64) {
	l.overdueIssuedAt = t.findOverdueIssueTime(l, t.certifiedAt)
	if l.isChangedBy(stored) {
		l.changedAt = changedAt
	}
	l.stored = stored
}

// isWaiting reports whether the provider of l still requests a listing. Its later leases can be lost.
func (t *Tracker) isWaiting(l *timerLog, timestamp int64) bool {
	return l.latest.IsLive(t.losses.getStartTime(timestamp))
}

// expireLog reports whether the provider of l was served long enough ago. A lying coordinator can omit
// a certified checkpoint's batch for lockDelay, and have the result signed for as long again.
func (t *Tracker) expireLog(l *timerLog) bool {
	if t.isWaiting(l, t.certifiedAt) && !IsCovered(l.latest, l.stored) {
		return false
	}
	l.endedAt = min(l.endedAt, t.certifiedAt)
	return t.certifiedAt > l.endedAt+2*lockDelay
}
