package seeker_test

import (
	"math"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

const misledSeekerCount = 24

// hotTopicOptions gives the topic 64 base replicas.
var hotTopicOptions = readnet.Options{ProviderCount: 20, Depth: 1, PoolSize: 128}

// sampleOnce gives each of clients one lookup, and returns the number of refusals and the last one.
func sampleOnce(network *readnet.Network, clients []readnet.LinkedSeeker) (int, error) {
	var outcomes readnet.Outcomes
	outcomes.StartSamples(network, clients, time.Second)
	completeCount, err := outcomes.CountComplete()
	return len(clients) - completeCount, err
}

// misleadSeekers returns seekers that expect the most replicas possible, and know only liars among them. Every fifth pool peer lies.
func misleadSeekers(t *testing.T, network *readnet.Network) (clients []readnet.LinkedSeeker, liars []netip.AddrPort, proof *snapshot.IndexProof) {
	for index := range message.MaxReferralCount {
		liars = append(liars, memnet.GetAddress(readnet.MemberCount+5*index))
	}
	network.Intercept(func(_ int, request, response []byte) []byte {
		if decoded, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
			decoded.Referrals.ReplicaCount, decoded.Referrals.Replicas = math.MaxUint16, liars
			return rpc.Pin.EncodeResponse(decoded)
		}
		if decoded, err := rpc.Resolve.DecodeResponse(response); rpc.Resolve.Matches(request) && err == nil {
			decoded.Referrals.ReplicaCount, decoded.Referrals.Replicas = 0, nil
			return rpc.Resolve.EncodeResponse(decoded)
		}
		return response
	})
	for range misledSeekerCount {
		client := network.NewSeeker()
		// A seeker with a header is not introduced to replicas.
		_, err := client.Fetcher().Config().Resolver.ResolveActiveHeader(t.Context())
		var result *seeker.Result
		if err == nil {
			result, err = client.DescribeTopic(t.Context(), network.Topic)
		}
		requireComplete(t, result, err)
		clients, proof = append(clients, readnet.LinkedSeeker{Seeker: client}), result.Pin.Proof
	}
	time.Sleep(visibilityBound)
	return clients, liars, proof
}

// A lookup fails if all verified replicas that it asks lie: 6 after stale offers, and at least 3 after overload
// replies. More than maxRefusedCount lookups of one case do so with a probability below 1e-6.
func TestLiarsThatReplaceAllKnownReplicasOnlyDelayLookups(t *testing.T) {
	const maxRefusedCount = 4
	refuse := func(matches func(request []byte) bool, reply []byte) func(request, response []byte, _ *snapshot.IndexProof) []byte {
		return func(request, response []byte, _ *snapshot.IndexProof) []byte {
			if matches(request) {
				return reply
			}
			return response
		}
	}
	overloadReply := rpc.EncodeError(rpc.ErrOverloaded)
	for name, lie := range map[string]func(request, response []byte, stale *snapshot.IndexProof) []byte{
		"stale": func(request, response []byte, stale *snapshot.IndexProof) []byte {
			return refuse(rpc.Pin.Matches, replaceProof(response, stale))(request, response, nil)
		},
		"snapshot overloaded": refuse(rpc.Pin.Matches, overloadReply),
		"records overloaded":  refuse(rpc.FetchRanks.Matches, overloadReply),
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, hotTopicOptions, func(t *testing.T, network *readnet.Network) {
				clients, liars, stale := misleadSeekers(t, network)
				network.Intercept(func(peerIndex int, request, response []byte) []byte {
					switch {
					case !slices.Contains(liars, memnet.GetAddress(peerIndex)):
						return response
					case rpc.Resolve.Matches(request):
						return nil
					}
					return lie(request, response, stale)
				})
				refusedCount, err := sampleOnce(network, clients)
				if t.Logf("refusedCount=%d of %d, err=%v", refusedCount, len(clients), err); refusedCount > maxRefusedCount {
					t.Errorf("expected at most %d refusals", maxRefusedCount)
				}
			})
		})
	}
}

// A seeker that turns to the members sends them 6 requests.
func TestStalledHotTopicSendsFewRequestsToMembers(t *testing.T) {
	const maxRequestsPerSeeker = 3
	runOnNetwork(t, hotTopicOptions, func(t *testing.T, network *readnet.Network) {
		clients, _, _ := misleadSeekers(t, network)
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(visibilityBound)
		var requestCount atomic.Int64
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			query, err := rpc.Resolve.DecodeRequest(request) // The replicas ask only for headers.
			if peerIndex < readnet.MemberCount && (rpc.Pin.Matches(request) || err == nil && (query.Descriptor != nil || query.Topic != nil)) {
				requestCount.Add(1)
			}
			return response
		})
		refusedCount, _ := sampleOnce(network, clients)
		if t.Logf("refusedCount=%d, requestCount=%d", refusedCount, requestCount.Load()); refusedCount != len(clients) || requestCount.Load() > maxRequestsPerSeeker*misledSeekerCount {
			t.Errorf("expected %d refusals, and at most %d requests for each", len(clients), maxRequestsPerSeeker)
		}
	})
}
