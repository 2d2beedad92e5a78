package resolver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
)

const (
	// minPrefetchLeadTime is the time before activation from which a descriptor is urgent.
	minPrefetchLeadTime = 5 * time.Second
	// earlyPrefetchCount members of a new cohort, on average, fetch its descriptor without a delay.
	earlyPrefetchCount = 8
)

// GetCohort returns the cohort that header lists at index, from the cache or the network. It asks holders first.
func (r *Resolver) GetCohort(ctx context.Context, header *epoch.Header, index int, holders ...netip.AddrPort) (*epoch.Cohort, error) {
	if index < 0 || index >= len(header.Cohorts) {
		return nil, fmt.Errorf("%w: cohort=%d, but generation=%d has %d cohorts",
			codec.ErrMalformed, index, header.Generation, len(header.Cohorts))
	}
	return r.FetchCohort(ctx, header.GetCohortID(index), &header.Cohorts[index], holders...)
}

// GetCohortByID is GetCohort for the cohort with id. Unless a cached view knows its entry, it first fetches a whole header that lists it.
func (r *Resolver) GetCohortByID(ctx context.Context, id epoch.CohortID, holders ...netip.AddrPort) (*epoch.Cohort, error) {
	info, err := r.resolveCohortInfo(ctx, id)
	if err != nil {
		return nil, err
	}
	return r.FetchCohort(ctx, id, info, holders...)
}

func (r *Resolver) resolveCohortInfo(ctx context.Context, id epoch.CohortID) (*epoch.CohortInfo, error) {
	if _, info := r.FindListingView(id, math.MaxInt64); info != nil {
		return info, nil
	}
	signed, err := r.GetListingHeader(ctx, id)
	if err != nil {
		return nil, err
	}
	return signed.Header.FindCohortInfo(id), nil
}

// GetListingHeader returns a whole header that lists the cohort with id, from the cache or the network.
func (r *Resolver) GetListingHeader(ctx context.Context, id epoch.CohortID) (*epoch.SignedHeader, error) {
	if signed := r.FindListingHeader(id, math.MaxInt64); signed != nil {
		return signed, nil
	}
	generation := id.Generation
	if view := r.findListing(r.now(), func(v *epoch.HeaderView) bool { return v.HasCohort(id) }); view != nil {
		generation = view.Generation
	}
	view, err := r.resolveWhole(ctx, generation)
	if err != nil {
		return nil, err
	}
	if !view.HasCohort(id) {
		return nil, fmt.Errorf("%w: generation=%d does not list cohort=%s", codec.ErrMalformed, generation, id)
	}
	return view.GetWhole(), nil
}

// FetchCohort is GetCohort for the cohort with id, whose verified entry is info.
func (r *Resolver) FetchCohort(ctx context.Context, id epoch.CohortID, info *epoch.CohortInfo, holders ...netip.AddrPort) (*epoch.Cohort, error) {
	cohort, _ := r.GetCachedDescriptor(info)
	if cohort != nil {
		return cohort, nil
	}
	q := r.buildDescriptorQuery(id, info, holders)
	err := r.deferPrefetch(ctx, info, q)
	if err == nil {
		err = r.runQueryOnce(ctx, info.Descriptor, q)
	}
	if cohort, _ = r.GetCachedDescriptor(info); cohort == nil {
		return nil, fmt.Errorf("resolve descriptor: cohort=%s: %w", id, cmp.Or(err, ErrNotFound))
	}
	return cohort, nil
}

// FetchSeatDescriptor caches the descriptor of the cohort with id, whose verified entry is info. Unlike FetchCohort it
// does not wait for a share of the lead time, all of which a seat needs for the transfer of a large state.
func (r *Resolver) FetchSeatDescriptor(ctx context.Context, id epoch.CohortID, info *epoch.CohortInfo) error {
	return r.runQueryOnce(ctx, info.Descriptor, r.buildDescriptorQuery(id, info, nil))
}

func (r *Resolver) buildDescriptorQuery(id epoch.CohortID, info *epoch.CohortInfo, holders []netip.AddrPort) *query {
	digest := info.Descriptor
	return &query{
		request: message.ResolveRequest{Descriptor: &digest},
		info:    info,
		// The first round trip obtains an address token.
		policy:      request.Policy{RoundTripCount: 2},
		hints:       slices.Concat(holders, r.sampleHolders(id, info)),
		isSatisfied: func() bool { return r.descriptors.getDescriptor(digest) != nil },
	}
}

// sampleHolders returns peers that should have the descriptor of the cohort with id: its members
// once they have served, and before that an authority, which supplies it or names the peers that do. The
// members of the cohort's predecessor follow, because they fetch it when it is announced.
func (r *Resolver) sampleHolders(id epoch.CohortID, info *epoch.CohortInfo) []netip.AddrPort {
	holders := r.SampleKnownMembers(id, hintCount)
	var predecessors []netip.AddrPort
	if previous := r.GetView(info.Generation - 1); previous != nil && id.Index < previous.CountCohorts() {
		predecessor := previous.GetCohortID(id.Index)
		predecessors = r.SampleKnownMembers(predecessor, hintCount)
		if previousInfo, isKnown := previous.FindCohortInfo(predecessor); isKnown && previousInfo.Descriptor == info.Descriptor && len(predecessors) > 0 {
			return predecessors
		}
	}
	if (len(holders) == 0 || r.now() < info.ActivatesAt) && !r.IsDirectoryDown() {
		holders = r.listAuthorities()[:1]
	}
	return append(holders, predecessors...)
}

// deferPrefetch adapts q to a cohort that is announced but not yet active. All seats learn of it at
// the same moment, so if there is time, each peer first waits for its own share of the first third of the lead time.
// A few serving peers do not wait: the header seals the predecessor even if the authorities stop before anyone has the descriptor.
func (r *Resolver) deferPrefetch(ctx context.Context, info *epoch.CohortInfo, q *query) error {
	getLeadTime := func() time.Duration { return time.UnixMilli(info.ActivatesAt).Sub(r.config.Now()) }
	announcedAt := r.getAnnouncementTime()
	isEarly := r.config.Mux != nil && r.prefetchFraction*float64(info.Size) < earlyPrefetchCount
	for getLeadTime() >= minPrefetchLeadTime && r.GetActiveView(r.now()) != nil {
		if isEarly || time.Since(announcedAt).Seconds() >= r.prefetchFraction*getLeadTime().Seconds()/2 {
			q.policy = request.Policy{HedgeDelay: backgroundHedgeDelay}
			break
		}
		// Short steps, because a clock correction can end the lead time.
		if err := request.Sleep(ctx, minRefreshInterval); err != nil {
			return err
		}
	}
	return nil
}

// ResolveCohort returns the active header and the root cohort of topic.
func (r *Resolver) ResolveCohort(ctx context.Context, topic record.TopicID) (*epoch.Header, *epoch.Cohort, error) {
	header, err := r.ResolveActiveHeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	cohort, err := r.GetCohort(ctx, header, FindRootCohort(header, topic))
	return header, cohort, err
}

// lacksRootCohort reports whether there is an active header whose root cohort of topic is not cached.
func (r *Resolver) lacksRootCohort(topic record.TopicID) bool {
	header := r.GetActiveHeader(r.now())
	if header == nil {
		return false
	}
	cohort, _ := r.GetCachedCohort(header, FindRootCohort(header, topic))
	return cohort == nil
}
