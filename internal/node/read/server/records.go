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
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/fetch"
)

const (
	// loadTimeout bounds how long a request waits for a version that the replica missed.
	loadTimeout = time.Second
	// A client is charged scanCostPerLeaf for a walk over a whole shard, and certificateCost for a proof.
	scanCostPerLeaf = 200 * time.Nanosecond
	certificateCost = 2 * time.Millisecond
	// maxUpdateAge covers a handover, in milliseconds. Catching up from an older base has the priority of a download.
	maxUpdateAge = 10_000
)

func (s *Service) handleFetchRanks(ctx context.Context, _ netip.AddrPort, request *message.FetchRanksRequest) (*message.FetchRanksResponse, error) {
	rankCount := 0
	for _, shard := range request.Shards {
		rankCount += max(len(shard.Ranks), 1)
	}
	if rankCount > message.MaxRankCount {
		return nil, fmt.Errorf("%w: rankCount=%d, limit is %d", codec.ErrMalformed, rankCount, message.MaxRankCount)
	}
	s.demand.recordFetch(request.Topic, time.Now())
	if shared, _ := s.findSharedReplica(request.Topic); shared != nil {
		shared.RecordSample(request.Topic)
	}
	// New seekers find the replicas only through the members, so a busy member prefers those seekers' requests for snapshots.
	if s.getFollower(request.Topic) == nil && s.demand.hasReplicas(request.Topic) && s.fetcher.Config().Client.GetEgress().Utilization > busyUtilization {
		return nil, rpc.ErrOverloaded
	}
	// Seekers sweep the members of a split topic while its replicas lag, so those replicas' catch-up comes first.
	if s.getFollower(request.Topic) == nil && s.isReplicationEnabled() && len(request.Shards) > 0 && request.Shards[0].Prefix != epoch.RootPrefix {
		if err := transport.LowerClass(ctx, transport.ClassLookup); err != nil {
			return nil, err
		}
	}
	if err := s.reserveBurstForChildren(ctx, rankCount); err != nil {
		return nil, err
	}
	response, err := s.proveRanks(request)
	if replica := s.getFollower(request.Topic); errors.Is(err, rpc.ErrUnavailable) && request.Proof != nil && replica != nil {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		if replica.LoadProof(ctx, request.Proof) == nil {
			response, err = s.proveRanks(request)
		}
		transport.Charge(ctx, certificateCost)
	}
	return response, err
}

func (s *Service) proveRanks(request *message.FetchRanksRequest) (*message.FetchRanksResponse, error) {
	leaves, err := s.selectLeaves(request.Topic, request.TreeRoot, len(request.Shards))
	if err != nil {
		return nil, err
	}
	proofs, length := make([]snapshot.RankProof, len(request.Shards)), 0
	for i, selection := range request.Shards {
		shard, err := s.openShard(&leaves, epoch.ShardID{Topic: request.Topic, Prefix: selection.Prefix}, selection.Root)
		if err != nil {
			return nil, err
		}
		if proofs[i], err = shard.ProveRanks(selection.Ranks); err != nil {
			return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
		}
		length += proofs[i].ComputeLength()
	}
	response := &message.FetchRanksResponse{Proofs: proofs, IsCompact: request.IsCompact, Leaves: leaves.proveLeaves(true)}
	s.servedLength.Add(uint64(length + len(response.Leaves)))
	return response, nil
}

func (s *Service) handleFetchKey(_ context.Context, _ netip.AddrPort, request *message.FetchKeyRequest) (*message.FetchKeyResponse, error) {
	leaves, err := s.selectLeaves(request.Shard.Topic, request.TreeRoot, 1)
	if err != nil {
		return nil, err
	}
	shard, err := s.openShard(&leaves, request.Shard, request.Root)
	if err != nil {
		return nil, err
	}
	response := &message.FetchKeyResponse{KeyProof: shard.ProveKey(request.Position), Leaves: leaves.proveLeaves(false)}
	s.servedLength.Add(uint64(len(response.Record) + len(response.Path) + len(response.Leaves)))
	return response, nil
}

func (s *Service) handleFetchShardDelta(ctx context.Context, client netip.AddrPort, request *message.FetchShardDeltaRequest) (*message.FetchShardDeltaResponse, error) {
	isDownload := request.BaseTimestamp == message.PacedDownload
	var entitledLength int
	var err error
	if !isDownload {
		if entitledLength, err = s.admitDelta(ctx, client, request); err != nil {
			return nil, err
		}
	}
	shard, err := s.findShard(request.Shard, request.Root)
	switch {
	case err != nil:
		return nil, err
	case isDownload:
		return s.uploadPage(ctx, request, shard)
	}
	response := s.computeDelta(ctx, request, shard)
	if length := response.Page.ComputeLength(); length <= entitledLength {
		if request.Shard.Prefix != epoch.RootPrefix && !s.hasRoomInSlot(length) { // The few members of an unsplit topic could not replace the parents.
			return nil, errSlotUsed
		}
		s.chargeChildQuota(ctx, length)
	}
	return response, nil
}

func (s *Service) computeDelta(ctx context.Context, request *message.FetchShardDeltaRequest, shard snapshot.Shard) *message.FetchShardDeltaResponse {
	var response message.FetchShardDeltaResponse
	if request.Fingerprints != nil {
		response.Page = shard.ComputeBucketPage(request.Fingerprints, request.Start)
	} else if request.BaseTimestamp == message.PacedDownload {
		response.Page = shard.ComputeDownloadPage(request.Start)
	} else if base, err := s.findShard(request.Shard, request.BaseRoot); err == nil {
		response.Page = shard.ComputeDeltaPage(base, request.Start)
	} else if view := s.config.Resolver.GetActiveView(s.fetcher.Now()); view != nil && view.HasVersion4() {
		response.Page, response.LacksBase = shard.ComputeRecentPage(request.BaseTimestamp, request.Start), true
	} else {
		response.Page, response.LacksBase = shard.ComputeRenewalPage(request.BaseTimestamp, request.Start), true
	}
	if response.LacksBase || request.Fingerprints != nil {
		transport.Charge(ctx, time.Duration(shard.Len())*scanCostPerLeaf)
	}
	s.servedLength.Add(uint64(response.Page.ComputeLength()))
	return &response
}

// admitDelta puts the start of a long catch-up behind a round's deltas. A child may wait for a shard that is still loading.
// entitledLength is that of follower.Follower.WaitForShard.
func (s *Service) admitDelta(ctx context.Context, client netip.AddrPort, request *message.FetchShardDeltaRequest) (entitledLength int, _ error) {
	if request.Start == (merkle.Key{}) && request.BaseTimestamp < s.fetcher.Now()-maxUpdateAge {
		if err := transport.LowerClass(ctx, transport.ClassRecords); err != nil {
			return 0, err
		}
	}
	replica := s.getFollower(request.Shard.Topic)
	if replica == nil || !replica.IsChild(client) {
		return 0, s.classifyFollower(ctx, client, request.Shard.Topic)
	}
	waitCtx, cancel := context.WithTimeout(ctx, fetch.DeltaHoldTime)
	defer cancel()
	return replica.WaitForShard(waitCtx, client, request.Root), nil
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
	if shard, isHeld := s.findSharedShard(id, root); isHeld {
		return shard, nil
	}
	return snapshot.Shard{}, fmt.Errorf("%w: shard=%s has no version with root=%x", rpc.ErrUnavailable, id, root[:8])
}
