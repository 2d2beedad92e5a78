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
	// With the default budget, the transport admits minLargeBurstLength bytes of updates at once while lookups saturate it.
	minLargeBurstLength = 64 << 10
	// A parent that sends larger ones keeps parentRecordShare of its bandwidth for records, and recordBurstLength bytes at once.
	parentRecordShare = 0.15
	recordBurstLength = 128 << 10
	// typicalRankLength is that of a record with its proof, in bytes.
	typicalRankLength = 450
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
	if len(response.Pages) > 1 && length > 0 && !s.hasRoomInSlot(length) {
		response.Pages, response.Poll.IsOverloaded, response.Poll.ServesRecords, length = nil, true, false, 0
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
	if childBurstLength-s.childQuota.Tokens() > minLargeBurstLength {
		s.largeBurstAt.Store(s.fetcher.Now())
	}
}

// hasRoomInSlot reports whether the children's updates stay within their share of one slot with length more bytes, or are the
// first ones. On a slow uplink, further ones would wait for seconds, and so would the peer's own requests behind them.
func (s *Service) hasRoomInSlot(length int) bool {
	if !s.fetcher.Config().Client.GetEgress().IsLinkLimited {
		return true
	}
	usedLength := childBurstLength - s.childQuota.Tokens()
	slotLength := float64(s.childQuota.Limit()) * float64(s.fetcher.Config().Genesis.Parameters.RoundInterval) / 1000
	return usedLength < minLargeBurstLength || usedLength+float64(length) <= slotLength
}

// sendsLargeUpdates reports whether the updates of the peer's children have recently taken much of its budget at once.
func (s *Service) sendsLargeUpdates() bool {
	return s.fetcher.Now()-s.largeBurstAt.Load() < 2*s.fetcher.Config().Genesis.Parameters.RoundInterval
}

// reserveBurstForChildren leaves the requests for rankCount records beyond parentRecordShare only the bandwidth that a saturated parent's children
// do not need. Lookups would otherwise keep its budget so low that the transport refuses most of the next slot's updates.
func (s *Service) reserveBurstForChildren(ctx context.Context, rankCount int) error {
	if !s.sendsLargeUpdates() {
		return nil
	}
	egress := s.fetcher.Config().Client.GetEgress()
	s.recordQuota.SetLimit(rate.Limit(parentRecordShare * float64(egress.BitsPerSecond) / 8))
	if s.recordQuota.AllowN(time.Now(), rankCount*typicalRankLength) || egress.Utilization < fullUtilization {
		return nil
	}
	return transport.LowerClass(ctx, transport.ClassBackground)
}

var (
	errNotFollowed = fmt.Errorf("%w: the topic is not followed", rpc.ErrUnavailable)
	errSlotUsed    = fmt.Errorf("%w: the children's share of this slot is in use", rpc.ErrOverloaded)
	errDisplaced   = fmt.Errorf("%w: a later request of the same host waits for the bundle", rpc.ErrOverloaded)
)
