package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/clock"
)

func (p *Peer) newClock() *clock.Clock {
	config := &p.config
	cohorts := &timeCohorts{peer: p}
	var memberKey *record.PublicKey
	if config.Mode == ModeServe {
		memberKey = new(record.GetPublicKey(config.Keys.Identity))
	}
	return clock.New(clock.Config{
		Network: config.Genesis.NetworkID(), Client: p.client, Now: config.Now, ReadRawClock: config.readRawClock,
		GetAuthorities: p.listAuthorities, ResolveCohort: cohorts.resolveCohort, DrawCohort: cohorts.drawCohort, Logger: config.Logger,
		GetProtocolVersion: p.getOldestRecentVersion, MemberKey: memberKey, IsLookupOnly: config.Mode == ModeSeek,
	})
}

// getOldestRecentVersion returns the protocol version that the members of all recent headers run.
func (p *Peer) getOldestRecentVersion() int {
	latest := p.resolver.GetLatestView()
	if latest == nil {
		return p.config.Genesis.ProtocolVersion
	}
	if previous := p.resolver.GetView(latest.Generation - 1); previous != nil {
		return min(latest.ProtocolVersion, previous.ProtocolVersion)
	}
	return latest.ProtocolVersion
}

// listRecentHeaders returns the latest header and its predecessor, the active one first. The clock can be
// wrong, and no peer retains the descriptors of an old header.
func (p *Peer) listRecentHeaders(ctx context.Context) ([]*epoch.HeaderView, error) {
	if p.resolver.GetLatestView() == nil {
		if err := p.resolver.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	headers := []*epoch.HeaderView{p.resolver.GetLatestView()}
	if previous := p.resolver.GetView(headers[0].Generation - 1); previous != nil {
		headers = append(headers, previous)
	}
	if p.Now().UnixMilli() < headers[0].ActivatesAt { // The download of an announced cohort would be deferred.
		slices.Reverse(headers)
	}
	return headers, nil
}

// resolveAnyCohort returns a cohort of a recent header, a cached one if possible.
func (p *Peer) resolveAnyCohort(ctx context.Context) (*epoch.Cohort, error) {
	headers, err := p.listRecentHeaders(ctx)
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		for _, index := range rand.Perm(header.CountCohorts()) {
			if cohort := p.resolver.FindCachedCohort(header.GetCohortID(index)); cohort != nil {
				return cohort, nil
			}
		}
	}
	return p.resolver.GetCohortByID(ctx, headers[0].GetCohortID(rand.N(headers[0].CountCohorts())))
}

// timeCohorts selects the cohorts that the clock asks for the time. Its calls must not overlap.
type timeCohorts struct {
	peer *Peer
	// resolved is the latest result of resolveCohort, or nil if drawCohort has chosen a cohort since.
	resolved *epoch.Cohort
	// hasResolveFailed is set if resolveCohort has returned an error, and drawCohort has not chosen a cohort since.
	hasResolveFailed bool
}

func (c *timeCohorts) resolveCohort(ctx context.Context) (_ *epoch.Cohort, err error) {
	c.resolved, err = c.peer.resolveAnyCohort(ctx)
	c.hasResolveFailed = err != nil
	return c.resolved, err
}

// fetchPreviousCohort returns a random cohort of the header before latest. If only the authorities have
// the descriptors of latest, those cohorts keep running during their outage.
func (c *timeCohorts) fetchPreviousCohort(ctx context.Context, latest *epoch.HeaderView) (*epoch.Cohort, error) {
	previous, err := c.peer.resolver.GetHeader(ctx, latest.Generation-1)
	if err != nil {
		return nil, err
	}
	return c.peer.resolver.GetCohort(ctx, previous, rand.N(len(previous.Cohorts)))
}

// drawCohort follows a failure. It alternates between resolveCohort, because no download may be possible,
// and any other cohort of a recent header.
func (c *timeCohorts) drawCohort(ctx context.Context) (*epoch.Cohort, error) {
	if latest := c.peer.resolver.GetLatestView(); c.hasResolveFailed && latest != nil && latest.Generation > 1 {
		c.hasResolveFailed = false
		return c.fetchPreviousCohort(ctx, latest)
	}
	failed := c.resolved
	if failed == nil {
		return c.resolveCohort(ctx)
	}
	c.resolved = nil
	headers, err := c.peer.listRecentHeaders(ctx)
	if err != nil {
		return nil, err
	}
	for _, headerIndex := range rand.Perm(len(headers)) {
		header := headers[headerIndex]
		for _, index := range rand.Perm(header.CountCohorts()) {
			if info, isKnown := header.FindCohortInfo(header.GetCohortID(index)); !isKnown || info.Descriptor != failed.Digest {
				return c.peer.resolver.GetCohortByID(ctx, header.GetCohortID(index))
			}
		}
	}
	return failed, nil
}

// CheckClock synchronizes the clock if necessary and returns network time minus local time,
// or 0 if they differ by less than half a second.
func (p *Peer) CheckClock(ctx context.Context) (time.Duration, error) {
	err := p.clock.Synchronize(ctx)
	return p.clock.Offset(), err
}
