package fetch

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// A client stays with the replicas that have served it, so new replicas would get load only once the first ones are saturated.
// After a growth, it therefore moves to proven ones, which no referral has chosen. See journal/read-path-overload.md.
const (
	// A client moves once the replicas have grown by 1/rebalanceDivisor.
	// A failed attempt adds 1/failedRebalanceDivisor to that threshold.
	rebalanceDivisor, failedRebalanceDivisor = 3, 16
	// It probes rebalanceProbeCount replicas of each stripe.
	rebalanceProbeCount = 6
	// The first 1/parentDivisor of the replicas spend much of their bandwidth on their children.
	parentDivisor = 4
)

// needsRebalance reports whether the replicas of a topic with stripes have grown since the client chose its own.
func (h *topicHints) needsRebalance(r *route) bool {
	return r.stripeDepth > 0 && r.replicaSet != nil && h.pinCount > 1 && h.balancedCount > 0 && h.replicas.Count >= h.balancedCount+max(h.balancedCount/rebalanceDivisor, 1)
}

// rebalanceReplicas replaces the retained and the proven replicas of r by random later ones, if each stripe has minNearCount
// of those that are near and have spare bandwidth. A false count therefore costs only the probes.
func (c *Client) rebalanceReplicas(ctx context.Context, r route, server netip.AddrPort) (hasMoved bool) {
	if c.engine.GetQueueDelay() > maxQueueDelay { // The probes would lengthen that queue, and find no near replica behind it.
		return false
	}
	drawn := c.drawLeafReplicas(ctx, &r, slices.Insert(c.listPageHolders(&r), 0, server))
	stripes := stripeTable(drawn.Stripes)
	probed := stripes.selectFirst(drawn.Addresses, rebalanceProbeCount)
	probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	r.hints.replicas.Count = r.hints.balancedCount // The probes must not spread a false count.
	c.prober.sendWave(probeCtx, &r, c.prober.claimServers(&r, probed, len(probed)), func() {})
	nearLimit := computeNearLimit(c.engine.GetPaths())
	usable := slices.DeleteFunc(probed, func(replica netip.AddrPort) bool {
		state := c.engine.GetPeer(replica)
		return state.RoundTrip == 0 || state.RoundTrip > nearLimit || state.IsAvoided()
	})
	for index := range uint8(1) << r.stripeDepth {
		if stripes.countServers(usable, epoch.StripePrefix{Depth: r.stripeDepth, Index: index}) < minNearCount {
			hints := c.hints.getHints(r.topic)
			hints.balancedCount += 1 + hints.balancedCount/failedRebalanceDivisor
			c.hints.topics.Add(r.topic, hints)
			return false
		}
	}
	drawn.Addresses = appendDistinct(usable, drawn.Addresses)
	c.hints.setProven(r.topic, drawn, time.Now())
	hints := c.hints.getHints(r.topic)
	hints.retained, hints.balancedCount = nil, drawn.Count
	c.hints.topics.Add(r.topic, hints)
	return true
}

// drawLeafReplicas returns a proven sample of one random page of each stripe, without the parents of the tree. It is empty after a failure.
func (c *Client) drawLeafReplicas(ctx context.Context, r *route, holders []netip.AddrPort) resolver.ReplicaSample {
	set := r.replicaSet
	region := c.locateRegion(ctx, set, holders)
	if region < 0 {
		return resolver.ReplicaSample{}
	}
	replicaCount := min(r.hints.replicas.Count, set.Lists[region].Length)
	slotCount := max(replicaCount>>set.Depth, 1)
	firstSlot := slotCount / parentDivisor
	pageStart := (firstSlot + rand.IntN(slotCount-firstSlot)) / epoch.ListPageLength * epoch.ListPageLength
	end := min(pageStart+epoch.ListPageLength, slotCount)
	start := max(min(max(pageStart, firstSlot), end-provenCount), 0)                                                           // A short range includes the end of the previous page.
	candidates, _ := set.FetchCandidates(ctx, c.config.Resolver.Lists(), region, start<<set.Depth, end<<set.Depth, holders...) // The caller counts them.
	drawn := resolver.SampleReferrals(candidates, 1, set.Depth)
	return resolver.ReplicaSample{Addresses: appendDistinct(nil, drawn), Count: replicaCount, Stripes: resolver.MapStripes(drawn, set.Depth)}
}
