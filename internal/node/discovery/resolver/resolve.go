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
	// refreshPeerCount peers must report no newer header before Refresh believes it.
	refreshPeerCount = 3
	// minRefreshInterval limits the traffic that false generation hints can cause.
	minRefreshInterval = 250 * time.Millisecond
	// maxHeaderAge is the number of generations after which no peer retains a header.
	maxHeaderAge = 4096
	// minPrefetchLeadTime is the time before activation from which a descriptor is urgent.
	minPrefetchLeadTime = 5 * time.Second
	// earlyPrefetchCount members of a new cohort, on average, fetch its descriptor without a delay.
	earlyPrefetchCount = 8
)

// GetHeader returns the header of generation, from the cache or the network.
func (r *Resolver) GetHeader(ctx context.Context, generation uint64) (*epoch.Header, error) {
	view, err := r.resolveWhole(ctx, generation)
	return getHeader(view), err
}

func (r *Resolver) resolveWhole(ctx context.Context, generation uint64) (*epoch.HeaderView, error) {
	var err error
	if generation > r.GetLatestGeneration() {
		err = r.Refresh(ctx)
	}
	if latest := r.GetLatestGeneration(); generation > 0 && generation <= latest && latest-generation < maxHeaderAge && !r.isBarrier(generation+1) {
		err = r.runQueryOnce(ctx, generation, &query{
			request:     message.ResolveRequest{Generation: generation},
			policy:      request.Policy{InitialCount: 2, HedgeCount: 2, RoundTripCount: 2},
			isSatisfied: func() bool { return r.getCachedHeader(generation) != nil },
		})
	}
	if view := r.GetView(generation); isWhole(view) {
		return view, nil
	}
	if err == nil {
		err = ErrNotFound
	}
	return nil, fmt.Errorf("resolve header: generation=%d: %w", generation, err)
}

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
	digest := info.Descriptor
	q := &query{
		request: message.ResolveRequest{Descriptor: &digest},
		info:    info,
		// The first round trip obtains an address token.
		policy:      request.Policy{RoundTripCount: 2},
		hints:       slices.Concat(holders, r.sampleHolders(id, info)),
		isSatisfied: func() bool { return r.descriptors.getDescriptor(digest) != nil },
	}
	err := r.deferPrefetch(ctx, info, q)
	if err == nil {
		err = r.runQueryOnce(ctx, digest, q)
	}
	if cohort, _ = r.GetCachedDescriptor(info); cohort == nil {
		return nil, fmt.Errorf("resolve descriptor: cohort=%s: %w", id, cmp.Or(err, ErrNotFound))
	}
	return cohort, nil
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

// ResolveActiveHeader is ResolveActiveView for the whole header.
func (r *Resolver) ResolveActiveHeader(ctx context.Context) (*epoch.Header, error) {
	view, err := r.ResolveActiveView(ctx)
	if err != nil || isWhole(view) {
		return getHeader(view), err
	}
	header, err := r.GetHeader(ctx, view.Generation)
	if active := r.GetActiveView(r.now()); active != nil && active.Generation > view.Generation { // The responses have brought later proofs.
		return r.GetHeader(ctx, active.Generation)
	}
	return header, err
}

// resolveView returns the cached view of generation, or fetches that header.
func (r *Resolver) resolveView(ctx context.Context, generation uint64) (*epoch.HeaderView, error) {
	if view := r.GetView(generation); view != nil {
		return view, nil
	}
	return r.resolveWhole(ctx, generation)
}

// ResolveActiveView returns the view of the cached active header, or fetches one. A cached
// header may have a successor that this peer has not heard of; see Refresh.
func (r *Resolver) ResolveActiveView(ctx context.Context) (*epoch.HeaderView, error) {
	if err := r.fetchPredecessor(ctx); err != nil && r.GetActiveView(r.now()) == nil {
		return nil, err
	}
	for _, repair := range [...]func(context.Context) error{r.Refresh, r.checkClock, r.fetchAnnouncedHeaders} {
		if header := r.GetActiveView(r.now()); header != nil {
			return header, nil
		}
		if err := repair(ctx); err != nil {
			return nil, err
		}
	}
	if header := r.GetActiveView(r.now()); header != nil {
		return header, nil
	}
	latest := r.GetLatestView()
	return nil, fmt.Errorf("%w: latest generation=%d is valid from %s to %s", ErrNotFound, latest.Generation,
		time.UnixMilli(latest.ActivatesAt).UTC().Format(time.RFC3339), time.UnixMilli(latest.ExpiresAt).UTC().Format(time.RFC3339))
}

// fetchPredecessor fetches the header that is active while the latest one is pending.
func (r *Resolver) fetchPredecessor(ctx context.Context) (err error) {
	if latest := r.GetLatestView(); latest != nil && latest.Generation > 1 && r.now() < latest.ActivatesAt {
		_, err = r.resolveView(ctx, latest.Generation-1)
	}
	return err
}

// fetchAnnouncedHeaders walks back from the latest header to the active one. Version 2 can announce any number.
func (r *Resolver) fetchAnnouncedHeaders(ctx context.Context) (err error) {
	header := r.GetLatestView()
	for count := 1; err == nil && count < serverHeaderCount && header.Generation > 1 && r.now() < header.ActivatesAt; count++ {
		header, err = r.resolveView(ctx, header.Generation-1)
	}
	return err
}

// checkClock rules out the local clock as the reason that no header is active.
func (r *Resolver) checkClock(ctx context.Context) error {
	if r.config.CheckClock == nil {
		return nil
	}
	return r.config.CheckClock(ctx)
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

// Refresh asks a few peers for newer headers. It returns nil once it has one, or
// once they have answered that there is none. After nil, a header is cached.
func (r *Resolver) Refresh(ctx context.Context) error {
	return r.refreshHeaders(ctx, request.Policy{InitialCount: refreshPeerCount, HedgeCount: 2, RoundTripCount: 2})
}

// refreshHeaders believes policy.InitialCount peers that report no newer header.
func (r *Resolver) refreshHeaders(ctx context.Context, policy request.Policy) error {
	known, startedAt := r.GetLatestGeneration(), time.Now()
	hasNewerHeader := func() bool { return r.GetLatestGeneration() > known }
	isAnswered := func() bool { return hasNewerHeader() || r.refreshedAt.Load().After(startedAt) }
	err := r.queries.runExclusive(ctx, policy.HedgeDelay, isAnswered, func() error {
		if err := request.Sleep(ctx, minRefreshInterval-time.Since(*r.refreshedAt.Load())); err != nil {
			return err
		}
		q := r.planRefresh(policy)
		q.isSatisfied = hasNewerHeader
		err := r.runQuery(ctx, q)
		if err == nil && !hasNewerHeader() {
			r.refreshedAt.Store(new(time.Now()))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("resolve the latest header: %w", err)
	}
	return nil
}

// planRefresh involves an authority only if the peers should know a newer header. While cohorts stall,
// all their providers look for one, so each peer limits those queries.
func (r *Resolver) planRefresh(policy request.Policy) *query {
	switch {
	case r.GetLatestView() == nil:
		policy.InitialCount = min(policy.InitialCount, len(r.config.ListBootstrapPeers())+1)
		return &query{policy: policy, hints: r.listEntryPoints()}
	case r.IsOverdue(0) && r.authorityPollLimiter.Allow():
		return &query{policy: policy, sufficientAnswerCount: max(authorityInterval, policy.InitialCount+2)}
	default:
		return &query{policy: policy, sufficientAnswerCount: max(policy.InitialCount, 1), sparesAuthorities: true}
	}
}

// GetRotationTime returns when a working directory replaces the cohorts of term.
func GetRotationTime(term epoch.Term) int64 { return term.EndsAt - epoch.ExtensionLead }

// IsOverdue reports whether a working directory replaces a cohort of the latest header within lead.
func (r *Resolver) IsOverdue(lead time.Duration) bool {
	if latest := r.GetLatestView(); latest != nil {
		for schedule := range latest.IterateSchedules() {
			if r.now()+lead.Milliseconds() > GetRotationTime(schedule.Term) {
				return true
			}
		}
	}
	return false
}

// listEntryPoints returns the peers that a client without a header or referrals asks first.
func (r *Resolver) listEntryPoints() []netip.AddrPort {
	entryPoints := SampleAddresses(r.config.ListBootstrapPeers(), refreshPeerCount-1)
	if r.IsDirectoryDown() {
		return append(entryPoints, r.ListServers()...)
	}
	return append(entryPoints, r.listAuthorities()...)
}
