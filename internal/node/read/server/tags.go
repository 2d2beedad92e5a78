package server

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/transport"
)

// tagIndexCount fits a topic with the most shards.
const tagIndexCount = 256

// tagIndexCache holds the last two tag indexes of each shard, because seekers pin both versions around a change.
type tagIndexCache = lru.Cache[epoch.ShardID, [2]snapshot.TagIndex]

func newTagIndexCache() *tagIndexCache {
	cache, _ := lru.New[epoch.ShardID, [2]snapshot.TagIndex](tagIndexCount) // fails only for a size below 1
	return cache
}

// loadTagIndex returns the tag index of version. The client pays for building it, and so for each eviction.
func (s *Service) loadTagIndex(ctx context.Context, topic record.TopicID, version message.TaggedShard) (snapshot.TagIndex, error) {
	id := epoch.ShardID{Topic: topic, Prefix: version.Prefix}
	cached, _ := s.tagIndexes.Get(id)
	for _, index := range cached {
		if index.Root() == version.TagRoot {
			return index, nil
		}
	}
	shard, err := s.findShard(id, version.Root)
	if err != nil {
		return snapshot.TagIndex{}, err
	}
	startedAt := time.Now()
	index := shard.BuildTagIndex()
	transport.Charge(ctx, time.Since(startedAt))
	if shard.Len() > 0 {
		s.tagIndexes.Add(id, [2]snapshot.TagIndex{index, cached[0]})
	}
	if index.Root() != version.TagRoot {
		return snapshot.TagIndex{}, fmt.Errorf("%w: root=%x does not have tagRoot=%x", codec.ErrMalformed, version.Root[:8], version.TagRoot[:8])
	}
	return index, nil
}

func (s *Service) handleFetchTag(ctx context.Context, _ netip.AddrPort, request *message.FetchTagRequest) (*message.FetchTagResponse, error) {
	if len(request.Shards) > message.MaxTagShardCount {
		return nil, fmt.Errorf("%w: shardCount=%d, limit is %d", codec.ErrMalformed, len(request.Shards), message.MaxTagShardCount)
	}
	leaves, err := s.selectLeaves(request.Topic, request.TreeRoot, len(request.Shards))
	if err != nil {
		return nil, err
	}
	var response message.FetchTagResponse
	for _, named := range request.Shards {
		hashes, err := leaves.openLeaf(named.Prefix, snapshot.ShardHashes{Root: named.Root, TagRoot: named.TagRoot})
		if err != nil {
			return nil, err
		}
		index, err := s.loadTagIndex(ctx, request.Topic, message.TaggedShard{Prefix: named.Prefix, Root: hashes.Root, TagRoot: hashes.TagRoot})
		if err != nil {
			return nil, err
		}
		response.Proofs = append(response.Proofs, index.ProveTag(string(request.Tag)))
	}
	response.Leaves = leaves.proveLeaves(false)
	return &response, nil
}
