package mempool

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// never is later than any timestamp, also after the addition of a hold time.
	never = math.MaxInt64 / 2
	// maxTimerCount exceeds the number of unsaved leases of at least 30 s that an honest provider signs within
	// registrationBound after its last withdrawal. A timer is therefore evicted only once the next one has expired.
	maxTimerCount = 32
)

// timer records when a lease was first escalated to the seat. No checkpoint changes it. It ignores the
// ticket, because anyone can pair a record with another ticket of its provider.
type timer struct {
	issuedAt, startedAt int64
	contentHash         uint64
}

// timerLog holds the timers of one topic and provider. The flag depends on these, and not on the pooled writes.
type timerLog struct {
	// timers is ordered by issue time.
	timers []timer
	seed   maphash.Seed
	// latest is the latest lease that the seat has pooled. The provider counts as waiting until it expires.
	latest record.Record
	// earliestDeadline applies to a first record. It follows from the oldest ticket.
	earliestDeadline int64
	// overdueIssuedAt is the result of findOverdueIssueTime when the stored record was last replaced.
	overdueIssuedAt int64
	// endedAt is the first certified timestamp at which the provider was no longer waiting, or never.
	endedAt int64
}

func (p *Pool) startTimer(r *registration, w *write) {
	if r.log == nil {
		r.log = &timerLog{seed: maphash.MakeSeed(), latest: w.Record, earliestDeadline: never}
	}
	l := r.log
	l.endedAt = never
	l.earliestDeadline = min(l.earliestDeadline, p.getEarliestDeadline(w.receivedAt, w.Grant))
	l.addTimer(timer{w.Record.IssuedAt(), w.heldAt, w.Record.HashContent(l.seed)}, r.stored)
}

func (l *timerLog) addTimer(added timer, stored *snapshot.Entry) {
	index, found := l.findTimer(added.issuedAt)
	if found {
		l.timers[index].startedAt = min(l.timers[index].startedAt, added.startedAt)
		return
	}
	l.timers = slices.Insert(l.timers, index, added)
	switch {
	case len(l.timers) <= maxTimerCount:
	case l.timers[0].issuedAt <= getIssueTime(stored):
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

// findStartTime returns the earliest start among the timers whose lease is later than issuedAt, or never.
func (l *timerLog) findStartTime(issuedAt int64) int64 {
	startedAt := int64(never)
	for _, t := range l.listTimersAfter(issuedAt) {
		startedAt = min(startedAt, t.startedAt)
	}
	return startedAt
}

// findRenewalStartTime returns the earliest start among the timers of due renewals of stored, or never.
func (l *timerLog) findRenewalStartTime(stored *snapshot.Entry) int64 {
	startedAt := int64(never)
	for _, t := range l.listTimersAfter(getRenewalThreshold(stored) - 1) {
		if t.startedAt < startedAt && t.contentHash == stored.Record.HashContent(l.seed) {
			startedAt = t.startedAt
		}
	}
	return startedAt
}

// isWaiting reports whether the provider of l still requests a listing. An overload can have shed its later leases.
func (p *Pool) isWaiting(l *timerLog, timestamp int64) bool {
	return l != nil && l.latest.IsLive(p.overload.getTimerStart(timestamp))
}

// expireLog drops the timers of r some time after the provider has been served. A lying coordinator can omit
// a certified checkpoint's batch for lockDelay, and have the result signed for as long again.
func (p *Pool) expireLog(r *registration) {
	l := r.log
	if l == nil || p.isWaiting(l, p.certifiedAt) && !isCovered(l.latest, r.stored) {
		return
	}
	l.endedAt = min(l.endedAt, p.certifiedAt)
	if p.certifiedAt > l.endedAt+2*lockDelay {
		r.log = nil
	}
}
