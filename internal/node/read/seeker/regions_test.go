package seeker_test

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// newRegionalOptions gives the topic 12 base replicas in each of four regions, and as many further candidates.
func newRegionalOptions() readnet.Options {
	return readnet.Options{ProviderCount: 20, Depth: 1, PoolSize: 96, AuthorityCount: authorityCount, Links: newLosslessRegions()}
}

func measureSample(t *testing.T, network *readnet.Network, client readnet.LinkedSeeker) time.Duration {
	t.Helper()
	startedAt := time.Now()
	requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 5}, 5)
	return time.Since(startedAt)
}

// Every referral names only replicas of region 3, which is 210 ms from the seeker.
func TestSeekerFindsNearReplicasThatNoReferralNames(t *testing.T) {
	runOnNetwork(t, newRegionalOptions(), func(t *testing.T, network *readnet.Network) {
		var distant []netip.AddrPort
		for index := range 12 {
			distant = append(distant, linknet.GetAddress(readnet.MemberCount+4*index+3))
		}
		referToDistant := func(_ int, request, response []byte) []byte {
			if decoded, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
				decoded.Referrals.Replicas = distant
				return rpc.Pin.EncodeResponse(decoded)
			}
			if decoded, err := rpc.Resolve.DecodeResponse(response); rpc.Resolve.Matches(request) && err == nil {
				decoded.Referrals.Replicas = distant
				return rpc.Resolve.EncodeResponse(decoded)
			}
			return response
		}
		network.Intercept(referToDistant)
		network.InterceptAuthorities(referToDistant)
		client := network.NewLinkedSeeker(0, netem.AccessLink{})
		for index := range 4 {
			if latency := measureSample(t, network, client); index > 0 && latency > 2*regionalRoundTrip+transportSlack {
				t.Errorf("lookup=%d: latency=%s, expected two regional round trips", index, latency)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestIntroductionsNameRunningReplicasOfEachRegion(t *testing.T) {
	runOnNetwork(t, newRegionalOptions(), func(t *testing.T, network *readnet.Network) {
		isStopped := func(peerIndex int) bool { return peerIndex >= readnet.MemberCount && peerIndex/4%3 == 0 }
		network.Intercept(func(peerIndex int, _, response []byte) []byte {
			if isStopped(peerIndex) {
				return nil
			}
			return response
		})
		client := network.GetPeerClient(0)
		for index := range 20 {
			introduction, err := rpc.Introduce.Call(t.Context(), client, network.Genesis.Authorities[nearAuthority].Address, &message.IntroductionRequest{Topic: network.Topic})
			if err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Second); index < 3 { // The first request starts the survey.
				continue
			}
			regionCounts := make([]int, 4)
			for _, server := range introduction.Servers {
				if regionCounts[(server.Port()-1)%4]++; isStopped(int(server.Port()) - 1) {
					t.Errorf("server=%s does not run", server)
				}
			}
			if !slices.Equal(regionCounts, []int{8, 2, 2, 2}) {
				t.Errorf("regionCounts=%v, expected all 8 of the authority's region, and 2 of each other", regionCounts)
			}
		}
	})
}

// The snapshot request leaves with the probes, even before the authority has surveyed the replicas.
func TestFirstLookupPinsWithoutWaitingForProbes(t *testing.T) {
	runOnNetwork(t, newRegionalOptions(), func(t *testing.T, network *readnet.Network) {
		var pinnedAfter atomic.Int64
		startedAt := time.Now()
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Pin.Matches(request) {
				pinnedAfter.CompareAndSwap(0, int64(time.Since(startedAt)))
			}
			return response
		})
		measureSample(t, network, network.NewClockedSeeker(0, netem.AccessLink{}, 0))
		if actual := time.Duration(pinnedAfter.Load()); actual >= 2*regionalRoundTrip {
			t.Errorf("the request arrived after %s, expected one and a half regional round trips", actual)
		}
	})
}
