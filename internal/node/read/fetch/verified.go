package fetch

import (
	"context"
	"math/rand/v2"
	"net/netip"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// Hints can name only liars, so a lookup that they fail continues with verified servers: those drawn
// at random from the root cohort's descriptor. See journal/false-hints.md.

// drawMemberPermission reports whether the verified servers of a search are members instead of base replicas. A late
// round would otherwise send all seekers of a hot topic to one cohort, and keep its rounds late.
func (r *route) drawMemberPermission() bool {
	const maxDivisor = 16
	cohortSize := max(r.header.FindCohortInfo(r.cohort).Size, epoch.DefaultParameters().CohortSize)
	return !r.isSplit || rand.IntN(min(max(r.hints.replicas.Count/cohortSize, 1), maxDivisor)) == 0
}

// drawVerifiedHolders returns, in random order, the peers that hold every shard of r.topic at any load.
// It returns none unless the descriptor is cached.
func (c *Client) drawVerifiedHolders(r *route) []netip.AddrPort {
	switch cohort := c.config.Resolver.FindCachedCohort(r.cohort); {
	case cohort == nil:
		return nil
	case r.isSplit && c.config.Options.Route == RouteReplica:
		return resolver.SampleReplicas(r.header, cohort, r.topic, 0).Addresses
	default:
		return resolver.SampleMembers(cohort, epoch.MaxCohortSize)
	}
}

// planOverloadTier returns the verified holders with which the retry pass at passIndex starts after overload replies. The members
// may be overloaded too, so it costs them at most one request for the descriptor, and as holders only every second pass.
func (c *Client) planOverloadTier(ctx context.Context, r *route, passIndex int) request.Tier {
	const maxPassCount = 3
	if passIndex >= maxPassCount || !r.isSplit && passIndex%2 == 0 {
		return request.NewTier(nil)
	}
	ctx, cancel := context.WithTimeout(transport.WithMaxClass(ctx, transport.ClassLookup), limitToHalf(ctx, repairTimeout))
	defer cancel()
	c.config.Resolver.SearchDescriptor(ctx, r.header, r.cohort.Index, nil, 1)
	return request.NewTier(c.drawVerifiedHolders(r))
}
