package mempool

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
	"example.com/cohortnet/internal/testing/fixture/unsigned"
)

const (
	slotDuration = 1_500
	// These have the values of package overdue.
	deliveryAllowance, discoveryPeriod = 2_750, 6_000
	// startTime begins a slot, long after the activation of the test cohorts.
	startTime = 1_000 * slotDuration
)

var newEntry, newState = unsigned.NewEntry, unsigned.NewState

func newConfig(seatIndex int) Config {
	parameters := epoch.DefaultParameters()
	return Config{Config: overdue.Config{Parameters: &parameters, ProtocolVersion: epoch.Version3}, SeatIndex: seatIndex, CoordinatorCount: epoch.CoordinatorCount, Seed: 1}
}

// newPool returns a pool that has observed a checkpoint in every slot up to startTime.
func newPool(config Config, state State) *Pool {
	p := New(config)
	for now := config.ActivatesAt; now < startTime; now += slotDuration {
		p.ObserveCheckpoint(now, state, now)
	}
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
