package server_test

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func FuzzReadHandlers(f *testing.F) {
	network := readnet.Start(f, readnet.Options{ProviderCount: 40, Depth: 1, Lookup: seeker.Options{Route: fetch.RouteReplica}})
	description, err := network.NewSeeker().Download(f.Context(), network.Topic)
	if err != nil {
		f.Fatal(err)
	}
	client, topic, entry := rpc.NewClient(nil, network.Genesis.NetworkID()), network.Topic, description.Pin.Shards[0]
	shard := epoch.ShardID{Topic: topic, Prefix: entry.Prefix}
	ranks := []message.ShardRanks{{Prefix: entry.Prefix, Root: entry.Root, Ranks: []uint32{0, 2}}}
	f.Add(rpc.Pin.EncodeRequest(client, &message.PinRequest{Topic: topic, Padding: new(message.HeaderQuery).EncodeAsPadding(), NeedsMembers: true, NeedsReplicas: true, ReplicaCount: 20}))
	f.Add(rpc.FetchRanks.EncodeRequest(client, &message.FetchRanksRequest{Topic: topic, Shards: ranks, Proof: description.Pin.Proof}))
	f.Add(rpc.FetchKey.EncodeRequest(client, &message.FetchKeyRequest{Shard: shard, Root: entry.Root}))
	f.Add(rpc.FetchShardDelta.EncodeRequest(client, &message.FetchShardDeltaRequest{Shard: shard, Root: entry.Root, Fingerprints: &snapshot.Fingerprints{}}))
	f.Add(rpc.FetchShardDelta.EncodeRequest(client, &message.FetchShardDeltaRequest{Shard: shard, Root: entry.Root, BaseTimestamp: message.PacedDownload}))
	f.Add(rpc.FetchBundle.EncodeRequest(client, &message.BundleRequest{Poll: message.PinRequest{Topic: topic}, BaseRoots: []merkle.Hash{{1}, entry.Root, {}, entry.Root}}))
	treeRoot := description.Pin.Proof.Summary.Tree.Root()
	f.Add(rpc.FetchRanks.EncodeRequest(client, &message.FetchRanksRequest{Topic: topic, Shards: ranks, Proof: description.Pin.Proof.OmitHashes(), IsCompact: true, TreeRoot: treeRoot}))
	f.Add(rpc.FetchKey.EncodeRequest(client, &message.FetchKeyRequest{Shard: shard, TreeRoot: treeRoot}))
	f.Add(rpc.FetchTag.EncodeRequest(client, &message.FetchTagRequest{Topic: topic, Shards: []message.TaggedShard{{Prefix: entry.Prefix}}, TreeRoot: treeRoot}))
	f.Add(rpc.FetchShardTree.EncodeRequest(client, &message.FetchShardTreeRequest{Topic: topic, TreeRoot: treeRoot}))
	f.Add(rpc.ActivateReplica.EncodeRequest(client, &message.ReplicaActivation{Topic: topic, ReplicaCount: 1 << 15}))
	f.Fuzz(func(t *testing.T, request []byte) {
		for peerIndex := 0; peerIndex < readnet.PeerCount; peerIndex += readnet.CohortSize {
			if length := len(network.ServeRequest(t.Context(), peerIndex, request)); length == 0 || length > transport.MaxDatagramMessageSize {
				t.Fatalf("peer=%d: responseLength=%d, expected 1 to %d", peerIndex, length, transport.MaxDatagramMessageSize)
			}
		}
	})
}
