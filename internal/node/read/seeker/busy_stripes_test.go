package seeker_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// Every replica reports that it is busy. A lookup asks only some of them for their versions.
func TestBusyStripesAreFetchedFromNewReferrals(t *testing.T) {
	const near, far = 20 * time.Millisecond, 200 * time.Millisecond
	options := newStripedOptions(1)
	options.PoolSize, options.Links = 128, &readnet.Links{RoundTrips: [][]time.Duration{{near, far}, {far, near}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		const seekerCount = 12
		time.Sleep(5 * time.Second)
		var newCount atomic.Int32
		for range seekerCount {
			network.Intercept(nil)
			client := network.NewClockedSeeker(0, netem.AccessLink{}, 0)
			requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(200 * time.Millisecond)
			isMeasured := make([]bool, len(network.Services))
			for index := range isMeasured {
				isMeasured[index] = client.Fetcher().Config().Client.Engine().GetPeer(linknet.GetAddress(index)).RoundTrip > 0
			}
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if list, err := rpc.ListVersions.DecodeResponse(response); rpc.ListVersions.Matches(request) && err == nil {
					list.ServesRecords = false
					return rpc.ListVersions.EncodeResponse(list)
				}
				if pin, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
					pin.ServesRecords = false
					return rpc.Pin.EncodeResponse(pin)
				}
				if rpc.FetchRanks.Matches(request) && !isMeasured[peerIndex] {
					newCount.Add(1)
				}
				return response
			})
			requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		}
		if t.Logf("newCount=%d of %d fetches", newCount.Load(), 2*seekerCount); newCount.Load() < seekerCount {
			t.Error("expected at least half from replicas that the seeker had not measured")
		}
	})
}
