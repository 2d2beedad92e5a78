package seeker_test

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// Liars that delay their answers can form a region of their own. Here they are all candidates of the seekers' region.
func TestRegionOfLiarsOnlyDelaysItsSeekers(t *testing.T) {
	overloadReply := rpc.EncodeError(rpc.ErrOverloaded)
	for name, lie := range map[string]struct {
		matches func(request []byte) bool
		reply   []byte
	}{
		"silent":              {func([]byte) bool { return true }, nil},
		"records withheld":    {rpc.FetchRanks.Matches, nil},
		"records overloaded":  {rpc.FetchRanks.Matches, overloadReply},
		"snapshot overloaded": {rpc.Pin.Matches, overloadReply},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, newTwoRegionOptions(regionalRoundTrip), func(t *testing.T, network *readnet.Network) {
				client := network.NewLinkedSeeker(0, netem.AccessLink{})
				network.InterceptAuthorities(referTo(listRegionalReplicas(0)))
				network.Intercept(referTo(listRegionalReplicas(0)))
				measureSample(t, network, client)
				network.Intercept(func(peerIndex int, request, response []byte) []byte {
					if peerIndex >= readnet.MemberCount && peerIndex%2 == 0 && lie.matches(request) {
						return lie.reply
					}
					return referTo(listRegionalReplicas(0))(peerIndex, request, response)
				})
				for range 2 {
					time.Sleep(6 * time.Second)
					measureSample(t, network, client)
				}
			})
		})
	}
}

// Region 1 has a quarter of the members, and the roots that are nearest to the first level of region 0.
func TestOtherRegionsServeWhileOneIsCutOff(t *testing.T) {
	runOnNetwork(t, newRegionalOptions(), func(t *testing.T, network *readnet.Network) {
		const regionCount, isolatedRegion = 4, 1
		clients := network.NewLinkedSeekers(regionCount, regionCount)
		for _, client := range clients {
			measureSample(t, network, client)
		}
		isIsolated := func(address netip.AddrPort) bool { return int(address.Port()-1)%regionCount == isolatedRegion }
		network.GetEmulator().SetPartition(func(from, to netip.AddrPort) bool { return isIsolated(from) != isIsolated(to) })
		for range 8 {
			network.Register(0, 5*time.Minute, readnet.NewContent(0))
			time.Sleep(2 * time.Second)
			for region, client := range clients {
				if region == isolatedRegion {
					continue
				}
				if latency := measureSample(t, network, client); latency > 4*readnet.NewRegions().RoundTrips[region][region] {
					t.Errorf("region=%d: latency=%s, expected at most four regional round trips", region, latency)
				}
			}
		}
	})
}

// A fifth of the hosts claims that the whole list runs. The honest replicas miss one survey, as in a short outage.
func TestLiarsCannotKeepIntroductionsOnIdleCandidates(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 1, Depth: 1, PoolSize: 32, RosterSize: 400}, func(t *testing.T, network *readnet.Network) {
		isLiar := func(peerIndex int) bool { return peerIndex%5 == 0 }
		falseStatus := rpc.DescribeReplica.EncodeResponse(&message.ReplicaStatus{Capacity: message.Capacity{ServesRecords: true}, ReplicaCount: math.MaxUint16})
		outageEndsAt := time.Now().Add(2 * time.Second)
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch {
			case !rpc.DescribeReplica.Matches(request):
				return response
			case isLiar(peerIndex):
				return falseStatus
			case time.Now().Before(outageEndsAt):
				return nil
			}
			return response
		})
		idleCount, totalCount := 0, 0
		for second := range 20 {
			introduction, err := rpc.Introduce.Call(t.Context(), network.GetPeerClient(0), network.Genesis.Authorities[0].Address, &message.IntroductionRequest{Topic: network.Topic})
			if err != nil {
				t.Fatal(err)
			}
			for _, server := range introduction.Servers {
				if _, isRunning := network.Services[server.Port()-1].GetReplicaAge(network.Topic); second >= 12 {
					if totalCount++; !isRunning {
						idleCount++
					}
				}
			}
			time.Sleep(time.Second)
		}
		if idleCount > 0 || totalCount == 0 {
			t.Errorf("idleCount=%d of %d introduced servers, expected only running replicas", idleCount, totalCount)
		}
	})
}
