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

// removeEntry lets the coordinator request entry again from a member that holds it.
func (s *receivedSet) removeEntry(entry snapshot.Entry) {
	fingerprint := message.ComputeFingerprint(entry)
	delete(s.current, fingerprint)
	delete(s.previous, fingerprint)
}

// MarkReceived keeps a coordinator from requesting entry again. Add calls it for each entry that it accepts.
func (p *Pool) MarkReceived(now int64, entry snapshot.Entry) {
	if p.isCoordinator() {
		p.received.rotateGenerations(now)
		p.received.current[message.ComputeFingerprint(entry)] = true
	}
}

// SelectMissing returns the elements of offered that the coordinator should request.
func (p *Pool) SelectMissing(offered []message.Fingerprint) []message.Fingerprint {
	return slices.DeleteFunc(slices.Clone(offered), func(f message.Fingerprint) bool { return p.received.current[f] || p.received.previous[f] })
}
