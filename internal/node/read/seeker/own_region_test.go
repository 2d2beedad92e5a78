package seeker_test

import (
	"net/netip"
	"testing"
	"time"

	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/linknet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// newTwoRegionOptions gives the topic 8 base replicas in each of two regions that are 110 ms apart.
func newTwoRegionOptions(roundTrip time.Duration) readnet.Options {
	const distance = 110 * time.Millisecond
	return readnet.Options{ProviderCount: 5, Depth: 1, PoolSize: 32, Links: &readnet.Links{RoundTrips: [][]time.Duration{{roundTrip, distance}, {distance, roundTrip}}}}
}

// listRegionalReplicas returns the base replicas of region under newTwoRegionOptions.
func listRegionalReplicas(region int) (replicas []netip.AddrPort) {
	for index := range 8 {
		replicas = append(replicas, linknet.GetAddress(readnet.MemberCount+2*index+region))
	}
	return replicas
}

// referTo replaces the replicas of every referral.
func referTo(replicas []netip.AddrPort) readnet.Rewrite {
	return func(_ int, request, response []byte) []byte {
		if decoded, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
			decoded.Referrals.Replicas = replicas
			return rpc.Pin.EncodeResponse(decoded)
		}
		if decoded, err := rpc.Resolve.DecodeResponse(response); rpc.Resolve.Matches(request) && err == nil {
			decoded.Referrals.Replicas = replicas
			return rpc.Resolve.EncodeResponse(decoded)
		}
		return response
	}
}

// The replicas of the seeker's region are slow or silent during its first lookup and its first measurement of the regions.
func TestSeekerReturnsToItsRegionAfterAFalseMeasurement(t *testing.T) {
	for name, isSilent := range map[string]bool{"delayed": false, "silent": true} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, newTwoRegionOptions(regionalRoundTrip), func(t *testing.T, network *readnet.Network) {
				network.Intercept(func(peerIndex int, _, response []byte) []byte {
					if peerIndex%2 == 0 && peerIndex >= readnet.MemberCount && isSilent {
						return nil
					} else if peerIndex%2 == 0 {
						time.Sleep(200 * time.Millisecond)
					}
					return response
				})
				client := network.NewLinkedSeeker(0, netem.AccessLink{})
				measureSample(t, network, client)
				time.Sleep(5 * time.Second)
				network.Intercept(nil)
				time.Sleep(time.Minute)
				measureSample(t, network, client)
				time.Sleep(5 * time.Second)
				if latency := measureSample(t, network, client); latency > 2*regionalRoundTrip+transportSlack {
					t.Errorf("latency=%s, expected two regional round trips", latency)
				}
			})
		})
	}
}

// The seeker has measured one peer at 56 ms, and the replicas of its region answer after 70 ms.
func TestSeekerOfAWideRegionWaitsForNoProbe(t *testing.T) {
	const roundTrip, replicaDelay = 56 * time.Millisecond, 14 * time.Millisecond
	runOnNetwork(t, newTwoRegionOptions(roundTrip), func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, _, response []byte) []byte {
			time.Sleep(replicaDelay)
			return response
		})
		client := network.NewLinkedSeeker(0, netem.AccessLink{})
		for index := range 4 {
			ctx, recorder := trace.WithRecorder(t.Context())
			result, err := client.Sample(ctx, network.Topic, seeker.SampleOptions{Count: 5})
			requireComplete(t, result, err)
			maxWait := roundTrip + replicaDelay + transportSlack
			if index > 0 {
				maxWait = transportSlack
			}
			if wait := recorder.Summarize().Durations[trace.Probes]; wait > maxWait {
				t.Errorf("lookup=%d: wait=%s for probes, expected at most %s", index, wait, maxWait)
			}
			time.Sleep(3 * time.Second)
		}
	})
}

// Every referral names the replicas of the other region, and claims that there are none.
func TestFalseReplicaCountPreventsNoDraw(t *testing.T) {
	runOnNetwork(t, newTwoRegionOptions(regionalRoundTrip), func(t *testing.T, network *readnet.Network) {
		network.InterceptAuthorities(referTo(listRegionalReplicas(1)))
		network.Intercept(func(_ int, request, response []byte) []byte {
			if decoded, err := rpc.Pin.DecodeResponse(response); rpc.Pin.Matches(request) && err == nil {
				decoded.Referrals.Replicas, decoded.Referrals.ReplicaCount = listRegionalReplicas(1), 0
				return rpc.Pin.EncodeResponse(decoded)
			}
			return response
		})
		client := network.NewLinkedSeeker(0, netem.AccessLink{})
		measureSample(t, network, client)
		time.Sleep(5 * time.Second)
		if latency := measureSample(t, network, client); latency > 2*regionalRoundTrip+transportSlack {
			t.Errorf("latency=%s, expected two regional round trips", latency)
		}
	})
}
