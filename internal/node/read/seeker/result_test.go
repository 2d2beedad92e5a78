package seeker

import (
	"testing"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

// Members flag an unsaved renewal only in the last 10 s of its lease, so a complete snapshot can hold
// a running provider whose lease ends just after that.
func TestLapseOfALeaseThatMembersHadNotFlaggedIsAFault(t *testing.T) {
	const issuedAt, lease, flaggedDuration = 1_000_000, 30_000, 10_000
	lapsed := fixture.NewDirectory().NewEntry(0, record.TopicID{}, issuedAt, lease).Record
	for remaining, expectedFaultCount := range map[int64]int{flaggedDuration: 0, flaggedDuration + 1: 1} {
		result := Result{Pin: &Pin{Shards: []snapshot.ManifestEntry{{Timestamp: lapsed.ExpiresAt() - remaining}}}, CheckedAt: lapsed.ExpiresAt()}
		result.addLapse(0, lapsed, &sampling.Filter{})
		if len(result.Faults) != expectedFaultCount {
			t.Errorf("remaining=%d ms: faults=%v, expected count=%d", remaining, result.Faults, expectedFaultCount)
		}
	}
}
