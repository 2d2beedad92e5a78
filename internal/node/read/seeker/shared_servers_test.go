package seeker_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// Both cohorts rotate during the lookups, and the list is redrawn.
func TestSmallTopicsTakeTwoNearRoundTripsThroughRotations(t *testing.T) {
	const near, middle, distant = 20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond
	long.Require(t)
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: []int{3, 3, 3, 3, 3, 3}, PeerCount: 64, CohortCount: 2, CohortSize: 40, ProtocolVersion: epoch.Version4,
			IsLiar: func(int) bool { return false }, Links: &readnet.Links{RoundTrips: [][]time.Duration{{near, distant, middle}, {distant, near, distant}, {middle, distant, near}}},
		})
		client := network.NewLinkedSeeker(0, netem.AccessLink{})
		for index := range 10 {
			startedAt := time.Now()
			requireSample(t, client.Seeker, network.Topics[index%len(network.Topics)], seeker.SampleOptions{Count: 3}, 3)
			if latency := time.Since(startedAt); index > 0 && latency >= 3*near {
				t.Errorf("index=%d: latency=%s, expected two round trips of %s", index, latency, near)
			}
			time.Sleep(40 * time.Second)
		}
		time.Sleep(time.Minute)
		idleBytes := readnet.CountBytes(client)
		if time.Sleep(5 * time.Minute); readnet.CountBytes(client) > idleBytes {
			t.Errorf("an idle seeker exchanged byteCount=%d", readnet.CountBytes(client)-idleBytes)
		}
		if serverCount := len(network.ListSharedReplicas()); serverCount > 0 {
			t.Errorf("serverCount=%d without lookups, expected 0", serverCount)
		}
	})
}

// The fifth of the peers that is near the seekers lies, and so does every shared server. They behave until the seekers have chosen them.
func TestLyingSharedServersCannotForceRefusal(t *testing.T) {
	const regionCount, maxLatency = 5, 2500 * time.Millisecond
	links := &readnet.Links{}
	for region := range regionCount {
		links.RoundTrips = append(links.RoundTrips, slices.Repeat([]time.Duration{150 * time.Millisecond}, regionCount))
		links.RoundTrips[region][region] = 20 * time.Millisecond
	}
	for _, behavior := range []adversary.Behavior{adversary.Silent, adversary.WithholdRecords, adversary.StaleReplay, adversary.InflateCounts, adversary.HideManifest} {
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network := readnet.StartTopics(t, readnet.TopicOptions{
					ProviderCounts: []int{200}, PeerCount: 80, CohortCount: 1, CohortSize: 20, ProtocolVersion: epoch.Version4, Links: links,
					IsLiar: func(peerIndex int) bool { return links.GetRegion(peerIndex) == 0 }, HidesManifests: behavior == adversary.HideManifest,
				})
				network.Coalition.SetBehaviors(adversary.Honest)
				network.ReportDemand(0, 20, 0)
				time.Sleep(8 * time.Second)
				clients := []readnet.LinkedSeeker{network.NewLinkedSeeker(0, netem.AccessLink{}), network.NewLinkedSeeker(0, netem.AccessLink{})}
				for round := range 3 {
					for _, client := range clients {
						startedAt := time.Now()
						requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 5}, 5)
						if latency := time.Since(startedAt); latency > maxLatency {
							t.Errorf("round=%d: latency=%s, expected at most %s", round, latency, maxLatency)
						}
					}
					if time.Sleep(3 * time.Second); round == 0 && len(clients[0].Fetcher().ListSharedServers(network.Topics[0])) == 0 {
						t.Fatal("the seeker has chosen no shared server")
					}
					network.Coalition.SetBehaviors(behavior)
					time.Sleep(time.Duration(round) * 6 * time.Second) // Replayed snapshots turn stale.
				}
			})
		})
	}
}

func TestUniformNetworkHasNoSharedServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: []int{3}, PeerCount: 40, CohortCount: 1, CohortSize: 20, ProtocolVersion: epoch.Version4,
			IsLiar: func(int) bool { return false }, Links: &readnet.Links{RoundTrips: [][]time.Duration{{80 * time.Millisecond}}},
		})
		for range 100 {
			requireSample(t, network.NewLinkedSeeker(0, netem.AccessLink{}).Seeker, network.Topics[0], seeker.SampleOptions{Count: 3}, 3)
		}
		if serverCount := len(network.ListSharedReplicas()); serverCount > 0 {
			t.Errorf("serverCount=%d, expected 0", serverCount)
		}
	})
}
