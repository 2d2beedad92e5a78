package ledger

import (
	"iter"

	"example.com/cohortnet/internal/format/record"
)

// ActivityVote states whether a key with tickets has stopped checking in with the sender.
type ActivityVote struct {
	_          struct{} `cbor:",toarray"`
	Key        record.PublicKey
	IsInactive bool
}

// HasInactivityVote reports whether the authority at index holds key to be inactive.
func (l *Ledger) HasInactivityVote(index int, key record.PublicKey) bool {
	m := l.state.Members[key]
	return m != nil && m.InactivityVotes[index]
}

// IterateActiveProviders yields, in no particular order, the keys with tickets that the authority at
// index does not hold to be inactive.
func (l *Ledger) IterateActiveProviders(index int) iter.Seq[record.PublicKey] {
	return func(yield func(record.PublicKey) bool) {
		for key, m := range l.state.Members {
			if m.countUnits() > 0 && !m.InactivityVotes[index] && !yield(key) {
				return
			}
		}
	}
}

func (l *Ledger) applyActivityVote(sender int, vote ActivityVote) {
	if m := l.state.Members[vote.Key]; m != nil {
		l.updateActivity(vote.Key, m, func() { m.InactivityVotes[sender] = vote.IsInactive })
	}
}

// updateActivity calls changeVotes, and recounts the tickets of key's member m if that changes its activity.
func (l *Ledger) updateActivity(key record.PublicKey, m *member, changeVotes func()) {
	wasActive := l.isActive(m)
	changeVotes()
	if l.isActive(m) == wasActive {
		return
	}
	for _, slot := range m.Slots {
		l.demand.countSlot(key, slot, wasActive, -1)
		l.demand.countSlot(key, slot, !wasActive, 1)
	}
}

// isActive is false once a quorum of authorities holds m to be inactive. With that threshold f liars
// can neither hide a provider nor retain one that has left.
func (l *Ledger) isActive(m *member) bool {
	voteCount := 0
	for _, isInactive := range m.InactivityVotes {
		if isInactive {
			voteCount++
		}
	}
	return voteCount < l.state.Authorities.QuorumSize()
}
