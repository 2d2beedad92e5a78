package mempool

import "testing"

func TestOldRenewalKeepsItsPriorityUntilTheBackoffEnds(t *testing.T) {
	const lease, storedAt = 300_000, startTime - 150_000
	state := newState(newEntry(0, storedAt, lease, 0), newEntry(1, storedAt+30_000, lease, 0))
	endsAt := storedAt + Schedule{Lease: lease, SlotDuration: slotDuration}.GetBackoffAge()
	for now, expectsOldFirst := range map[int64]bool{endsAt: true, endsAt + 1: false} {
		p, old := newPool(newConfig(0), state), newEntry(0, startTime, lease, 0)
		addEntry(t, p, startTime, old, Submitted)
		addEntry(t, p, now, newEntry(1, now, lease, 0), Submitted)
		if entries := p.SelectBatch(state, now, 1_000).Entries; len(entries) != 2 || entries[0].Equals(old) != expectsOldFirst {
			t.Errorf("now=%d: entryCount=%d, expected 2 with isOldFirst=%t", now, len(entries), expectsOldFirst)
		}
	}
}
