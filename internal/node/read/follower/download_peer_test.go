package follower

import (
	"net/netip"
	"testing"
)

// A stripe can split while a replica downloads a shard of the other half.
func TestShardOutsideTheStripeIsDownloadedFromMembers(t *testing.T) {
	const replicaCount, shardCount = 200, 4
	placement := &Placement{Index: replicaCount - 1, CohortSize: 7}
	for index := range replicaCount {
		placement.Replicas = append(placement.Replicas, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+index)))
	}
	if peer := placement.selectDownloadPeer(0, shardCount, 0, 0); !peer.IsValid() {
		t.Fatal("shard=0: got a member, expected a replica")
	}
	for _, shard := range []int{-replicaCount, -1, shardCount} {
		for attempt := range 4 {
			if peer := placement.selectDownloadPeer(shard, shardCount, attempt, 0); peer.IsValid() {
				t.Errorf("shard=%d, attempt=%d: peer=%s, expected a member", shard, attempt, peer)
			}
		}
	}
}
