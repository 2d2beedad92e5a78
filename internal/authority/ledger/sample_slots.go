package ledger

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// slotIndex counts the members of a sampled roster by host slot. It is derived from the state, and zero without a sample.
type slotIndex struct {
	// offerCounts holds the numbers of members with a seat key, and offerCount their sum.
	offerCounts map[epoch.HostSlot]int
	offerCount  int
	// reachableCounts holds the numbers of reachable members.
	reachableCounts map[epoch.HostSlot]int
	// activeCount and nextCount are the numbers of slots in reachableCounts that each sample selects.
	activeCount, nextCount int
}

func (index *slotIndex) countSelected(sample *epoch.RosterSample) (slotCount int) {
	for slot := range index.reachableCounts {
		if sample.SelectsSlot(slot) {
			slotCount++
		}
	}
	return slotCount
}

// hasPartialSample reports whether only a part of the roster can be drawn.
func (l *Ledger) hasPartialSample() bool { return l.IsSampled() && !l.state.Sample.Active.IsFull() }

// countCandidates returns the number of hosts that can be drawn. Unlike RosterSize, it does not rise while the next sample joins.
func (l *Ledger) countCandidates() int {
	if l.hasPartialSample() {
		return l.slots.activeCount
	}
	return l.RosterSize()
}

func (l *Ledger) recountSlots() {
	l.slots = slotIndex{}
	if l.state.Sample == nil {
		return
	}
	l.slots = slotIndex{offerCounts: make(map[epoch.HostSlot]int), reachableCounts: make(map[epoch.HostSlot]int)}
	for key, m := range l.state.Members {
		if l.countSeatOffer(key, m, 1); l.findAgreedPort(m) != 0 {
			l.countReachableSlot(key, m, 1)
		}
	}
}

// countSeatOffer adds the seat key of key's member m to l.slots if delta is 1, and removes it if delta is -1.
func (l *Ledger) countSeatOffer(key record.PublicKey, m *member, delta int) {
	if index := &l.slots; index.offerCounts != nil && m.SeatKey != nil {
		slot := l.Parameters().ComputeHostSlot(key, m.Address)
		storeUnlessZero(index.offerCounts, slot, index.offerCounts[slot]+delta)
		index.offerCount += delta
	}
}

// countReachableSlot is countSeatOffer for the reachability of m, which must have an agreed port.
func (l *Ledger) countReachableSlot(key record.PublicKey, m *member, delta int) {
	index := &l.slots
	if index.reachableCounts == nil {
		return
	}
	slot := l.Parameters().ComputeHostSlot(key, m.Address)
	previousCount := index.reachableCounts[slot]
	if storeUnlessZero(index.reachableCounts, slot, previousCount+delta); previousCount != 0 && previousCount+delta != 0 {
		return
	}
	if l.state.Sample.Active.SelectsSlot(slot) {
		index.activeCount += delta
	}
	if l.state.Sample.Next.SelectsSlot(slot) {
		index.nextCount += delta
	}
}
