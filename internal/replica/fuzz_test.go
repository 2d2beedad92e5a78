package replica_test

import (
	"testing"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/fetch"
	"example.com/cohortnet/internal/seeker"
	"example.com/cohortnet/internal/snapshot"
	"example.com/cohortnet/internal/testnet/readnet"
	"example.com/cohortnet/internal/transport"
	"example.com/cohortnet/internal/wire"
)

func FuzzReadHandlers(f *testing.F) {
	network := readnet.Start(f, readnet.Options{ProviderCount: 40, Depth: 1, Lookup: seeker.Options{Route: fetch.RouteReplica}})
	description, err := network.NewSeeker().DescribeTopic(f.Context(), network.Topic)
	if err != nil {
		f.Fatal(err)
	}
	client, topic, entry := wire.NewClient(nil, network.Genesis.NetworkID()), network.Topic, description.Pin.Shards[0]
	shard := epoch.ShardID{Topic: topic, Prefix: entry.Prefix}
	ranks := []wire.ShardRanks{{Prefix: entry.Prefix, Root: entry.Root, Ranks: []uint32{0, 2}}}
	f.Add(wire.Pin.EncodeRequest(client, &wire.PinRequest{Topic: topic, IncludeDescriptor: true, Weight: 1, ReplicaCount: 20}))
	f.Add(wire.FetchRanks.EncodeRequest(client, &wire.FetchRanksRequest{Topic: topic, Shards: ranks, Proof: description.Pin.Proof}))
	f.Add(wire.FetchKey.EncodeRequest(client, &wire.FetchKeyRequest{Shard: shard, Root: entry.Root}))
	f.Add(wire.FetchShardDelta.EncodeRequest(client, &wire.FetchShardDeltaRequest{Shard: shard, Root: entry.Root, Fingerprints: &snapshot.Fingerprints{}}))
	f.Add(wire.Recruit.EncodeRequest(client, &wire.RecruitRequest{Topic: topic, ReplicaCount: 1 << 15}))
	f.Fuzz(func(t *testing.T, request []byte) {
		for peerIndex := 0; peerIndex < readnet.PeerCount; peerIndex += readnet.CohortSize {
			if length := len(network.ServeRequest(t.Context(), peerIndex, request)); length == 0 || length > transport.MaxDatagramMessageSize {
				t.Fatalf("peer=%d: responseLength=%d, expected 1 to %d", peerIndex, length, transport.MaxDatagramMessageSize)
			}
		}
	})
}
