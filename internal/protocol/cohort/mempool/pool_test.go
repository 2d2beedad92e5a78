package mempool

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

func TestMemberHoldsOnlyRecentEscalatedLeases(t *testing.T) {
	const lease = 300_000
	p := newMemberPool(newState(newEntry(1, startTime-99_000, lease, 0)))
	addEntry(t, p, startTime, newEntry(1, startTime, 0, 0), Escalated)
	addEntry(t, p, startTime, newEntry(2, startTime-20_000, lease, 0), Escalated)
	addEntry(t, p, startTime, newEntry(3, startTime, lease, 0), Submitted)
	if err := p.Add(startTime, newEntry(4, startTime+epoch.MaxClockDifference+1, lease, 0), Escalated); !errors.Is(err, ErrPostdated) {
		t.Errorf("postdated record: err=%v, expected ErrPostdated", err)
	}
	if p.Len() != 0 {
		t.Errorf("pool holds %d registrations, expected 0", p.Len())
	}
}

func TestFullPoolRecordsLossAndAdmitsRenewals(t *testing.T) {
	state := newState(newEntry(0, startTime-10_000, 30_000, 0))
	p := newMemberPool(state)
	var err error
	for providerIndex := 1; err == nil; providerIndex++ {
		err = p.Add(startTime, newEntry(providerIndex, startTime, 300_000, 0), Escalated)
	}
	if !errors.Is(err, ErrFull) || !p.Flag.IsSealIncomplete(state, startTime) {
		t.Errorf("err=%v, expected ErrFull and a loss that flags a seal", err)
	}
	addEntry(t, p, startTime, newEntry(0, startTime, 30_000, 0), Escalated)
	p.ObserveCheckpoint(startTime+300_000, state, startTime+300_000)
	if p.Len() != 0 || p.length != 0 {
		t.Errorf("after all leases ended: count=%d, length=%d", p.Len(), p.length)
	}
}
