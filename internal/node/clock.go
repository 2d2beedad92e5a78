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
	var memberKey *record.PublicKey
	if config.Mode == ModeServe {
		memberKey = new(record.GetPublicKey(config.Keys.Identity))
	}
	return clock.New(clock.Config{
		Network: config.Genesis.NetworkID(), Client: p.client, Now: config.Now, ReadRawClock: config.readRawClock,
		GetAuthorities: p.listAuthorities, ResolveCohort: p.resolveAnyCohort, DrawCohort: p.drawCohort, Logger: config.Logger,
		GetProtocolVersion: p.getOldestRecentVersion, MemberKey: memberKey, IsLookupOnly: config.Mode == ModeSeek,
	})
}

// getOldestRecentVersion returns the protocol version that the members of all recent headers run.
func (p *Peer) getOldestRecentVersion() int {
	latest := p.resolver.GetLatestHeader()
	if latest == nil {
		return p.config.Genesis.ProtocolVersion
	}
	if previous := p.resolver.GetSignedHeader(latest.Generation - 1); previous != nil {
		return min(latest.ProtocolVersion, previous.Header.ProtocolVersion)
	}
	return latest.ProtocolVersion
}

// listRecentHeaders returns the latest header and its predecessor, the active one first. The clock can be
// wrong, and no peer retains the descriptors of an old header.
func (p *Peer) listRecentHeaders(ctx context.Context) ([]*epoch.Header, error) {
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
	return headers, nil
}

// resolveAnyCohort returns a cohort of a recent header, a cached one if possible.
func (p *Peer) resolveAnyCohort(ctx context.Context) (*epoch.Cohort, error) {
	headers, err := p.listRecentHeaders(ctx)
	if err != nil {
		return nil, err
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

// drawCohort is resolveAnyCohort in half of the calls, because no download may be possible. Otherwise it
// returns any cohort of a recent header.
func (p *Peer) drawCohort(ctx context.Context) (*epoch.Cohort, error) {
	if rand.N(2) == 0 {
		return p.resolveAnyCohort(ctx)
	}
	headers, err := p.listRecentHeaders(ctx)
	if err != nil {
		return nil, err
	}
	header := headers[rand.N(len(headers))]
	return p.resolver.GetCohort(ctx, header, rand.N(len(header.Cohorts)))
}

// CheckClock synchronizes the clock if necessary and returns network time minus local time,
// or 0 if they differ by less than half a second.
func (p *Peer) CheckClock(ctx context.Context) (time.Duration, error) {
	err := p.clock.Synchronize(ctx)
	return p.clock.Offset(), err
}
