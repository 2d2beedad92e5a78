package resolver

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

// An authority sends each descriptor about 4 times per second after a burst of 8, which exceeds the
// largest valid descriptor. Beyond that, clients are referred to the cohort's own members, so its
// load is independent of the network's size.
const (
	uploadBytesPerSecond = 128 << 10
	uploadBurstBytes     = 256 << 10
)

// Urgency says why a client needs a descriptor.
type Urgency int

// Values of Urgency.
const (
	// UrgencyPrefetch is that of a seeker whose next lookup may need it.
	UrgencyPrefetch Urgency = iota
	// UrgencyLookup applies once its epoch has begun.
	UrgencyLookup
	// UrgencyHandover is that of the seats and replicas of an announced epoch.
	UrgencyHandover
)

// UploadBudget reports whether a descriptor of length bytes may be sent to client, and charges it if so.
type UploadBudget func(client netip.AddrPort, length int, urgency Urgency) bool

// SetUploadBudget replaces an authority's limit per descriptor with a peer's bandwidth budget.
func (r *Resolver) SetUploadBudget(budget UploadBudget) { r.uploadBudget.Store(&budget) }

func (r *Resolver) admitUpload(client netip.AddrPort, cached *descriptor, isOptional bool) bool {
	if budget := r.uploadBudget.Load(); budget != nil {
		urgency := UrgencyLookup
		if active := r.GetActiveHeader(r.now()); isOptional {
			urgency = UrgencyPrefetch
		} else if active == nil || cached.cohort.Epoch > active.Epoch {
			urgency = UrgencyHandover
		}
		return (*budget)(client, len(cached.encoded), urgency)
	}
	return cached.uploadLimiter.AllowN(time.Now(), len(cached.encoded))
}

func (r *Resolver) handleResolve(_ context.Context, client netip.AddrPort, request *message.ResolveRequest) (*message.ResolveResponse, error) {
	response := &message.ResolveResponse{Peers: r.SamplePeers()}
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
			if cached != nil {
				response.Holders = r.samplePool(cached.cohort, message.ReferralsPerCohort)
			}
			return response, nil
		}
	}
	if cached != nil {
		if r.admitUpload(client, cached, request.IsOptional) {
			response.Descriptor = cached.encoded
		} else {
			response.Holders = r.samplePool(cached.cohort, hintCount/2)
			response.Holders = append(response.Holders, sampleMembers(cached.cohort.GetReadMembers(), hintCount-len(response.Holders))...)
		}
	}
	return response, nil
}

// samplePool returns count peers of the replica pool if cohort is the active root of a split topic. They
// all hold its descriptor then, and its members alone could not supply that topic's seekers.
func (r *Resolver) samplePool(cohort *epoch.Cohort, count int) (peers []netip.AddrPort) {
	header := r.GetActiveHeader(r.now())
	if header == nil || header.Epoch != cohort.Epoch || !slices.ContainsFunc(header.Layout.ListSplitTopics(), func(topic record.TopicID) bool {
		return header.Layout.FindCohort(epoch.GetRootShard(topic)) == cohort.Index
	}) {
		return nil
	}
	for range min(count, len(cohort.Replicas)) {
		peers = append(peers, cohort.Replicas[rand.IntN(len(cohort.Replicas))])
	}
	return peers
}

func (r *Resolver) findRequestedDescriptor(request *message.ResolveRequest) *descriptor {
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
	return r.getDescriptor(header.Cohorts[header.Layout.FindCohort(epoch.GetRootShard(*request.Topic))].Descriptor)
}
