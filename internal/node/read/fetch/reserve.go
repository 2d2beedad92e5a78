package fetch

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// The base replicas are the roots of the tree. If all seekers of a hot topic asked them after stale offers,
// one late manifest would keep the next ones from every replica. See journal/lookup-collapse.md.

// findProvenReplicas returns verified servers from the pages of r.replicaSet, or nil unless those fill a wave in time.
// They are base replicas, or else reserve replicas with one base replica among the first retryCallCount.
func (c *Client) findProvenReplicas(ctx context.Context, r *route) (replicas, reserve []netip.AddrPort) {
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, repairTimeout))
	defer cancel()
	var pages sync.WaitGroup
	pages.Go(func() { reserve = c.drawReserveReplicas(ctx, r) })
	c.fetchBaseReplicas(ctx, r)
	pages.Wait()
	switch base := c.listBaseReplicas(r); {
	case len(base) < waveCallCount:
		return nil, nil
	case len(reserve) < waveCallCount:
		return base, nil
	default: // The rest of the reserve can be starting after a stripe split.
		return append([]netip.AddrPort{base[0]}, reserve...), reserve
	}
}

// lacksSnapshot reports whether the server of response holds no snapshot, as opposed to none that is later than the seeker's.
func lacksSnapshot(response *message.PinResponse) bool {
	return response.Proof == nil && !response.IsOverloaded && !response.ServesRecords
}

// planReplacementPass asks base replicas in place of the reserve replicas that lack a snapshot, or returns nil. Liars can report
// that too, so k such replies cost only 2k+1 calls. With 20% liars and no running reserve, a search then fails with probability 8e-5.
func (s *pinSearch) planReplacementPass() *request.Pass {
	if s.stalePassCount == 0 || s.replies.denialCount.Load() == 0 || !time.Now().Before(s.settleAt) {
		return nil
	}
	callCount := min(2*int(s.replies.denialCount.Load())+1, verifiedPassCount*retryCallCount) - s.replies.replacementCount
	if callCount == 0 {
		return nil
	}
	s.replies.replacementCount += callCount
	answered := s.replies.listServers()
	base := slices.DeleteFunc(s.client.listBaseReplicas(s.route), func(replica netip.AddrPort) bool { return slices.Contains(answered, replica) })
	if len(base) == 0 {
		return nil
	}
	s.verifiedPassAt = time.Now()
	return &request.Pass{Tiers: []request.Tier{s.newUnaskedTier(base)}, InitialCount: callCount, MaxCallCount: callCount, IsFree: true}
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
