package seeker_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The root cohort keeps certifying manifests, so the replicas' offers are recent, but have an outdated entry.
func TestStrictRefusalTakesFewManifestsFromMembers(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
		network.SetCondition(readnet.Condition{StalePrefix: epoch.RootPrefix.Children()[0]})
		time.Sleep(2 * visibilityBound)
		var pinCount, proofCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if decoded, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil && !isReplica(peerIndex) {
				if pinCount.Add(1); decoded.Proof != nil {
					proofCount.Add(1)
				}
			}
			return response
		})
		for range 3 {
			_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
			_ = requireRefusal(t, err, seeker.ReasonStale)
			time.Sleep(6 * time.Second)
		}
		if t.Logf("pinCount=%d, proofCount=%d", pinCount.Load(), proofCount.Load()); pinCount.Load() < 6 || 4*proofCount.Load() > 3*pinCount.Load() {
			t.Error("expected at least 6 requests at the members, and a manifest in at most 3/4 of their responses")
		}
	})
}

// The replicas offer a recent manifest with one shard. A strict search does not ask the members for their older one with all shards.
func TestPartialSampleDoesNotUseTheOfferOfAStrictSearch(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 200, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsRecovering: true, AreReportsMissing: true, ReportedPrefix: epoch.RootPrefix.Children()[0]})
		time.Sleep(visibilityBound)
		offerProof(network, nil, isReplica)
		narrow := requirePartial(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 40})
		network.Intercept(nil)
		network.SetCondition(readnet.Condition{})
		time.Sleep(visibilityBound)
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 40}, 40)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		offerProof(network, network.RenewCertificate(narrow.Pin.Proof), isReplica)
		if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 40}); err == nil {
			t.Fatal("a stalled topic gave a complete sample")
		}
		if result := requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 40}); result.Coverage != 1 {
			t.Errorf("coverage=%g, expected 1 from the members' manifest", result.Coverage)
		}
	})
}

// reserveOptions gives a topic in two stripes stripedBaseCount base replicas, and as many further ones in its reserve.
var reserveOptions = readnet.Options{ProviderCount: 40, Depth: 2, StripeDepth: 1, PoolSize: 4 * stripedBaseCount}

const stripedBaseCount = 64

// A search that spares the members sends 2 of its 6 verified requests to base replicas. The hinted ones are base replicas too.
func TestStalledStripedTopicSparesItsBaseReplicas(t *testing.T) {
	long.Require(t)
	runOnNetwork(t, reserveOptions, func(t *testing.T, network *readnet.Network) {
		clients, hinted, _ := misleadSeekers(t, network)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		var reserveCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) && peerIndex >= readnet.MemberCount+stripedBaseCount && !slices.Contains(hinted, memnet.GetAddress(peerIndex)) {
				reserveCount.Add(1)
			}
			return response
		})
		refusedCount, _ := sampleOnce(network, clients)
		if t.Logf("refusedCount=%d, reserveCount=%d", refusedCount, reserveCount.Load()); refusedCount != len(clients) || int(reserveCount.Load()) < len(clients) {
			t.Errorf("expected %d refusals, and at least as many requests at the reserve", len(clients))
		}
	})
}

// No seeker asks for longer than the standby of a topic without stripes.
func TestReserveOfAStripedTopicFollowsWithoutLoad(t *testing.T) {
	long.Require(t)
	runOnNetwork(t, reserveOptions, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsStalled: true}) // This saves the verification of certificates.
		time.Sleep(6 * time.Minute)
		if replicaCount := network.CountReplicas(); replicaCount != 2*stripedBaseCount {
			t.Errorf("replicaCount=%d, expected %d", replicaCount, 2*stripedBaseCount)
		}
	})
}
