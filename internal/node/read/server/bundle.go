package server

import (
	"context"
	"fmt"
	"net/netip"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/fetch"
)

func (s *Service) handleFetchBundle(ctx context.Context, client netip.AddrPort, request *message.BundleRequest) (*message.BundleResponse, error) {
	replica := s.getFollower(request.Poll.Topic)
	if replica == nil || replica.GetState().Latest == nil {
		return nil, errNotFollowed
	}
	if !replica.IsChild(client) {
		if err := transport.LowerClass(ctx, transport.ClassLookup); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, fetch.BundleHoldTime)
	defer cancel()
	response, isFirst := replica.BuildBundle(ctx, client, request)
	if isFirst {
		transport.WaiveEgressCharge(ctx)
	}
	s.completePoll(&request.Poll, &response.Poll)
	return response, nil
}

var errNotFollowed = fmt.Errorf("%w: the topic is not followed", rpc.ErrUnavailable)
