package mempool

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

const (
	// A change is due if it is issued changeDueAge after the stored record, or within changeDueLead of that
	// record's expiry. The lead lets its provider sign and escalate it, and its hold time pass. Both are in ms.
	changeDueAge  = 100_000
	changeDueLead = overdue.RegistrationBound + epoch.ReadHorizon
	// fullChangeInterval is the least time, in ms, between due changes whose length takes all their ticket's units.
	fullChangeInterval = 30_000
	// maxFingerprintCount bounds the fingerprints of one write. Forgetting one costs only a request.
	maxFingerprintCount = 4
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
		return kindRenewal, r.IssuedAt() >= overdue.GetRenewalThreshold(stored.Record)
	}
	return kindChange, r.Supersedes(stored.Record) && r.IssuedAt() >= getChangeThreshold(r, stored)
}

// getChangeThreshold returns the earliest issue time at which change is due. A provider that does not know
// stored cannot renew it, so with a short stored lease the second record that it signs is due, if its units allow.
func getChangeThreshold(change record.Record, stored *snapshot.Entry) int64 {
	lease := stored.Record.Lease()
	unitCount := max(epoch.CountRecordUnits(change), epoch.CountRecordUnits(stored.Record))
	minAge := fullChangeInterval * int64(epoch.CountUnits(len(change.Bytes()), 0)) / int64(unitCount)
	minAge = max(minAge, overdue.Schedule{Lease: change.Lease()}.GetSigningInterval())
	return stored.Record.IssuedAt() + min(max(lease-changeDueLead, minAge), changeDueAge, lease)
}

// write is the latest pooled entry of one topic, provider and kind.
type write struct {
	snapshot.Entry
	kind  kind
	isDue bool
	// receivedAt is when Entry arrived. queuedAt is when the first entry that it replaced did, unless
	// the provider was served since.
	receivedAt, queuedAt int64
	// earliestStart estimates when the provider began to wait, which can have been at another seat or cohort.
	// It waits for a record from receiptSince on, which is 0 if the write was only forwarded.
	earliestStart, receiptSince int64
	// obsoleteAt is the latest expiry of Entry and the entries that it replaced. Members can hold any of
	// those, and saving Entry ends their timers even if Entry has expired.
	obsoleteAt int64
	// fingerprints identifies the last of those entries to arrive. Only coordinators set it.
	fingerprints []message.Fingerprint
	// tiebreak is secret, so that coordinators fill their lanes with different writes.
	tiebreak uint64

	// heldAt is the earliest escalation of Entry or an entry that it replaced. It is 0 unless the write is held.
	heldAt int64
	// offerCount includes the offers of replaced entries, so replacing a write gains no turn.
	offerCount int
}

func (w *write) isHeld() bool { return w.heldAt != 0 }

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
	w.earliestStart = min(w.earliestStart, other.earliestStart)
	w.obsoleteAt = max(w.obsoleteAt, other.obsoleteAt)
	for _, fingerprint := range other.fingerprints {
		if !slices.Contains(w.fingerprints, fingerprint) {
			w.fingerprints = append(w.fingerprints[max(len(w.fingerprints)+1-maxFingerprintCount, 0):], fingerprint)
		}
	}
	if !w.isHeld() || other.isHeld() && other.heldAt < w.heldAt {
		w.heldAt = other.heldAt
	}
}

// registration holds one write of each kind. With a single one, a provider could replace its due
// write at the coordinators by one without priority, and leave the members' timers running.
type registration struct {
	// stored is the latest record seen in a certified checkpoint, or nil.
	stored *snapshot.Entry
	writes [kindCount]*write
}

// iterateWrites yields the writes of r, which can be nil.
func (r *registration) iterateWrites(yield func(*write) bool) {
	for index := 0; r != nil && index < len(r.writes); index++ {
		if w := r.writes[index]; w != nil && !yield(w) {
			return
		}
	}
}

func (r *registration) putWrite(w *write) {
	if existing := r.writes[w.kind]; existing != nil {
		existing.mergeWrite(w)
	} else {
		r.writes[w.kind] = w
	}
}
