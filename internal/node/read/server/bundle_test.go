package server_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestParentsSpareMembersAndCannotHoldReplicasBack(t *testing.T) {
	const providerCount, shardCount, roundCount = 200, 16, 8
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 2, PoolSize: 200}, func(t *testing.T, network *readnet.Network) {
		falsify := func(response []byte) []byte {
			bundle, err := rpc.FetchBundle.DecodeResponse(response)
			if err != nil {
				return response
			}
			slices.Reverse(bundle.Pages)
			return rpc.FetchBundle.EncodeResponse(bundle)
		}
		for _, test := range []struct {
			behavior string
			rewrite  func(response []byte) []byte
		}{{"honest", bytes.Clone}, {"false", falsify}, {"silent", func([]byte) []byte { return nil }}} {
			var deltaCount atomic.Int64
			network.Intercept(func(_ int, request, response []byte) []byte {
				if rpc.FetchShardDelta.Matches(request) {
					deltaCount.Add(1)
				} else if rpc.FetchBundle.Matches(request) {
					return test.rewrite(response)
				}
				return response
			})
			for range roundCount {
				renewForOneRound(network, providerCount)
				requireCurrentReplicas(t, network)
			}
			perRound := int(deltaCount.Load()) / roundCount / network.CountReplicas()
			if test.behavior == "honest" && perRound > shardCount/2 {
				t.Errorf("deltaCount=%d per replica and round, expected at most %d", perRound, shardCount/2)
			}
		}
	})
}

// Late rounds are a sign of busy members, so they must not multiply the requests to them.
func TestLateShardKeepsReplicasWithTheirParents(t *testing.T) {
	const providerCount, shardCount, roundCount = 200, 16, 3
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 2, PoolSize: 200}, func(t *testing.T, network *readnet.Network) {
		network.SetCondition(readnet.Condition{StalePrefix: requirePin(t, network.NewSeeker().Fetcher(), network.Topic).Shards[0].Prefix})
		time.Sleep(6 * time.Second)
		var deltaCount atomic.Int64
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.FetchShardDelta.Matches(request) {
				deltaCount.Add(1)
			}
			return response
		})
		for range roundCount {
			renewForOneRound(network, providerCount)
		}
		if perRound := int(deltaCount.Load()) / roundCount / network.CountReplicas(); perRound > shardCount/2 {
			t.Errorf("deltaCount=%d per replica and round, expected at most %d", perRound, shardCount/2)
		}
	})
}

func TestParentsOfUnsplitTopicSupplyDeltaThatExceedsBundle(t *testing.T) {
	const providerCount = 300
	runWithReplicas(t, readnet.Options{ProviderCount: 1, PoolSize: 150}, func(t *testing.T, network *readnet.Network) {
		pool := activatePool(t, network)
		var downloadCount atomic.Int64
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if delta, err := rpc.FetchShardDelta.DecodeRequest(request); err == nil && delta.Start == (merkle.Key{}) && peerIndex < readnet.MemberCount {
				downloadCount.Add(1)
			}
			return response
		})
		renewForOneRound(network, providerCount)
		time.Sleep(7 * time.Second)
		requireCurrentReplicas(t, network)
		if actual := int(downloadCount.Load()); actual > len(pool)/2 {
			t.Errorf("downloadCount=%d at the members, expected at most %d", actual, len(pool)/2)
		}
	})
}

func renewForOneRound(network *readnet.Network, providerCount int) {
	for index := range providerCount {
		network.Register(index, 5*time.Minute, record.Content{})
	}
	time.Sleep(time.Duration(network.Genesis.Parameters.RoundInterval) * time.Millisecond)
}

// requireCurrentReplicas fails unless every server of the topic offers a snapshot that stays complete for 2 s.
func requireCurrentReplicas(t *testing.T, network *readnet.Network) {
	t.Helper()
	request := rpc.Pin.EncodeRequest(rpc.NewClient(nil, network.Genesis.NetworkID()), &message.PinRequest{Topic: network.Topic, Padding: new(message.HeaderQuery).EncodeAsPadding()})
	for index := range network.Services {
		response, err := rpc.Pin.DecodeResponse(network.ServeRequest(t.Context(), index, request))
		if err != nil || response.Proof != nil && !response.Proof.IsComplete(time.Now().Add(2*time.Second).UnixMilli()) {
			t.Fatalf("peer=%d: err=%v, expected a current snapshot", index, err)
		}
	}
}
