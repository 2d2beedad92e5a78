package cohort

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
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

// recordWrites notes the providers whose records are new in a state that the seat is about to sign.
func (s *Seat) recordWrites(records snapshot.State, timestamp int64) {
	if !s.isProposer(s.config.SeatIndex) {
		return
	}
	for _, entry := range records.ListUncovered(s.config.Parameters, s.durable.Records, timestamp) {
		s.pending.signedAt[entry.Record.Provider()] = s.now
	}
}

type rankedEntry struct {
	pendingEntry
	// idleTime is the time since the provider's last write to any topic. It is 0 for a first record.
	idleTime int64
	// providerRank is the number of more urgent entries of the same provider.
	providerRank int
}

// selectMostUrgent returns up to maxProposedCount of queue, in round-robin order among the
// providers. They are ordered by idle time, and then by arrival.
func selectMostUrgent(queue []rankedEntry) []snapshot.Entry {
	slices.SortFunc(queue, func(a, b rankedEntry) int {
		return cmp.Or(cmp.Compare(b.idleTime, a.idleTime), cmp.Compare(a.queuedAt, b.queuedAt), a.position.Compare(b.position))
	})
	countByProvider := map[record.PublicKey]int{}
	for i := range queue {
		queue[i].providerRank = countByProvider[queue[i].Record.Provider()]
		countByProvider[queue[i].Record.Provider()]++
	}
	slices.SortStableFunc(queue, func(a, b rankedEntry) int { return cmp.Compare(a.providerRank, b.providerRank) })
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
			signedAt := s.pending.signedAt[queued.Record.Provider()]
			queued.queuedAt = max(queued.queuedAt, signedAt) // a key that has had its turn queues again
			queues[class] = append(queues[class], rankedEntry{pendingEntry: queued, idleTime: min(heldAge, s.now-signedAt)})
		}
	}
	regular = selectMostUrgent(queues[classRenewal])
	for i, first := range selectMostUrgent(queues[classFirst]) {
		regular = slices.Insert(regular, min(i*(renewalsPerFirstRecord+1), len(regular)), first)
	}
	return regular[:min(len(regular), maxProposedCount)], selectMostUrgent(queues[classEarly])
}

// selectPending returns up to quota pending entries for a proposal. A reduced quota shrinks the
// guaranteed share of early replacements in proportion.
func (s *Seat) selectPending(timestamp int64, quota int) []snapshot.Entry {
	regular, early := s.listPending(s.now, timestamp)
	guaranteedCount := min(len(early), quota*maxEarlyCount/maxProposedCount)
	selected := slices.Concat(early[:guaranteedCount], regular, early[guaranteedCount:min(len(early), maxEarlyCount)])
	return selected[:min(len(selected), quota)]
}
