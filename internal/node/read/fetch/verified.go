package fetch

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// Hints can name only liars, so a lookup that they fail continues with verified servers: those drawn
// at random from proven pages or the root cohort's descriptor. See journal/false-hints.md.

const (
	// A search that spares the members asks descriptorHolderCount replicas for the descriptor, and then follows
	// staleChainCount chains of referrals. With 20% liars, all chains fail with probability 3e-4.
	descriptorHolderCount = 2
	staleChainCount       = 8
	// After overload replies, overloadChainCount chains precede a request to an authority.
	overloadChainCount = 2
	// provenCallCount replicas from proven pages precede the base replicas or the members of a stripe.
	provenCallCount = 2
)

// drawMemberPermission reports whether the verified servers of a search are members instead of base replicas. A late
// round would otherwise send all seekers of a hot topic to one cohort, and keep its rounds late.
func (r *route) drawMemberPermission() bool {
	const maxDivisor = 16
	cohortSize := max(r.header.GetSchedule(r.cohort.Index).Size, epoch.DefaultParameters().CohortSize)
	return !r.isSplit || rand.IntN(min(max(r.countAllReplicas()/cohortSize, 1), maxDivisor)) == 0
}

// listBaseReplicas returns, in random order within each region, peers that hold every shard of r.stripe at any load.
// It returns none unless their pages, or without lists the descriptor, are cached.
func (c *Client) listBaseReplicas(r *route) []netip.AddrPort {
	if r.replicaSet != nil {
		return c.listCachedCandidates(r, r.replicaSet.BaseCount)
	}
	cohort := c.config.Resolver.FindCachedCohort(r.cohort)
	if cohort == nil || c.config.Options.Route != RouteReplica {
		return nil
	}
	replicas := resolver.ListReplicas(cohort, r.topic, resolver.CountBaseReplicas(r.header, cohort, r.topic))
	return resolver.SampleAddresses(replicas, len(replicas))
}

// locateVerifiedServers obtains the descriptor after stale offers. It returns the tiers that replace the members, or nil.
func (s *pinSearch) locateVerifiedServers(ctx context.Context) []request.Tier {
	c, r := s.client, s.route
	if s.stalePassCount == 0 {
		s.sparesMembers = !r.drawMemberPermission()
	}
	if !s.sparesMembers {
		var holders []netip.AddrPort
		for _, o := range s.offers {
			holders = append(holders, o.server)
		}
		if s.endWave != nil && s.stalePassCount == 0 && len(holders) > 0 {
			// These servers are up. GetCohortByID would ask them last, because a stale offer makes the engine avoid its server.
			holderCtx, cancel := context.WithTimeout(ctx, waveTimeout)
			defer cancel()
			c.config.Resolver.SearchDescriptor(holderCtx, r.cohort, holders, 0)
		}
		_, _ = c.config.Resolver.GetCohortByID(ctx, r.cohort, holders[:min(len(holders), 1)]...) // Without it, the referrals have to do.
		return nil
	}
	if s.isStrict && r.replicaSet != nil {
		if replicas, reserve := c.findProvenReplicas(ctx, r); replicas != nil {
			s.hasProvenReplicas, s.reserve = true, reserve
			return []request.Tier{s.newUnaskedTier(replicas), request.NewTier(r.holders)}
		}
	}
	var pages sync.WaitGroup
	switch {
	case r.replicaSet == nil:
	case !s.isStrict && s.endWave != nil && s.stalePassCount == 0 && c.config.Resolver.FindCachedCohort(r.cohort) != nil:
		c.waitForPages(ctx, r)
	default:
		pages.Go(func() { c.fetchBaseReplicas(ctx, r) })
	}
	c.config.Resolver.SearchDescriptor(ctx, r.cohort, resolver.SampleAddresses(r.holders, descriptorHolderCount), staleChainCount)
	pages.Wait()
	replicas := c.listBaseReplicas(r)
	if len(replicas) == 0 && c.config.Resolver.FindCachedCohort(r.cohort) != nil {
		return nil
	}
	return []request.Tier{s.newUnaskedTier(replicas), request.NewTier(r.holders)}
}

// waitForPages is fetchBaseReplicas, which continues in the background after maxPageWait. The pages come from hinted
// servers first, so slow liars could otherwise delay a wave beyond partialWaitTimeout.
func (c *Client) waitForPages(ctx context.Context, r *route) {
	const maxPageWait = partialWaitTimeout / 3
	ctx, cancel := context.WithTimeout(ctx, maxPageWait)
	defer cancel()
	if c.tasks.startTask(DefaultTimeout, func(ctx context.Context) { defer cancel(); c.fetchBaseReplicas(ctx, r) }) {
		<-ctx.Done()
	}
}

// locateBaseReplicas obtains the base replicas of a split topic after overload replies, and reports whether it has any.
// The authorities could not answer all seekers of a surge, so it does not ask them.
func (c *Client) locateBaseReplicas(ctx context.Context, r *route) bool {
	if !r.isSplit {
		return false
	}
	ctx, cancel := context.WithTimeout(transport.WithMaxClass(ctx, transport.ClassLookup), limitToHalf(ctx, repairTimeout))
	defer cancel()
	if r.replicaSet != nil {
		c.fetchBaseReplicas(ctx, r)
	} else {
		c.config.Resolver.SearchDescriptor(ctx, r.cohort, nil, overloadChainCount)
	}
	return len(c.listBaseReplicas(r)) > 0
}

// drawCachedReplicas returns up to count random replicas of r.stripe from the cached pages of the first region of rankRegions.
// It omits the base replicas, the avoided ones and those for which isAsked holds. It returns none for a topic without stripes.
func (c *Client) drawCachedReplicas(r *route, count int, isAsked func(netip.AddrPort) bool) []netip.AddrPort {
	set := r.replicaSet
	if set == nil || set.Depth == 0 {
		return nil
	}
	region, rangeLength := c.rankRegions(r)[0], epoch.ListPageLength<<set.Depth
	replicaCount := min(max(r.hints.replicas.Count, set.ReserveCount), set.Lists[region].Length)
	var replicas []netip.AddrPort
	for start := 0; start < replicaCount; start += rangeLength {
		cached := set.GetCandidates(c.config.Resolver.Lists(), region, start, min(start+rangeLength, replicaCount))
		replicas = append(replicas, resolver.SelectStripe(cached, r.stripe.Truncate(set.Depth))...)
	}
	base := c.getCachedCandidates(r, region, set.BaseCount)
	return resolver.SampleAddresses(slices.DeleteFunc(replicas, func(replica netip.AddrPort) bool {
		return slices.Contains(base, replica) || isAsked(replica) || c.engine.GetPeer(replica).IsAvoided()
	}), count)
}

// newBaseReplicaTier yields the base replicas of r once isNeeded. They feed the tree, so provenCallCount other replicas of a stripe precede them.
func (c *Client) newBaseReplicaTier(r *route, isNeeded func() bool, isAsked func(netip.AddrPort) bool) request.Tier {
	var replicas []netip.AddrPort
	return request.Tier{List: func() []netip.AddrPort {
		if len(replicas) == 0 && isNeeded() {
			replicas = append(c.drawCachedReplicas(r, provenCallCount, isAsked), c.listBaseReplicas(r)...)
		}
		return replicas
	}}
}

// endTiersWhen makes tiers yield no further server once isEnded.
func endTiersWhen(tiers []request.Tier, isEnded func() bool) []request.Tier {
	for index, tier := range tiers {
		tiers[index].List = func() []netip.AddrPort {
			if isEnded() {
				return nil
			}
			return tier.List()
		}
	}
	return tiers
}

// retainReplica adds server, which has answered where the hinted holders of r did not, to the hints of r.topic.
func (t hintTable) retainReplica(r *route, server netip.AddrPort) {
	if hints := t.getHints(r.topic); r.isSplit && r.stripe.Depth == r.stripeDepth && !slices.Contains(hints.listReplicas(), server) {
		hints.retained = append([]netip.AddrPort{server}, hints.stripes.selectFirst(hints.retained, maxRetainedCount-1)...)
		hints.addStripes(stripeTable{server: r.stripe}, true)
		t.topics.Add(r.topic, hints)
	}
}
