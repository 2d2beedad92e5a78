package seeker_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

const liarNetworkRegionCount = 5

// runWithNearLiars runs test on a network in which every peer of region 0 is a liar, including 7 of the 20 members. The liars start honest.
func runWithNearLiars(t *testing.T, test func(*testing.T, *readnet.TopicNetwork)) {
	links := &readnet.Links{}
	for region := range liarNetworkRegionCount {
		links.RoundTrips = append(links.RoundTrips, slices.Repeat([]time.Duration{150 * time.Millisecond}, liarNetworkRegionCount))
		links.RoundTrips[region][region] = 20 * time.Millisecond
	}
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: []int{200}, PeerCount: 80, CohortCount: 1, CohortSize: 20, ProtocolVersion: epoch.Version4, Links: links,
			IsLiar: func(peerIndex int) bool { return links.GetRegion(peerIndex) == 0 },
		})
		network.Coalition.SetBehaviors(adversary.Honest)
		test(t, network)
	})
}

// The seeker has no shared server, and more near members withhold records than one pass over the holders asks.
func TestNearWithholdingMembersCannotForceRefusal(t *testing.T) {
	runWithNearLiars(t, func(t *testing.T, network *readnet.TopicNetwork) {
		clients := network.NewLinkedSeekers(4, 1)
		for _, behavior := range []adversary.Behavior{adversary.Honest, adversary.WithholdRecords} {
			network.Coalition.SetBehaviors(behavior)
			for _, client := range clients {
				startedAt := time.Now()
				requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 5}, 5)
				t.Logf("behavior=%s: latency=%s", behavior, time.Since(startedAt))
			}
		}
	})
}

// The first pass asks five near members, and exhausts the retry budget. The budget then gains one token per second,
// so a search that ends within 2 s has made one further call.
func TestDistantMemberFollowsNearSilentMembers(t *testing.T) {
	const secondTokenDelay = 2 * time.Second
	runWithNearLiars(t, func(t *testing.T, network *readnet.TopicNetwork) {
		clients := network.NewLinkedSeekers(8, 1)
		for _, behavior := range []adversary.Behavior{adversary.Honest, adversary.Silent} {
			network.Coalition.SetBehaviors(behavior)
			var searches sync.WaitGroup
			for _, client := range clients {
				searches.Go(func() {
					startedAt := time.Now()
					_, err := client.Fetcher().PinSnapshot(t.Context(), network.Topics[0])
					latency := time.Since(startedAt)
					if t.Logf("behavior=%s: latency=%s", behavior, latency); err != nil || latency >= secondTokenDelay {
						t.Errorf("err=%v, expected a snapshot within %s", err, secondTokenDelay)
					}
					time.Sleep(900 * time.Millisecond) // The probes end, and the refresh of shared servers has not started.
					client.Fetcher().Close()
					time.Sleep(2 * time.Second) // The cached snapshot expires.
				})
			}
			searches.Wait()
		}
	})
}

// Four shared servers that report overload leave one token of the retry budget, so only one member is asked within tokenInterval.
func TestDistantMemberFollowsFalseOverloadOfSharedServers(t *testing.T) {
	const tokenInterval = time.Second
	runWithNearLiars(t, func(t *testing.T, network *readnet.TopicNetwork) {
		network.ReportDemand(0, 20, 0)
		time.Sleep(8 * time.Second)
		clients := network.NewLinkedSeekers(16, 1)
		for _, client := range clients {
			requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 5}, 5)
		}
		time.Sleep(3 * time.Second)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if peerIndex%liarNetworkRegionCount == 0 && rpc.FetchRanks.Matches(request) {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			return response
		})
		for _, client := range clients {
			startedAt := time.Now()
			requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 5}, 5)
			latency := time.Since(startedAt)
			if t.Logf("latency=%s", latency); latency >= tokenInterval {
				t.Errorf("expected the records from the first member, within %s", tokenInterval)
			}
		}
	})
}
