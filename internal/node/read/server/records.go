package server

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// loadTimeout bounds how long a request waits for a version that the replica missed.
	loadTimeout = time.Second
	// scanCostPerLeaf charges the CPU time of walking a whole shard to the bandwidth budget, in bytes.
	scanCostPerLeaf = 4
	// maxUpdateAge covers a handover, in milliseconds. Catching up from an older base has the priority of a download.
	maxUpdateAge = 10_000
	// certificateCost is the charge for a certificate check: at most 50 per second with the default budget.
	certificateCost = 10_000
)

func (s *Service) handleFetchRanks(ctx context.Context, _ netip.AddrPort, request *message.FetchRanksRequest) (*message.FetchRanksResponse, int, error) {
	rankCount := 0
	for _, shard := range request.Shards {
		rankCount += max(len(shard.Ranks), 1)
	}
	if rankCount > message.MaxRankCount {
		return nil, 0, fmt.Errorf("%w: rankCount=%d, limit is %d", codec.ErrMalformed, rankCount, message.MaxRankCount)
	}
	response, length, err := s.proveRanks(request)
	if replica := s.getFollower(request.Topic); errors.Is(err, rpc.ErrUnavailable) && request.Proof != nil && replica != nil {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		if replica.LoadProof(ctx, request.Proof) == nil {
			response, length, err = s.proveRanks(request)
		}
		length += certificateCost
	}
	return response, length, err
}

func (s *Service) proveRanks(request *message.FetchRanksRequest) (*message.FetchRanksResponse, int, error) {
	proofs, length := make([]snapshot.RankProof, len(request.Shards)), 0
	for i, selection := range request.Shards {
		shard, err := s.findShard(epoch.ShardID{Topic: request.Topic, Prefix: selection.Prefix}, selection.Root)
		if err != nil {
			return nil, 0, err
		}
		if proofs[i], err = shard.ProveRanks(selection.Ranks); err != nil {
			return nil, 0, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
		}
		length += proofs[i].ComputeLength()
	}
	return &message.FetchRanksResponse{Proofs: proofs}, length, nil
}

func (s *Service) handleFetchKey(_ context.Context, _ netip.AddrPort, request *message.FetchKeyRequest) (*snapshot.KeyProof, int, error) {
	shard, err := s.findShard(request.Shard, request.Root)
	if err != nil {
		return nil, 0, err
	}
	proof := shard.ProveKey(request.Position)
	return &proof, len(proof.Record) + len(proof.Path), nil
}

func (s *Service) handleFetchShardDelta(_ context.Context, client netip.AddrPort, request *message.FetchShardDeltaRequest) (*message.FetchShardDeltaResponse, int, error) {
	shard, err := s.findShard(request.Shard, request.Root)
	if err != nil {
		return nil, 0, err
	}
	var response message.FetchShardDeltaResponse
	if request.Fingerprints != nil {
		response.Page = shard.ComputeBucketPage(request.Fingerprints, request.Start)
	} else if base, err := s.findShard(request.Shard, request.BaseRoot); err == nil {
		response.Page = shard.ComputeDeltaPage(base, request.Start)
	} else if request.BaseTimestamp < s.fetcher.Now()-maxUpdateAge && !s.budget.hasCapacity(client, priorityFirstPage) {
		return nil, 0, s.budget.describeOverload()
	} else {
		response.Page, response.LacksBase = shard.ComputeRenewalPage(request.BaseTimestamp, request.Start), true
	}
	length := response.Page.ComputeLength()
	if response.LacksBase || request.Fingerprints != nil || request.Start != (merkle.Key{}) {
		length = max(length, scanCostPerLeaf*shard.Len())
	}
	return &response, length, nil
}

// findShard returns the version of a shard that has root, from a followed topic or an own seat.
func (s *Service) findShard(id epoch.ShardID, root merkle.Hash) (snapshot.Shard, error) {
	if !id.Prefix.IsValid() {
		return snapshot.Shard{}, fmt.Errorf("%w: prefix=%d is invalid", codec.ErrMalformed, uint16(id.Prefix))
	}
	if root == (merkle.Hash{}) {
		return snapshot.Shard{}, nil
	}
	if replica := s.getFollower(id.Topic); replica != nil {
		if shard, isHeld := replica.GetShard(root); isHeld {
			return shard, nil
		}
	}
	if shard, isHeld := s.config.Member.GetShard(id, root); isHeld {
		return shard, nil
	}
	return snapshot.Shard{}, fmt.Errorf("%w: shard=%s has no version with root=%x", rpc.ErrUnavailable, id, root[:8])
}
