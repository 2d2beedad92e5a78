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
