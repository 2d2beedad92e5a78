package mempool

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
)

func TestLaterCopyOfASavedRecordIsBatchedOnlyIfItArrivesAgain(t *testing.T) {
	const now = startTime + slotDuration
	p, state, later := newPool(newConfig(0), newState()), newState(newEntry(1, startTime-12_000, 300_000, 0)), newEntry(1, startTime, 300_000, 0)
	addEntry(t, p, startTime, later, Submitted)
	p.ObserveCheckpoint(now, state, now)
	if missing := p.SelectMissing([]message.Fingerprint{message.ComputeFingerprint(later)}); p.Len() != 0 || len(missing) != 1 {
		t.Errorf("pooledCount=%d, missingCount=%d, expected 0 and 1", p.Len(), len(missing))
	}
	addEntry(t, p, now, later, Forwarded)
	p.ObserveCheckpoint(now+slotDuration, state, now+slotDuration)
	if batch := p.SelectBatch(state, now+slotDuration, 10_000); len(batch.Entries) != 1 {
		t.Errorf("batch has %d entries, expected the forwarded copy", len(batch.Entries))
	}
}
