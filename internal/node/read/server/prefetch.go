package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/hedge"
)

const (
	prefetchInterval = 2 * time.Second
	// descriptorTimeout includes the time for which the resolver defers the download of an announced descriptor.
	descriptorTimeout = 15 * time.Second
	// maxPrefetchInterval spaces the attempts while the authorities are down.
	maxPrefetchInterval = time.Minute
)

// runPrefetch keeps referrals to all cohorts while the peer serves seekers or follows a topic, until
// ctx ends. A seeker then finds any topic's cohort through a server that it already knows.
func (s *Service) runPrefetch(ctx context.Context) {
	epochDuration := s.fetcher.Config().Genesis.Parameters.EpochDuration
	for interval := prefetchInterval; hedge.Sleep(ctx, interval/2+rand.N(interval)) == nil; {
		if s.fetcher.Now()-s.servedAt.Load() > 2*epochDuration && s.Stats().FollowedTopics == 0 {
			continue
		}
		var err error
		for _, header := range s.listCurrentHeaders() {
			err = errors.Join(err, s.config.Resolver.FetchReferrals(ctx, header))
		}
		if interval = min(2*interval, maxPrefetchInterval); err == nil {
			interval = prefetchInterval
		}
	}
}

// requestCohort returns the cached cohort that header lists at index. Otherwise it returns nil and
// downloads the descriptor in the background; the next call retries a failed download.
func (s *Service) requestCohort(ctx context.Context, header *epoch.Header, index int) *epoch.Cohort {
	if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort != nil {
		return cohort
	}
	if _, isRunning := s.downloads.LoadOrStore(header.Cohorts[index].Descriptor, nil); !isRunning {
		s.goroutines.Go(func() {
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
