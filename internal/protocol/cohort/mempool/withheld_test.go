package mempool

import (
	"encoding/binary"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// The provider withdrew and advertised again 70 s before the handover. The censor saved neither record, so the
// advertisement was not due and the seal is complete. It then saves the withdrawal in the successor.
func TestLateSaveOfWithdrawalAfterHandoverIsFlagged(t *testing.T) {
	listed, withdrawal := newEntry(1, startTime-73_000, 300_000, 0), newEntry(1, startTime-70_000, 0, 0)
	for _, saveDelay := range []int64{0, 3_000} {
		for _, isBatched := range []bool{true, false} {
			p := newSuccessorPool()
			p.config.IsBatched = func(r record.Record) bool { return isBatched && r.IsWithdrawal() }
			addEntry(t, p, startTime-12_000, newEntry(1, startTime-12_000, 300_000, 0), Escalated)
			if findFirstIncomplete(p, newState(listed), startTime, startTime+saveDelay-1, nil) != 0 {
				t.Errorf("saveDelay=%d: incomplete while the provider is listed", saveDelay)
			}
			for now := startTime + saveDelay; now < startTime+inheritedHoldTime; now += slotDuration {
				if actual := p.IsIncomplete(newState(withdrawal), now); actual != isBatched {
					t.Fatalf("saveDelay=%d, isBatched=%t: isIncomplete=%t at %d ms after the handover", saveDelay, isBatched, actual, now-startTime)
				}
				p.ObserveCheckpoint(now, newState(withdrawal), now)
			}
		}
	}
}

// The provider has been changing to a shorter lease for over 60 s, which is not due. The censor saves its first
// attempt in the successor, so the waiting write becomes the renewal of an expired record.
func TestLateSaveOfExpiredChangeAfterHandoverIsFlagged(t *testing.T) {
	listed := newEntry(1, startTime-95_000, 300_000, 0)
	for _, lease := range []int64{30_000, 60_000, 90_000} {
		for _, announcementLead := range []int64{discoveryPeriod, 15_000} {
			p := newSuccessorPool()
			p.config.StartedAt = startTime - announcementLead
			p.config.IsBatched = func(r record.Record) bool { return r.Lease() == lease }
			heldAt := p.config.StartedAt + discoveryPeriod
			addEntry(t, p, heldAt, newEntry(1, heldAt, lease, 1), Escalated)
			p.ObserveCheckpoint(startTime, newState(listed), startTime)
			state, completeCount := newState(newEntry(1, startTime-92_000, lease, 1)), 0
			for now := int64(startTime + slotDuration); now < startTime+20_000; now += slotDuration {
				if !p.IsIncomplete(state, now) {
					completeCount++
				}
				p.ObserveCheckpoint(now, state, now)
			}
			if completeCount > 0 {
				t.Errorf("lease=%d, announcementLead=%d: %d complete checkpoints lack the provider", lease, announcementLead, completeCount)
			}
		}
	}
}

// The successor is announced 3 s ahead, so the provider's waiting advertisement reaches it only after the activation.
func TestLateSaveBeforeProvidersFindSuccessorIsFlagged(t *testing.T) {
	for name, test := range map[string]struct {
		age, lease          int64
		isBatched, expected bool
	}{
		"withheld withdrawal":  {70_000, 0, true, true},
		"withheld short lease": {25_000, 30_000, true, true},
		"inherited withdrawal": {70_000, 0, false, false},
		"recent withdrawal":    {3_000, 0, true, false},
		"late renewal":         {70_000, 300_000, true, false},
	} {
		p := newSuccessorPool()
		p.config.StartedAt = startTime - 3_000
		p.config.IsBatched = func(record.Record) bool { return test.isBatched }
		state := newState(newEntry(1, startTime-test.age, test.lease, 0))
		if actual := p.IsIncomplete(state, startTime+slotDuration); actual != test.expected {
			t.Errorf("%s: isIncomplete=%t, expected %t", name, actual, test.expected)
		}
		if p.IsIncomplete(state, p.config.StartedAt+discoveryPeriod) {
			t.Errorf("%s: incomplete after discoveryPeriod, although no write is waiting", name)
		}
	}
}

// newLargeEntry returns a record whose length takes two ticket units.
func newLargeEntry(t *testing.T, issuedAt, lease int64, capacity uint64) snapshot.Entry {
	t.Helper()
	const payloadOffset, addedLength = 138, 58
	entry := newEntry(1, issuedAt, lease, capacity)
	data := slices.Insert(slices.Clone(entry.Record.Bytes()), payloadOffset, make([]byte, addedLength)...)
	binary.BigEndian.PutUint16(data[payloadOffset-2:], binary.BigEndian.Uint16(data[payloadOffset-2:])+addedLength)
	var err error
	if entry.Record, err = record.Parse(data); err != nil {
		t.Fatal(err)
	}
	return entry
}

func TestCensoredLargeChangeIsFlaggedByLapseOrRegistrationBound(t *testing.T) {
	for _, storedLease := range []int64{30_000, 60_000, 90_000, 120_000} {
		for _, attemptDelay := range []int64{250, 14_000, 29_000} {
			stored, startedAt := newLargeEntry(t, startTime, storedLease, 0), startTime+attemptDelay
			p := newMemberPool(newState(stored))
			escalateChange := func(now int64) {
				if elapsed := now - deliveryAllowance - startedAt; elapsed >= EscalationDelay {
					addEntry(t, p, now, newLargeEntry(t, startedAt+elapsed/maxSigningInterval*maxSigningInterval, 300_000, 1), Escalated)
				}
			}
			limit := max(startedAt+registrationBound, p.getLapseTime(&stored))
			if findFirstIncomplete(p, newState(stored), startTime, limit, escalateChange) == 0 {
				t.Errorf("storedLease=%d, attemptDelay=%d: still complete after %d ms", storedLease, attemptDelay, limit-startedAt)
			}
		}
	}
}

func TestLateSaveIsFlaggedWhileOverloadDelaysDiscovery(t *testing.T) {
	p := newSuccessorPool()
	p.config.IsBatched = func(record.Record) bool { return true }
	p.ObserveShedWrite(startTime - 1_000)
	if !p.IsIncomplete(newState(newEntry(1, startTime-70_000, 0, 0)), startTime+discoveryPeriod) {
		t.Error("complete although the lease that follows the withheld withdrawal can have been shed")
	}
}

// The renewal reached the predecessor just after its seal, and the successor was announced only then.
func TestLapseIsFlaggedWhileProvidersFindSuccessor(t *testing.T) {
	const lapsesAt = startTime + 3_500
	p, state := newSuccessorPool(), newState(newEntry(1, lapsesAt-20_000, 30_000, 0))
	p.config.StartedAt = startTime
	for now := int64(startTime); now < startTime+15_000; now += 500 {
		if now == startTime+discoveryPeriod {
			addEntry(t, p, now, newEntry(1, startTime, 30_000, 0), Escalated)
		}
		if actual := p.IsIncomplete(state, now); actual != (now >= lapsesAt) {
			t.Fatalf("isIncomplete=%t at %d ms after the handover", actual, now-startTime)
		}
		p.ObserveCheckpoint(now, state, now)
	}
}
