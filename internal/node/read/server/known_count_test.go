package server_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// newReserveOptions gives the topic 64 base replicas, a reserve of 80, and 160 candidates.
func newReserveOptions() readnet.Options {
	return readnet.Options{ProviderCount: 4, Depth: 2, PoolSize: 160}
}

func requireReplicaCount(t *testing.T, network *readnet.Network, replica netip.AddrPort, expected uint16) {
	t.Helper()
	status, err := rpc.DescribeReplica.Call(t.Context(), network.GetPeerClient(0), replica, &message.ServerProbe{Topic: network.Topic})
	if err != nil || status.ReplicaCount != expected {
		t.Errorf("replica=%s: status=%+v, err=%v, expected ReplicaCount=%d", replica, status, err, expected)
	}
}

func TestReplicasKnowTheirNumberDuringFirstLookups(t *testing.T) {
	runWithReplicas(t, newReserveOptions(), func(t *testing.T, network *readnet.Network) {
		const lateIndex, claimedCount = 75, 80
		time.Sleep(5 * time.Second)
		requireReplicaCount(t, network, linknet.GetAddress(readnet.MemberCount+lateIndex), lateIndex)

		first := linknet.GetAddress(readnet.MemberCount)
		for _, count := range []uint16{claimedCount, 0, 0, 0} {
			if _, err := rpc.ProbeServer.Call(t.Context(), network.GetPeerClient(0), first, &message.ServerProbe{Topic: network.Topic, ReplicaCount: count}); err != nil {
				t.Fatal(err)
			}
		}
		requireReplicaCount(t, network, first, claimedCount)
	})
}

// One survey covers 24 replicas, and the second starts after 3 s.
func TestCrowdIsIntroducedToMoreReplicasThanWereSurveyed(t *testing.T) {
	runWithReplicas(t, newReserveOptions(), func(t *testing.T, network *readnet.Network) {
		const surveyedCount = 24
		introduced := map[netip.AddrPort]bool{}
		for startedAt := time.Now(); time.Since(startedAt) < 2500*time.Millisecond; {
			recipients := make([]netip.AddrPort, 8)
			for index := range recipients {
				recipients[index] = network.Genesis.Authorities[0].Address
			}
			isSurveyed := time.Since(startedAt) > 1500*time.Millisecond
			rpc.Introduce.CallEach(t.Context(), network.GetPeerClient(0), recipients, &message.IntroductionRequest{Topic: network.Topic}, func(_ int, reply *message.Introduction, err error) {
				for index := 0; isSurveyed && err == nil && index < len(reply.Servers); index++ {
					introduced[reply.Servers[index]] = true
				}
			})
		}
		if t.Logf("introducedCount=%d", len(introduced)); len(introduced) <= surveyedCount {
			t.Errorf("expected more than %d", surveyedCount)
		}
	})
}
