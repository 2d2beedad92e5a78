package resolver

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
)

const (
	// refreshPeerCount peers must report no newer header before Refresh believes it.
	refreshPeerCount = 3
	// minRefreshInterval limits the traffic that false generation hints can cause.
	minRefreshInterval = 250 * time.Millisecond
	// maxHeaderAge is the number of generations after which no peer retains a header.
	maxHeaderAge = 4096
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
