package seeker_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/read/proof"
	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/adversary"
	"example.com/cohortnet/internal/testing/testnet/readnet"
)

// editResponse returns frame after edit, if it is a successful response to a request for method.
func editResponse[Request, Response any](method rpc.Method[Request, Response], request, frame []byte, edit func(*Response)) []byte {
	response, err := method.DecodeResponse(frame)
	if !method.Matches(request) || err != nil {
		return frame
	}
	edit(response)
	return method.EncodeResponse(response)
}

// requireExactReads compares a sample, a filtered sample and a provider lookup of client with the draws on whole.
func requireExactReads(t *testing.T, network *readnet.Network, client *seeker.Seeker, whole *seeker.Snapshot) {
	t.Helper()
	for _, filter := range []sampling.Filter{{}, {RequiredTags: []string{"rare"}}} {
		query := sampling.Query{Seed: sampling.Seed{1}, Count: 10, Filter: filter}
		result := requireSample(t, client, network.Topic, seeker.SampleOptions{Count: query.Count, Filter: filter, Seed: &query.Seed}, query.Count)
		if result.Pin.HasHashes() || !slices.Equal(listKeys(result.Providers), listKeys(whole.Draw(query, time.Now().UnixMilli()))) {
			t.Errorf("filter=%+v, hasHashes=%t: expected the draw on all records from a pin without hashes", filter, result.Pin.HasHashes())
		}
	}
	result, err := client.FindProvider(t.Context(), network.Topic, readnet.GetProviderKey(7))
	if requireComplete(t, result, err); len(result.Providers) != 1 {
		t.Error("a registered provider is reported absent")
	}
}

func TestReplicasProveHashesWithTheRecords(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 3}, func(t *testing.T, network *readnet.Network) {
		registerTagged(network, 600, 25)
		whole, err := network.NewSeeker().Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		network.Intercept(func(peerIndex int, request, response []byte) []byte {
			if rpc.FetchShardTree.Matches(request) || peerIndex < readnet.MemberCount && (rpc.FetchRanks.Matches(request) || rpc.FetchKey.Matches(request) || rpc.FetchTag.Matches(request)) {
				t.Error("a lookup needed all hashes, or a member")
			}
			return response
		})
		requireExactReads(t, network, network.NewSeeker(), whole)
	})
}

// Every replica sends proofs that are consistent with each other, but not with the pinned tree.
func TestMembersReplaceReplicasThatForgeLeaves(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 1}, func(t *testing.T, network *readnet.Network) {
		registerTagged(network, 600, 25)
		whole, err := network.NewSeeker().Download(t.Context(), network.Topic)
		if err != nil {
			t.Fatal(err)
		}
		var rankCount, keyCount, tagCount, treeCount atomic.Int32
		network.Intercept(func(peerIndex int, request, frame []byte) []byte {
			if peerIndex < readnet.MemberCount {
				return frame
			}
			frame = editResponse(rpc.FetchRanks, request, frame, func(response *message.FetchRanksResponse) {
				rankCount.Add(1)
				query, _ := rpc.FetchRanks.DecodeRequest(request)
				otherShard := whole.Shards[(int(query.Shards[0].Prefix)+1)%len(whole.Shards)]
				response.Proofs[0], _ = otherShard.ProveRanks(query.Shards[0].Ranks)
			})
			frame = editResponse(rpc.FetchKey, request, frame, func(response *message.FetchKeyResponse) {
				keyCount.Add(1)
				response.KeyProof, response.Leaves = snapshot.Shard{}.ProveKey([32]byte{}), make([]byte, 1)
			})
			frame = editResponse(rpc.FetchTag, request, frame, func(response *message.FetchTagResponse) {
				tagCount.Add(1)
				response.Proofs, response.Leaves = slices.Repeat([]snapshot.TagProof{snapshot.TagIndex{}.ProveTag("")}, 4), make([]byte, 4)
			})
			return editResponse(rpc.FetchShardTree, request, frame, func(response *message.FetchShardTreeResponse) {
				treeCount.Add(1)
				response.Hashes = make([]byte, 4)
			})
		})
		client := network.NewSeeker(func(config *seeker.Config) { config.Options.Timeout = 12 * time.Second })
		requireExactReads(t, network, client, whole)
		result := requireSample(t, network.NewSeeker(func(config *seeker.Config) { config.Options.Timeout = 12 * time.Second }), network.Topic, seeker.SampleOptions{Count: 5, Transcript: true}, 5)
		if _, err := proof.Verify(network.Genesis, proof.NewSample(readnet.TopicName, result)); err != nil {
			t.Error(err)
		}
		if min(rankCount.Load(), keyCount.Load(), tagCount.Load(), treeCount.Load()) == 0 {
			t.Errorf("forged ranks=%d, keys=%d, tags=%d, trees=%d; expected each", rankCount.Load(), keyCount.Load(), tagCount.Load(), treeCount.Load())
		}
	})
}

func TestOfflineProofNeedsTheShardHashes(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 1, ProviderCount: 20}, func(t *testing.T, network *readnet.Network) {
		result := requireSample(t, network.NewSeeker(), network.Topic, seeker.SampleOptions{Count: 5, Transcript: true}, 5)
		result.Transcript.Pin.Proof = result.Transcript.Pin.Proof.OmitHashes()
		if _, err := proof.Verify(network.Genesis, proof.NewSample(readnet.TopicName, result)); err == nil || !strings.Contains(err.Error(), "hashes") {
			t.Errorf("err=%v, expected one about the missing hashes", err)
		}
	})
}

func TestFollowersRejectSnapshotsWithoutHashes(t *testing.T) {
	runOnNetwork(t, readnet.Options{Depth: 1, ProviderCount: 20}, func(t *testing.T, network *readnet.Network) {
		network.Intercept(func(_ int, request, frame []byte) []byte {
			return editResponse(rpc.Poll, request, frame, func(response *message.PinResponse) { response.Proof = response.Proof.OmitHashes() })
		})
		if pin, err := network.NewSeeker().Fetcher().PollSnapshot(t.Context(), network.Topic, nil); err == nil {
			t.Errorf("pin=%+v, expected an error", pin)
		}
	})
}

func TestLookupsSurviveLiesAboutTheShardTree(t *testing.T) {
	for _, behavior := range []adversary.Behavior{adversary.Equivocate, adversary.WithholdCertificates} {
		t.Run(string(behavior), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network := readnet.StartTopics(t, readnet.TopicOptions{
					ProviderCounts: []int{300}, Depth: 2, PeerCount: 60, CohortCount: 4, CohortSize: 20, PoolSize: 30, ProtocolVersion: epoch.Version4,
					IsLiar: func(peerIndex int) bool { return peerIndex%5 == 0 }, Links: &readnet.Links{RoundTrips: [][]time.Duration{{60 * time.Millisecond}}},
				})
				network.Coalition.SetBehaviors(behavior)
				for index := range 15 {
					client := network.NewSeeker()
					requireSample(t, client, network.Topics[0], seeker.SampleOptions{Count: 20, Transcript: index%3 == 0}, 20)
					result, err := client.FindProvider(t.Context(), network.Topics[0], readnet.GetProviderKey(index))
					if requireComplete(t, result, err); len(result.Providers) != 1 {
						t.Error("a registered provider is reported absent")
					}
					time.Sleep(2 * time.Second)
				}
				if network.Coalition.GetFaultCounts()[behavior] == 0 {
					t.Error("no liar has lied")
				}
			})
		})
	}
}
