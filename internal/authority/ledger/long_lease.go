package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// slotUnits is the unit count of a slot, with halfUnitsFlag if no valid ticket of the slot admits a lease below
// epoch.LongLease. Such records are renewed half as often, so their units count half against cohort_capacity.
// No record needs 128 units, and the flag leaves the encoding of a slot as it is in protocol version 3.
type slotUnits uint8

const halfUnitsFlag slotUnits = 1 << 7

func (u slotUnits) getCount() int { return int(u &^ halfUnitsFlag) }

func (u slotUnits) countsHalf() bool { return u&halfUnitsFlag != 0 }

// countHalves returns the halves of a unit that u takes of a cohort's capacity.
func (u slotUnits) countHalves() int {
	if u.countsHalf() {
		return u.getCount()
	}
	return 2 * u.getCount()
}

// shortTickets holds the slots whose latest ticket has a MinLease while an earlier one without it is valid, and the expiry of that.
type shortTickets map[slotKey]int64

// maxShortTicketCount keeps a snapshot decodable. Further slots gain their MinLease at a later renewal.
const maxShortTicketCount = codec.MaxArrayLength

// slotKey is a provider's position in a topic.
type slotKey [32]byte

func newSlotKey(key record.PublicKey, topic record.TopicID) slotKey {
	return slotKey(epoch.ComputePosition(topic, key))
}

// asksForLongLease reports whether claim can have a ticket with a MinLease, which only cohorts of version 4 accept.
func (l *Ledger) asksForLongLease(claim *Claim) bool {
	return claim.HasLongLease && l.Policy().HasVersion4() &&
		!slices.ContainsFunc(l.listUpcomingHeaders(), func(header *epoch.Header) bool { return !header.HasVersion4() })
}

// hasLongLease reports whether the latest ticket of key's slot has a MinLease.
func (l *Ledger) hasLongLease(key record.PublicKey, slot topicSlot) bool {
	return slot.Units.countsHalf() || len(l.state.ShortTickets) > 0 && !slot.isVacant() && l.state.ShortTickets[newSlotKey(key, slot.Topic)] != 0
}

// countAddedLoad returns the units that granting claim adds to the cohort of slot, rounded up.
func (l *Ledger) countAddedLoad(slot topicSlot, claim *Claim) int {
	units := slotUnits(max(l.getRequestedUnitCount(claim), slot.Units.getCount()))
	if l.asksForLongLease(claim) && (slot.isVacant() || slot.Units.countsHalf()) {
		units |= halfUnitsFlag
	}
	return (units.countHalves() - slot.Units.countHalves() + 1) / 2
}

// grantLease returns the halfUnitsFlag that slot has after claim. It must precede every other change of slot.
// A ticket gains a MinLease only when it is extended, so a key cannot alternate between two tickets.
func (l *Ledger) grantLease(slot topicSlot, claim *Claim) slotUnits {
	s, id := &l.state, newSlotKey(claim.Key, *claim.Topic)
	switch {
	case !l.asksForLongLease(claim):
		delete(s.ShortTickets, id)
		return 0
	case slot.isVacant() || slot.Units.countsHalf():
		return halfUnitsFlag
	case s.Time >= slot.RenewsAt && s.ShortTickets[id] == 0 && len(s.ShortTickets) < maxShortTicketCount:
		if s.ShortTickets == nil {
			s.ShortTickets = make(shortTickets)
		}
		s.ShortTickets[id] = slot.ExpiresAt
	}
	return 0
}

// updateLeases halves the units of key's slots whose short tickets have expired.
func (l *Ledger) updateLeases(key record.PublicKey, m *member) {
	for index, slot := range m.Slots {
		if !slot.Units.countsHalf() && l.hasLongLease(key, slot) && l.state.ShortTickets[newSlotKey(key, slot.Topic)] <= l.state.Time {
			delete(l.state.ShortTickets, newSlotKey(key, slot.Topic))
			slot.Units |= halfUnitsFlag
			l.setSlot(key, m, index, slot)
		}
	}
}
