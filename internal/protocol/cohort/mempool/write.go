package mempool

import (
	"cmp"
	"math"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// A change is due if it is issued changeDueAge after the stored record, or within changeDueLead of that
	// record's expiry. The lead lets its provider sign and escalate it, and its hold time pass. Both are in ms.
	changeDueAge  = 100_000
	changeDueLead = registrationBound + maxReadHorizon
	// fullChangeInterval is the least time, in ms, between due changes whose length takes all their ticket's units.
	fullChangeInterval = 30_000
	// maxTimerCount timers cover a hold time with gaps of at most EscalationDelay, however often the content changes.
	maxTimerCount = 12
)

// kind relates a write to the stored record of its topic and provider.
type kind int

const (
	// kindRenewal repeats the content of the stored record, with the same or a later ticket. Another
	// ticket prevents compression, so a provider must not gain priority by alternating between two.
	kindRenewal kind = iota
	// kindChange is a first record, or one with other content.
	kindChange
	kindWithdrawal
	kindCount
)

// classifyWrite returns the kind of entry, and whether the cohort owes it to the provider. stored is nil
// if the state has no record. The thresholds bound the due writes per ticket unit and second.
func classifyWrite(entry snapshot.Entry, stored *snapshot.Entry) (_ kind, isDue bool) {
	r := entry.Record
	switch {
	case r.IsWithdrawal():
		return kindWithdrawal, false
	case stored == nil:
		return kindChange, true
	case r.HasSameContent(stored.Record) && entry.Grant.Compare(stored.Grant) >= 0:
		return kindRenewal, r.IssuedAt() >= getRenewalThreshold(stored)
	}
	return kindChange, r.Supersedes(stored.Record) && r.IssuedAt() >= getChangeThreshold(r, stored)
}

// getChangeThreshold returns the earliest issue time at which change is due. A provider that does not know
// stored cannot renew it, so with a short stored lease the second record that it signs is due, if its units allow.
func getChangeThreshold(change record.Record, stored *snapshot.Entry) int64 {
	lease := stored.Record.Lease()
	unitCount := max(epoch.CountRecordUnits(change), epoch.CountRecordUnits(stored.Record))
	minAge := fullChangeInterval * int64(epoch.CountUnits(len(change.Bytes()), 0)) / int64(unitCount)
	minAge = max(minAge, Schedule{Lease: change.Lease()}.GetSigningInterval())
	return stored.Record.IssuedAt() + min(max(lease-changeDueLead, minAge), changeDueAge, lease)
}

// getRenewalThreshold returns the earliest issue time of a due renewal of stored.
func getRenewalThreshold(stored *snapshot.Entry) int64 {
	return stored.Record.IssuedAt() + Schedule{Lease: stored.Record.Lease()}.GetDueAge()
}

func isCovered(r record.Record, stored *snapshot.Entry) bool {
	return stored != nil && !r.Supersedes(stored.Record)
}

// timer records that a write with this issue time was escalated to the seat.
type timer struct{ issuedAt, startedAt int64 }

// heldRenewal has the latest issue time and the first timer of a held renewal.
type heldRenewal struct {
	timer
	// expiresAt ends its lease. It is math.MaxInt64 until the write is known to be a renewal.
	expiresAt int64
}

// write is the latest pooled entry of one topic, provider and kind.
type write struct {
	snapshot.Entry
	kind  kind
	isDue bool
	// receivedAt is when Entry arrived. queuedAt is when the first entry that it replaced did, unless
	// the provider was served since.
	receivedAt, queuedAt int64
	// tiebreak is secret, so that coordinators fill their lanes with different writes.
	tiebreak uint64

	// timers is ordered by start time. It is empty unless the write is held.
	timers []timer
	// reclassifiedAt is when a change became a renewal, and so gained a renewal's priority.
	reclassifiedAt int64
	// earliestDeadline applies to a first record. It follows from the oldest ticket of the write.
	earliestDeadline int64
	// wasOverdue is set if the cohort saved another record of the provider only after the write's deadline.
	// That record can have other content, which must not give a renewal the hold time of a change.
	wasOverdue bool
	// heldRenewal is set for a change whose provider also has a held renewal.
	heldRenewal *heldRenewal
	// offerCount includes the offers of replaced entries, so replacing a write gains no turn.
	offerCount int
}

func (w *write) isHeld() bool { return len(w.timers) > 0 }

// isFirstTimerWithdrawn reports whether saved withdraws the record that started the first timer of w, which is held.
// The later timers then belong to a new registration, which is not overdue because of the earlier one.
func (w *write) isFirstTimerWithdrawn(saved record.Record) bool {
	return saved.IsWithdrawal() && w.timers[0].issuedAt <= saved.IssuedAt()
}

func (w *write) getLength() int { return len(w.Record.Bytes()) + len(w.Ticket) }

// mergeWrite gives w the later of both entries and the timers of both. Saving the later entry
// satisfies every timer.
func (w *write) mergeWrite(other *write) {
	if other.Record.Supersedes(w.Record) {
		if other.isDue && !w.isDue {
			w.queuedAt = other.queuedAt
		}
		w.Entry = other.Entry
		w.isDue = other.isDue
		w.receivedAt = other.receivedAt
	}
	w.earliestDeadline = min(w.earliestDeadline, other.earliestDeadline)
	w.wasOverdue = w.wasOverdue || other.wasOverdue
	for _, added := range other.timers {
		w.addTimer(added)
	}
}

func (w *write) addTimer(added timer) {
	if slices.ContainsFunc(w.timers, func(t timer) bool { return t.issuedAt >= added.issuedAt && t.startedAt <= added.startedAt }) {
		return
	}
	w.timers = append(w.timers, added)
	slices.SortStableFunc(w.timers, func(a, b timer) int { return cmp.Compare(a.startedAt, b.startedAt) })
	if len(w.timers) > maxTimerCount {
		index := findRedundantTimer(w.timers)
		w.timers = slices.Delete(w.timers, index, index+1)
	}
}

// findRedundantTimer returns the index of the inner timer whose removal delays a deadline least. A censor can
// make any timer the first one, by saving the record before it.
func findRedundantTimer(timers []timer) int {
	last := len(timers) - 1
	getGap := func(index int) int64 { return timers[index+1].startedAt - timers[index-1].startedAt }
	best := 1
	if timers[best+1].startedAt+maxHoldTime <= timers[last].startedAt {
		return best // The next timer has expired too.
	}
	for index := best + 1; index < last; index++ {
		if getGap(index) < getGap(best) {
			best = index
		}
	}
	return best
}

// registrationKey identifies the records that replace each other.
type registrationKey struct {
	topic    record.TopicID
	provider record.PublicKey
}

func getRegistrationKey(r record.Record) registrationKey {
	return registrationKey{r.Topic(), r.Provider()}
}

// registration holds one write of each kind. With a single one, a provider could replace its due
// write at the coordinators by one without priority, and leave the members' timers running.
type registration struct {
	// stored is the latest record seen in a certified checkpoint, or nil.
	stored *snapshot.Entry
	writes [kindCount]*write
	// mayBeInherited is set if a nil stored can mean that the seat has yet to import the record.
	mayBeInherited bool
}

// preserveOtherContent keeps the pooled change beside w if either can turn out to be the renewal of
// an inherited record. It occupies the renewal's element until then, and w takes over its timers.
func (r *registration) preserveOtherContent(w *write) {
	change := r.writes[kindChange]
	if !r.mayBeInherited || r.stored != nil || w.kind != kindChange || change == nil || change.Record.HasSameContent(w.Record) {
		return
	}
	r.writes[kindRenewal], r.writes[kindChange] = change, r.writes[kindRenewal]
	for _, t := range change.timers {
		w.addTimer(t)
	}
}

func (r *registration) putWrite(w *write) {
	r.preserveOtherContent(w)
	if existing := r.writes[w.kind]; existing != nil {
		existing.mergeWrite(w)
	} else {
		r.writes[w.kind] = w
	}
	if renewal, change := r.writes[kindRenewal], r.writes[kindChange]; renewal != nil && change != nil && renewal.isHeld() && renewal.isDue {
		change.updateHeldRenewal(renewal)
	}
}

// updateHeldRenewal keeps a renewal that has expired unsaved, because that has made w overdue.
func (w *write) updateHeldRenewal(renewal *write) {
	if w.heldRenewal != nil && w.heldRenewal.expiresAt <= renewal.receivedAt {
		return
	}
	w.heldRenewal = &heldRenewal{timer{renewal.Record.IssuedAt(), max(renewal.timers[0].startedAt, renewal.reclassifiedAt)}, math.MaxInt64}
	if renewal.kind == kindRenewal {
		w.heldRenewal.expiresAt = renewal.Record.ExpiresAt()
	}
}

func (r *registration) getLength() (length int) {
	for _, w := range r.writes {
		if w != nil {
			length += w.getLength()
		}
	}
	return length
}
