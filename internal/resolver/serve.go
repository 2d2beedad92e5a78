package resolver

import (
	"context"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/wire"
)

// Upload budgets. Beyond them, clients are referred to the cohort's own members, which keeps the
// load on authorities and bootstrap peers independent of the network's size.
const (
	// An authority sends each descriptor about 4 times per second after a burst of 8. The burst
	// exceeds the largest valid descriptor.
	uploadBytesPerSecond = 128 << 10
	uploadBurstBytes     = 256 << 10
	// A peer has one budget for all descriptors. With its burst, the members of one cohort supply
	// 7,000 seekers, who each ask two of them, when a topic becomes hot.
	peerUploadBytesPerSecond = 256 << 10
	peerUploadBurstBytes     = 2560 << 10
)

func (r *Resolver) selectUploadBudget() *rate.Limiter {
	if r.config.Client == nil {
		return rate.NewLimiter(uploadBytesPerSecond, uploadBurstBytes)
	}
	return r.uploadBudget
}

func (r *Resolver) handleResolve(_ context.Context, _ netip.AddrPort, request *wire.ResolveRequest) (*wire.ResolveResponse, error) {
	response := &wire.ResolveResponse{Peers: r.SamplePeers()}
	addHeader := func(generation uint64) {
		if signed := r.GetSignedHeader(generation); signed != nil {
			response.Headers = append(response.Headers, *signed)
		}
	}
	addHeader(request.Generation)
	latest := r.GetLatestGeneration()
	for _, generation := range [...]uint64{latest - 1, latest} {
		if generation > request.KnownGeneration {
			addHeader(generation)
		}
	}

	if header := r.getCachedHeader(request.ReferralGeneration); header != nil {
		response.Referrals = r.SampleReferrals(header)
	}
	cached := r.findRequestedDescriptor(request)
	if header := r.GetReadHeader(r.now()); request.PreferReferrals && header != nil {
		if response.Referrals = r.SampleReferrals(header); len(response.Referrals.Members) > 0 {
			return response, nil
		}
	}
	if cached != nil {
		if cached.uploadBudget.AllowN(time.Now(), len(cached.encoded)) {
			response.Descriptor = cached.encoded
		} else {
			response.Holders = sampleMembers(cached.cohort.GetReadMembers(), hintCount)
		}
	}
	return response, nil
}

func (r *Resolver) findRequestedDescriptor(request *wire.ResolveRequest) *descriptor {
	if request.Descriptor != nil {
		return r.getDescriptor(*request.Descriptor)
	}
	if request.Topic == nil {
		return nil
	}
	// This peer is someone's bootstrap peer, so Run prepares it for the next such request.
	select {
	case r.requestedTopics <- *request.Topic:
	default:
	}
	header := r.GetActiveHeader(r.now())
	if header == nil {
		return nil
	}
	return r.getDescriptor(header.Descriptors[header.Layout.FindCohort(epoch.GetRootShard(*request.Topic))])
}
