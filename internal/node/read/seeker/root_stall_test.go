package seeker_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// treeExpiry exceeds the time for which a member keeps the shard tree of a manifest that it has signed.
const treeExpiry = 40 * time.Second

func runWithEachManifestFormat(t *testing.T, options readnet.Options, test func(*testing.T, *readnet.Network)) {
	for _, options.ProtocolVersion = range []int{epoch.Version3, epoch.Version4} {
		options := options
		t.Run(fmt.Sprintf("version %d", options.ProtocolVersion), func(t *testing.T) { runOnNetwork(t, options, test) })
	}
}

func requireFullPartialSample(t *testing.T, client *seeker.Seeker, network *readnet.Network) {
	t.Helper()
	result, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10, AllowPartial: true})
	if err != nil {
		t.Fatal(err)
	}
	if len(result.Providers) != 10 {
		t.Fatalf("providerCount=%d, expected 10; faults=%v", len(result.Providers), result.Faults)
	}
}

// Only the liars have the last certificate. The shards' members hold its records, but no member holds its shard tree after treeExpiry.
func TestHiddenManifestWithoutHashesDoesNotEmptyPartialSamples(t *testing.T) {
	runWithEachManifestFormat(t, readnet.Options{ProviderCount: 30, Depth: 1, OmitsPool: true}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsStalled: true})
		stalledAt, returning := time.Now(), network.NewSeeker()
		hidden := network.RenewCertificate(requireSample(t, returning, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof).OmitHashes()
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch {
			case rpc.Pin.Matches(request) && peerIndex%readnet.CohortSize < 2:
				return replaceProof(response, hidden)
			case rpc.FetchShardTree.Matches(request) && time.Since(stalledAt) > treeExpiry:
				return rpc.EncodeError(rpc.ErrUnavailable)
			}
			return response
		})
		for time.Sleep(9 * time.Second); time.Since(stalledAt) < 2*treeExpiry; time.Sleep(3 * time.Second) {
			requireFullPartialSample(t, returning, network)
			requireFullPartialSample(t, network.NewSeeker(), network)
		}
	})
}

// The root cohort's members have restarted and hold no manifest. The replicas offer their last one, but send no records.
func TestStaleSnapshotOfAReplicaNeedsNoRootMember(t *testing.T) {
	runWithEachManifestFormat(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
		network.SetCondition(readnet.Condition{IsStalled: true})
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch {
			case rpc.FetchShardTree.Matches(request), rpc.FetchRanks.Matches(request) && isReplica(peerIndex):
				return rpc.EncodeError(rpc.ErrUnavailable)
			case rpc.Pin.Matches(request) && !isReplica(peerIndex):
				return replaceProof(response, nil)
			}
			return response
		})
		time.Sleep(treeExpiry)
		requireFullPartialSample(t, client, network)
	})
}

// The shards' cohorts have dropped the root cohort's last version, so only replicas hold it. The first five that the seeker asks lie.
func TestFirstReplicasCannotEmptyAPartialSample(t *testing.T) {
	const liarCount = 5
	for name, reply := range map[string][]byte{"silence": nil, "denial": rpc.EncodeError(rpc.ErrUnavailable)} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
				network.SetCondition(readnet.Condition{IsStalled: true})
				time.Sleep(treeExpiry)
				var isLiar [readnet.PeerCount]atomic.Bool
				var askedCount atomic.Int32
				network.Intercept(func(peerIndex int, request, response []byte) []byte {
					switch {
					case !rpc.FetchRanks.Matches(request):
						return response
					case !isReplica(peerIndex):
						return rpc.EncodeError(rpc.ErrUnavailable)
					case isLiar[peerIndex].Load() || askedCount.Add(1) <= liarCount:
						isLiar[peerIndex].Store(true)
						return reply
					}
					return response
				})
				requireFullPartialSample(t, network.NewSeeker(), network)
			})
		})
	}
}

// Every replica and the first five members that the seeker asks offer a stale snapshot. One replica answers late, while the seeker
// waits for its second verified pass, and claims many more replicas.
func TestLateReferralDoesNotCancelTheSecondVerifiedPass(t *testing.T) {
	const lyingMemberCount = 5
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		stale := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof
		time.Sleep(visibilityBound)
		replicas, err := client.Fetcher().Config().Resolver.LocateTopic(t.Context(), network.Topic, 0)
		if err != nil {
			t.Fatal(err)
		}
		var replicaCallCount, memberCallCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch {
			case !rpc.Pin.Matches(request), !isReplica(peerIndex) && memberCallCount.Add(1) > lyingMemberCount:
				return response
			case isReplica(peerIndex) && replicaCallCount.Add(1) == 1:
				time.Sleep(time.Second)
				response = editResponse(rpc.Pin, request, response, func(pin *message.PinResponse) {
					pin.Referrals.Replicas, pin.Referrals.ReplicaCount = replicas.Addresses, 1000
				})
			}
			return replaceProof(response, stale)
		})
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10)
	})
}

// Every replica offers the hidden certificate without hashes. The members do so too while one seeker confirms the stall.
func TestOlderOfferReplacesOneWithoutHashes(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 30, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{IsStalled: true})
		time.Sleep(3 * time.Second) // The replicas load the last manifest.
		client := network.NewSeeker()
		hidden := network.RenewCertificate(requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 10}, 10).Pin.Proof).OmitHashes()
		time.Sleep(treeExpiry)
		offerProof(network, hidden, func(int) bool { return true })
		_, err := client.Sample(t.Context(), network.Topic, seeker.SampleOptions{Count: 10})
		_ = requireRefusal(t, err, seeker.ReasonStale)
		offerProof(network, hidden, isReplica)
		time.Sleep(5 * time.Second)
		for name, client := range map[string]*seeker.Seeker{"returning": client, "first-time": network.NewSeeker()} {
			if !requirePartial(t, client, network.Topic, seeker.SampleOptions{Count: 10}).Pin.HasHashes() {
				t.Errorf("seeker=%s has pinned the offer without hashes", name)
			}
		}
	})
}
