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

func (r *Reader) newClock(config *Config) *clock.Clock {
	cohorts := &timeCohorts{reader: r}
	var memberKey *record.PublicKey
	if config.Mode == ModeServe {
		memberKey = new(record.GetPublicKey(config.Keys.Identity))
	}
	return clock.New(clock.Config{
		Network: config.Genesis.NetworkID(), Client: r.client, Now: config.Now, ReadRawClock: config.readRawClock,
		GetAuthorities: r.listAuthorities, ResolveCohort: cohorts.resolveCohort, DrawCohort: cohorts.drawCohort, Logger: config.Logger,
		MemberKey: memberKey, IsLookupOnly: config.Mode == ModeSeek,
	})
}

// listRecentHeaders returns the latest header and its predecessor, the active one first. The clock can be
// wrong, and no peer retains the descriptors of an old header.
func (r *Reader) listRecentHeaders(ctx context.Context) ([]*epoch.HeaderView, error) {
	if r.resolver.GetLatestView() == nil {
		if err := r.resolver.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	headers := []*epoch.HeaderView{r.resolver.GetLatestView()}
	if previous := r.resolver.GetView(headers[0].Generation - 1); previous != nil {
		headers = append(headers, previous)
	}
	if r.Now().UnixMilli() < headers[0].ActivatesAt { // The download of an announced cohort would be deferred.
		slices.Reverse(headers)
	}
	return headers, nil
}

// resolveAnyCohort returns a cohort of a recent header, a cached one if possible.
func (r *Reader) resolveAnyCohort(ctx context.Context) (*epoch.Cohort, error) {
	headers, err := r.listRecentHeaders(ctx)
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		for _, index := range rand.Perm(header.CountCohorts()) {
			if cohort := r.resolver.FindCachedCohort(header.GetCohortID(index)); cohort != nil {
				return cohort, nil
			}
		}
	}
	return r.resolver.GetCohortByID(ctx, headers[0].GetCohortID(rand.N(headers[0].CountCohorts())))
}

// timeCohorts selects the cohorts that the clock asks for the time. Its calls must not overlap.
type timeCohorts struct {
	reader *Reader
	// resolved is the latest result of resolveCohort, or nil if drawCohort has chosen a cohort since.
	resolved *epoch.Cohort
	// hasResolveFailed is set if resolveCohort has returned an error, and drawCohort has not chosen a cohort since.
	hasResolveFailed bool
}

func (c *timeCohorts) resolveCohort(ctx context.Context) (_ *epoch.Cohort, err error) {
	c.resolved, err = c.reader.resolveAnyCohort(ctx)
	c.hasResolveFailed = err != nil
	return c.resolved, err
}

// fetchPreviousCohort returns a random cohort of the header before latest. If only the authorities have
// the descriptors of latest, those cohorts keep running during their outage.
func (c *timeCohorts) fetchPreviousCohort(ctx context.Context, latest *epoch.HeaderView) (*epoch.Cohort, error) {
	previous, err := c.reader.resolver.GetHeader(ctx, latest.Generation-1)
	if err != nil {
		return nil, err
	}
	return c.reader.resolver.GetCohort(ctx, previous, rand.N(len(previous.Cohorts)))
}

// drawCohort follows a failure. It alternates between resolveCohort, because no download may be possible,
// and any other cohort of a recent header.
func (c *timeCohorts) drawCohort(ctx context.Context) (*epoch.Cohort, error) {
	if latest := c.reader.resolver.GetLatestView(); c.hasResolveFailed && latest != nil && latest.Generation > 1 {
		c.hasResolveFailed = false
		return c.fetchPreviousCohort(ctx, latest)
	}
	failed := c.resolved
	if failed == nil {
		return c.resolveCohort(ctx)
	}
	c.resolved = nil
	headers, err := c.reader.listRecentHeaders(ctx)
	if err != nil {
		return nil, err
	}
	for _, headerIndex := range rand.Perm(len(headers)) {
		header := headers[headerIndex]
		for _, index := range rand.Perm(header.CountCohorts()) {
			if info, isKnown := header.FindCohortInfo(header.GetCohortID(index)); !isKnown || info.Descriptor != failed.Digest {
				return c.reader.resolver.GetCohortByID(ctx, header.GetCohortID(index))
			}
		}
	}
	return failed, nil
}

// CheckClock synchronizes the clock if necessary and returns network time minus local time,
// or 0 if they differ by less than half a second.
func (r *Reader) CheckClock(ctx context.Context) (time.Duration, error) {
	err := r.clock.Synchronize(ctx)
	return r.clock.Offset(), err
}
