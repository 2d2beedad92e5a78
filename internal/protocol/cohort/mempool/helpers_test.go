package mempool

import (
	"crypto/ed25519"
	"encoding/binary"
	"iter"
	"maps"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture/unsigned"
)

const (
	slotDuration = 1_500
	// startTime begins a slot, long after the activation of the test cohorts.
	startTime = 1_000 * slotDuration
)

// newEntry returns a record of 400 bytes, the most that one ticket unit allows. It has no valid
// signature, which the pool does not check. A lease of 0 makes it a withdrawal.
func newEntry(providerIndex int, issuedAt, lease int64, capacity uint64) snapshot.Entry {
	data := append([]byte("cohortnet/r1"), make([]byte, 88)...)
	for _, field := range []uint64{uint64(providerIndex), uint64(issuedAt), uint64(issuedAt + lease), capacity} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	const payloadLength, ticketLength = 198, 156
	data = append(data, 0, 0, 0, 0, 0, payloadLength)
	parsed, err := record.Parse(append(data, make([]byte, payloadLength+ed25519.SignatureSize)...))
	if err != nil {
		panic(err)
	}
	return snapshot.Entry{Record: parsed, Ticket: make([]byte, ticketLength)}
}

type mapState map[registrationKey]snapshot.Entry

func newState(entries ...snapshot.Entry) mapState { return mapState{}.mergeEntries(entries) }

func (s mapState) mergeEntries(entries []snapshot.Entry) mapState {
	merged := maps.Clone(s)
	for _, entry := range entries {
		if !isCovered(entry.Record, findEntry(merged, entry.Record)) {
			merged[getRegistrationKey(entry.Record)] = entry
		}
	}
	return merged
}

func (s mapState) Find(r record.Record) (snapshot.Entry, bool) {
	entry, found := s[getRegistrationKey(r)]
	return entry, found
}

func (s mapState) Entries() iter.Seq[snapshot.Entry] { return maps.Values(s) }

func (s mapState) FindExpiring(since, until int64) iter.Seq[snapshot.Entry] {
	return unsigned.SelectExpiring(s.Entries(), since, until)
}

func (s mapState) MeasureEntry(entry snapshot.Entry) int {
	const compressedLength = 81
	stored, found := s.Find(entry.Record)
	if found && stored.Grant == entry.Grant && (entry.Record.IsWithdrawal() || entry.Record.HasSameContent(stored.Record)) {
		return compressedLength
	}
	if found && entry.Record.HasSameContent(stored.Record) {
		return compressedLength + entry.GetFullLength() - len(entry.Record.Bytes()) // as in snapshot.State.MeasureEntry
	}
	return entry.GetFullLength()
}

func newConfig(seatIndex int) Config {
	parameters := epoch.DefaultParameters()
	return Config{Parameters: &parameters, SeatIndex: seatIndex, CoordinatorCount: epoch.CoordinatorCount, Seed: 1}
}

// newPool returns a pool that has observed a checkpoint in every slot up to startTime.
func newPool(config Config, state State) *Pool {
	p := New(config)
	p.certifiedAt = startTime
	p.ObserveCheckpoint(startTime, state, startTime)
	return p
}

func newMemberPool(state State) *Pool { return newPool(newConfig(epoch.CoordinatorCount), state) }

func addEntry(t testing.TB, p *Pool, now int64, entry snapshot.Entry, source Source) {
	t.Helper()
	if err := p.Add(now, entry, source); err != nil {
		t.Fatal(err)
	}
}

// findFirstIncomplete certifies state every 250 ms in [from, until], after calling beforeCheckpoint if
// it is not nil. It returns the first timestamp that p flags, or 0.
func findFirstIncomplete(p *Pool, state State, from, until int64, beforeCheckpoint func(now int64)) int64 {
	for now := from; now <= until; now += 250 {
		if beforeCheckpoint != nil {
			beforeCheckpoint(now)
		}
		if p.IsIncomplete(state, now) {
			return now
		}
		p.ObserveCheckpoint(now, state, now)
	}
	return 0
}
