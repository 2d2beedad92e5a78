package mempool

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// A generation of a receivedSet ends after generationDuration ms or maxGenerationSize entries.
const (
	generationDuration = 30_000
	maxGenerationSize  = 1 << 15
)

// maxPendingCount exceeds the number of records that an honest provider signs within two generations.
const maxPendingCount = 16

// pendingEntry is a received entry that the state does not cover.
type pendingEntry struct {
	fingerprint message.Fingerprint
	issuedAt    int64
}

// receivedSet holds the entries that a coordinator has recently pooled or found to need no saving.
// Forgetting one costs only a request.
type receivedSet struct {
	current, previous map[message.Fingerprint]bool
	rotatedAt         int64
}

func (s *receivedSet) rotateGenerations(now int64) {
	if s.current == nil || now >= s.rotatedAt+generationDuration || len(s.current) >= maxGenerationSize {
		*s = receivedSet{current: map[message.Fingerprint]bool{}, previous: s.current, rotatedAt: now}
	}
}

// removeEntries lets the coordinator request those of entries that are later than stored, which can be nil, again.
func (s *receivedSet) removeEntries(entries []pendingEntry, stored *snapshot.Entry) {
	for _, entry := range entries {
		if entry.issuedAt > getIssueTime(stored) {
			delete(s.current, entry.fingerprint)
			delete(s.previous, entry.fingerprint)
		}
	}
}

// MarkReceived keeps a coordinator from requesting entry again, until it drops a write of the same registration.
// Add calls it for each entry that it accepts.
func (p *Pool) MarkReceived(now int64, entry snapshot.Entry) {
	if !p.isCoordinator() {
		return
	}
	marked := pendingEntry{message.ComputeFingerprint(entry), entry.Record.IssuedAt()}
	p.received.rotateGenerations(now)
	p.received.current[marked.fingerprint] = true
	if r := p.registrations[getRegistrationKey(entry.Record)]; r != nil && !isCovered(entry.Record, r.stored) && !slices.Contains(r.pending, marked) {
		evictedCount := max(len(r.pending)+1-maxPendingCount, 0)
		p.received.removeEntries(r.pending[:evictedCount], r.stored)
		r.pending = append(r.pending[evictedCount:], marked)
	}
}

// SelectMissing returns the elements of offered that the coordinator should request.
func (p *Pool) SelectMissing(offered []message.Fingerprint) []message.Fingerprint {
	return slices.DeleteFunc(slices.Clone(offered), func(f message.Fingerprint) bool { return p.received.current[f] || p.received.previous[f] })
}
