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
			_, _ = s.resolveCohort(ctx, header, index) // The next call retries.
		}
	}
}
