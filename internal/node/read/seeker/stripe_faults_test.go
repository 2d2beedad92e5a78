package seeker_test

import (
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The header of another topic's lookup, or of a peer's own polls, hides from the servers that the seeker's referrals are outdated.
func TestSeekerThatLearnsOfASplitElsewhereRenewsItsReferrals(t *testing.T) {
	options := newStripedOptions(0)
	options.PoolSize, options.Links = 64, &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		takeCounts, client := countReads(network, nil), network.NewSeeker()
		for range 3 { // The second lookup draws proven replicas.
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(2 * time.Second)
		}
		for _, stripes := range []readnet.Stripes{{Depth: 2, Widening: 2}, {Depth: 2}} {
			network.ChangeStripes(stripes, 2*time.Second)
			client.Fetcher().Config().Resolver.PollPeer(t.Context(), linknet.GetAddress(0))
			for index := range 8 {
				network.Register(index, 5*time.Minute, readnet.NewContent(index))
				requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
				time.Sleep(2 * time.Second)
			}
		}
		requireOnlyReplicaReads(t, "split", takeCounts())
	})
}

// Sixteen round trips in series exceed the timeout.
func TestStripesThatFeignLoadCannotUseUpTheTimeout(t *testing.T) {
	options := newStripedOptions(4)
	options.PoolSize, options.Links = 64, &readnet.Links{RoundTrips: [][]time.Duration{{350 * time.Millisecond}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		time.Sleep(10 * time.Second)
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if list, err := rpc.ListVersions.DecodeResponse(response); rpc.ListVersions.Matches(request) && err == nil {
				list.ServesRecords = false
				return rpc.ListVersions.EncodeResponse(list)
			}
			return response
		})
		for range 2 {
			time.Sleep(2 * time.Second)
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		}
	})
}
