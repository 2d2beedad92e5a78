package fetch

import (
	"net/netip"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
)

// newStripedRoute returns a route of depth 2. Its servers have all depths up to 3, or no known stripe.
func newStripedRoute() *route {
	r := &route{isSplit: true, stripeDepth: 2, hints: topicHints{stripes: stripeTable{}}}
	for index := range 60 {
		server := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+index))
		if depth := uint8(index % 4); depth > 0 {
			r.hints.stripes[server] = epoch.StripePrefix{Depth: depth, Index: uint8(index / 4 % (1 << depth))}
		}
		r.holders = append(r.holders, server)
	}
	r.hints.retained, r.hints.proven, r.hints.replicas.Addresses = r.holders[:20], r.holders[10:30], r.holders[25:]
	r.cacheStripeLists()
	return r
}

func TestStripeRoutesHoldTheServersOfTheirStripe(t *testing.T) {
	r := newStripedRoute()
	getLists := func(r *route) [][]netip.AddrPort {
		return [][]netip.AddrPort{r.holders, r.hints.retained, r.hints.proven, r.hints.replicas.Addresses}
	}
	for depth := range uint8(4) {
		for index := range uint8(1 << depth) {
			stripe := epoch.StripePrefix{Depth: depth, Index: index}
			for listIndex, actual := range getLists(r.selectStripe(stripe)) {
				if expected := r.hints.stripes.selectServers(getLists(r)[listIndex], stripe); !slices.Equal(actual, expected) {
					t.Errorf("stripe=%v, listIndex=%d: got %v, expected %v", stripe, listIndex, actual, expected)
				}
			}
		}
	}
}

func TestRouteIsPartitionedOnce(t *testing.T) {
	r := newStripedRoute()
	if first, second := r.listStripeRoutes(), r.listStripeRoutes(); &first[1].holders[0] != &second[1].holders[0] {
		t.Error("the second call of listStripeRoutes has copied the holders")
	}
}
