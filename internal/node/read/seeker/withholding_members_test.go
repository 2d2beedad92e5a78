package seeker_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The seeker has no shared server, and more near members withhold records than one pass over the holders asks.
func TestNearWithholdingMembersCannotForceRefusal(t *testing.T) {
	const regionCount = 5
	links := &readnet.Links{}
	for region := range regionCount {
		links.RoundTrips = append(links.RoundTrips, slices.Repeat([]time.Duration{150 * time.Millisecond}, regionCount))
		links.RoundTrips[region][region] = 20 * time.Millisecond
	}
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: []int{200}, PeerCount: 80, CohortCount: 1, CohortSize: 20, ProtocolVersion: epoch.Version4, Links: links,
			IsLiar: func(peerIndex int) bool { return links.GetRegion(peerIndex) == 0 },
		})
		network.Coalition.SetBehaviors(adversary.Honest)
		var clients []readnet.LinkedSeeker
		for range 4 {
			clients = append(clients, network.NewLinkedSeeker(0, netem.AccessLink{}))
		}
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
