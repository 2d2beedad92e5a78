package resolver

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// maxLocatedCohortCount is the largest number of cohorts for which a first lookup gets referrals to all.
const maxLocatedCohortCount = 4

// ErrEarlierRelease answers a request for what an earlier release cannot verify. That release shows the text with its refusal.
var ErrEarlierRelease = fmt.Errorf("%w: %w: the network runs protocol_version=%d", rpc.ErrUnavailable, epoch.ErrUpgradeRequired, epoch.Version4)

func (r *Resolver) handleResolve(ctx context.Context, _ netip.AddrPort, request *message.ResolveRequest) (*message.ResolveResponse, error) {
	if request.Topic != nil {
		if err := transport.LowerClass(ctx, transport.ClassLookup); err != nil {
			return nil, err
		}
	}
	response := &message.ResolveResponse{Peers: r.SamplePeers()}
	encoder := r.NewHeaderEncoder(request.Padding, request.Topic)
	if view := r.GetView(request.Generation); isWhole(view) {
		response.Headers = append(response.Headers, encoder.EncodeWhole(view))
	}
	for _, id := range request.Cohorts[:min(len(request.Cohorts), message.MaxReferralCohortCount)] {
		r.AppendReferral(&response.Referrals, id)
	}
	switch {
	case r.IsEarlierRelease(request.Padding) && r.GetLatestHeader().HasSections:
		// The last header that the client can verify tells it to upgrade.
		activation := r.activation.Load()
		if activation != nil && request.Topic != nil && r.now() >= activation.ExpiresAt {
			activation = nil // A lookup would report only the expiry.
		}
		if activation == nil && r.GetLatestGeneration() > request.KnownGeneration {
			return nil, ErrEarlierRelease
		}
		if activation != nil && activation.Generation > request.KnownGeneration {
			response.Headers = append(response.Headers, encoder.EncodeWhole(activation))
		}
	case request.Topic != nil:
		r.attachLocation(request, response, &encoder)
	default:
		r.attachLatestHeaders(request, response, &encoder)
	}
	if request.Descriptor != nil {
		r.attachDescriptor(ctx, *request.Descriptor, response)
	}
	return response, nil
}

// RestoreActivation verifies signed, the header that activated epoch.Version4, and serves it to earlier releases without caching it.
func (r *Resolver) RestoreActivation(signed *epoch.SignedHeader) error {
	view := signed.View()
	err := r.config.Genesis.VerifyWholeView(view)
	if err == nil {
		r.activation.Store(view)
	}
	return err
}

// IsEarlierRelease reports whether a request with padding is from a release before epoch.Version4, on a network that has since activated it.
func (r *Resolver) IsEarlierRelease(padding []byte) bool {
	if r.config.Genesis.ProtocolVersion >= epoch.Version4 || message.HasHeaderQuery(padding) {
		return false
	}
	latest := r.GetLatestView()
	return latest != nil && latest.HasVersion4()
}

func (r *Resolver) attachLatestHeaders(request *message.ResolveRequest, response *message.ResolveResponse, encoder *HeaderEncoder) {
	headers, headerCount := r.getViews(), 2
	if latest := r.GetLatestView(); latest != nil && r.now() >= latest.ActivatesAt+handoverLag && latest.Generation > request.KnownGeneration+2 {
		headerCount = 1 // Its predecessor serves no reads, and would leave a gap in the client's cache too.
	}
	for _, view := range headers[max(len(headers)-headerCount, 0):] {
		if view.Generation > request.KnownGeneration && isWhole(view) {
			response.Headers = append(response.Headers, encoder.Encode(view))
			r.AppendNewReferrals(&response.Referrals, view, request.KnownGeneration)
		}
	}
}

// attachLocation answers LocateTopic.
func (r *Resolver) attachLocation(request *message.ResolveRequest, response *message.ResolveResponse, encoder *HeaderEncoder) {
	// This peer is someone's bootstrap peer, so Run prepares it for the next such request.
	select {
	case r.requestedTopics <- *request.Topic:
	default:
	}
	for i, header := range r.ListTopicHeaders(*request.Topic) {
		id := header.FindRootCohort(*request.Topic)
		r.AppendReferral(&response.Referrals, id)
		if id.Generation > request.KnownGeneration {
			response.Headers = append(response.Headers, encoder.Encode(header))
		}
		if header.CountCohorts() <= maxLocatedCohortCount && i == 0 {
			r.AppendNewReferrals(&response.Referrals, header, request.KnownGeneration)
		}
		if len(response.Referrals.Replicas) == 0 {
			replicas := r.SampleCachedReplicas(header, *request.Topic, int(request.ReplicaCount))
			response.Referrals.Replicas, response.Referrals.ReplicaCount = replicas.Addresses, uint16(replicas.Count)
		}
	}
}

// ListTopicHeaders returns a whole view for the cohort that serves the snapshots of topic, followed by one
// for its successor if that is known.
func (r *Resolver) ListTopicHeaders(topic record.TopicID) (headers []*epoch.HeaderView) {
	now := r.now()
	current := r.FindReadView(topic, now)
	if current == nil {
		return nil
	}
	for _, id := range slices.Compact([]epoch.CohortID{current.FindRootCohort(topic), r.GetLatestView().FindRootCohort(topic)}) {
		if view, _ := r.FindListingView(id, now); isWhole(view) {
			headers = append(headers, view)
		}
	}
	return headers
}

func (r *Resolver) attachDescriptor(ctx context.Context, digest merkle.Hash, response *message.ResolveResponse) {
	switch cached := r.descriptors.getDescriptor(digest); {
	case cached == nil:
	case r.admitUpload(ctx, cached):
		response.Descriptor = cached.encoded
	default:
		response.Holders = SampleMembers(cached.cohort, hintCount)
	}
}

// admitUpload bills an upload of d, or returns false. An authority leaves its uplink to first lookups
// once the cohort's members can supply d.
func (r *Resolver) admitUpload(ctx context.Context, d *descriptor) bool {
	if isAuthority := r.config.Client == nil; isAuthority {
		active := r.GetActiveHeader(r.now() - handoverLag)
		if active != nil && active.FindDescriptor(d.cohort.Digest) >= 0 && transport.LowerClass(ctx, transport.ClassBackground) != nil {
			return false
		}
	}
	return d.uploadLimiter.AllowN(time.Now(), len(d.encoded))
}
