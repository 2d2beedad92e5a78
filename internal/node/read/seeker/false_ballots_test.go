package seeker_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/netem"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// No replica delivers the confirmed version, as with a hidden manifest, and the first calls of the sweep may reach liars too.
func TestFalselyConfirmedVersionIsFetchedFromMembers(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 100, Depth: 2}, func(t *testing.T, network *readnet.Network) {
		for _, test := range []struct{ silentReplicaCount, lyingMemberCount int32 }{{0, 0}, {1, 8}} {
			var replicaCallCount, memberCallCount atomic.Int32
			network.Intercept(func(peerIndex int, request, response []byte) []byte {
				switch isReplica := peerIndex >= readnet.MemberCount; {
				case !rpc.FetchRanks.Matches(request):
				case isReplica && replicaCallCount.Add(1) <= test.silentReplicaCount:
					return nil
				case isReplica, memberCallCount.Add(1) <= test.lyingMemberCount:
					return rpc.EncodeError(rpc.ErrUnavailable)
				}
				return response
			})
			client, startedAt := network.NewSeeker(), time.Now()
			requireSample(t, client, network.Topic, seeker.SampleOptions{Count: 50}, 50)
			if latency := time.Since(startedAt); test.lyingMemberCount == 0 && latency > 1300*time.Millisecond {
				t.Errorf("latency=%s, expected no wait for the retry budget", latency)
			}
		}
	})
}

// The near replicas confirm the version and withhold its records, and the others lack it.
func TestReplicasThatConfirmAndWithholdLoseTheirRank(t *testing.T) {
	const near, distant = 20 * time.Millisecond, 60 * time.Millisecond
	links := &readnet.Links{RoundTrips: [][]time.Duration{{near, distant}, {distant, near}}}
	runOnNetwork(t, readnet.Options{ProviderCount: 100, Depth: 2, Links: links}, func(t *testing.T, network *readnet.Network) {
		client := network.NewLinkedSeeker(0, netem.AccessLink{})
		requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 5}, 5)
		var pinServers sync.Map
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if query, err := rpc.Pin.DecodeRequest(request); err == nil && query.Topic == network.Topic {
				if _, wasAsked := pinServers.LoadOrStore(peerIndex, nil); wasAsked {
					t.Errorf("peerIndex=%d supplies another snapshot after it withheld the records", peerIndex)
				}
			}
			switch {
			case !rpc.FetchRanks.Matches(request) || peerIndex < readnet.MemberCount:
				return response
			case links.GetRegion(peerIndex) == 0:
				return nil
			}
			return rpc.EncodeError(rpc.ErrUnavailable)
		})
		for range 2 {
			time.Sleep(10 * time.Second)
			requireSample(t, client.Seeker, network.Topic, seeker.SampleOptions{Count: 5}, 5)
		}
	})
}

// Every replica lies, as if false hints had led the seeker only to liars. Each answers just before the timeout of a ballot.
func TestSlowFalseBallotsCannotForceRefusal(t *testing.T) {
	runOnNetwork(t, readnet.Options{ProviderCount: 100, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		denial := rpc.ListVersions.EncodeResponse(&message.VersionList{Capacity: message.Capacity{ServesRecords: true}, Versions: []message.VersionID{{1}}})
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			switch {
			case peerIndex < readnet.MemberCount:
				return response
			case rpc.FetchRanks.Matches(request):
				return nil
			case rpc.ListVersions.Matches(request):
				response = denial
			}
			time.Sleep(450 * time.Millisecond)
			return response
		})
		for range 3 {
			requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 5}, 5)
		}
	})
}
