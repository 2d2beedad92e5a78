package overdue

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/testing/fixture/unsigned"
)

const (
	slotDuration = 1_500
	// startTime begins a slot, long after the activation of the test cohorts.
	startTime = 1_000 * slotDuration
)

var newEntry, newState = unsigned.NewEntry, unsigned.NewState

// member passes a Tracker its inputs as mempool.Pool does.
type member struct {
	*Tracker
	state State
}

func newConfig() Config {
	return Config{Parameters: new(epoch.DefaultParameters()), ProtocolVersion: epoch.Version3}
}

func startMember(config Config) *member { return &member{New(config), newState()} }

// newRunningMember returns a member that has observed a checkpoint in every slot up to startTime.
func newRunningMember(config Config, state State) *member {
	m := startMember(config)
	m.certifiedAt = startTime
	m.certifyState(state, startTime)
	return m
}

func newMember(state State) *member { return newRunningMember(newConfig(), state) }

func (m *member) certifyState(state State, now int64) {
	m.state = state
	m.ObserveCheckpoint(now, state, now)
}

func (m *member) escalateEntry(now int64, entry snapshot.Entry) {
	if stored := m.state.Find(entry.Record); !IsCovered(entry.Record, stored) && m.NeedsTimer(now, entry.Record) {
		m.StartTimer(now, entry, stored)
	}
}

// findFirstIncomplete certifies state every 250 ms in [from, until], after calling beforeCheckpoint if
// it is not nil. It returns the first timestamp that m flags, or 0.
func findFirstIncomplete(m *member, state State, from, until int64, beforeCheckpoint func(now int64)) int64 {
	for now := from; now <= until; now += 250 {
		if beforeCheckpoint != nil {
			beforeCheckpoint(now)
		}
		if m.IsIncomplete(state, now) {
			return now
		}
		m.certifyState(state, now)
	}
	return 0
}
