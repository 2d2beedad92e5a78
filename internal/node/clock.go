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
	clockConfig := clock.Config{
		Network: config.Genesis.NetworkID(), Client: p.client, Now: config.Now, ResolveCohort: p.resolveAnyCohort, Logger: config.Logger,
		GetAuthorities: p.listAuthorities,
	}
	if config.Mode == ModeSeek {
		clockConfig.FindPeers = func(ctx context.Context) {
			if p.resolver.GetActiveHeader(p.Now().UnixMilli()) == nil {
				_ = p.resolver.Refresh(ctx) // resolveAnyCohort reports a missing header.
			}
		}
	}
	return clock.New(clockConfig)
}

// resolveAnyCohort returns a recent header and one of its cohorts: a cached one if possible, or else one with
// known members. A wrong clock only affects which.
func (p *Peer) resolveAnyCohort(ctx context.Context) (*epoch.Header, *epoch.Cohort, error) {
	if p.resolver.GetLatestHeader() == nil {
		if err := p.resolver.Refresh(ctx); err != nil {
			return nil, nil, err
		}
	}
	// The download of an announced cohort would be deferred.
	header := cmp.Or(p.resolver.GetActiveHeader(p.Now().UnixMilli()), p.resolver.GetLatestHeader())
	selected := rand.N(len(header.Cohorts))
	for _, index := range rand.Perm(len(header.Cohorts)) {
		if cohort, _ := p.resolver.GetCachedCohort(header, index); cohort != nil {
			return header, cohort, nil
		}
		if len(p.resolver.SampleKnownMembers(header.GetCohortID(index), 1)) > 0 {
			selected = index
		}
	}
	cohort, err := p.resolver.GetCohort(ctx, header, selected)
	return header, cohort, err
}

// CheckClock synchronizes the clock if necessary and returns network time minus local time,
// or 0 if they differ by less than half a second.
func (p *Peer) CheckClock(ctx context.Context) (time.Duration, error) {
	err := p.clock.Synchronize(ctx)
	return p.clock.Offset(), err
}
