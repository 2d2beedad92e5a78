package fetch

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// Referrals can name only liars, or only distant servers. A client therefore also draws replicas from proven pages of its region's list.

const (
	// A client keeps provenCount replicas of a page for provenLifetime, and probes provenProbeCount of them.
	provenCount, provenProbeCount = 8, 3
	provenLifetime                = 5 * time.Minute
	// minDrawInterval separates two draws of a client that lacks near servers.
	minDrawInterval = 10 * time.Second
	// drawDelay lets the probes of the lookup end. A program that exits after one lookup causes no draw.
	drawDelay = 2 * probeTimeout
	// With 20% liars, regionFailureCount random servers all lie with probability 0.2%.
	regionFailureCount = 4
)

// startDraw replaces the proven replicas of r in the background, if they are old or too few of its servers are near.
func (c *Client) startDraw(r *route, server netip.AddrPort) {
	hints := c.hints.getHints(r.topic)
	if hints.replicas.Count == 0 && !r.isSplit || len(r.sharedHolders) >= minSharedServerCount || time.Since(hints.drawStartedAt) < minDrawInterval {
		return
	}
	isDue := hints.pinCount > 1 && time.Since(hints.provenAt) > provenLifetime
	if !isDue && !c.needsRegion(r) && (hints.resampleCount > maxResampleCount || !c.prober.isUseful() || c.hasNearServers(r)) {
		return
	}
	hints.drawStartedAt = time.Now()
	c.hints.topics.Add(r.topic, hints)
	c.tasks.startTask(DefaultTimeout, func(ctx context.Context) {
		if request.Sleep(ctx, drawDelay) != nil {
			return
		}
		r := c.planRoute(r.topic)
		if r.replicaSet == nil || !isDue && !c.needsRegion(r) && c.hasNearServers(r) {
			return
		}
		replicaCount := max(r.hints.replicas.Count, r.replicaSet.BaseCount)
		drawn := c.drawStripedReplicas(ctx, r.replicaSet, replicaCount, slices.Insert(c.listPageHolders(r), 0, server))
		if len(drawn.Addresses) == 0 {
			return
		}
		c.hints.setReplicas(r.topic, drawn)
		c.hints.setProven(r.topic, drawn, time.Now())
		probeCount := max(provenProbeCount, 2*(targetNearCount-c.countRegionalServers(r)))
		c.prober.measureServers(ctx, r.topic, stripeTable(drawn.Stripes).selectFirst(drawn.Addresses, probeCount))
	})
}

func (c *Client) hasNearServers(r *route) bool {
	return !slices.ContainsFunc(r.listStripeRoutes(), func(r *route) bool {
		nearCount, _ := c.prober.classifyServers(r)
		return nearCount <= minNearCount
	})
}

// countRegionalServers returns the number of servers per stripe of r that are probably in the client's region. Unlike
// prober.classifyServers, it does not take the servers of one distant region for near because no other has answered.
func (c *Client) countRegionalServers(r *route) int {
	nearCount, _ := c.prober.classifyServersWithin(r, computeRegionLimit(c.engine.GetPaths()))
	return nearCount >> r.stripeDepth
}

// needsRegion reports whether the servers of r are in other regions than the client, and a measurement of the regions is due.
func (c *Client) needsRegion(r *route) bool {
	return r.replicaSet.CountRegions() > 1 && !time.Now().Before(c.getLocation().expiresAt) && c.countRegionalServers(r) <= minNearCount
}

// setProven keeps the first of replicas in each stripe, which no server has chosen, through later referrals.
func (t hintTable) setProven(topic record.TopicID, replicas resolver.ReplicaSample, provenAt time.Time) {
	hints := t.getHints(topic)
	hints.proven, hints.provenAt = stripeTable(replicas.Stripes).selectFirst(replicas.Addresses, provenCount), provenAt
	hints.addStripes(replicas.Stripes, true)
	t.topics.Add(topic, hints)
}

// rankRegions returns the regions of r.replicaSet from the one that is probably nearest. A region moves back for each
// regionFailureCount of its servers that have just failed, because liars can hold all of one list.
func (c *Client) rankRegions(r *route) []int {
	regions := r.replicaSet.ListRegions(c.guessRegion(r.replicaSet))
	failureCounts := make([]int, len(r.replicaSet.Lists))
	for rank, region := range regions {
		servers := c.getCachedCandidates(r, region, r.replicaSet.BaseCount)
		if rank == 0 {
			servers = appendDistinct(servers, r.holders)
		}
		for _, server := range servers {
			if c.engine.GetPeer(server).IsAvoided() {
				failureCounts[region]++
			}
		}
	}
	slices.SortStableFunc(regions, func(a, b int) int {
		return cmp.Compare(failureCounts[a]/regionFailureCount, failureCounts[b]/regionFailureCount)
	})
	return regions
}

// listCachedCandidates returns the first count candidates of each region of r.replicaSet whose pages are cached. The regions
// are in the order of rankRegions, and each region's candidates in random order.
func (c *Client) listCachedCandidates(r *route, count int) (candidates []netip.AddrPort) {
	for _, region := range c.rankRegions(r) {
		cached := c.getCachedCandidates(r, region, count)
		candidates = append(candidates, resolver.SampleAddresses(cached, len(cached))...)
	}
	return candidates
}

// getCachedCandidates returns those of the first count candidates of region that serve r.stripe, as far as their pages are cached.
func (c *Client) getCachedCandidates(r *route, region, count int) []netip.AddrPort {
	return resolver.SelectStripe(r.replicaSet.GetCandidates(c.config.Resolver.Lists(), region, 0, count), r.stripe.Truncate(r.replicaSet.Depth))
}

// fetchBaseReplicas caches the base replicas of the first region of rankRegions, and of as many next ones as an honest replica takes.
func (c *Client) fetchBaseReplicas(ctx context.Context, r *route) {
	const minCount = 8 // All of them lie with probability 3e-6.
	count := 0
	for _, region := range c.rankRegions(r) {
		if count < minCount && ctx.Err() == nil {
			replicas, _ := r.replicaSet.FetchCandidates(ctx, c.config.Resolver.Lists(), region, 0, r.replicaSet.BaseCount, c.listPageHolders(r)...) // The next region follows.
			count += len(replicas) >> r.replicaSet.Depth
		}
	}
}

// listPageHolders returns the holders of r that have answered the client, nearest first.
func (c *Client) listPageHolders(r *route) []netip.AddrPort {
	holders := slices.DeleteFunc(slices.Clone(r.holders), func(holder netip.AddrPort) bool { return c.engine.GetPeer(holder).RoundTrip == 0 })
	slices.SortFunc(holders, func(a, b netip.AddrPort) int {
		return cmp.Compare(c.engine.GetPeer(a).RoundTrip, c.engine.GetPeer(b).RoundTrip)
	})
	return holders
}
