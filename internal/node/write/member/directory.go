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
// Its methods require the driver's mutex.
type directoryCache struct {
	driver     *driver
	isFetching map[epoch.CohortID]bool
	// isServingRequest is set while the host handles a request, which can name any generation.
	// requestLimiter keeps the resulting fetches from displacing those that the seats need.
	isServingRequest bool
	requestLimiter   *rate.Limiter
}

func newDirectoryCache(driver *driver) *directoryCache {
	return &directoryCache{driver: driver, isFetching: map[epoch.CohortID]bool{}, requestLimiter: rate.NewLimiter(requestedFetchRate, requestedFetchBurst)}
}

// FindHeader implements local.Directory.
func (d *directoryCache) FindHeader(generation uint64) *epoch.Header {
	resolver := d.driver.config.Resolver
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
	header, resolver := d.FindHeader(id.Generation), d.driver.config.Resolver
	if header == nil || !header.HasCohort(id) {
		return nil
	}
	cohort, _ := resolver.GetCachedCohort(header, id.Index)
	if cohort == nil {
		d.startFetch(id, func(ctx context.Context) error {
			return resolver.FetchSeatDescriptor(ctx, id, &header.Cohorts[id.Index])
		})
	}
	return cohort
}

// GetLatestHeader implements local.Directory.
func (d *directoryCache) GetLatestHeader() *epoch.Header {
	return d.driver.config.Resolver.GetLatestHeader()
}

func (d *directoryCache) startFetch(key epoch.CohortID, fetch func(context.Context) error) {
	if d.isFetching[key] || len(d.isFetching) >= maxFetchCount {
		return
	}
	if d.isServingRequest && !d.requestLimiter.Allow() {
		return
	}
	d.isFetching[key] = true
	driver := d.driver
	driver.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(driver.ctx, fetchTimeout)
		defer cancel()
		if err := fetch(ctx); err != nil {
			driver.config.Logger.Debug("directory fetch failed", "cohort", key, "error", err)
		} else if key.Index != headerIndex { // the resolver announces headers itself
			driver.applyInput(driver.host.ObserveDirectory)
		}
		_ = request.Sleep(driver.ctx, fetchCooldown) // cancellation only shortens the cooldown
		driver.applyInput(func(int64) { delete(d.isFetching, key) })
	})
}
