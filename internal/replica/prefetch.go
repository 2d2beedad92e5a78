package replica

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/hedge"
	"example.com/cohortnet/internal/wire"
)

const (
	prefetchInterval = time.Second
	// prefetchSpacing separates two descriptor downloads, which spreads the traffic of an epoch change.
	prefetchSpacing = 100 * time.Millisecond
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
			if len(header.Descriptors) > wire.MaxContactCohortCount {
				continue
			}
			for _, index := range rand.Perm(len(header.Descriptors)) {
				if cohort, _ := s.config.Resolver.GetCachedCohort(header, index); cohort == nil && hedge.Sleep(ctx, prefetchSpacing) == nil {
					_, _ = s.resolveCohort(ctx, header, index) // The next iteration retries.
				}
			}
		}
	}
}
