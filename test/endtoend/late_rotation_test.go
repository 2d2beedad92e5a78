package endtoend

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/testing/long"
)

// A request to a server of another cohort costs a retry token, of which a failing client gets one per second.
func TestLookupsAskTheMembersFirstWhileARotationIsLate(t *testing.T) {
	long.Require(t)
	runVirtualTest(t, newOutageParameters(), diskCohortSize, func(t *testing.T, n *virtualNetwork) {
		header := n.StartEpoch(headerLead, nil, listIndexes(0, diskCohortSize), listIndexes(diskCohortSize, 2*diskCohortSize))
		time.Sleep(2 * visibilityBound)
		client := n.AddPeer(node.ModeSeek)
		countRequests := func() uint64 {
			before := client.Client().Engine().Stats().Requests
			for index := range byte(40) {
				_, err := client.Seeker().DescribeTopic(t.Context(), record.TopicID{128 * index, index})
				requireNoError(t, err)
				time.Sleep(time.Second)
			}
			return client.Client().Engine().Stats().Requests - before
		}
		expectedCount := countRequests()
		n.SetAuthoritiesDown(true)
		time.Sleep(time.Until(time.UnixMilli(resolver.GetRotationTime(header.Cohorts[0].Term))) + visibilityBound)
		if requestCount := countRequests(); 4*requestCount > 5*expectedCount {
			t.Errorf("requestCount=%d, expected about %d as before the rotation was due", requestCount, expectedCount)
		}
	})
}

// A peer finds its replica slots by its address, which otherwise only the authorities report.
func TestServingPeerLearnsItsAddressAfterARestartWithoutAuthorities(t *testing.T) {
	runVirtualTest(t, newOutageParameters(), outageCohortSize, func(t *testing.T, n *virtualNetwork) {
		n.SetAuthoritiesDown(true)
		n.RestartPeer(0)
		time.Sleep(2 * visibilityBound)
		if address := n.Peers[0].Status().PublicAddress; address != n.Peers[0].Address() {
			t.Errorf("publicAddress=%s, expected %s", address, n.Peers[0].Address())
		}
	})
}
