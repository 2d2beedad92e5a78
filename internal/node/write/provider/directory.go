package provider

import (
	"context"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// directoryCache implements registration.Directory: it reads the resolver's cache, and fills misses in the background.
type directoryCache struct {
	*resolver.Resolver
	provider *Provider
	// runningFetches holds a generation, an epoch.CohortID or "latest" for each fetch in progress.
	runningFetches sync.Map
}

func (d *directoryCache) FindHeader(generation uint64) *epoch.Header {
	// Until a barrier activates, the provider must renew with the cohort of the header before it.
	if header := d.FindHeaderBefore(generation + 1); header != nil {
		return header
	}
	d.startFetch(generation, func(ctx context.Context) error {
		_, err := d.GetHeader(ctx, generation)
		return err
	})
	return nil
}

func (d *directoryCache) FindSignatures(header *epoch.Header) ([]epoch.AuthoritySignature, bool) {
	if signed := d.GetSignedHeader(header.Generation); signed != nil && &signed.Header == header {
		return signed.Signatures, true
	}
	return nil, false
}

func (d *directoryCache) FindCohort(id epoch.CohortID) *epoch.Cohort {
	cohort := d.FindCachedCohort(id)
	if cohort == nil {
		d.startFetch(id, func(ctx context.Context) error {
			_, err := d.GetCohortByID(ctx, id)
			return err
		})
	}
	return cohort
}

func (d *directoryCache) refreshHeaders() {
	d.startFetch("latest", d.Refresh)
}

func (d *directoryCache) startFetch(key any, fetch func(context.Context) error) {
	if _, isRunning := d.runningFetches.LoadOrStore(key, true); isRunning {
		return
	}
	p := d.provider
	p.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, d.ScaleTimeout(taskTimeout))
		defer cancel()
		err := fetch(ctx)
		d.runningFetches.Delete(key)
		if err != nil {
			p.config.Logger.Debug("cannot fetch a header or descriptor", "error", err)
			return
		}
		p.WakeWorkers()
	})
}
