package fetch

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/node/discovery/resolver"
)

// The base replicas are the roots of the tree. If all seekers of a hot topic asked them after stale offers,
// one late manifest would keep the next ones from every replica. See journal/lookup-collapse.md.

// findProvenReplicas returns verified servers from the pages of r.replicaSet, or nil unless those fill a wave in time.
// They are base replicas, or else reserve replicas with one base replica among the first retryCallCount.
func (c *Client) findProvenReplicas(ctx context.Context, r *route) []netip.AddrPort {
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, repairTimeout))
	defer cancel()
	var reserve []netip.AddrPort
	var pages sync.WaitGroup
	pages.Go(func() { reserve = c.drawReserveReplicas(ctx, r) })
	c.fetchBaseReplicas(ctx, r)
	pages.Wait()
	switch base := c.listBaseReplicas(r); {
	case len(base) < waveCallCount:
		return nil
	case len(reserve) < waveCallCount:
		return base
	default: // The rest of the reserve can be starting after a stripe split.
		return slices.Insert(reserve, 0, base[0])
	}
}

// drawReserveReplicas returns, in random order, as many reserve replicas of the first region of rankRegions as it has base replicas.
// It returns none unless the topic has stripes, because only then does the reserve follow at any load.
func (c *Client) drawReserveReplicas(ctx context.Context, r *route) []netip.AddrPort {
	set, region := r.replicaSet, c.rankRegions(r)[0]
	groupCount := min(set.ReserveCount, set.Lists[region].Length)/max(set.BaseCount, 1) - 1
	if set.Depth == 0 || groupCount < 1 {
		return nil
	}
	start := (1 + c.reserveGroup%groupCount) * set.BaseCount
	replicas, _ := set.FetchCandidates(ctx, c.config.Resolver.Lists(), region, start, start+set.BaseCount, c.listPageHolders(r)...) // The caller counts them.
	return resolver.SampleAddresses(replicas, len(replicas))
}
