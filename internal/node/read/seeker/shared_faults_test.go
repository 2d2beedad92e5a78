package seeker_test

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

const nearRoundTrip, distantRoundTrip = 20 * time.Millisecond, 200 * time.Millisecond

// runWithSharedServers runs test in virtual time, with a seeker whose first lookup has started the shared servers of its region.
func runWithSharedServers(t *testing.T, maxListLength int, isLiar func(peerIndex int) bool, test func(*testing.T, *readnet.TopicNetwork, readnet.LinkedSeeker)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := readnet.StartTopics(t, readnet.TopicOptions{
			ProviderCounts: []int{3, 3, 3, 3, 3, 3}, PeerCount: 32, CohortCount: 2, CohortSize: 16, ProtocolVersion: epoch.Version4, IsLiar: isLiar, MaxListLength: maxListLength,
			Links: &readnet.Links{RoundTrips: [][]time.Duration{{nearRoundTrip, distantRoundTrip}, {distantRoundTrip, nearRoundTrip}}},
		})
		network.Coalition.SetBehaviors(adversary.Honest)
		client := network.NewLinkedSeeker(0, netem.AccessLink{})
		requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 3}, 3)
		time.Sleep(30 * time.Second)
		if len(client.Fetcher().ListSharedServers(network.Topics[0])) == 0 {
			t.Fatal("the seeker has chosen no shared server")
		}
		test(t, network, client)
	})
}

func isNobody(int) bool { return false }

// countLookupCalls returns the number of calls that one lookup of topic makes.
func countLookupCalls(t *testing.T, client readnet.LinkedSeeker, topic record.TopicID) uint64 {
	t.Helper()
	initialCount := client.Stats().Requests
	requireSample(t, client.Seeker, topic, seeker.SampleOptions{Count: 3}, 3)
	return client.Stats().Requests - initialCount
}

// An overloaded server usually drops requests, so a seeker cannot rely on overload replies. With one
// shared server, the first pass needs no token of the retry budget. The limit is that of TestRetriesAddLittleToOverload.
func TestMemberFallbackAddsLittleToOverload(t *testing.T) {
	const lookupCount, maxCallCount = 200, 500
	runWithSharedServers(t, 1, func(int) bool { return true }, func(t *testing.T, network *readnet.TopicNetwork, client readnet.LinkedSeeker) {
		network.Coalition.SetBehaviors(adversary.WithholdRecords)
		initialCount := client.Stats().Requests
		var lookups sync.WaitGroup
		for range lookupCount {
			time.Sleep(5 * time.Millisecond)
			lookups.Go(func() {
				if _, err := client.Sample(t.Context(), network.Topics[0], seeker.SampleOptions{Count: 3}); !errors.Is(err, seeker.ErrRefused) {
					t.Errorf("err=%v, expected a refusal", err)
				}
			})
		}
		lookups.Wait()
		callCount := client.Stats().Requests - initialCount
		if t.Logf("callCount=%d", callCount); callCount > maxCallCount {
			t.Errorf("expected at most %d calls", maxCallCount)
		}
	})
}

func TestLookupsStayNearThroughChangesOfStripeDepth(t *testing.T) {
	long.Require(t)
	runWithSharedServers(t, 0, isNobody, func(t *testing.T, network *readnet.TopicNetwork, client readnet.LinkedSeeker) {
		for _, depth := range []uint8{1, 0} {
			network.ChangeSharedDepth(depth)
			for index := range 30 {
				time.Sleep(10 * time.Second)
				startedAt := time.Now()
				requireSample(t, client.Seeker, network.Topics[index%len(network.Topics)], seeker.SampleOptions{Count: 3}, 3)
				if latency := time.Since(startedAt); latency >= 3*nearRoundTrip {
					t.Errorf("depth=%d, index=%d: latency=%s, expected two round trips of %s", depth, index, latency, nearRoundTrip)
				}
			}
		}
	})
}

func TestStoppedSharedServersCostOneCall(t *testing.T) {
	runWithSharedServers(t, 0, isNobody, func(t *testing.T, network *readnet.TopicNetwork, client readnet.LinkedSeeker) {
		for len(network.ListSharedReplicas()) > 0 {
			time.Sleep(10 * time.Second)
		}
		if serverCount := len(client.Fetcher().ListSharedServers(network.Topics[0])); serverCount > 1 {
			t.Errorf("serverCount=%d, expected at most 1", serverCount)
		}
		requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 3}, 3)
		time.Sleep(30 * time.Second)
		if callCount := countLookupCalls(t, client, network.Topics[1]); callCount != 2 || len(network.ListSharedReplicas()) == 0 {
			t.Errorf("callCount=%d, expected 2 to restarted servers", callCount)
		}
	})
}

// A server that lags or lies offers a stale snapshot, together with a header and referrals that are new to the seeker.
func TestStaleOfferWithReferralsIsReplacedByNearServer(t *testing.T) {
	runWithSharedServers(t, 0, isNobody, func(t *testing.T, network *readnet.TopicNetwork, client readnet.LinkedSeeker) {
		network.ChangeLayout(epoch.Layout{CohortCount: 2, Ranges: []epoch.TopicRange{{Start: []byte{0}, Cohort: 1}, {Start: []byte{128}, Cohort: 0}}}, 2*time.Second)
		time.Sleep(10 * time.Second)
		servers := client.Fetcher().ListSharedServers(network.Topics[0])
		var offerCount, memberCallCount atomic.Int32
		network.Intercept(func(peerIndex int, request, frame []byte) []byte {
			if !rpc.Pin.Matches(request) {
				return frame
			}
			if !slices.Contains(servers, linknet.GetAddress(peerIndex)) {
				memberCallCount.Add(1)
			}
			response, err := rpc.Pin.DecodeResponse(frame)
			if err != nil || offerCount.Add(1) > 1 {
				return frame
			}
			response.Proof.Certificate.Checkpoint.Timestamp -= epoch.MaxSnapshotAge
			return rpc.Pin.EncodeResponse(response)
		})
		startedAt := time.Now()
		requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 3}, 3)
		if latency := time.Since(startedAt); latency != 3*nearRoundTrip || memberCallCount.Load() > 0 {
			t.Errorf("latency=%s, memberCallCount=%d, expected three round trips of %s to shared servers", latency, memberCallCount.Load(), nearRoundTrip)
		}
	})
}

// One server offers a version that the others lack, and withholds its records. The others are right to deny it.
func TestHiddenVersionCostsOnlyItsServer(t *testing.T) {
	runWithSharedServers(t, 0, isNobody, func(t *testing.T, network *readnet.TopicNetwork, client readnet.LinkedSeeker) {
		servers := client.Fetcher().ListSharedServers(network.Topics[0])
		var fetchCount atomic.Int32
		network.Intercept(func(_ int, request, response []byte) []byte {
			if !rpc.FetchRanks.Matches(request) {
				return response
			}
			switch count := fetchCount.Add(1); {
			case count == 1:
				return nil
			case count <= 4:
				return rpc.EncodeError(rpc.ErrUnavailable)
			}
			return response
		})
		requireSample(t, client.Seeker, network.Topics[1], seeker.SampleOptions{Count: 3}, 3)
		if remaining := client.Fetcher().ListSharedServers(network.Topics[0]); len(remaining) < len(servers)-1 {
			t.Errorf("remainingCount=%d of serverCount=%d, expected all but one", len(remaining), len(servers))
		}
	})
}

// The replicas of a popular topic are unmeasured and need ballots, so they are slower than the seeker's working shared servers.
func TestReferredReplicasDoNotDisplaceSharedServers(t *testing.T) {
	runWithSharedServers(t, 0, isNobody, func(t *testing.T, network *readnet.TopicNetwork, client readnet.LinkedSeeker) {
		network.Intercept(func(_ int, request, frame []byte) []byte {
			response, err := rpc.Pin.DecodeResponse(frame)
			if !rpc.Pin.Matches(request) || err != nil {
				return frame
			}
			for index := range message.MaxReferralCount {
				response.Referrals.Replicas = append(response.Referrals.Replicas, linknet.GetAddress(index))
			}
			response.Referrals.ReplicaCount = message.MaxReferralCount
			return rpc.Pin.EncodeResponse(response)
		})
		for index := range 2 {
			startedAt := time.Now()
			requireSample(t, client.Seeker, network.Topics[0], seeker.SampleOptions{Count: 3}, 3)
			if latency := time.Since(startedAt); latency >= 3*nearRoundTrip {
				t.Errorf("index=%d: latency=%s, expected two round trips of %s", index, latency, nearRoundTrip)
			}
			time.Sleep(2 * time.Second)
		}
	})
}
