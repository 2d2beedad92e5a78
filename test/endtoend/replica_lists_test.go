package endtoend

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/replicalist"
	"example.com/cohortnet/internal/testing/testnet/virtualnet"
)

// expectKnownSlots requires that the first hostCount peers of n are in the shared list, and that each knows its slot.
func expectKnownSlots(t *testing.T, phase string, n *virtualnet.Network, hostCount int) epoch.ListInfo {
	t.Helper()
	observer, id := n.Peers[0].Resolver(), epoch.ListID{Stripe: epoch.StripeID{IsShared: true}}
	header := observer.GetLatestHeader()
	info := header.GetListInfo(id)
	addresses, err := observer.Lists().FetchPrefix(t.Context(), id, info, epoch.MaxListLength)
	if err != nil || len(addresses) != hostCount || len(header.Regions) != 1 || header.Regions[0][0] != 1 {
		t.Fatalf("%s: addressCount=%d, expected %d; regions=%v; err=%v", phase, len(addresses), hostCount, header.Regions, err)
	}
	for index, address := range n.ListAddresses(listIndexes(0, hostCount)...) {
		cache, expected := n.Peers[index].Resolver(), []replicalist.Slot{{List: id, Index: slices.Index(addresses, address)}}
		if slots := cache.Lists().ListSlots(cache.GetLatestHeader(), address); !slices.Equal(slots, expected) {
			t.Errorf("%s: peer=%d knows slots=%v, expected %v", phase, index, slots, expected)
		}
	}
	return info
}

func TestHostsLearnTheirSlotsThroughGrowthRestartsAndDraws(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const firstCount, hostCount = 8, 40
		parameters := epoch.LocalParameters()
		parameters.CohortSize, parameters.CohortCount, parameters.MinRosterSize, parameters.ReplicaPoolSize = 4, 1, firstCount, 1
		parameters.EpochDuration, parameters.CheckInInterval = 100_000, 60_000
		n := virtualnet.NewWithLedger(t, parameters)
		for range firstCount {
			n.AddPeer(node.ModeServe)
		}
		time.Sleep(10 * time.Second)
		expectKnownSlots(t, "first header", n, firstCount)

		for range hostCount - firstCount {
			n.AddPeer(node.ModeServe)
		}
		time.Sleep(35 * time.Second)
		grown := expectKnownSlots(t, "growth", n, hostCount)

		for range 2 { // The first check-in after a draw brings the page in any case.
			n.RestartPeer(hostCount - 1)
			time.Sleep(5 * time.Second)
			expectKnownSlots(t, "restart", n, hostCount)
		}

		n.StopPeer(hostCount - 1)
		time.Sleep(170 * time.Second)
		if expectKnownSlots(t, "later epoch", n, hostCount-1) == grown {
			t.Error("the list was not drawn again")
		}
	})
}
