package seeker_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The fifth of the peers that is near the seeker lies. A near member names peers without a seat as neighbors, and later all are silent.
func TestFalseNeighborsCannotForceRefusal(t *testing.T) {
	const regionCount, cohortCount, cohortSize, poolSize = 5, 2, 10, 40
	links := &readnet.Links{}
	for region := range regionCount {
		links.RoundTrips = append(links.RoundTrips, slices.Repeat([]time.Duration{150 * time.Millisecond}, regionCount))
		links.RoundTrips[region][region] = 20 * time.Millisecond
	}
	options := readnet.Options{ProviderCount: 10, CohortCount: cohortCount, CohortSize: cohortSize, PoolSize: poolSize, Links: links}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		var accomplices []netip.AddrPort
		for peerIndex := cohortCount * cohortSize; peerIndex < cohortCount*cohortSize+poolSize; peerIndex += regionCount {
			accomplices = append(accomplices, linknet.GetAddress(peerIndex))
		}
		var areSilent atomic.Bool
		var listCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch referrals, err := rpc.ListNeighbors.DecodeResponse(response); {
			case links.GetRegion(peerIndex) != 0:
			case areSilent.Load():
				return nil
			case rpc.ListNeighbors.Matches(request) && err == nil && len(referrals.Cohorts) > 0:
				listCount.Add(1)
				return rpc.ListNeighbors.EncodeResponse(&message.Referrals{
					Cohorts: slices.Repeat(referrals.Cohorts[:1], 2), Members: []epoch.AddressList{accomplices[:message.MaxNeighborCount], accomplices[message.MaxNeighborCount:]},
				})
			}
			return response
		})
		clients := make([]readnet.LinkedSeeker, 3)
		for index := range clients {
			clients[index] = network.NewLinkedSeeker(0, netem.AccessLink{})
			requireSample(t, clients[index].Seeker, network.Topic, seeker.SampleOptions{Count: 5}, 5)
		}
		time.Sleep(20 * time.Second)
		if areSilent.Store(true); listCount.Load() == 0 {
			t.Fatal("no seeker asked a liar for neighbors")
		}
		for _, client := range clients {
			requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 5}, 5)
		}
	})
}
