package manifest

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/testing/fixture"
)

// In every slot, the first rank shows its certificate only to the coordinators, and the next three ranks forward nothing.
func TestMembersGetACertificateThatFourCoordinatorsWithhold(t *testing.T) {
	const rootSize, withholdingRank, slotCount = epoch.CoordinatorCount + 1, 3, 4
	peers := fixture.NewPeers(rootSize + 1)
	n := newTestNetwork(t, peers)
	n.addGeneration(startsAt, listSplits(1), peers[:rootSize], peers[rootSize:])
	coordinator, decidedAt := n.certifiers[0][n.cohorts[0].id].coordinator, int64(0)
	n.IsBlocked = func(sender, recipient int, request *message.HostRequest) bool {
		m := request.Manifest
		switch {
		case m == nil || m.Decision == nil || recipient < epoch.CoordinatorCount:
			return false
		case m.Proposer == nil:
			decidedAt = n.Now
		case n.Now > decidedAt+2*n.Delay:
			t.Errorf("seat=%d forwarded a certificate %d ms after its decision", sender, n.Now-decidedAt)
		}
		return coordinator.computeRank(sender, m.Timestamp) <= withholdingRank
	}
	if age := n.measureMaxAge(slotCount, rootSize-1); age > 2*slotInterval {
		t.Errorf("maxAge=%d ms", age)
	}
}
