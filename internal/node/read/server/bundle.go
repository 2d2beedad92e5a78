package server

import (
	"context"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
	"example.com/cohortnet/internal/node/read/fetch"
	"example.com/cohortnet/internal/node/read/follower"
)

// See journal/replicas.md.
const (
	// Every feederInterval-th replica is a feeder: it follows the members, and passes
	// each round on to the other replicas in one bundle.
	feederInterval = 5
	// A replica chooses among the last feederChoiceCount feeders before it, once there are half as many.
	feederChoiceCount = 16
	// maxBundleLength keeps the pages of a bundle within one datagram message.
	maxBundleLength = 48 << 10
)

// selectFeeders returns the feeders of the replica at index of replicas, in random order.
func selectFeeders(replicas []netip.AddrPort, index int) (feeders []netip.AddrPort) {
	feederCount := index/feederInterval + 1
	if index%feederInterval == 0 || feederCount < feederChoiceCount/2 {
		return nil
	}
	for feeder := max(feederCount-feederChoiceCount, 0); feeder < feederCount; feeder++ {
		feeders = append(feeders, replicas[feeder*feederInterval])
	}
	return resolver.SampleAddresses(feeders, len(feeders))
}

func (s *Service) handleFetchBundle(ctx context.Context, client netip.AddrPort, request *message.BundleRequest) (*message.BundleResponse, error) {
	replica := s.getFollower(request.Poll.Topic)
	if replica == nil {
		return nil, fmt.Errorf("%w: the topic is not followed", rpc.ErrUnavailable)
	}
	if err := s.classifyFollower(ctx, client, request.Poll.Topic); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fetch.BundleHoldTime)
	defer cancel()
	response := &message.BundleResponse{}
	if version := replica.WaitForVersion(ctx, request.Poll.KnownTimestamp); version != nil {
		response.Poll.Proof = version.Pin.Proof
		response.Pages = s.computePages(replica, version, request.BaseRoots)
	}
	s.completePoll(&request.Poll, &response.Poll)
	return response, nil
}

func (s *Service) computePages(replica *follower.Follower, version *follower.Version, baseRoots []merkle.Hash) []*snapshot.DeltaPage {
	pages, length := make([]*snapshot.DeltaPage, min(len(version.Shards), len(baseRoots))), 0
	for i := range pages {
		base, isHeld := replica.GetShard(baseRoots[i])
		if !isHeld || baseRoots[i] == version.Shards[i].Root() {
			continue
		}
		page := version.Shards[i].ComputeDeltaPage(base, merkle.Key{})
		if length+page.ComputeLength() > maxBundleLength {
			break
		}
		pages[i] = page
		length += page.ComputeLength()
	}
	s.servedLength.Add(uint64(length))
	return pages
}
