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
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/transport"
)

// tagIndexCount fits a topic with the most shards.
const tagIndexCount = 256

// tagIndexCache holds one tag index per shard, so its size follows that of the shards.
type tagIndexCache = lru.Cache[epoch.ShardID, snapshot.TagIndex]

func newTagIndexCache() *tagIndexCache {
	cache, _ := lru.New[epoch.ShardID, snapshot.TagIndex](tagIndexCount) // fails only for a size below 1
	return cache
}

func (s *Service) handleFetchTag(ctx context.Context, _ netip.AddrPort, request *message.FetchTagRequest) (*message.FetchTagResponse, error) {
	if len(request.Shards) > message.MaxTagShardCount {
		return nil, fmt.Errorf("%w: shardCount=%d, limit is %d", codec.ErrMalformed, len(request.Shards), message.MaxTagShardCount)
	}
	var response message.FetchTagResponse
	for _, version := range request.Shards {
		id := epoch.ShardID{Topic: request.Topic, Prefix: version.Prefix}
		index, _ := s.tagIndexes.Get(id)
		if index.Root() != version.TagRoot {
			shard, err := s.findShard(id, version.Root)
			if err != nil {
				return nil, err
			}
			startedAt := time.Now()
			index = shard.BuildTagIndex()
			transport.Charge(ctx, time.Since(startedAt))
			s.tagIndexes.Add(id, index)
		}
		if index.Root() != version.TagRoot {
			return nil, fmt.Errorf("%w: root=%x does not have tagRoot=%x", codec.ErrMalformed, version.Root[:8], version.TagRoot[:8])
		}
		response.Proofs = append(response.Proofs, index.ProveTag(string(request.Tag)))
	}
	return &response, nil
}
