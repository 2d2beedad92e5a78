package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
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
	// maxSharedProbeCount bounds the probes of one refresh.
	maxSharedProbeCount = 18
	// A refresh follows its lookup after refreshDelay to twice that, so a client that exits after one lookup causes none.
	refreshDelay = time.Second
	// While a region's servers start, a refresh is repeated up to maxRefreshRetryCount times, each after about refreshRetryDelay.
	maxRefreshRetryCount = 3
	refreshRetryDelay    = 12 * time.Second
)

// stripeServers is what a client knows of one shared stripe. Its slice is immutable.
type stripeServers struct {
	// addresses were ready when the list had listRoot, and drawn when it had serverCount servers.
	addresses   []netip.AddrPort
	listRoot    merkle.Hash
	serverCount int
	refreshedAt time.Time
	// lookupCount lookups have not been reported.
	lookupCount int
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

// listSharedServers returns the usable servers of a shared stripe that contains r.topic. After a change of the depth, those of the
// earlier stripe stand in until the new one has as many. A single one yields to many replicas of the topic.
func (c *Client) listSharedServers(r *route) (servers []netip.AddrPort) {
	if r.isSplit {
		return nil
	}
	c.shared.mutex.Lock()
	defer c.shared.mutex.Unlock()
	var refreshedAt time.Time
	for stripe, known := range c.shared.stripes {
		if !stripe.Contains(merkle.Key(r.topic)) {
			continue
		}
		usable := c.selectNear(slices.Clone(known.addresses))
		if known.mayHaveStopped() {
			usable = usable[:min(len(usable), 1)]
		}
		if cmp.Or(min(len(usable), minSharedServerCount)-min(len(servers), minSharedServerCount), known.refreshedAt.Compare(refreshedAt)) > 0 {
			servers, refreshedAt = usable, known.refreshedAt
		}
	}
	if len(servers) < minPreferredCount && r.prefersReplicas() {
		return nil
	}
	return servers
}

// selectNear deletes from peers those that are unmeasured, distant or avoided. It leaves room for the jitter of a single measurement.
func (c *Client) selectNear(peers []netip.AddrPort) []netip.AddrPort {
	maxRoundTrip := computeNearLimit(c.engine.GetPaths()) * 5 / 4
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

// findSharedSet returns the lists of the shared stripe that contains topic under the latest header, or nil.
func (c *Client) findSharedSet(r *route) *resolver.ReplicaSet {
	header := c.config.Resolver.GetLatestView()
	if stripes := header.ListStripes(r.topic); len(stripes) > 0 && stripes[0].IsShared {
		return resolver.NewReplicaSet(header, stripes[0])
	}
	return nil
}

// hasDistantServers reports whether some servers are nearer than others. A client's own few round trips can be alike by chance.
func (c *Client) hasDistantServers(set *resolver.ReplicaSet) bool {
	return set.CountRegions() > 1 || c.prober.isUseful()
}

// keepSharedServers follows a lookup under r. It schedules a refresh if the client lacks servers, their list has been redrawn,
// or it is the client's turn to report. Where all round trips are alike, the members suffice.
func (c *Client) keepSharedServers(r *route) {
	if r.isSplit || r.prefersReplicas() || c.config.Options.Route != RouteReplica {
		return
	}
	set := c.findSharedSet(r)
	if set == nil || len(r.sharedServers) == 0 && !c.hasDistantServers(set) {
		return
	}
	t := &c.shared
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.stripes[set.Stripe]
	if known == nil {
		if t.stripes == nil {
			t.stripes = map[epoch.StripeID]*stripeServers{}
		}
		known = &stripeServers{}
		t.stripes[set.Stripe] = known // There are fewer than 2 << epoch.MaxStripeDepth.
	}
	if reportInterval := max(known.serverCount/message.EstimatorCount, 1); rand.N(reportInterval) == 0 {
		known.lookupCount += reportInterval
	}
	region := c.getRegion(set)
	if known.lookupCount > 0 || region < 0 || known.listRoot != set.Lists[region].Root || len(c.selectWorking(known.addresses)) < minSharedServerCount {
		c.scheduleRefresh(r, known, refreshDelay+rand.N(refreshDelay), maxRefreshRetryCount)
	}
}

// scheduleRefresh requires c.shared.mutex.
func (c *Client) scheduleRefresh(r *route, known *stripeServers, delay time.Duration, retryCount int) {
	if known.timer != nil || c.shared.isClosed {
		return
	}
	// The timer must not keep the route's header and addresses in memory.
	r = &route{topic: r.topic}
	known.timer = time.AfterFunc(delay, func() {
		c.tasks.startTask(DefaultTimeout, func(ctx context.Context) {
			c.shared.mutex.Lock()
			next := *known
			known.lookupCount = 0
			c.shared.mutex.Unlock()
			set := c.findSharedSet(r)
			isStarting := set != nil && (len(next.addresses) > 0 || c.hasDistantServers(set)) && c.refreshServers(ctx, set, &next)
			c.shared.mutex.Lock()
			defer c.shared.mutex.Unlock()
			known.addresses, known.listRoot, known.serverCount, known.timer = next.addresses, next.listRoot, next.serverCount, nil
			if known.mayHaveStopped() {
				known.refreshCount = 0
			}
			known.refreshedAt = time.Now()
			if known.refreshCount++; isStarting && retryCount > 0 {
				c.scheduleRefresh(r, known, refreshRetryDelay/2+request.AddJitter(refreshRetryDelay/2), retryCount-1)
			}
		})
	})
}

// refreshServers reports known.lookupCount to an estimator of the client's region, and updates the other fields of known.
// It reports whether the client lacks servers that may be about to start.
func (c *Client) refreshServers(ctx context.Context, set *resolver.ReplicaSet, known *stripeServers) (isStarting bool) {
	working := c.selectWorking(known.addresses)
	estimators := c.DrawNearReplicas(ctx, set, message.EstimatorCount, working)
	region := c.getRegion(set)
	if len(estimators) == 0 || region < 0 {
		return true
	}
	list := epoch.ListID{Stripe: set.Stripe, Region: uint8(region)}
	if known.listRoot != set.Lists[region].Root || known.mayHaveStopped() {
		working, known.listRoot = c.probeSharedServers(ctx, list, working), set.Lists[region].Root
	}
	known.addresses = working
	lacksServers := len(working) < minSharedServerCount
	if !lacksServers && known.lookupCount == 0 {
		return false
	}
	serverCount := c.queryEstimators(ctx, list, estimators, known.lookupCount, lacksServers)
	// After growth, each client moves with the probability that spreads the load evenly.
	hasGrown := 4*serverCount > 5*known.serverCount
	if lacksServers || hasGrown && rand.N(serverCount) >= known.serverCount {
		if !lacksServers {
			working = nil
		}
		working = c.addSharedServers(ctx, set, list, serverCount, working)
		if lacksServers || len(working) >= minSharedServerCount {
			known.addresses, known.serverCount = working, serverCount
		}
	} else if hasGrown || serverCount > 0 && 2*serverCount < known.serverCount {
		known.serverCount = serverCount
	}
	// The first reports of a region precede its servers.
	return len(known.addresses) < minSharedServerCount && (serverCount > 0 || known.refreshCount < maxRefreshRetryCount-1)
}

// queryEstimators reports lookupCount lookups to the first of estimators, and returns the number of servers, or 0. If isNeeded
// is set, it divides the report among three and returns their median, so that one liar costs the client no lookup.
func (c *Client) queryEstimators(ctx context.Context, list epoch.ListID, estimators []netip.AddrPort, lookupCount int, isNeeded bool) int {
	const medianCount = 3
	recipients := estimators[:1]
	if isNeeded {
		recipients = estimators[:min(len(estimators), medianCount)]
	}
	weight := (lookupCount*len(estimators) + len(recipients)/2) / len(recipients)
	probeCtx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), probeTimeout)
	defer cancel()
	var counts []int
	var formerEstimator netip.AddrPort
	probe := &message.StripeProbe{List: list, Weight: uint16(min(weight, math.MaxUint16))}
	rpc.ProbeStripe.CallEach(probeCtx, c.config.Client, recipients, probe, func(index int, status *message.StripeStatus, err error) {
		if err == nil {
			counts = append(counts, int(status.ServerCount))
		} else if errors.Is(err, rpc.ErrUnavailable) {
			formerEstimator = recipients[index]
		}
	})
	if formerEstimator.IsValid() { // Lookups bring a header only for a new cohort of their topic, which can be an epoch away.
		c.config.Resolver.PollPeer(ctx, formerEstimator)
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// addSharedServers returns working with ready ones among the first serverCount slots of list, the nearest first.
func (c *Client) addSharedServers(ctx context.Context, set *resolver.ReplicaSet, list epoch.ListID, serverCount int, working []netip.AddrPort) []netip.AddrPort {
	if serverCount == 0 {
		return working
	}
	candidates := slices.DeleteFunc(c.DrawNearReplicas(ctx, set, serverCount, working), func(candidate netip.AddrPort) bool {
		return slices.Contains(working, candidate) || c.engine.GetPeer(candidate).IsAvoided()
	})
	// Servers that have failed this client come last.
	slices.SortStableFunc(candidates, func(a, b netip.AddrPort) int {
		return cmp.Compare(min(c.engine.GetPeer(a).FailedAt, 1), min(c.engine.GetPeer(b).FailedAt, 1))
	})
	for candidates = candidates[:min(len(candidates), maxSharedProbeCount)]; len(candidates) > 0 && len(working) <= minSharedServerCount; {
		waveLength := min(sharedServerCount+1-len(working), len(candidates))
		working, candidates = slices.Concat(working, c.probeSharedServers(ctx, list, candidates[:waveLength])), candidates[waveLength:]
	}
	return working[:min(len(working), sharedServerCount)]
}

// probeSharedServers returns those of wave that are near and serve list, the nearest first. The others start if they should.
func (c *Client) probeSharedServers(ctx context.Context, list epoch.ListID, wave []netip.AddrPort) (ready []netip.AddrPort) {
	ctx, cancel := context.WithTimeout(transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true}), probeTimeout)
	defer cancel()
	for _, server := range wave {
		c.engine.RecordPreselected(server)
	}
	sentAt := time.Now()
	rpc.ProbeStripe.CallEach(ctx, c.config.Client, wave, &message.StripeProbe{List: list, ExpectsServer: true}, func(index int, status *message.StripeStatus, err error) {
		if err == nil && status.ServesRecords {
			c.engine.RecordReplyTime(wave[index], time.Since(sentAt))
			recordCapacity(c.engine, wave[index], &status.Capacity)
			ready = append(ready, wave[index])
		}
	})
	return c.selectNear(ready)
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
// near servers, so it asks random members together with the nearest one. The reserve pays for them, because silence can be overload too.
func (c *Client) planMemberPass(r *route, isOverloaded bool) *request.Pass {
	pass := &request.Pass{Tiers: []request.Tier{newRankedTier(r.members, 1), request.NewTier(r.members)}, MaxCallCount: hintedCallCount - 1}
	if !isOverloaded && c.sweepReserve.AllowN(time.Now(), retryCallCount) {
		pass.InitialCount, pass.IsFree = retryCallCount, true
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
