package ledger

import (
	"fmt"
	"maps"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
)

// StateCopy is the state at one height. Later blocks do not change it.
//
// Nearly all of the time of Ledger.Encode goes into encoding and sorting the entries of the maps that grow with
// the peers. A StateCopy holds those entries in slices, and only the remainder encoded.
type StateCopy struct {
	remainder   []byte
	members     []keyedValue[member]
	roundTrips  []keyedValue[epoch.RoundTrips]
	withdrawals withdrawalSet
}

type keyedValue[Value any] struct {
	key   record.PublicKey
	value Value
}

// arena allocates many short slices together.
type arena[Element any] struct{ free []Element }

// cloneSlice is slices.Clone. The encoding distinguishes an empty slice from nil.
func (a *arena[Element]) cloneSlice(elements []Element) []Element {
	const chunkLength = 4096
	if elements == nil {
		return nil
	}
	if len(a.free) <= len(elements) {
		a.free = make([]Element, len(elements)+chunkLength)
	}
	cloned := a.free[:copy(a.free, elements)]
	a.free = a.free[len(elements):]
	return cloned
}

// CopyState returns a copy of the state, which another goroutine can encode while l executes further blocks.
func (l *Ledger) CopyState() *StateCopy {
	remainder := l.state
	remainder.Members, remainder.Withdrawals = nil, nil
	c := &StateCopy{members: make([]keyedValue[member], 0, len(l.state.Members)), withdrawals: maps.Clone(l.state.Withdrawals)}
	var slots arena[topicSlot]
	var ports arena[uint16]
	var votes arena[bool]
	for key, m := range l.state.Members {
		copied := *m // The values of SeatKey and Invitation are replaced, but never modified.
		copied.Slots, copied.Ports, copied.InactivityVotes = slots.cloneSlice(m.Slots), ports.cloneSlice(m.Ports), votes.cloneSlice(m.InactivityVotes)
		c.members = append(c.members, keyedValue[member]{key, copied})
	}
	if measured := l.state.Measurements; measured != nil {
		remainder.Measurements = &measurements{ChangeCounts: measured.ChangeCounts}
		c.roundTrips = make([]keyedValue[epoch.RoundTrips], 0, len(measured.ByKey))
		var units arena[uint8]
		for key, roundTrips := range measured.ByKey {
			c.roundTrips = append(c.roundTrips, keyedValue[epoch.RoundTrips]{key, units.cloneSlice(roundTrips)})
		}
	}
	c.remainder = codec.Encode(&remainder)
	return c
}

// Encode returns what Ledger.Encode returned at the time of the copy. It fails for a state that Decode would refuse too.
func (c *StateCopy) Encode() ([]byte, error) {
	var s state
	if err := codec.DecodeState(c.remainder, &s); err != nil {
		return nil, fmt.Errorf("decode the copied ledger state: %w", err)
	}
	s.Members, s.Withdrawals = make(map[record.PublicKey]*member, len(c.members)), c.withdrawals
	for i := range c.members {
		s.Members[c.members[i].key] = &c.members[i].value
	}
	if s.Measurements != nil {
		s.Measurements.ByKey = make(map[record.PublicKey]epoch.RoundTrips, len(c.roundTrips))
		for _, entry := range c.roundTrips {
			s.Measurements.ByKey[entry.key] = entry.value
		}
	}
	return s.encode(), nil
}
