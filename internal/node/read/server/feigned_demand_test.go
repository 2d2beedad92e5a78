package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/long"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// repeatActivation sends activation to the peer at peerIndex often enough to be accepted.
func repeatActivation(t *testing.T, network *readnet.Network, peerIndex int, activation *message.ReplicaActivation) {
	const claimCount = 3
	frame := rpc.ActivateReplica.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), activation)
	for range claimCount {
		network.ServeRequest(t.Context(), peerIndex, frame)
	}
}

func TestFourFeignedTopicsDoNotKeepAHotOneFromItsReplicas(t *testing.T) {
	const poolSize, topicCount, roundCount = 4, 4, 10
	runWithReplicas(t, readnet.Options{ProviderCount: 1, PoolSize: poolSize}, func(t *testing.T, network *readnet.Network) {
		for range roundCount {
			for index := range poolSize * topicCount {
				repeatActivation(t, network, readnet.MemberCount+index/topicCount, &message.ReplicaActivation{Topic: record.TopicID{byte(index % topicCount)}, ReplicaCount: poolSize})
			}
			activatePool(t, network)
		}
		if actual := network.CountReadyReplicas(); actual < poolSize {
			t.Errorf("readyCount=%d, expected %d", actual, poolSize)
		}
	})
}

func TestReplicasWithoutRunningParentsDoNotLoadTheMembers(t *testing.T) {
	long.Require(t)
	const poolSize, parentCount, roundCount = 104, 24, 4
	runWithReplicas(t, readnet.Options{ProviderCount: 1, PoolSize: poolSize}, func(t *testing.T, network *readnet.Network) {
		for _, address := range listCandidates(t, network)[parentCount:] {
			repeatActivation(t, network, getPeerIndex(address), &message.ReplicaActivation{Topic: network.Topic, ReplicaCount: poolSize})
		}
		time.Sleep(5 * time.Second)
		var pollCount atomic.Int64
		network.Intercept(func(_ int, frame, response []byte) []byte {
			if rpc.Poll.Matches(frame) {
				pollCount.Add(1)
			}
			return response
		})
		for range roundCount {
			renewForOneRound(network, 1)
		}
		if actual := pollCount.Load() / roundCount; actual > parentCount {
			t.Errorf("pollCount=%d per round from %d replicas, expected at most %d", actual, poolSize-parentCount, parentCount)
		}
	})
}
