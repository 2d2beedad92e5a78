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
