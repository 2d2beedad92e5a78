package manifest

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/fixture"
)

// Seat 0 has the first rank in every fourth slot, and proposes, but never gets its certificate to the others.
func TestBackupWaitsOnlyOnceForASlowCoordinator(t *testing.T) {
	peers := fixture.NewPeers(4)
	n := newTestNetwork(t, peers)
	n.addGeneration(startsAt, listSplits(1), peers)
	backupDelays := map[int64]int64{}
	n.IsBlocked = func(sender, _ int, request *message.HostRequest) bool {
		m := request.Manifest
		if m != nil && m.Proposal != nil && sender != 0 && n.proposals[ballotKey{0, m.Timestamp}] && backupDelays[m.Timestamp] == 0 {
			backupDelays[m.Timestamp] = n.Now - m.Timestamp
		}
		return sender == 0 && m != nil && m.Decision != nil
	}
	n.RunUntil(startsAt + 8*slotInterval)
	first, second := backupDelays[startsAt+2*slotInterval], backupDelays[startsAt+6*slotInterval]
	if timeout := int64(slotInterval * proposalWaitPercent / 100); first < certificateDelay+timeout || second == 0 || second >= certificateDelay+timeout {
		t.Errorf("backupDelays=%v ms, expected only the first to include timeout=%d ms", backupDelays, timeout)
	}
}
