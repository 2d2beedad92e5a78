package mempool

import "testing"

// A provider stops renewing its old content once that has expired, and then sends only its change.
func TestFlagOutlastsTheLeaseOfAWithheldRenewal(t *testing.T) {
	const lease, renewedAt, changedAt = 30_000, startTime + 10_000, startTime + 30_000
	state := newState(newEntry(1, startTime, lease, 0))
	p := newMemberPool(state)
	for now := int64(startTime); now < changedAt+lease; now += 500 {
		switch now {
		case renewedAt:
			addEntry(t, p, now, newEntry(1, now, lease, 0), Escalated)
		case changedAt:
			addEntry(t, p, now, newEntry(1, now, lease, 1), Escalated)
		}
		if now >= changedAt && !p.IsIncomplete(state, now) {
			t.Fatalf("offset=%d ms: the state is complete without the provider", now-startTime)
		}
		p.ObserveCheckpoint(now, state, now)
	}
}
