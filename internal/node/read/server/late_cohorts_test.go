package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/memnet"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// Every bundle arrives within 3 s of turning stale, and no member has a later snapshot. The 8 roots poll about 210 times,
// and one poll per bundle of the 24 children would add 384.
func TestChildrenOfLateCohortsRarelyPollTheMembers(t *testing.T) {
	const poolSize, roundCount, maxPollCount = 64, 16, 450
	runWithReplicas(t, readnet.Options{ProviderCount: 4, Depth: 1, PoolSize: poolSize, CertificationDelay: 5200 * time.Millisecond}, func(t *testing.T, network *readnet.Network) {
		time.Sleep(30 * time.Second)
		var pollCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Poll.Matches(request) {
				pollCount.Add(1)
			}
			return response
		})
		for range roundCount {
			renewForOneRound(network, 4)
		}
		if t.Logf("pollCount=%d", pollCount.Load()); pollCount.Load() > maxPollCount {
			t.Errorf("expected at most %d", maxPollCount)
		}
	})
}

func TestNewStripedReplicaWaitsForACompleteSnapshotUnlessItIsActivated(t *testing.T) {
	long.Require(t)
	runWithReplicas(t, readnet.Options{ProviderCount: 40, Depth: 1, StripeDepth: 1, PoolSize: 96}, func(t *testing.T, network *readnet.Network) {
		time.Sleep(10 * time.Second)
		network.SetCondition(readnet.Condition{StalePrefix: epoch.RootPrefix.Children()[0]})
		time.Sleep(12 * time.Second)
		var idle []int
		for peerIndex := readnet.MemberCount; peerIndex < len(network.Services); peerIndex++ {
			if network.Services[peerIndex].Stats().FollowedTopics == 0 {
				idle = append(idle, peerIndex)
			}
		}
		claimed, activated := idle[0], idle[1]
		isRunning := func(peerIndex int) bool {
			_, isRunning := network.Services[peerIndex].GetReplicaAge(network.Topic)
			return isRunning
		}
		claim := rpc.ProbeServer.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), &message.ServerProbe{Topic: network.Topic, ReplicaCount: 96})
		for range 10 {
			network.ServeRequest(t.Context(), claimed, claim)
		}
		activation := rpc.ActivateReplica.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), &message.ReplicaActivation{Topic: network.Topic, ReplicaCount: 96})
		for range 40 {
			network.ServeRequestFrom(t.Context(), memnet.GetAddress(0), activated, activation)
			time.Sleep(400 * time.Millisecond)
		}
		if isRunning(claimed) || !isRunning(activated) {
			t.Errorf("isRunning=%t after claims and %t after activations, expected false and true", isRunning(claimed), isRunning(activated))
		}
		network.SetCondition(readnet.Condition{})
		if time.Sleep(20 * time.Second); !isRunning(claimed) {
			t.Error("the claimed replica has not started after the stall")
		}
	})
}
