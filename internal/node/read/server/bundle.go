package server

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/limit"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/read/fetch"
)

// Children choose the bases of their deltas, and so their length. Together they get childShare of the bandwidth
// outside their shares as hosts, and childBurstLength bytes at once.
const (
	childShare       = 0.5
	childBurstLength = 1 << 20
)

func (s *Service) handleFetchBundle(ctx context.Context, client netip.AddrPort, request *message.BundleRequest) (*message.BundleResponse, error) {
	replica := s.getFollower(request.Poll.Topic)
	if replica == nil || replica.GetState().Latest == nil {
		return nil, errNotFollowed
	}
	if replica.IsChild(client) {
		s.requests.extendRequest(request.Poll.Topic, time.Now().Add(fetch.BundleHoldTime)) // The tree shrinks from its leaves.
	} else if err := s.classifyFollower(ctx, client, request.Poll.Topic); err != nil {
		return nil, err
	}
	holdCtx, release := s.holdRequest(ctx, holdKey{request.Poll.Topic, limit.GetHost(client), transport.IsValidated(ctx)})
	defer release()
	response, length, isFirst := replica.BuildBundle(holdCtx, client, request)
	if response.Poll.Proof == nil && errors.Is(holdCtx.Err(), context.Canceled) {
		return nil, errDisplaced
	}
	if isFirst {
		s.chargeChildQuota(ctx, length)
	}
	s.servedLength.Add(uint64(length))
	s.completePoll(&request.Poll, &response.Poll)
	return response, nil
}

// holdKey names the one request for a bundle that may wait. A forged address cannot displace a validated one.
type holdKey struct {
	topic       record.TopicID
	host        limit.Host
	isValidated bool
}

// holdRequest returns a context that lasts for fetch.BundleHoldTime, or until the next call with key cancels it. The transport
// checks a host's share of the egress only when a request arrives, so the responses to any number of waiting ones would pass it.
func (s *Service) holdRequest(ctx context.Context, key holdKey) (_ context.Context, release func()) {
	ctx, cancel := context.WithTimeout(ctx, fetch.BundleHoldTime)
	if previous, isHeld := s.heldRequests.Swap(key, &cancel); isHeld {
		cancelPrevious, _ := previous.(*context.CancelFunc)
		(*cancelPrevious)()
	}
	return ctx, func() {
		cancel()
		s.heldRequests.CompareAndDelete(key, &cancel)
	}
}

// chargeChildQuota lets the children's quota, while it lasts, pay for a response of length bytes instead of the recipient's share as a host.
func (s *Service) chargeChildQuota(ctx context.Context, length int) {
	s.childQuota.SetLimit(rate.Limit(childShare * float64(s.fetcher.Config().Client.GetEgress().BitsPerSecond) / 8))
	if s.childQuota.AllowN(time.Now(), length) {
		transport.ExemptFromHostShare(ctx)
	}
}

var (
	errNotFollowed = fmt.Errorf("%w: the topic is not followed", rpc.ErrUnavailable)
	errDisplaced   = fmt.Errorf("%w: a later request of the same host waits for the bundle", rpc.ErrOverloaded)
)
