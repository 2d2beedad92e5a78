package seeker_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// The header of another topic's lookup, or of a peer's own polls, hides from the servers that the seeker's referrals are outdated.
func TestSeekerThatLearnsOfASplitElsewhereRenewsItsReferrals(t *testing.T) {
	options := newStripedOptions(0)
	options.PoolSize, options.Links = 64, &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		takeCounts, client := countReads(network, nil), network.NewSeeker()
		for range 3 { // The second lookup draws proven replicas.
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(2 * time.Second)
		}
		for _, stripes := range []readnet.Stripes{{Depth: 2, Widening: 2}, {Depth: 2}} {
			network.ChangeStripes(stripes, 2*time.Second)
			client.Fetcher().Config().Resolver.PollPeer(t.Context(), linknet.GetAddress(0))
			for index := range 8 {
				network.Register(index, 5*time.Minute, readnet.NewContent(index))
				requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
				time.Sleep(2 * time.Second)
			}
		}
		requireOnlyReplicaReads(t, "split", takeCounts())
	})
}

// Sixteen round trips in series exceed the timeout.
func TestStripesThatFeignLoadCannotUseUpTheTimeout(t *testing.T) {
	options := newStripedOptions(4)
	options.PoolSize, options.Links = 64, &readnet.Links{RoundTrips: [][]time.Duration{{350 * time.Millisecond}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		time.Sleep(10 * time.Second)
		client := network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		network.Intercept(func(_ int, request, response []byte) []byte {
			if list, err := rpc.ListVersions.DecodeResponse(response); rpc.ListVersions.Matches(request) && err == nil {
				list.ServesRecords = false
				return rpc.ListVersions.EncodeResponse(list)
			}
			return response
		})
		for range 2 {
			time.Sleep(2 * time.Second)
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		}
	})
}

// Until the successor of the root cohort serves, servers list their candidates under the earlier header.
func TestReferralsFollowASplitThatComesWithARotation(t *testing.T) {
	runOnNetwork(t, newStripedOptions(1), func(t *testing.T, network *readnet.Network) {
		network.SetStripes(readnet.Stripes{Depth: 2, Widening: 1})
		network.AnnounceEpoch(2, 20*time.Second)
		time.Sleep(2 * time.Second)
		requireInterleaved := func(source string, replicas []netip.AddrPort) {
			for index, replica := range replicas {
				if candidate := int(replica.Port() - linknet.GetAddress(readnet.MemberCount).Port()); candidate%4 != index%4 {
					t.Errorf("source=%s: candidate=%d has index=%d, which belongs to another stripe", source, candidate, index)
					return
				}
			}
			if len(replicas) < 4 {
				t.Fatalf("source=%s: replicaCount=%d, expected one in each stripe", source, len(replicas))
			}
		}
		cache := network.NewSeeker().Fetcher().Config().Resolver
		query := &message.PinRequest{Topic: network.Topic, NeedsReplicas: true, Padding: cache.PrependHeaderQuery(nil)}
		response, err := rpc.Pin.Call(t.Context(), network.GetPeerClient(0), linknet.GetAddress(readnet.MemberCount), query)
		if err != nil {
			t.Fatal(err)
		}
		requireInterleaved("pin", response.Referrals.Replicas)
		located, err := cache.LocateTopic(t.Context(), network.Topic, 0)
		if err != nil {
			t.Fatal(err)
		}
		requireInterleaved("location", located.Addresses)
		var introduced atomic.Pointer[message.Introduction]
		network.InterceptAuthorities(func(_ int, request, response []byte) []byte {
			if introduction, err := rpc.Introduce.DecodeResponse(response); rpc.Introduce.Matches(request) && err == nil {
				introduced.Store(introduction)
			}
			return response
		})
		requireSample(t, network.NewClockedSeeker(0, netem.AccessLink{}, 0).Seeker, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		requireInterleaved("introduction", introduced.Load().Servers)
	})
}

// All replicas of one stripe deny every version.
func TestDenialsInOneStripeAddNoBallotsInTheOthers(t *testing.T) {
	const lookupCount, honestStripeCount, maxBallotsPerStripe = 10, 3, 4
	options := newStripedOptions(2)
	options.PoolSize, options.Links = 64, &readnet.Links{RoundTrips: [][]time.Duration{{20 * time.Millisecond}}}
	runOnNetwork(t, options, func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		for range 3 {
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(2 * time.Second)
		}
		var ballotCount atomic.Int32
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			list, err := rpc.ListVersions.DecodeResponse(response)
			if !rpc.ListVersions.Matches(request) || err != nil {
				return response
			}
			if (peerIndex-readnet.MemberCount)%4 == 1 {
				list.Versions = []message.VersionID{{}}
			} else {
				ballotCount.Add(1)
			}
			return rpc.ListVersions.EncodeResponse(list)
		})
		for range lookupCount {
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(2 * time.Second)
		}
		if t.Logf("ballotCount=%d", ballotCount.Load()); ballotCount.Load() > lookupCount*honestStripeCount*maxBallotsPerStripe {
			t.Errorf("expected at most %d ballots per lookup and honest stripe", maxBallotsPerStripe)
		}
	})
}

// The announced header has no stripes, but the replicas hold only theirs until it activates.
func TestStripesServeUntilTheirTopicIsUnsplit(t *testing.T) {
	runOnNetwork(t, newStripedOptions(2), func(t *testing.T, network *readnet.Network) {
		takeCounts, client := countReads(network, nil), network.NewSeeker()
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		network.AnnounceEpoch(0, 20*time.Second)
		for range 4 {
			time.Sleep(2 * time.Second)
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 50}, 50)
		}
		requireOnlyReplicaReads(t, "announcement", takeCounts())
	})
}

// A split outdates all known replicas, and the server of the first referral after it moves each one to the next stripe.
func TestSeekerDrawsProvenReplicasAfterASplit(t *testing.T) {
	runOnNetwork(t, newStripedOptions(0), func(t *testing.T, network *readnet.Network) {
		client := network.NewSeeker()
		for range 3 {
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			time.Sleep(11 * time.Second) // Draws are at least 10 s apart.
		}
		var misplaced epoch.AddressList
		for index := range stripedReplicaCount {
			misplaced = append(misplaced, linknet.GetAddress(readnet.MemberCount+(index+1)%stripedReplicaCount))
		}
		network.Intercept(func(_ int, request, response []byte) []byte {
			if pinned, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
				pinned.Referrals.Replicas = misplaced
				return rpc.Pin.EncodeResponse(pinned)
			}
			return response
		})
		network.ChangeStripes(readnet.Stripes{Depth: 2, Widening: 2}, 2*time.Second)
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		takeCounts := countReads(network, nil)
		for range 3 {
			time.Sleep(4 * time.Second)
			network.ChangeStripes(readnet.Stripes{Depth: 2}, 2*time.Second)
			for index := range stripedProviderCount {
				network.Register(index, 5*time.Minute, readnet.NewContent(index))
			}
		}
		requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
		requireOnlyReplicaReads(t, "split", takeCounts())
	})
}
