package member

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
)

const (
	maxFetchCount = 64
	fetchTimeout  = 5 * time.Second
	// fetchCooldown limits how often a request from another peer can make this peer repeat a fetch.
	fetchCooldown = 250 * time.Millisecond
	// Requests from other peers can start requestedFetchRate fetches per second.
	requestedFetchRate  = 2
	requestedFetchBurst = 16
	// headerIndex stands for a generation's header in directoryCache.isFetching.
	headerIndex = -1
)

// directoryCache implements local.Directory: it reads the resolver's cache and fills misses in the background.
// Its methods require the service's mutex.
type directoryCache struct {
	service    *Service
	isFetching map[epoch.CohortID]bool
	// isServingRequest is set while the host handles a request, which can name any generation.
	// requestLimiter keeps the resulting fetches from displacing those that the seats need.
	isServingRequest bool
	requestLimiter   *rate.Limiter
}

func newDirectoryCache(service *Service) *directoryCache {
	return &directoryCache{service: service, isFetching: map[epoch.CohortID]bool{}, requestLimiter: rate.NewLimiter(requestedFetchRate, requestedFetchBurst)}
}

// FindHeader implements local.Directory.
func (d *directoryCache) FindHeader(generation uint64) *epoch.Header {
	resolver := d.service.config.Resolver
	switch signed := resolver.GetSignedHeader(generation); {
	case signed != nil:
		return &signed.Header
	case generation > resolver.GetLatestGeneration():
		d.startFetch(epoch.CohortID{Index: headerIndex}, resolver.Refresh) // the generation may not exist
	case generation > 0:
		d.startFetch(epoch.CohortID{Generation: generation, Index: headerIndex}, func(ctx context.Context) error {
			_, err := resolver.GetHeader(ctx, generation)
			return err
		})
	}
	return nil
}

// FindCohort implements local.Directory.
func (d *directoryCache) FindCohort(id epoch.CohortID) *epoch.Cohort {
	header, resolver := d.FindHeader(id.Generation), d.service.config.Resolver
	if header == nil || !header.HasCohort(id) {
		return nil
	}
	cohort, _ := resolver.GetCachedCohort(header, id.Index)
	if cohort == nil {
		d.startFetch(id, func(ctx context.Context) error {
			_, err := resolver.GetCohort(ctx, header, id.Index)
			return err
		})
	}
	return cohort
}

// GetLatestHeader implements local.Directory.
func (d *directoryCache) GetLatestHeader() *epoch.Header {
	return d.service.config.Resolver.GetLatestHeader()
}

func (d *directoryCache) startFetch(key epoch.CohortID, fetch func(context.Context) error) {
	if d.isFetching[key] || len(d.isFetching) >= maxFetchCount {
		return
	}
	if d.isServingRequest && !d.requestLimiter.Allow() {
		return
	}
	d.isFetching[key] = true
	service := d.service
	service.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(service.ctx, fetchTimeout)
		defer cancel()
		if err := fetch(ctx); err != nil {
			service.config.Logger.Debug("directory fetch failed", "cohort", key, "error", err)
		} else if key.Index != headerIndex { // the resolver announces headers itself
			service.applyInput(service.host.ObserveDirectory)
		}
		_ = request.Sleep(service.ctx, fetchCooldown) // cancellation only shortens the cooldown
		service.applyInput(func(int64) { delete(d.isFetching, key) })
	})
}
