package cohort

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/snapshot"
)

// renewalsPerFirstRecord divides a proposal during a backlog. A flood that kept renewals out would
// let honest leases lapse, and so raise its own share of every sample. See journal/resource-exhaustion.md.
const renewalsPerFirstRecord = 3

// entryClass relates a pending entry to the record that the seat holds at its position.
type entryClass int

const (
	// classFirst replaces no record.
	classFirst entryClass = iota
	// classRenewal is a first withdrawal, or replaces a record older than a third of the shortest lease.
	classRenewal
	// classEarly is any other replacement.
	classEarly
	classCount
)

// classifyEntry also returns the age of the held record, or 0.
func (s *Seat) classifyEntry(entry snapshot.Entry) (_ entryClass, heldAge int64) {
	held, isHeld := s.durable.Records.Find(s.layout(), entry)
	if !isHeld {
		return classFirst, 0
	}
	heldAge = s.now - held.Record.IssuedAt()
	if heldAge >= s.config.Parameters.MinLease/3 || entry.Record.IsWithdrawal() && !held.Record.IsWithdrawal() {
		return classRenewal, heldAge
	}
	return classEarly, heldAge
}

// computeIdleTime returns the priority of a replacement: the time since its provider's last write,
// shared among the provider's pending entries. More topics therefore give a key no more writes.
func (s *Seat) computeIdleTime(entry snapshot.Entry, heldAge int64) int64 {
	provider := entry.Record.Provider()
	return min(heldAge, s.now-s.pending.signedAt[provider]) / int64(s.pending.countByProvider[provider])
}

type rankedEntry struct {
	pendingEntry
	idleTime int64
}

// selectMostUrgent returns up to maxProposedCount of queue, by idle time and then by arrival.
func selectMostUrgent(queue []rankedEntry) []snapshot.Entry {
	slices.SortFunc(queue, func(a, b rankedEntry) int {
		return cmp.Or(cmp.Compare(b.idleTime, a.idleTime), cmp.Compare(a.receivedAt, b.receivedAt), a.position.Compare(b.position))
	})
	entries := make([]snapshot.Entry, min(len(queue), maxProposedCount))
	for i := range entries {
		entries[i] = queue[i].Entry
	}
	return entries
}

// listPending returns the most urgent pending entries that arrived by receivedBy and that a
// checkpoint with timestamp can hold. Early replacements are listed apart.
func (s *Seat) listPending(receivedBy, timestamp int64) (regular, early []snapshot.Entry) {
	s.prunePending()
	var queues [classCount][]rankedEntry
	for _, queued := range s.pending.entries {
		if queued.receivedAt <= receivedBy && queued.GetRetention(s.config.Parameters).Contains(timestamp) {
			class, heldAge := s.classifyEntry(queued.Entry)
			queues[class] = append(queues[class], rankedEntry{queued, s.computeIdleTime(queued.Entry, heldAge)})
		}
	}
	regular = selectMostUrgent(queues[classRenewal])
	for i, first := range selectMostUrgent(queues[classFirst]) {
		regular = slices.Insert(regular, min(i*(renewalsPerFirstRecord+1), len(regular)), first)
	}
	return regular[:min(len(regular), maxProposedCount)], selectMostUrgent(queues[classEarly])
}
