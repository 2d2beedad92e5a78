package seeker_test

import (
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

// Without load, all hints are base replicas. They fail every request for records, and the seeker has the pages of the reserve.
func TestProvenReplicasPrecedeMembersAndBaseReplicas(t *testing.T) {
	long.Require(t)
	runOnNetwork(t, reserveOptions, func(t *testing.T, network *readnet.Network) {
		time.Sleep(2 * visibilityBound)
		for _, failure := range []error{rpc.ErrUnavailable, rpc.ErrOverloaded} {
			network.Intercept(nil)
			client := network.NewSeeker()
			set := resolver.FindReplicaSet(requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Header, network.Topic)
			candidates, err := set.FetchCandidates(t.Context(), client.Fetcher().Config().Resolver.Lists(), 0, 0, set.ReserveCount)
			if err != nil {
				t.Fatal(err)
			}
			var memberCallCount atomic.Int32
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if rpc.FetchRanks.Matches(request) && slices.Contains(candidates[:set.BaseCount], memnet.GetAddress(peerIndex)) {
					return rpc.EncodeError(failure)
				} else if rpc.FetchRanks.Matches(request) && !isReplica(peerIndex) {
					memberCallCount.Add(1)
				}
				return response
			})
			result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
			if requireComplete(t, result, err); memberCallCount.Load() > 0 {
				t.Errorf("failure=%v: memberCallCount=%d, expected 0", failure, memberCallCount.Load())
			}
		}
	})
}
