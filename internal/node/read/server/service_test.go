package server_test

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func runWithReplicas(t *testing.T, options readnet.Options, test func(*testing.T, *readnet.Network)) {
	t.Parallel()
	options.Lookup = seeker.Options{Route: fetch.RouteReplica, Transport: fetch.TransportDatagram, DisablePinCache: true}
	synctest.Test(t, func(t *testing.T) { test(t, readnet.Start(t, options)) })
}

func requireSample(t *testing.T, client *seeker.Seeker, topic record.TopicID) *seeker.Result {
	t.Helper()
	result, err := client.Sample(t.Context(), topic, seeker.SampleOptions{Count: 50})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestReplicasServeWithoutMembersAndMembersWithoutReplicas(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 100, Depth: 2}, func(t *testing.T, network *readnet.Network) {
		for _, areReplicasSilent := range []bool{false, true} {
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				if isReplica := peerIndex >= readnet.MemberCount; isReplica == areReplicasSilent && (isReplica || rpc.FetchRanks.Matches(request)) {
					return nil
				}
				return response
			})
			client := network.NewSeeker()
			if requireSample(t, client, network.Topic); (client.Stats().Fallbacks > 0) != areReplicasSilent {
				t.Errorf("areReplicasSilent=%t: fallbackCount=%d", areReplicasSilent, client.Stats().Fallbacks)
			}
		}
	})
}

func TestReplicasOfUnsplitTopicGrowWithLoadAndShrinkAfterIt(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 100}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		if requireSample(t, client, network.Topic); network.CountReplicas() != 0 {
			t.Fatalf("replicaCount=%d before the load, expected 0", network.CountReplicas())
		}
		var lookups sync.WaitGroup
		for range 600 {
			time.Sleep(10 * time.Millisecond)
			lookups.Go(func() {
				if _, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 1}); err != nil {
					t.Error(err)
				}
			})
		}
		if lookups.Wait(); network.CountReplicas() < 6 {
			t.Errorf("replicaCount=%d at 100 lookups/s, expected at least 6", network.CountReplicas())
		}
		for range 20 {
			time.Sleep(5 * time.Second)
			requireSample(t, client, network.Topic)
		}
		if network.CountReplicas() != 0 {
			t.Errorf("replicaCount=%d at 0.2 lookups/s, expected 0", network.CountReplicas())
		}
	})
}

func TestReplicaLoadsPinnedVersionThatItMissed(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 40, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		// Replicas learn of no new version, and seekers can pin only at members.
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.Poll.Matches(request) || rpc.Pin.Matches(request) && peerIndex >= readnet.MemberCount {
				return rpc.Pin.EncodeResponse(&message.PinResponse{})
			}
			return response
		})
		network.Register(40, time.Minute, record.Content{})
		time.Sleep(3 * time.Second) // one round, and the delay until members offer it
		client := network.NewSeeker()
		if result := requireSample(t, client, network.Topic); len(result.Providers) != 41 || client.Stats().Fallbacks != 0 {
			t.Errorf("providerCount=%d, fallbackCount=%d, expected 41 and 0", len(result.Providers), client.Stats().Fallbacks)
		}
	})
}

func countPuts(pages ...*snapshot.DeltaPage) (putCount int64) {
	for _, page := range pages {
		if page != nil {
			putCount += int64(len(page.Delta.Puts) + len(page.Renewals) + len(page.Withdrawals))
		}
	}
	return putCount
}

func TestHandoverTransfersOnlyChangesAndRejectsFalseDeltas(t *testing.T) {
	const providerCount = 1200
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		var putCount atomic.Int64
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if bundle, err := rpc.FetchBundle.DecodeResponse(response); err == nil && rpc.FetchBundle.Matches(request) {
				putCount.Add(countPuts(bundle.Pages...))
			}
			decoded, err := rpc.FetchShardDelta.DecodeResponse(response)
			switch {
			case rpc.FetchRanks.Matches(request) && peerIndex < readnet.MemberCount:
				return nil
			case !rpc.FetchShardDelta.Matches(request) || err != nil || decoded.Page == nil:
				return response
			case peerIndex%2 == 0:
				decoded.Page.Delta.Puts = nil
			}
			putCount.Add(countPuts(decoded.Page))
			return rpc.FetchShardDelta.EncodeResponse(decoded)
		})
		for index := range 10 {
			network.Register(index, 0, record.Content{})
		}
		network.AdvanceEpoch(2)
		time.Sleep(10 * time.Second)
		if result := requireSample(t, network.NewSeeker(), network.Topic); result.Population != providerCount-10 {
			t.Errorf("population=%d, expected %d", result.Population, providerCount-10)
		}
		if perReplica := int(putCount.Load()) / network.CountReplicas(); perReplica < 10 || perReplica > providerCount/10 {
			t.Errorf("putCount=%d per replica, expected 10 to %d", perReplica, providerCount/10)
		}
	})
}

func TestReplicasKeepRecordsThroughOutage(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 200, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		var deltaCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchShardDelta.Matches(request) {
				deltaCount.Add(1)
			}
			return response
		})
		network.SetCondition(readnet.Condition{AreReportsMissing: true})
		time.Sleep(40 * time.Second)
		network.SetCondition(readnet.Condition{})
		time.Sleep(5 * time.Second)
		client := network.NewSeeker()
		if requireSample(t, client, network.Topic); deltaCount.Load() != 0 || client.Stats().Fallbacks != 0 {
			t.Errorf("deltaCount=%d, fallbackCount=%d, expected 0 for unchanged shards", deltaCount.Load(), client.Stats().Fallbacks)
		}
	})
}

func TestOverloadedReplicasCauseNoWideSweep(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 200, Depth: 2}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.FetchRanks.Matches(request) && peerIndex >= readnet.MemberCount {
				return rpc.EncodeError(rpc.ErrOverloaded)
			}
			return response
		})
		client := network.NewSeeker()
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 50})
		refusal, ok := errors.AsType[*seeker.RefusedError](err)
		if !ok || refusal.Faults[0].Reason != seeker.ReasonOverloaded {
			t.Fatalf("err=%v, expected a refusal with reason=%s", err, seeker.ReasonOverloaded)
		}
		network.Intercept(nil)
		if _, err := client.Resume(t.Context(), refusal.Lookup); err != nil {
			t.Error(err)
		}
	})
}

func TestSweepNeedsDescriptorsOnlyIfReferralsFail(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 100, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		for areReferralsFalse, expected := range map[bool]int{false: 0, true: readnet.CohortCount} {
			// The sample reuses the cached snapshot, because a new search would repair the root cohort's referrals.
			client := network.NewSeeker(func(config *seeker.Config) { config.Options = seeker.Options{Route: fetch.RouteDirect} })
			result, err := client.DescribeTopic(t.Context(), network.Topic)
			if err != nil {
				t.Fatal(err)
			}
			cache, header, silent := client.Fetcher().Config().Resolver, result.Pin.Header, memnet.GetAddress(1000)
			if areReferralsFalse {
				cache.AddReferrals(network.Genesis.Authorities[0].Address, new(referAllTo(silent)))
			}
			requireSample(t, client, network.Topic)
			descriptorCount := 0
			for index := range readnet.CohortCount {
				if cohort := cache.FindCachedCohort(header.GetCohortID(index)); cohort != nil {
					descriptorCount++
				}
			}
			if descriptorCount != expected {
				t.Errorf("areReferralsFalse=%t: descriptorCount=%d, expected %d", areReferralsFalse, descriptorCount, expected)
			}
		}
	})
}

func TestPeerCannotReplaceReferralsOfAuthority(t *testing.T) {
	runWithReplicas(t, readnet.Options{ProviderCount: 10}, func(t *testing.T, network *readnet.Network) {
		silent := memnet.GetAddress(1000)
		network.Intercept(func(_ int, request, response []byte) []byte {
			decoded, err := rpc.Pin.DecodeResponse(response)
			if !rpc.Pin.Matches(request) || err != nil {
				return response
			}
			decoded.Referrals = referAllTo(silent)
			return rpc.Pin.EncodeResponse(decoded)
		})
		client := network.NewSeeker()
		header := requireSample(t, client, network.Topic).Pin.Header
		actual := client.Fetcher().Config().Resolver.SampleKnownMembers(header.GetCohortID(1), readnet.PeerCount)
		if len(slices.DeleteFunc(actual, func(member netip.AddrPort) bool { return member == silent })) != readnet.CohortSize {
			t.Errorf("referrals=%v, expected all those of the authority", actual)
		}
	})
}

// referAllTo returns referrals that name member for every cohort of the first generation.
func referAllTo(member netip.AddrPort) (referrals message.Referrals) {
	for index := range readnet.CohortCount {
		referrals.Cohorts = append(referrals.Cohorts, epoch.CohortID{Generation: 1, Index: index})
		referrals.Members = append(referrals.Members, epoch.AddressList{member})
	}
	return referrals
}
