package server_test

import (
	"errors"
	"testing"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

func TestReplicaLoadsMissedVersionFromPinWithoutHashes(t *testing.T) {
	const providerCount = 40
	runWithReplicas(t, readnet.Options{ProviderCount: providerCount, Depth: 1}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, request, response []byte) []byte {
			if rpc.Poll.Matches(request) || rpc.FetchBundle.Matches(request) {
				return nil
			}
			return response
		})
		network.Register(providerCount, time.Minute, record.Content{})
		time.Sleep(2 * time.Second)
		client := rpc.NewClient(nil, network.Genesis.NetworkID())
		query := &message.FetchRanksRequest{Topic: network.Topic, IsCompact: true}
		for index := range readnet.MemberCount {
			polled, err := rpc.Poll.DecodeResponse(network.ServeRequest(t.Context(), index, rpc.Poll.EncodeRequest(client, &message.PinRequest{Topic: network.Topic, Padding: new(message.HeaderQuery).EncodeAsPadding()})))
			if err == nil && polled.Proof != nil {
				query.Proof, query.TreeRoot = polled.Proof.OmitHashes(), polled.Proof.Summary.Tree.Root()
			}
		}
		for _, entry := range query.Proof.ListEntries() {
			query.Shards = append(query.Shards, message.ShardRanks{Prefix: entry.Prefix, Ranks: []uint32{entry.Count - 1}})
		}
		withoutProof, loadedCount := *query, 0
		withoutProof.Proof = nil
		for index := readnet.MemberCount; index < readnet.PeerCount; index++ {
			fetchRanks := func(request *message.FetchRanksRequest) error {
				_, err := rpc.FetchRanks.DecodeResponse(network.ServeRequest(t.Context(), index, rpc.FetchRanks.EncodeRequest(client, request)))
				return err
			}
			if err := fetchRanks(&withoutProof); !errors.Is(err, rpc.ErrUnavailable) {
				t.Fatalf("peer=%d: err=%v before the proof", index, err)
			}
			if fetchRanks(query) == nil && fetchRanks(&withoutProof) == nil {
				loadedCount++
			}
		}
		if loadedCount == 0 {
			t.Error("no replica has loaded the version")
		}
	})
}
