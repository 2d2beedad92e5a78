package seeker_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestLookupsNeedNoWholeHeaderAndSurviveFalseSections(t *testing.T) {
	const seekerCount = 12
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: []int{40, 5, 5, 5}, Depth: 1, PeerCount: 24, CohortCount: 8, CohortSize: 16, PoolSize: 16, ProtocolVersion: epoch.Version4,
			IsLiar: func(peerIndex int) bool { return peerIndex%4 == 0 }, Links: &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}},
		})
		network.Coalition.SetBehaviors(adversary.FalsifySections)
		for index := range seekerCount {
			client := network.NewLinkedSeeker(0, netem.AccessLink{}).Seeker
			for _, topic := range network.Topics {
				requireSample(t, client, topic, seeker.SampleOptions{Count: 5}, 5)
			}
			if headers := getResolver(client).ListHeaders(); len(headers) > 0 {
				t.Errorf("seekerIndex=%d holds %d whole headers, expected none", index, len(headers))
			}
			time.Sleep(2 * time.Second)
		}
		if network.Coalition.GetFaultCounts()[adversary.FalsifySections] == 0 {
			t.Error("the liars altered no message")
		}
	})
}
