package member

import (
	"context"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hedge"
)

const (
	maxFetchCount = 64
	fetchTimeout  = 5 * time.Second
	// fetchCooldown limits how often a request from another peer can make this peer repeat a fetch.
	fetchCooldown = 250 * time.Millisecond
	// headerIndex stands for a generation's header in directoryCache.isFetching.
	headerIndex = -1
)

// directoryCache implements cohort.Directory: it reads the resolver's cache and fills misses in the background.
type directoryCache struct {
	service *Service

	mutex      sync.Mutex
	isFetching map[epoch.CohortID]bool
}

// FindHeader implements cohort.Directory.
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

// FindCohort implements cohort.Directory.
func (d *directoryCache) FindCohort(id epoch.CohortID) *epoch.Cohort {
	header, resolver := d.FindHeader(id.Generation), d.service.config.Resolver
	if header == nil || id.Index < 0 || id.Index >= header.Layout.CohortCount {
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

func (d *directoryCache) startFetch(key epoch.CohortID, fetch func(context.Context) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isFetching[key] || len(d.isFetching) >= maxFetchCount {
		return
	}
	d.isFetching[key] = true
	d.service.startTask(func() {
		ctx, cancel := context.WithTimeout(d.service.ctx, fetchTimeout)
		defer cancel()
		if err := fetch(ctx); err != nil {
			d.service.config.Logger.Debug("directory fetch failed", "cohort", key, "error", err)
		}
		_ = hedge.Sleep(d.service.ctx, fetchCooldown) // cancellation only shortens the cooldown
		d.mutex.Lock()
		defer d.mutex.Unlock()
		delete(d.isFetching, key)
	})
}
