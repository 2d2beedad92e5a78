package server

import (
	"context"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

// findShardTree returns the tree that has root, from a followed topic or an own seat.
func (s *Service) findShardTree(topic record.TopicID, root merkle.Hash) (tree *snapshot.ShardTree, _ error) {
	if replica := s.getFollower(topic); replica != nil {
		tree = replica.FindShardTree(root)
	}
	if tree == nil {
		tree = s.config.Member.FindShardTree(topic, root)
	}
	if tree == nil {
		return nil, fmt.Errorf("%w: the topic has no shard tree with root=%x", rpc.ErrUnavailable, root[:8])
	}
	return tree, nil
}

func (s *Service) handleFetchShardTree(_ context.Context, _ netip.AddrPort, request *message.FetchShardTreeRequest) (*message.FetchShardTreeResponse, error) {
	tree, err := s.findShardTree(request.Topic, request.TreeRoot)
	if err != nil {
		return nil, err
	}
	response := &message.FetchShardTreeResponse{Hashes: tree.EncodeHashes()}
	s.servedLength.Add(uint64(len(response.Hashes)))
	return response, nil
}

// leafSelection collects the leaves that one request opens. Without a tree, the request names the shards' hashes itself.
type leafSelection struct {
	tree   *snapshot.ShardTree
	shards []int
}

// selectLeaves returns the selection for a request of shardCount shards with treeRoot, which can be zero.
func (s *Service) selectLeaves(topic record.TopicID, treeRoot merkle.Hash, shardCount int) (leafSelection, error) {
	if treeRoot == (merkle.Hash{}) {
		return leafSelection{}, nil
	}
	tree, err := s.findShardTree(topic, treeRoot)
	return leafSelection{tree, make([]int, 0, shardCount)}, err
}

// openLeaf returns the hashes of the request's next shard: those of the tree, or else named.
func (l *leafSelection) openLeaf(prefix epoch.Prefix, named snapshot.ShardHashes) (snapshot.ShardHashes, error) {
	if l.tree == nil {
		return named, nil
	}
	shard, found := l.tree.FindShard(prefix)
	if !found || len(l.shards) > 0 && shard <= l.shards[len(l.shards)-1] {
		return named, fmt.Errorf("%w: prefix=%d is not in the shard tree, or not in position order", codec.ErrMalformed, uint16(prefix))
	}
	l.shards = append(l.shards, shard)
	return l.tree.GetHashes(shard), nil
}

// proveLeaves is snapshot.ShardTree.ProveLeaves, or nil without a tree.
func (l *leafSelection) proveLeaves(omitsRoots bool) []byte {
	if l.tree == nil {
		return nil
	}
	return l.tree.ProveLeaves(l.shards, omitsRoots)
}

// openShard opens the leaf of id, and returns its version. root is as the request names it.
func (s *Service) openShard(leaves *leafSelection, id epoch.ShardID, root merkle.Hash) (snapshot.Shard, error) {
	hashes, err := leaves.openLeaf(id.Prefix, snapshot.ShardHashes{Root: root})
	if err != nil {
		return snapshot.Shard{}, err
	}
	return s.findShard(id, hashes.Root)
}

// trimProof returns proof as a seeker needs it. The hashes stay if it may have to ask the shards' members, which saves a round trip,
// and if the root cohort has stalled, because its members may no longer hold them.
func (v *topicView) trimProof(proof *snapshot.IndexProof, now int64) *snapshot.IndexProof {
	if proof == nil || now-proof.Certificate.Checkpoint.Timestamp > epoch.MaxSnapshotAge || v.isFromSeat && (len(v.replicas) == 0 || !proof.IsComplete(now)) {
		return proof
	}
	return proof.OmitHashes()
}
