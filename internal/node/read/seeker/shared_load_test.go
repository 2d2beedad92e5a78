package seeker_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// runWithBusyRegion runs test in virtual time, after 16 shared servers have started. Each call of addClient returns a seeker that has chosen some.
func runWithBusyRegion(t *testing.T, providerCounts []int, test func(t *testing.T, network *readnet.TopicNetwork, addClient func() readnet.LinkedSeeker)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: providerCounts, PeerCount: 80, CohortCount: 1, CohortSize: 10, ProtocolVersion: epoch.Version4, IsLiar: isNobody,
			Links: &readnet.Links{RoundTrips: [][]time.Duration{{nearRoundTrip, distantRoundTrip}, {distantRoundTrip, nearRoundTrip}}},
		})
		network.ReportDemand(0, 20, 16)
		time.Sleep(20 * time.Second)
		test(t, network, func() readnet.LinkedSeeker {
			client, topic := network.NewLinkedSeeker(0, netem.AccessLink{}), network.Topics[len(network.Topics)-1]
			requireSample(t, client.Seeker, topic, seeker.SampleOptions{Count: 3}, 3)
			if time.Sleep(3 * time.Second); len(client.Fetcher().ListSharedServers(topic)) < 5 {
				t.Fatalf("serverCount=%d, expected at least 5", len(client.Fetcher().ListSharedServers(topic)))
			}
			return client
		})
	})
}

func TestSeekersKeepSharedServersThroughSplitAndMerge(t *testing.T) {
	long.Require(t)
	runWithBusyRegion(t, []int{200, 3}, func(t *testing.T, network *readnet.TopicNetwork, addClient func() readnet.LinkedSeeker) {
		regular, topic := addClient(), network.Topics[0]
		for _, splits := range [][]epoch.ShardID{{epoch.GetRootShard(topic)}, nil} {
			network.ChangeLayout(epoch.Layout{CohortCount: 1, Splits: splits}, 4*time.Second)
			for range 20 {
				requireSample(t, regular.Seeker, topic, seeker.SampleOptions{Count: 5}, 5)
				time.Sleep(2 * time.Second)
			}
			for name, client := range map[string]readnet.LinkedSeeker{"regular": regular, "new to the topic": addClient()} {
				startedAt := time.Now()
				requireSample(t, client.Seeker, topic, seeker.SampleOptions{Count: 5}, 5)
				if latency := time.Since(startedAt); latency >= 3*nearRoundTrip {
					t.Errorf("splitCount=%d, client=%q: latency=%s, expected two round trips of %s", len(splits), name, latency, nearRoundTrip)
				}
			}
		}
	})
}

func TestSeekerLeavesCrowdedSharedServersOnlyForIdleOnes(t *testing.T) {
	runWithBusyRegion(t, []int{3}, func(t *testing.T, network *readnet.TopicNetwork, addClient func() readnet.LinkedSeeker) {
		client, topic := addClient(), network.Topics[0]
		initial := client.Fetcher().ListSharedServers(topic)
		var areAllCrowded atomic.Bool
		network.Intercept(func(peerIndex int, request, frame []byte) []byte {
			if !areAllCrowded.Load() && !slices.Contains(initial, linknet.GetAddress(peerIndex)) {
				return frame
			}
			if response, err := rpc.Pin.DecodeResponse(frame); rpc.Pin.Matches(request) && err == nil {
				response.IsIdle = false
				return rpc.Pin.EncodeResponse(response)
			}
			if status, err := rpc.ProbeStripe.DecodeResponse(frame); rpc.ProbeStripe.Matches(request) && err == nil {
				status.IsIdle = false
				return rpc.ProbeStripe.EncodeResponse(status)
			}
			return frame
		})
		for _, expectsMove := range []bool{false, true} {
			areAllCrowded.Store(!expectsMove)
			requireSample(t, client.Seeker, topic, seeker.SampleOptions{Count: 3}, 3)
			time.Sleep(3 * time.Second)
			servers := client.Fetcher().ListSharedServers(topic)
			hasMoved := !slices.ContainsFunc(servers, func(server netip.AddrPort) bool { return slices.Contains(initial, server) })
			if hasMoved != expectsMove || len(servers) < 4 {
				t.Fatalf("hasMoved=%t with serverCount=%d, expected %t with at least 4", hasMoved, len(servers), expectsMove)
			}
			if !expectsMove {
				time.Sleep(30 * time.Second)
			}
		}
	})
}

// The seeker has received no response that was long enough to time its link.
func TestTwoWithholdingSharedServersCostOneHedge(t *testing.T) {
	runWithBusyRegion(t, []int{60, 3}, func(t *testing.T, network *readnet.TopicNetwork, addClient func() readnet.LinkedSeeker) {
		client := addClient()
		var fetchCount atomic.Int32
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) && fetchCount.Add(1) <= 2 {
				return nil
			}
			return response
		})
		startedAt := time.Now()
		requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 20}, 20)
		if latency := time.Since(startedAt); latency >= 5*nearRoundTrip {
			t.Errorf("latency=%s, expected two round trips of %s and one hedge delay", latency, nearRoundTrip)
		}
	})
}
