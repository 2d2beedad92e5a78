package seeker_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// One of the eight replicas lies. Without confirmation, an eighth of the new seekers would pin its manifest.
func TestHiddenManifestIsNotPinned(t *testing.T) {
	const liarIndex, seekerCount = 2, 40
	for _, protocolVersion := range []int{epoch.Version4 - 1, epoch.Version4} {
		t.Run(fmt.Sprint(protocolVersion), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := readnet.StartTopics(t, readnet.TopicOptions{
					ProviderCounts: []int{200}, Depth: 1, PeerCount: 16, CohortCount: 1, CohortSize: 16, PoolSize: 16, ProtocolVersion: protocolVersion,
					IsLiar: func(peerIndex int) bool { return peerIndex == liarIndex }, HidesManifests: true,
					Links: &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}},
				})
				if network.Services[liarIndex].Stats().FollowedTopics == 0 {
					t.Fatalf("liarIndex=%d is not a replica", liarIndex)
				}
				for index := range seekerCount {
					result, err := network.NewLinkedSeeker(0, netem.AccessLink{}).Sample(t.Context(), network.Topics[0], seeker.SampleOptions{Count: 5})
					if err != nil {
						t.Fatal(err)
					}
					if network.IsHidden(&result.Pin.Proof.Certificate.Checkpoint) {
						t.Errorf("seekerIndex=%d pinned a hidden manifest", index)
					}
				}
				if network.Coalition.GetFaultCounts()[adversary.HideManifest] == 0 {
					t.Error("the liar altered no message")
				}
			})
		})
	}
}
