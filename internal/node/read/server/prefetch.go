package server

import (
	"context"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
)

const (
	prefetchInterval = 2 * time.Second
	// maxPrefetchInterval spaces the attempts while the authorities are down.
	maxPrefetchInterval = time.Minute
	// referrerLifetime is how long a seeker's last servers are asked for referrals, in milliseconds.
	referrerLifetime = 300_000
	// descriptorTimeout includes the time for which the resolver defers the download of an announced descriptor.
	descriptorTimeout = 15 * time.Second
)

// runPrefetch keeps the latest header and referrals to all of its cohorts while the peer serves
// seekers, until ctx ends. A seeker then finds any topic's cohort through a server that it already knows.
func (s *Service) runPrefetch(ctx context.Context) {
	backoff := request.Backoff{Initial: prefetchInterval, Max: maxPrefetchInterval}
	for ctx.Err() == nil {
		if s.fetcher.Now()-s.servedAt.Load() < referrerLifetime && s.updateReferrals(ctx) {
			backoff.Reset()
		}
		_ = backoff.Wait(ctx) // The loop condition handles cancellation.
	}
}

// updateReferrals reports whether the header and the referrals are current.
func (s *Service) updateReferrals(ctx context.Context) bool {
	cache := s.config.Resolver
	if cache.IsOverdue(prefetchInterval) {
		cache.PollHeaders(ctx)
	}
	var ids []epoch.CohortID
	for _, header := range s.listCurrentHeaders() {
		for index := range header.Cohorts {
			ids = append(ids, header.GetCohortID(index))
		}
	}
	return cache.FetchReferrals(ctx, ids) == nil && !cache.IsOverdue(0)
}

// requestCohort returns the cached cohort that header lists at index. Otherwise it returns nil and
// downloads the descriptor in the background; the next call retries a failed download.
func (s *Service) requestCohort(header *epoch.Header, index int) *epoch.Cohort {
	if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort != nil {
		return cohort
	}
	if _, isRunning := s.downloads.LoadOrStore(header.Cohorts[index].Descriptor, nil); !isRunning {
		s.startTask(func(ctx context.Context) {
			defer s.downloads.Delete(header.Cohorts[index].Descriptor)
			ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
			defer cancel()
			if _, err := s.config.Resolver.GetCohort(ctx, header, index); err == nil {
				s.wakeProvisioning()
			}
		})
	}
	return nil
}
