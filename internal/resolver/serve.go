package resolver

import (
	"context"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/wire"
)

// An authority sends each descriptor about 4 times per second after a burst of 8, which exceeds the
// largest valid descriptor. Beyond that, clients are referred to the cohort's own members, so its
// load is independent of the network's size.
const (
	uploadBytesPerSecond = 128 << 10
	uploadBurstBytes     = 256 << 10
)

// UploadBudget reports whether a descriptor of length bytes may be sent to client, and charges it if so.
type UploadBudget func(client netip.AddrPort, length int) bool

// SetUploadBudget replaces an authority's limit per descriptor with a peer's bandwidth budget.
func (r *Resolver) SetUploadBudget(budget UploadBudget) { r.uploadBudget.Store(&budget) }

func (r *Resolver) admitUpload(client netip.AddrPort, cached *descriptor) bool {
	if budget := r.uploadBudget.Load(); budget != nil {
		return (*budget)(client, len(cached.encoded))
	}
	return cached.uploadLimiter.AllowN(time.Now(), len(cached.encoded))
}

func (r *Resolver) handleResolve(_ context.Context, client netip.AddrPort, request *wire.ResolveRequest) (*wire.ResolveResponse, error) {
	response := &wire.ResolveResponse{Peers: r.SamplePeers()}
	addHeader := func(generation uint64) {
		if signed := r.GetSignedHeader(generation); signed != nil {
			response.Headers = append(response.Headers, *signed)
		}
	}
	addHeader(request.Generation)
	known, latest := request.KnownGeneration, r.GetLatestGeneration()
	if header := r.getCachedHeader(latest); request.Topic != nil && header != nil && r.now()-header.ActivatesAt > epoch.MaxSnapshotAge {
		known = max(known, latest-1) // a first-time seeker can use no snapshot of the previous generation
	}
	for _, generation := range [...]uint64{latest - 1, latest} {
		if generation > known {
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
		if r.admitUpload(client, cached) {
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
