package fetch

import (
	"net/netip"
	"slices"
	"sync"

	"example.com/cohortnet/internal/format/epoch"
)

// stripeLists holds the lists of a route that depend on its stripe. Its slices are immutable.
type stripeLists struct {
	holders, retained, proven, sampled []netip.AddrPort
}

// partitionServers returns selectServers for each stripe of depth, with one map access per server.
func (t stripeTable) partitionServers(servers []netip.AddrPort, depth uint8) [][]netip.AddrPort {
	parts := make([][]netip.AddrPort, 1<<depth)
	for _, server := range servers {
		served := t[server]
		for index := range parts {
			if !served.Overlaps(epoch.StripePrefix{Depth: depth, Index: uint8(index)}) {
				continue
			}
			if parts[index] == nil {
				parts[index] = make([]netip.AddrPort, 0, len(servers)>>depth+1)
			}
			parts[index] = append(parts[index], server)
		}
	}
	for index := range parts {
		parts[index] = slices.Clip(parts[index]) // Several routes share it.
	}
	return parts
}

// partitionLists returns the lists of each stripe of depth. r must be that of a whole topic.
func (r *route) partitionLists(depth uint8) []stripeLists {
	partition := func(servers []netip.AddrPort) [][]netip.AddrPort {
		return r.hints.stripes.partitionServers(servers, depth)
	}
	holders, retained, proven, sampled := partition(r.holders), partition(r.hints.retained), partition(r.hints.proven), partition(r.hints.replicas.Addresses)
	lists := make([]stripeLists, 1<<depth)
	for index := range lists {
		lists[index] = stripeLists{holders[index], retained[index], proven[index], sampled[index]}
	}
	return lists
}

// cacheStripeLists makes r partition its servers at most once for r.stripeDepth. r.holders and r.hints must not change afterwards.
func (r *route) cacheStripeLists() {
	if r.stripeDepth > 0 {
		r.getStripeLists = sync.OnceValue(func() []stripeLists { return r.partitionLists(r.stripeDepth) })
	}
}

// selectStripe returns the part of r that serves stripe. r must be that of a whole topic.
func (r *route) selectStripe(stripe epoch.StripePrefix) *route {
	if stripe.Depth == 0 {
		return r
	}
	var lists stripeLists
	if stripe.Depth == r.stripeDepth {
		lists = r.getStripeLists()[stripe.Index]
	} else { // The depth has changed during the lookup.
		lists = r.partitionLists(stripe.Depth)[stripe.Index]
	}
	selected := *r
	selected.stripe, selected.holders = stripe, lists.holders
	selected.hints.retained, selected.hints.proven, selected.hints.replicas.Addresses = lists.retained, lists.proven, lists.sampled
	return &selected
}

// listStripeRoutes returns selectStripe for each stripe of r, or only r if it has no further stripes.
func (r *route) listStripeRoutes() []*route {
	if r.stripe.Depth == r.stripeDepth {
		return []*route{r}
	}
	routes := make([]*route, 1<<r.stripeDepth)
	for index := range routes {
		routes[index] = r.selectStripe(epoch.StripePrefix{Depth: r.stripeDepth, Index: uint8(index)})
	}
	return routes
}
