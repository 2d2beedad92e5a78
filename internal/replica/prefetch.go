package replica

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/epoch"
	"example.com/cohortnet/internal/hedge"
	"example.com/cohortnet/internal/wire"
)

const (
	prefetchInterval = time.Second
	// descriptorTimeout includes the time for which the resolver defers the download of an announced descriptor.
	descriptorTimeout = 15 * time.Second
	// minPrefetchSpacing separates two descriptor downloads of a header that is already active.
	minPrefetchSpacing = 150 * time.Millisecond
)

// runPrefetch keeps the descriptors of all cohorts cached while the peer is serving seekers, until
// ctx ends. A seeker then gets any topic's descriptor from a server that it already knows.
func (s *Service) runPrefetch(ctx context.Context) {
	epochDuration := s.fetcher.Config().Genesis.Parameters.EpochDuration
	for hedge.Sleep(ctx, prefetchInterval/2+rand.N(prefetchInterval)) == nil {
		if s.fetcher.Now()-s.servedAt.Load() > 2*epochDuration {
			continue
		}
		for _, header := range s.listCurrentHeaders() {
			if len(header.Descriptors) <= wire.MaxContactCohortCount {
				s.prefetchDescriptors(ctx, header)
			}
		}
	}
}

// prefetchDescriptors spreads its downloads over the time until header becomes active, because all
// servers of the network do the same.
func (s *Service) prefetchDescriptors(ctx context.Context, header *epoch.Header) {
	leadTime := time.Duration(header.ActivatesAt-s.fetcher.Now()) * time.Millisecond
	pacer := rate.NewLimiter(rate.Every(max(leadTime/time.Duration(len(header.Descriptors)+1), minPrefetchSpacing)), 1)
	for _, index := range rand.Perm(len(header.Descriptors)) {
		if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort == nil && pacer.Wait(ctx) == nil {
			s.requestCohort(ctx, header, index)
		}
	}
}

// requestCohort returns the cached cohort that header lists at index. Otherwise it returns nil and
// downloads the descriptor in the background; the next call retries a failed download.
func (s *Service) requestCohort(ctx context.Context, header *epoch.Header, index int) *epoch.Cohort {
	if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort != nil {
		return cohort
	}
	if _, isRunning := s.downloads.LoadOrStore(header.Descriptors[index], nil); !isRunning {
		s.goroutines.Go(func() {
			defer s.downloads.Delete(header.Descriptors[index])
			ctx, cancel := context.WithTimeout(ctx, descriptorTimeout)
			defer cancel()
			if _, err := s.config.Resolver.GetCohort(ctx, header, index); err == nil {
				s.wakeProvisioning()
			}
		})
	}
	return nil
}
