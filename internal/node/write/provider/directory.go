package provider

import (
	"context"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
)

// refreshKey identifies the fetch of newer headers.
type refreshKey struct{}

// directoryCache implements registration.Directory: it reads the resolver's cache, and fills misses in the background.
type directoryCache struct {
	provider *Provider
	// runningFetches holds a generation, an epoch.CohortID or refreshKey for each fetch in progress.
	runningFetches sync.Map
}

func (d *directoryCache) GetLatestHeader() *epoch.Header {
	return d.provider.config.Resolver.GetLatestHeader()
}

func (d *directoryCache) FindHeader(generation uint64) *epoch.Header {
	resolver := d.provider.config.Resolver
	// Until a barrier activates, the provider must renew with the cohort of the header before it.
	if header := resolver.FindHeaderBefore(generation + 1); header != nil {
		return header
	}
	d.startFetch(generation, func(ctx context.Context) error {
		_, err := resolver.GetHeader(ctx, generation)
		return err
	})
	return nil
}

func (d *directoryCache) FindSignatures(header *epoch.Header) ([]epoch.AuthoritySignature, bool) {
	if signed := d.provider.config.Resolver.GetSignedHeader(header.Generation); signed != nil && &signed.Header == header {
		return signed.Signatures, true
	}
	return nil, false
}

// FindCohort uses any cached header that lists id, because a provider need not have the one that created it.
func (d *directoryCache) FindCohort(id epoch.CohortID) *epoch.Cohort {
	resolver := d.provider.config.Resolver
	for _, header := range slices.Backward(resolver.ListHeaders()) {
		if !header.HasCohort(id) {
			continue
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
	return nil
}

func (d *directoryCache) refreshHeaders() {
	d.startFetch(refreshKey{}, d.provider.config.Resolver.Refresh)
}

func (d *directoryCache) startFetch(key any, fetch func(context.Context) error) {
	if _, isRunning := d.runningFetches.LoadOrStore(key, true); isRunning {
		return
	}
	p := d.provider
	p.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, p.config.Resolver.ScaleTimeout(taskTimeout))
		defer cancel()
		err := fetch(ctx)
		d.runningFetches.Delete(key)
		if err != nil {
			p.config.Logger.Debug("cannot fetch a header or descriptor", "error", err)
			return
		}
		p.wakeWorkers()
	})
}
