package resolver

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	// refreshPeerCount peers must report no newer header before Refresh believes it.
	refreshPeerCount = 3
	// minRefreshInterval limits the traffic that false generation hints can cause.
	minRefreshInterval = 250 * time.Millisecond
	// minPrefetchLeadTime is the time before activation from which a descriptor is urgent.
	minPrefetchLeadTime = 5 * time.Second
)

// GetHeader returns the header of generation, from the cache or the network.
func (r *Resolver) GetHeader(ctx context.Context, generation uint64) (*epoch.Header, error) {
	var err error
	if generation > r.GetLatestGeneration() {
		err = r.Refresh(ctx)
	}
	if latest := r.GetLatestGeneration(); generation > 0 && generation < latest && latest-generation < retainedHeaderCount {
		err = r.fetch(ctx, generation, &query{
			request:     message.ResolveRequest{Generation: generation},
			schedule:    schedule{2, 2, headerHedgeDelay},
			isSatisfied: func() bool { return r.getCachedHeader(generation) != nil },
		})
	}
	if header := r.getCachedHeader(generation); header != nil {
		return header, nil
	}
	if err == nil {
		err = ErrNotFound
	}
	return nil, fmt.Errorf("resolve header: generation=%d: %w", generation, err)
}

// GetCohort returns the cohort that header lists at index, from the cache or the network.
func (r *Resolver) GetCohort(ctx context.Context, header *epoch.Header, index int) (*epoch.Cohort, error) {
	if index < 0 || index >= len(header.Cohorts) {
		return nil, fmt.Errorf("%w: cohort=%d, but generation=%d has %d cohorts",
			codec.ErrMalformed, index, header.Generation, len(header.Cohorts))
	}
	if cohort, _ := r.GetCachedCohort(header, index); cohort != nil {
		return cohort, nil
	}
	var cohort *epoch.Cohort
	q := &query{
		request:  message.ResolveRequest{Descriptor: &header.Cohorts[index].Descriptor},
		schedule: schedule{1, 2, descriptorHedgeDelay},
		holders:  r.samplePredecessor(header, index),
		isSatisfied: func() bool {
			cohort, _ = r.GetCachedCohort(header, index)
			return cohort != nil
		},
	}
	if r.countDescriptors() == 0 && r.now() >= header.ActivatesAt {
		// Random peers rarely hold a descriptor, so the first one is requested as the first header was.
		entryPoints := slices.Concat(shuffle(slices.Clone(r.config.BootstrapAddresses)), shuffle(r.config.Genesis.ListAuthorityAddresses(header)))
		q.initialCount, q.holders = 2, entryPoints[:min(2, len(entryPoints))]
	}
	err := r.deferPrefetch(ctx, header, q)
	if err == nil {
		err = r.fetch(ctx, header.Cohorts[index].Descriptor, q)
	}
	if err != nil {
		return nil, fmt.Errorf("resolve descriptor: epoch=%d, cohort=%d: %w", header.Epoch, index, err)
	}
	return cohort, nil
}

// FetchOfferedDescriptor asks server alone for the descriptor with digest, and for the header that lists it.
// The error is codec.ErrMalformed if either is invalid.
func (r *Resolver) FetchOfferedDescriptor(ctx context.Context, server netip.AddrPort, digest merkle.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := rpc.Resolve.Call(ctx, r.config.Client, server, &message.ResolveRequest{KnownGeneration: r.GetLatestGeneration(), Descriptor: &digest, IsOptional: true})
	if err != nil {
		return err
	}
	if err := r.applyResponse(server, &message.ResolveResponse{Headers: response.Headers, Descriptor: response.Descriptor}); err != nil {
		return errors.Join(codec.ErrMalformed, err)
	}
	return nil
}

func (r *Resolver) countDescriptors() int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.descriptors)
}

// deferPrefetch adapts q to a header that is announced but not yet active. Few peers have its
// descriptors, so q starts at an authority, which supplies one or names the members that do.
// All seats learn of the header at the same moment, so if there is time, each peer first waits
// for its own share of the first third of the lead time.
func (r *Resolver) deferPrefetch(ctx context.Context, header *epoch.Header, q *query) error {
	getLeadTime := func() time.Duration { return time.UnixMilli(header.ActivatesAt).Sub(r.config.Now()) }
	if getLeadTime() > 0 {
		q.holders = append(shuffle(r.config.Genesis.ListAuthorityAddresses(header))[:1], q.holders...)
	}
	r.mutex.RLock()
	announcedAt := r.announcedAt
	r.mutex.RUnlock()
	for getLeadTime() >= minPrefetchLeadTime && r.GetActiveHeader(r.now()) != nil {
		if time.Since(announcedAt).Seconds() >= r.prefetchFraction*getLeadTime().Seconds()/2 {
			q.schedule = schedule{1, 1, backgroundHedgeDelay}
			break
		}
		// Short steps, because a clock correction can end the lead time.
		if err := hedge.Sleep(ctx, headerHedgeDelay); err != nil {
			return err
		}
	}
	return nil
}

// ResolveActiveHeader returns the cached active header, or fetches one. A cached
// header may have a successor that this peer has not heard of; see Refresh.
func (r *Resolver) ResolveActiveHeader(ctx context.Context) (*epoch.Header, error) {
	for _, repair := range [...]func(*Resolver, context.Context) error{
		(*Resolver).fetchPredecessor, (*Resolver).Refresh, (*Resolver).checkClock,
	} {
		if header := r.GetActiveHeader(r.now()); header != nil {
			return header, nil
		}
		if err := repair(r, ctx); err != nil {
			return nil, err
		}
	}
	if header := r.GetActiveHeader(r.now()); header != nil {
		return header, nil
	}
	latest := r.GetLatestHeader()
	return nil, fmt.Errorf("%w: latest generation=%d is valid from %s to %s", ErrNotFound, latest.Generation,
		time.UnixMilli(latest.ActivatesAt).UTC().Format(time.RFC3339), time.UnixMilli(latest.ExpiresAt).UTC().Format(time.RFC3339))
}

// fetchPredecessor fetches the header that is active while the latest one is pending.
func (r *Resolver) fetchPredecessor(ctx context.Context) (err error) {
	if latest := r.GetLatestHeader(); latest != nil && latest.Generation > 1 && r.now() < latest.ActivatesAt {
		_, err = r.GetHeader(ctx, latest.Generation-1)
	}
	return err
}

// checkClock rules out the local clock as the reason that no header is active.
func (r *Resolver) checkClock(ctx context.Context) error {
	if r.config.CheckClock == nil {
		return nil
	}
	cohort, err := r.GetCohort(ctx, r.GetLatestHeader(), 0)
	if err != nil {
		return err
	}
	return r.config.CheckClock(ctx, cohort)
}

// ResolveCohort returns the active header and the root cohort of topic. With an
// empty cache it fetches both in one request.
func (r *Resolver) ResolveCohort(ctx context.Context, topic record.TopicID) (*epoch.Header, *epoch.Cohort, error) {
	if _, err := r.fetchFirstHeader(ctx, topic, false); err != nil {
		return nil, nil, err
	}
	header, err := r.ResolveActiveHeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	cohort, err := r.GetCohort(ctx, header, header.Layout.FindCohort(epoch.GetRootShard(topic)))
	return header, cohort, err
}

// Bootstrap fills an empty cache with a header and with referrals to the root cohort of topic.
// The caller then gets the descriptor from one peer instead of from every peer that it races.
// For a split topic it may return holders of the descriptor, unverified, to ask before the members.
func (r *Resolver) Bootstrap(ctx context.Context, topic record.TopicID) (holders []netip.AddrPort, _ error) {
	return r.fetchFirstHeader(ctx, topic, true)
}

func (r *Resolver) fetchFirstHeader(ctx context.Context, topic record.TopicID, preferReferrals bool) ([]netip.AddrPort, error) {
	if r.GetLatestHeader() != nil {
		return nil, nil
	}
	q := &query{
		request:  message.ResolveRequest{Topic: new(topic), PreferReferrals: preferReferrals},
		schedule: schedule{3, 2, headerHedgeDelay},
		isSatisfied: func() bool {
			return r.GetLatestHeader() != nil && (preferReferrals || !r.lacksRootCohort(topic))
		},
	}
	if err := r.fetch(ctx, topic, q); err != nil {
		return nil, fmt.Errorf("resolve the first header: %w", err)
	}
	return q.reportedHolders, nil
}

// lacksRootCohort reports whether there is an active header whose root cohort of topic is not cached.
func (r *Resolver) lacksRootCohort(topic record.TopicID) bool {
	header := r.GetActiveHeader(r.now())
	if header == nil {
		return false
	}
	cohort, _ := r.GetCachedCohort(header, header.Layout.FindCohort(epoch.GetRootShard(topic)))
	return cohort == nil
}

// Refresh asks a few peers for newer headers. It returns nil once it has one, or
// once they have answered that there is none. After nil, a header is cached.
func (r *Resolver) Refresh(ctx context.Context) error {
	return r.refreshHeaders(ctx, schedule{refreshPeerCount, 2, headerHedgeDelay})
}

// refreshHeaders believes plan.initialCount peers that report no newer header.
func (r *Resolver) refreshHeaders(ctx context.Context, plan schedule) error {
	known, startedAt := r.GetLatestGeneration(), time.Now()
	hasNewerHeader := func() bool { return r.GetLatestGeneration() > known }
	isAnswered := func() bool { return hasNewerHeader() || r.getRefreshTime().After(startedAt) }
	err := r.fetches.runExclusive(ctx, plan, isAnswered, func() error {
		if err := hedge.Sleep(ctx, minRefreshInterval-time.Since(r.getRefreshTime())); err != nil {
			return err
		}
		q := &query{request: message.ResolveRequest{PreferReferrals: known == 0}, schedule: plan, isSatisfied: hasNewerHeader}
		if known > 0 {
			q.sufficientAnswerCount = plan.initialCount
			if r.isOverdue() && (!r.seated.Load() || rand.N(idlePollInterval) < seatedPollInterval) {
				q.sufficientAnswerCount = authorityInterval // reaches an authority, about once a minute per polling peer
			}
		}
		err := r.runQuery(ctx, q)
		if err == nil && !hasNewerHeader() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.refreshedAt = time.Now()
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("resolve the latest header: %w", err)
	}
	return nil
}

func (r *Resolver) getRefreshTime() time.Time {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.refreshedAt
}

// isOverdue reports whether a working directory would have replaced the latest header by now.
func (r *Resolver) isOverdue() bool {
	return r.now() > r.GetLatestHeader().ActivatesAt+r.config.Genesis.Parameters.EpochDuration
}

func (r *Resolver) now() int64 { return r.config.Now().UnixMilli() }
