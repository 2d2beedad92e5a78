package node

import (
	"context"
	"math/rand/v2"
	"slices"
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

// resolveAnyCohort returns a cohort of the two latest headers, a cached one if possible. The clock can be
// wrong, and no peer retains the descriptors of an old header.
func (p *Peer) resolveAnyCohort(ctx context.Context) (*epoch.Cohort, error) {
	if p.resolver.GetLatestHeader() == nil {
		if err := p.resolver.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	headers := []*epoch.Header{p.resolver.GetLatestHeader()}
	if previous := p.resolver.GetSignedHeader(headers[0].Generation - 1); previous != nil {
		headers = append(headers, &previous.Header)
	}
	if p.Now().UnixMilli() < headers[0].ActivatesAt { // The download of an announced cohort would be deferred.
		slices.Reverse(headers)
	}
	for _, header := range headers {
		for _, index := range rand.Perm(len(header.Cohorts)) {
			if cohort, _ := p.resolver.GetCachedCohort(header, index); cohort != nil {
				return cohort, nil
			}
		}
	}
	return p.resolver.GetCohort(ctx, headers[0], rand.N(len(headers[0].Cohorts)))
}

// CheckClock synchronizes the clock if necessary and returns network time minus local time,
// or 0 if they differ by less than half a second.
func (p *Peer) CheckClock(ctx context.Context) (time.Duration, error) {
	err := p.clock.Synchronize(ctx)
	return p.clock.Offset(), err
}
