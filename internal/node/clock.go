package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/discovery/clock"
)

func (p *Peer) newClock() *clock.Clock {
	config := &p.config
	return clock.New(clock.Config{
		Network: config.Genesis.NetworkID(), Client: p.client, Now: config.Now, ReadRawClock: config.readRawClock,
		GetAuthorities: p.listAuthorities, ResolveCohort: p.resolveAnyCohort, Logger: config.Logger,
	})
}

// resolveAnyCohort returns a cohort of a recent header, a cached one if possible. A wrong clock only affects which.
func (p *Peer) resolveAnyCohort(ctx context.Context) (*epoch.Cohort, error) {
	if p.resolver.GetLatestHeader() == nil {
		if err := p.resolver.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	// The download of an announced cohort would be deferred.
	header := cmp.Or(p.resolver.GetActiveHeader(p.Now().UnixMilli()), p.resolver.GetLatestHeader())
	indexes := rand.Perm(len(header.Cohorts))
	for _, index := range indexes {
		if cohort, _ := p.resolver.GetCachedCohort(header, index); cohort != nil {
			return cohort, nil
		}
	}
	return p.resolver.GetCohort(ctx, header, indexes[0])
}

// CheckClock synchronizes the clock if necessary and returns network time minus local time,
// or 0 if they differ by less than half a second.
func (p *Peer) CheckClock(ctx context.Context) (time.Duration, error) {
	err := p.clock.Synchronize(ctx)
	return p.clock.Offset(), err
}
