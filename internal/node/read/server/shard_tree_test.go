package server

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/testing/fixture/unsigned"
)

// stripeSource holds a shard tree, and the records of only the shards below stripe.
type stripeSource struct {
	Source
	tree   *snapshot.ShardTree
	stripe epoch.Prefix
	shards map[merkle.Hash]snapshot.Shard
}

func (s *stripeSource) FindShardTree(_ record.TopicID, root merkle.Hash) *snapshot.ShardTree {
	if root != s.tree.Root() {
		return nil
	}
	return s.tree
}

func (s *stripeSource) GetShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, bool) {
	return s.shards[root], s.stripe.Overlaps(id.Prefix)
}

func TestServerOfOneStripeProvesItsRanksUnderTheTreeRoot(t *testing.T) {
	const firstPrefix, shardCount = 16, 16
	source, parameters := &stripeSource{stripe: 5, shards: map[merkle.Hash]snapshot.Shard{}}, epoch.DefaultParameters()
	var manifest []snapshot.ManifestEntry
	for index := range shardCount {
		put := snapshot.Put{Registration: unsigned.NewEntry(index, 1000, 60_000, 0).Registration(), IsLive: true}
		shard, _ := snapshot.Shard{}.ApplyDelta(&parameters, snapshot.ShardDelta{Puts: []snapshot.Put{put}})
		source.shards[shard.Root()] = shard
		manifest = append(manifest, snapshot.ManifestEntry{Prefix: epoch.Prefix(firstPrefix + index), Root: shard.Root(), Count: shard.Weight(), Timestamp: 1})
	}
	source.tree = snapshot.State{}.SetCompactManifest(record.TopicID{}, manifest).GetSummary(epoch.GetRootShard(record.TopicID{})).Tree
	service := &Service{config: Config{Member: source}}
	fetchRanks := func(treeRoot merkle.Hash, first, second epoch.Prefix) (*message.FetchRanksResponse, error) {
		shards := []message.ShardRanks{{Prefix: first, Ranks: []uint32{0}}, {Prefix: second, Ranks: []uint32{0}}}
		return service.proveRanks(&message.FetchRanksRequest{Shards: shards, IsCompact: true, TreeRoot: treeRoot})
	}

	response, err := fetchRanks(source.tree.Root(), 20, 23)
	if err != nil {
		t.Fatal(err)
	}
	roots := make([]merkle.Hash, len(response.Proofs))
	for i := range roots {
		roots[i], _, _ = response.Proofs[i].ComputeRoot([]uint32{0}) // A failure yields another root.
	}
	if _, err := source.tree.VerifyLeaves([]int{20 - firstPrefix, 23 - firstPrefix}, roots, response.Leaves); err != nil {
		t.Error(err)
	}
	if _, err := fetchRanks(merkle.Hash{1}, 20, 23); !errors.Is(err, rpc.ErrUnavailable) {
		t.Errorf("unknown tree: err=%v", err)
	}
	for second, expected := range map[epoch.Prefix]error{24: rpc.ErrUnavailable, 21: codec.ErrMalformed, 20: codec.ErrMalformed, 6: codec.ErrMalformed, 0: codec.ErrMalformed, 65535: codec.ErrMalformed} {
		if _, err := fetchRanks(source.tree.Root(), 21, second); !errors.Is(err, expected) {
			t.Errorf("prefix=%d after 21: err=%v, expected %v", uint16(second), err, expected)
		}
	}
}
