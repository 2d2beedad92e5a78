package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// See spec/shared-stripes.md and journal/shared-stripes.md.
const (
	// A client keeps up to sharedServerCount servers per shared stripe, and looks for more below minSharedServerCount.
	// That many allow a triple hedge.
	sharedServerCount, minSharedServerCount = 6, 1 + fetchHedgeCount
	// minPreferredCount usable servers take precedence over a topic's own replicas.
	minPreferredCount = 2
)

// serverChoice is the part of stripeServers that a refresh replaces. Its slice is immutable.
type serverChoice struct {
	// addresses were ready when the list had listRoot.
	addresses []netip.AddrPort
	listRoot  merkle.Hash
	// slot is uniform among the serverCount slots that serve. The client draws its servers from the group of slot, and isMoving until it has.
	slot, serverCount int
	isMoving          bool
	// Before checksLoadAt, the client asks no server whether it should move.
	checksLoadAt time.Time
}

// stripeServers is what a client knows of one shared stripe.
type stripeServers struct {
	serverChoice
	refreshedAt time.Time
	// lookupCount lookups have not been reported.
	lookupCount int
	// loadedServer, if it is valid, has supplied a snapshot while it was not idle.
	loadedServer netip.AddrPort
	// timer is set from the scheduling of a refresh until its end.
	timer        *time.Timer
	refreshCount int
}

// mayHaveStopped reports whether the servers belong to a quiet region, and have outlasted the client's last report.
func (s *stripeServers) mayHaveStopped() bool {
	return s.serverCount <= message.QuietServerCount && time.Since(s.refreshedAt) > message.QuietLifetime
}

// sharedTable lets a lookup of any unsplit topic start with near servers, through all rotations. The zero value is ready for concurrent use.
type sharedTable struct {
	mutex    sync.Mutex
	stripes  map[epoch.StripeID]*stripeServers
	isClosed bool
}

// stopRefreshes releases the timers, which would keep the client in memory, and prevents further ones.
func (t *sharedTable) stopRefreshes() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for _, known := range t.stripes {
		if known.timer != nil {
			known.timer.Stop()
			known.timer = nil
		}
	}
}

// ListSharedServers returns the shared servers that a lookup of topic would ask first.
func (c *Client) ListSharedServers(topic record.TopicID) []netip.AddrPort {
	return cmp.Or(c.planRoute(topic), &route{}).sharedServers
}

// listSharedServers returns the shared servers for an unsplit r.topic. A single one yields to many replicas of the topic.
func (c *Client) listSharedServers(r *route) []netip.AddrPort {
	if r.isSplit {
		return nil
	}
	servers, _ := c.listStripeServers(r.topic)
	if len(servers) < minPreferredCount && r.prefersReplicas() {
		return nil
	}
	return servers
}

// listStripeServers returns the usable servers of a shared stripe that contains topic, and the number in their region. After
// a change of the depth, those of the earlier stripe stand in until the new one has as many.
func (c *Client) listStripeServers(topic record.TopicID) (servers []netip.AddrPort, serverCount int) {
	c.shared.mutex.Lock()
	defer c.shared.mutex.Unlock()
	var refreshedAt time.Time
	for stripe, known := range c.shared.stripes {
		if !stripe.Contains(merkle.Key(topic)) {
			continue
		}
		usable := c.selectNear(slices.Clone(known.addresses))
		if known.mayHaveStopped() {
			usable = usable[:min(len(usable), 1)]
		}
		if cmp.Or(min(len(usable), minSharedServerCount)-min(len(servers), minSharedServerCount), known.refreshedAt.Compare(refreshedAt)) > 0 {
			servers, serverCount, refreshedAt = usable, known.serverCount, known.refreshedAt
		}
	}
	return servers, serverCount
}

// selectNear deletes from peers those that are unmeasured, distant or avoided.
func (c *Client) selectNear(peers []netip.AddrPort) []netip.AddrPort {
	maxRoundTrip := c.computeMaxNearRoundTrip()
	return slices.DeleteFunc(peers, func(peer netip.AddrPort) bool {
		state := c.engine.GetPeer(peer)
		return state.RoundTrip == 0 || state.RoundTrip > maxRoundTrip || state.IsAvoided()
	})
}

// selectWorking returns those of servers that are near, and have delivered since their last failure.
func (c *Client) selectWorking(servers []netip.AddrPort) []netip.AddrPort {
	return slices.DeleteFunc(c.selectNear(slices.Clone(servers)), func(server netip.AddrPort) bool {
		state := c.engine.GetPeer(server)
		return state.HasFailed && state.SuccessCount == 0
	})
}

// addSharedHolders makes the shared servers replicas of r.topic, if that is split and they follow it. A client that seldom
// looks it up would otherwise spend two round trips on referrals and probes.
func (c *Client) addSharedHolders(r *route) {
	if !r.isSharedSplit() {
		return
	}
	servers, serverCount := c.listStripeServers(r.topic)
	if len(servers) < minPreferredCount || serverCount <= message.QuietServerCount {
		return
	}
	r.sharedHolders, r.hints.retained = servers, appendDistinct(servers, r.hints.retained)
	if len(r.hints.replicas.Addresses) == 0 {
		r.hints.replicas = resolver.ReplicaSample{Addresses: servers, Count: len(servers)}
	}
}

// isSharedSplit reports whether the topic is split, and the shared servers of a region that is not quiet follow it.
func (r *route) isSharedSplit() bool {
	return r.isSplit && slices.Contains(resolver.ListSharedSplitTopics(r.header), r.topic)
}

// isSharedServer reports whether server is one of the client's shared servers, and should hold r.topic.
func (r *route) isSharedServer(server netip.AddrPort) bool {
	return slices.Contains(r.sharedServers, server) || slices.Contains(r.sharedHolders, server)
}

// listSharedHolders returns the servers that precede planMemberPass for the records of pin, or nil for the usual order. After the shared
// servers have failed, that is the member that has answered. A server that the client did not know as a shared one can have supplied pin.
func (r *route) listSharedHolders(pin *Pin) []netip.AddrPort {
	switch isHolder := slices.Contains(r.holders, pin.server); {
	case slices.Contains(r.sharedServers, pin.server):
		return r.sharedServers
	case r.isSplit || r.prefersReplicas() || isHolder && !pin.followsSharedPass:
		return nil
	case isHolder:
		return []netip.AddrPort{pin.server}
	case pin.hasSpareCapacity:
		return appendDistinct(r.sharedServers, []netip.AddrPort{pin.server})
	}
	return r.sharedServers
}

// planMemberPass follows the failure of the shared servers of r, which have used up the retry budget. Liars may be all of the client's
// near servers, so it asks random distant members together with the nearest one. The reserve pays for them, because silence can be overload too.
func (c *Client) planMemberPass(r *route, isOverloaded bool) *request.Pass {
	pass := &request.Pass{Tiers: []request.Tier{newRankedTier(r.members, 1), c.newDistantTier(r.members, 0)}, MaxCallCount: hintedCallCount - 1}
	if !isOverloaded && c.sweepReserve.AllowN(time.Now(), retryCallCount) {
		pass.InitialCount, pass.IsFree = retryCallCount, true
	} else { // One more overload reply ends the pass, and the retry budget has at most one token.
		pass.Tiers = pass.Tiers[1:]
	}
	return pass
}

// excuseDenials returns call, except that a shared server of r does not fail by lacking the version of pin when it replaces another
// server. One hidden certificate would otherwise make the client drop its honest servers together with the liar.
func excuseDenials[Response any](call request.Call[Response], pin *Pin, r *route) request.Call[Response] {
	var callCount atomic.Int32
	return func(ctx context.Context, server netip.AddrPort) (Response, error) {
		isFirst := callCount.Add(1) == 1
		response, err := call(ctx, server)
		if !isFirst && server != pin.server && errors.Is(err, rpc.ErrUnavailable) && slices.Contains(r.sharedServers, server) {
			err = fmt.Errorf("%w: %w", request.ErrInsufficient, err)
		}
		return response, err
	}
}

// markUnverifiedProof is markInvalidProof for a shared server. That verifies only a sample of its certificates, so a
// forgery may be its parent's. The server is avoided like a silent one, instead of banned.
func markUnverifiedProof(err error) error {
	return fmt.Errorf("%w: the shared server sent an invalid proof: %s", transport.ErrTimeout, err.Error())
}

// appendDistinct returns a copy of addresses, followed by the other elements of added.
func appendDistinct(addresses, added []netip.AddrPort) []netip.AddrPort {
	addresses = slices.Clip(addresses)
	for index, address := range added {
		if !slices.Contains(addresses, address) {
			addresses = append(slices.Grow(addresses, len(added)-index), address)
		}
	}
	return addresses
}

// presumesFastLink reports whether a fetch of responseLength bytes from shared servers should have the deadline and the hedges of a fast
// link. Most of their responses are too short to be timed, so that is presumed of a link that has not shown itself to be slow.
func (c *Client) presumesFastLink(r *route, pin *Pin, responseLength int) bool {
	return r.isSharedServer(pin.server) && !c.engine.IsTransferSlow(responseLength)
}
