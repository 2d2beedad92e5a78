package fetch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// typicalSampleLength is the response size for which servers are ranked, in bytes. The server
	// of a snapshot is ranked for the records that it will be asked for next.
	typicalSampleLength = 20_000
	// holderQuota holders are asked before any other server, and again after one of each other kind.
	holderQuota = 4
	// maxPinWidth idle servers are asked for a snapshot at once where a hedge would be slow. With 20% liars,
	// all of them withhold in at most 0.8% of lookups.
	maxPinWidth = 3
)

// route is what a client knows of one topic's servers at one moment. Each list is in random order.
type route struct {
	topic  record.TopicID
	header *epoch.HeaderView
	// cohort serves the snapshots. It differs from successor only around a handover.
	cohort, successor epoch.CohortID
	isSplit           bool
	hints             topicHints
	// replicaSet is nil if the replicas come from the pool of cohort, or header lacks their lists. A later route of the topic can lack it again.
	replicaSet *resolver.ReplicaSet
	// The topic has stripes of stripeDepth. The holders and the hints are limited to stripe.
	stripeDepth uint8
	stripe      epoch.StripePrefix
	// getStripeLists is set by cacheStripeLists.
	getStripeLists func() []stripeLists

	members, successorMembers []netip.AddrPort
	// sharedServers are near, and hold every unsplit topic of a shared stripe. They precede the holders.
	sharedServers []netip.AddrPort
	// sharedHolders are the shared servers among the replicas of a split topic.
	sharedHolders []netip.AddrPort
	// holders should have every shard of their stripe: the replicas, and the members unless the topic is split.
	holders []netip.AddrPort
	// tally, if not nil, makes probes ask for versions, and receives them.
	tally *versionTally
}

// planRoute returns nil if no header is cached.
func (c *Client) planRoute(topic record.TopicID) *route {
	header := c.config.Resolver.FindReadView(topic, c.Now())
	if header == nil {
		return nil
	}
	return c.planRouteUnder(header, topic)
}

func (c *Client) planRouteUnder(header *epoch.HeaderView, topic record.TopicID) *route {
	cache := c.config.Resolver
	r := &route{topic: topic, header: header, cohort: header.FindRootCohort(topic), successor: cache.GetLatestView().FindRootCohort(topic), isSplit: header.IsSplit(topic)}
	r.members = cache.SampleKnownMembers(r.cohort, epoch.MaxCohortSize)
	if r.successor != r.cohort {
		r.successorMembers = cache.SampleKnownMembers(r.successor, message.MaxReferralCount)
	}
	if c.config.Options.Route == RouteReplica {
		r.replicaSet = resolver.FindReplicaSet(header, topic)
		if r.isSplit {
			r.stripeDepth = cache.FindStripeDepth(topic)
		}
		r.hints = c.loadHints(r)
		r.sharedServers = c.listSharedServers(r)
		c.addSharedHolders(r)
	}
	if r.holders = r.hints.listReplicas(); !r.isSplit {
		r.holders = append(r.holders, r.members...)
	}
	resolver.ShuffleAddresses(r.holders)
	r.cacheStripeLists()
	return r
}

// loadHints returns the hints of r.topic. A client with the descriptor draws its own samples.
func (c *Client) loadHints(r *route) topicHints {
	hints := c.hints.getHints(r.topic)
	if !r.isSplit && time.Since(hints.sampledAt) > 2*replicaSampleLifetime {
		return topicHints{isIdle: hints.isIdle}
	}
	if cohort := c.config.Resolver.FindCachedCohort(r.cohort); cohort != nil && r.isSplit && r.replicaSet == nil && hints.needsSample() {
		c.hints.setReplicas(r.topic, resolver.SampleReplicas(r.header, cohort, r.topic, hints.replicas.Count))
	}
	return c.hints.getHints(r.topic)
}

// listAllHolders returns the holders of r in random order, with every base replica that is cached.
// A large topic exceeds what the replicas of one referral send to one client at once.
func (c *Client) listAllHolders(r *route) []netip.AddrPort {
	if !r.isSplit || len(r.holders) == 0 {
		return r.holders
	}
	holders := slices.Concat(r.holders, c.listBaseReplicas(r))
	return resolver.SampleAddresses(holders, len(holders))
}

// prefersReplicas reports whether an unsplit topic has enough replicas to spare its members, through
// which every new seeker passes. The count is unverified, so a member still gets the first hedge.
// Working shared servers spare them too, and are measured already.
func (r *route) prefersReplicas() bool {
	return !r.isSplit && len(r.sharedServers) < minPreferredCount && 2*r.countAllReplicas() >= r.header.GetSchedule(r.cohort.Index).Size && len(r.hints.replicas.Addresses) >= min(r.hints.replicas.Count, message.MaxReferralCount) &&
		r.countAllReplicas() >= message.MaxReferralCount
}

// countAllReplicas assumes that each region has as many replicas as that of the hints.
func (r *route) countAllReplicas() int { return r.hints.replicas.Count * r.replicaSet.CountRegions() }

// listHolderTiers orders the holders, with quota as in request.Tier. Preferred replicas get half of it, or 1.
func (r *route) listHolderTiers(quota int) []request.Tier {
	if r.prefersReplicas() {
		return []request.Tier{newRankedTier(r.hints.listReplicas(), max(quota/2, 1)), newRankedTier(r.members, 1)}
	}
	return []request.Tier{newRankedTier(r.holders, quota)}
}

// listPinServers returns the servers from which a snapshot is best obtained.
func (r *route) listPinServers() []netip.AddrPort {
	if len(r.sharedServers) > 0 {
		return r.sharedServers
	}
	if len(r.holders) == 0 {
		return r.members
	}
	if r.prefersReplicas() {
		return r.hints.listReplicas()
	}
	return r.holders
}

// lacksMembers reports whether the route has far fewer members than an honest referral names.
func (r *route) lacksMembers() bool {
	return 2*len(r.members) < min(epoch.CountReadMembers(r.header.GetSchedule(r.cohort.Index).Size), message.MaxReferralCount)
}

// isProbablyReplaced reports whether the route leads only to members whose successors should serve the reads at now.
func (r *route) isProbablyReplaced(now int64) bool {
	return len(r.hints.replicas.Addresses) == 0 && r.successor == r.cohort && now > resolver.GetRotationTime(r.header.GetSchedule(r.cohort.Index).Term)+epoch.MaxSnapshotAge/2
}

// listPinTiers orders the servers for a snapshot. Those of other topics come last: they hold newer
// headers and referrals.
func (r *route) listPinTiers(otherServers []netip.AddrPort) []request.Tier {
	tiers := []request.Tier{newRankedTier(r.members, holderQuota)}
	if len(r.holders) > 0 {
		tiers = r.listHolderTiers(holderQuota)
	}
	return append(tiers, newRankedTier(r.successorMembers, 1), newRankedTier(r.members, 1), newRankedTier(otherServers, 1))
}

// drawDemandSample returns a uniformly random holder, or member if there is none, and their total number in the network.
func (r *route) drawDemandSample() (server netip.AddrPort, serverCount int) {
	replicas, memberCount := r.hints.replicas, 0
	if len(r.members) > 0 && (!r.isSplit || len(replicas.Addresses) == 0) {
		memberCount = epoch.CountReadMembers(r.header.GetSchedule(r.cohort.Index).Size)
	}
	serverCount = memberCount + replicas.Count
	if serverCount == 0 {
		return netip.AddrPort{}, 0
	}
	group := replicas.Addresses
	if rand.IntN(serverCount) < memberCount {
		group = r.members
	}
	return group[rand.IntN(len(group))], serverCount
}

func newRankedTier(servers []netip.AddrPort, quota int) request.Tier {
	tier := request.NewTier(servers)
	tier.Quota, tier.RankedLength = quota, typicalSampleLength
	return tier
}

// isBetterThan reports whether r leads to another cohort than earlier, or to many more servers of some kind.
func (r *route) isBetterThan(earlier *route) bool {
	hasGained := func(after, before []netip.AddrPort) bool { return len(after) > 2*len(before) }
	return r.cohort != earlier.cohort || hasGained(r.members, earlier.members) || hasGained(r.successorMembers, earlier.successorMembers) ||
		r.hints.replicas.Count > 2*earlier.hints.replicas.Count
}

// countReplicasToLocate returns how many replicas to assume. Overloaded members have started some.
func (r *route) countReplicasToLocate(isOverloaded bool) int {
	if isOverloaded {
		return max(r.hints.replicas.Count, r.header.GetSchedule(r.cohort.Index).Size/r.replicaSet.CountRegions())
	}
	return 0
}

// startsNear reports whether the server that tier yields first is within shortRoundTrip.
func (c *Client) startsNear(tier request.Tier) bool {
	roundTrip := c.estimateFirstRoundTrip(tier)
	return roundTrip > 0 && roundTrip <= shortRoundTrip
}

// estimateFirstRoundTrip returns the round trip of the server that tier yields first. It is 0 for an unmeasured one, unless all others are alike.
func (c *Client) estimateFirstRoundTrip(tier request.Tier) time.Duration {
	best, _ := c.engine.SelectPeer(tier, func(netip.AddrPort) bool { return false })
	roundTrip := c.engine.GetPeer(best).RoundTrip
	if paths := c.engine.GetPaths(); isUniform(paths) {
		roundTrip = cmp.Or(roundTrip, paths.Mean)
	}
	return roundTrip
}

// locateTopic obtains headers and hints from the entry points.
func (c *Client) locateTopic(ctx context.Context, topic record.TopicID, minReplicaCount int) error {
	ctx, span := trace.Start(ctx, trace.Header)
	defer span.End()
	replicas, err := c.config.Resolver.LocateTopic(ctx, topic, minReplicaCount)
	c.hints.setReplicas(topic, replicas)
	return err
}
