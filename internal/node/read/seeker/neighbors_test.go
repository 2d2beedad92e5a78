package seeker_test

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// Each round trip applies to a third of the peers, so a first wave of 12 probes looks uniform with probability below 1e-4.
// Both cohorts rotate during the lookups.
func TestSmallTopicsTakeTwoNearRoundTripsThroughRotations(t *testing.T) {
	const near, middle, distant = 20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond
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
	})
}
