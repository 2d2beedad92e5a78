package mempool

import (
	"cmp"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// A change is due if it is issued changeDueAge ms after the stored record, or within ChangeDueLead of that record's expiry.
	changeDueAge = 100_000
	// ChangeDueLead is the time, in ms, to sign and escalate a change, and for its hold time to pass, before the stored record lapses.
	ChangeDueLead = registrationBound + maxReadHorizon
	// fullChangeInterval is the least time, in ms, between due changes whose length takes all their ticket's units.
	fullChangeInterval = 30_000
)

// kind relates a write to the stored record of its topic and provider.
type kind int

const (
	// kindRenewal repeats the content of the stored record, with any ticket.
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
	case r.HasSameContent(stored.Record):
		return kindRenewal, r.IssuedAt() >= getRenewalThreshold(stored)
	}
	return kindChange, r.Supersedes(stored.Record) && r.IssuedAt() >= getChangeThreshold(r, stored)
}

// getChangeThreshold returns the earliest issue time at which change is due. A provider that does not know
// stored cannot renew it, so with a short stored lease the second record that it signs is due, if its units allow.
func getChangeThreshold(change record.Record, stored *snapshot.Entry) int64 {
	lease := stored.Record.Lease()
	unitCount := max(epoch.CountRecordUnits(change), epoch.CountRecordUnits(stored.Record))
	minAge := fullChangeInterval * int64(epoch.CountUnits(change.CountedLength(), 0)) / int64(unitCount)
	minAge = max(minAge, Schedule{Lease: change.Lease()}.GetSigningInterval())
	return stored.Record.IssuedAt() + min(max(lease-ChangeDueLead, minAge), changeDueAge, lease)
}

// getRenewalThreshold returns the earliest issue time of a due renewal of stored.
func getRenewalThreshold(stored *snapshot.Entry) int64 {
	return stored.Record.IssuedAt() + Schedule{Lease: stored.Record.Lease()}.GetDueAge()
}

// getIssueTime returns 0 if stored is nil.
func getIssueTime(stored *snapshot.Entry) int64 {
	if stored == nil {
		return 0
	}
	return stored.Record.IssuedAt()
}

func isCovered(r record.Record, stored *snapshot.Entry) bool {
	return stored != nil && !r.Supersedes(stored.Record)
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

	// heldAt is the earliest start of the timers that saving the write ends. It is 0 unless the write is held.
	heldAt int64
	// offerCount includes the offers of replaced entries, so replacing a write gains no turn.
	offerCount int
}

func (w *write) isHeld() bool { return w.heldAt != 0 }

func (w *write) getLength() int { return len(w.Record.Bytes()) + len(w.Ticket) }

// mergeWrite gives w the later of both entries, which ends the timers of both.
func (w *write) mergeWrite(other *write) {
	if other.Record.Supersedes(w.Record) {
		if other.isDue && !w.isDue {
			w.queuedAt = other.queuedAt
		}
		w.Entry = other.Entry
		w.isDue = other.isDue
		w.receivedAt = other.receivedAt
	}
	if !w.isHeld() || other.isHeld() && other.heldAt < w.heldAt {
		w.heldAt = other.heldAt
	}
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
	// changedAt is the result of getChangeTime when the content of stored last changed, or 0.
	changedAt int64
	writes    [kindCount]*write
	// pending lists the entries that a coordinator does not request because of writes.
	pending []pendingEntry
	// log is nil unless the provider has escalated. It outlasts the writes.
	log *timerLog
	// indexed lists the registration's elements of the heldIndex.
	indexed []*heldWrite
}

// isChangedBy reports whether next replaces r.stored with other content.
func (r *registration) isChangedBy(next *snapshot.Entry) bool {
	return r.stored == nil || next.Record.Supersedes(r.stored.Record) && !next.Record.HasSameContent(r.stored.Record)
}

// getAnyRecord returns a record with the topic and the provider of r, which must have a log or a write.
func (r *registration) getAnyRecord() record.Record {
	if w := cmp.Or(r.writes[:]...); w != nil {
		return w.Record
	}
	return r.log.latest
}

func (r *registration) putWrite(w *write) {
	if r.log != nil && w.kind != kindWithdrawal && w.Record.Supersedes(r.log.latest) {
		r.log.latest = w.Record
		r.log.endedAt = never
	}
	if existing := r.writes[w.kind]; existing != nil {
		existing.mergeWrite(w)
	} else {
		r.writes[w.kind] = w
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
