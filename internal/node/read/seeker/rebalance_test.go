package seeker_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// stateReplicaCount makes every server state replicaCount, and refer to the last 32 of so many candidates.
// It counts the requests for records at the second half of candidates.
func stateReplicaCount(network *readnet.Network, candidates []netip.AddrPort, replicaCount int, laterCount *atomic.Int32) {
	network.Intercept(func(peerIndex int, request, response []byte) []byte {
		if rpc.FetchRanks.Matches(request) && slices.Contains(candidates[len(candidates)/2:], memnet.GetAddress(peerIndex)) {
			laterCount.Add(1)
		}
		if decoded, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
			decoded.Referrals.ReplicaCount, decoded.Referrals.Replicas = uint16(replicaCount), candidates[replicaCount-32:replicaCount]
			return rpc.Pin.EncodeResponse(decoded)
		}
		return response
	})
}

// No replica is busy. Each seeker draws the second half with probability 2/3, so fewer than 3 of 32 do with probability 1e-12.
func TestSeekerMovesToLaterReplicasAfterAGrowth(t *testing.T) {
	long.Require(t)
	runOnNetwork(t, reserveOptions, func(t *testing.T, network *readnet.Network) {
		const seekerCount, minMovedCount, stripeCount = 32, 3, 2
		time.Sleep(2 * visibilityBound)
		observer := network.NewSeeker()
		set := resolver.FindReplicaSet(requireSample(t, observer, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Header, network.Topic)
		candidates, err := set.FetchCandidates(t.Context(), observer.Fetcher().Config().Resolver.Lists(), 0, 0, set.ReserveCount)
		if err != nil {
			t.Fatal(err)
		}
		var clients []*seeker.Seeker
		for range seekerCount {
			clients = append(clients, network.NewSeeker())
		}
		var laterCount atomic.Int32
		for _, replicaCount := range []int{set.BaseCount, set.BaseCount, set.ReserveCount, set.ReserveCount} {
			laterCount.Store(0)
			stateReplicaCount(network, candidates, replicaCount, &laterCount)
			for _, client := range clients {
				requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
			}
			time.Sleep(11 * time.Second)
			t.Logf("replicaCount=%d: laterCount=%d", replicaCount, laterCount.Load())
		}
		if laterCount.Load() < minMovedCount*stripeCount {
			t.Errorf("expected at least %d requests at the later replicas", minMovedCount*stripeCount)
		}
	})
}
