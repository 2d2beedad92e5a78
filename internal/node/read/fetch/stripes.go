package fetch

import (
	"context"
	"maps"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// Every replica of a striped topic holds its snapshots, but the records of only one stripe. See spec/stripes.md.

// ballotsPerStripe replicas of each stripe are asked for their versions. The ranks then go to one that has just answered.
const ballotsPerStripe = 2

// stripeTable holds the stripe that each hinted replica is said to serve. An address without an entry serves the whole topic. It is immutable.
type stripeTable map[netip.AddrPort]epoch.StripePrefix

// selectServers returns those of servers that serve stripe. It does not modify servers.
func (t stripeTable) selectServers(servers []netip.AddrPort, stripe epoch.StripePrefix) []netip.AddrPort {
	if stripe.Depth == 0 {
		return servers
	}
	return slices.DeleteFunc(slices.Clone(servers), func(server netip.AddrPort) bool { return !t[server].Overlaps(stripe) })
}

// countServers returns the number of servers that are known to serve stripe.
func (t stripeTable) countServers(servers []netip.AddrPort, stripe epoch.StripePrefix) (count int) {
	for _, server := range servers {
		if served, isKnown := t[server]; isKnown && served.Overlaps(stripe) {
			count++
		}
	}
	return count
}

// selectFirst returns the first count of servers in each stripe.
func (t stripeTable) selectFirst(servers []netip.AddrPort, count int) (selected []netip.AddrPort) {
	counts := map[epoch.StripePrefix]int{}
	for _, server := range servers {
		if counts[t[server]]++; counts[t[server]] <= count {
			selected = append(selected, server)
		}
	}
	return selected
}

// addStripes takes the stripes of added replicas, which all have one depth, and forgets those of replicas that h no longer lists.
// It drops the replicas that are only known to serve a wider stripe, because they are about to give up a part of it.
// Unless isProven is set, the known stripes of the retained and the proven replicas prevail, so that one referral cannot misplace them.
func (h *topicHints) addStripes(added stripeTable, isProven bool) {
	if len(added) == 0 && len(h.stripes) == 0 {
		return
	}
	var depth uint8
	for _, stripe := range added {
		depth = stripe.Depth
	}
	stripes := stripeTable{}
	maps.Copy(stripes, h.stripes)
	maps.Copy(stripes, added)
	for _, server := range slices.Concat(h.retained, h.proven) {
		if known := h.stripes[server]; !isProven && known.Depth >= depth {
			stripes[server] = known
		}
	}
	isOutdated := func(server netip.AddrPort) bool { return stripes[server].Depth < depth }
	h.retained, h.proven = slices.DeleteFunc(slices.Clone(h.retained), isOutdated), slices.DeleteFunc(slices.Clone(h.proven), isOutdated)
	h.stripes = stripeTable{}
	for _, server := range slices.Concat(h.retained, h.proven, h.replicas.Addresses) {
		if stripe := stripes[server].Truncate(depth); stripe.Depth > 0 {
			h.stripes[server] = stripe
		}
	}
}

// removeReplica forgets server, which has denied records of a version that it claims to hold. It serves another stripe than the hints say, or lies.
func (t hintTable) removeReplica(topic record.TopicID, server netip.AddrPort) {
	hints := t.getHints(topic)
	for _, replicas := range []*[]netip.AddrPort{&hints.retained, &hints.proven, &hints.replicas.Addresses} {
		*replicas = slices.DeleteFunc(slices.Clone(*replicas), func(replica netip.AddrPort) bool { return replica == server })
	}
	if len(hints.replicas.Addresses) > 0 { // A count requires an address.
		t.topics.Add(topic, hints)
	}
}

// hasOutdatedStripes reports whether the stripes have split since r's sample of replicas. A server cannot detect
// that if the client has obtained the new header elsewhere. That must be active, because a server without it would interleave its referrals differently.
func (c *Client) hasOutdatedStripes(r *route) bool {
	sample := r.hints.replicas.Addresses
	if len(sample) == 0 || r.hints.stripes[sample[0]].Depth >= r.stripeDepth {
		return false
	}
	active := c.config.Resolver.GetActiveView(c.Now())
	return active != nil && resolver.GetStripeDepth(active, r.topic) == r.stripeDepth
}

// planShardRoute returns the route to the holders of pin.Shards[shard].
func (c *Client) planShardRoute(pin *Pin, shard int) *route {
	return c.planRouteUnder(pin.Header, pin.Topic).selectShard(pin, shard)
}

// selectShard is selectStripe for the stripe of pin.Shards[shard].
func (r *route) selectShard(pin *Pin, shard int) *route {
	return r.selectStripe(epoch.GetShardStripe(pin.Shards[shard].Prefix, r.stripeDepth))
}

// splitByStripe divides elements, which are in position order, into one run per stripe of r. getShard returns an element's index into pin.Shards.
func splitByStripe[Element any](r *route, pin *Pin, elements []Element, getShard func(Element) int) (runs [][]Element) {
	getStripe := func(index int) epoch.StripePrefix {
		return epoch.GetShardStripe(pin.Shards[getShard(elements[index])].Prefix, r.stripeDepth)
	}
	for start, end := 0, 1; end <= len(elements); end++ {
		if end == len(elements) || getStripe(end) != getStripe(start) {
			runs, start = append(runs, elements[start:end]), end
		}
	}
	return runs
}

// requestStripeBallots asks ballotsPerStripe replicas of each stripe of r, as in requestBallots. r.stripeDepth must not be 0.
func (s *pinSearch) requestStripeBallots(r *route, isExtra bool) {
	var asked []netip.AddrPort
	for _, stripeRoute := range r.listStripeRoutes() {
		asked = append(asked, s.selectVoters(stripeRoute, ballotsPerStripe, isExtra)...)
	}
	s.tally.assignStripes(r.hints.stripes, r.stripeDepth)
	s.sendBallotRequests(r, asked)
}

// drawStripedReplicas returns a proven sample of the client's region, in which each stripe has the same share. It is empty after a failure.
func (c *Client) drawStripedReplicas(ctx context.Context, set *resolver.ReplicaSet, replicaCount int, holders []netip.AddrPort) resolver.ReplicaSample {
	drawn := resolver.SampleReferrals(c.fetchRandomRange(ctx, set, replicaCount, holders), 1, set.Depth)
	return resolver.ReplicaSample{Addresses: appendDistinct(nil, drawn), Count: replicaCount, Stripes: resolver.MapStripes(drawn, set.Depth)}
}
