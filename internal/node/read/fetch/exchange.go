package fetch

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

const (
	// pinTimeout bounds a call for a snapshot. Calls for records end only with their lookup, since a slow link may need all of it.
	pinTimeout = 2 * time.Second
	// repairTimeout bounds the replacement of hints between two passes.
	repairTimeout = time.Second
	// retryDelay precedes the first repeated pass.
	retryDelay = 400 * time.Millisecond

	// minOverloadCount overload replies indicate busy servers rather than one liar.
	minOverloadCount = 2
	// referralCallCount referred members are asked before a shard's descriptor is fetched.
	referralCallCount = 3
	// Downloads above maxRankedLength bytes go to random members, because a few of them exhaust a client's share of the best one.
	maxRankedLength = 100_000
)

func newBackoff() request.Backoff { return request.Backoff{Initial: retryDelay, Max: DefaultTimeout} }

// callServer sends request over the configured transport.
func callServer[Request, Response any](ctx context.Context, c *Client, method rpc.Method[Request, Response], server netip.AddrPort, request *Request) (*Response, error) {
	if c.config.Options.Transport == TransportStream {
		return method.CallStream(ctx, c.config.Client, server, request)
	}
	return method.Call(ctx, c.config.Client, server, request)
}

func (c *Client) makePadding(server netip.AddrPort, responseLength int) []byte {
	if c.config.Options.Transport == TransportStream {
		return nil
	}
	return c.config.Client.MakePadding(server, responseLength)
}

// limitToHalf returns timeout, or half of the time until the deadline of ctx if that is shorter.
func limitToHalf(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(timeout, time.Until(deadline)/2)
	}
	return timeout
}

// exchange is one request whose correct response is determined by pin, so any server can answer it.
type exchange[Response any] struct {
	client *Client
	pin    *Pin
	policy request.Policy
	call   request.Call[Response]
	// accept verifies and stores a response. An error bans its server.
	accept func(Response) error
	// onDelivery, if not nil, is told the server of the accepted response.
	onDelivery func(netip.AddrPort)
	// endsHolderPass, if not nil, reports that no further holder should be asked.
	endsHolderPass func() bool
	// isSpread chooses among the holders at random, for one of many concurrent exchanges.
	isSpread bool
	// silentHolders have not answered the same request in askHolders.
	silentHolders []netip.AddrPort
}

func (e exchange[Response]) askServers(ctx context.Context, tiers ...request.Tier) error {
	return request.Execute(ctx, e.client.engine, e.policy, tiers, e.call, func(server netip.AddrPort, response Response) error {
		err := e.accept(response)
		if err == nil && e.onDelivery != nil {
			e.onDelivery(server)
		}
		return request.MarkInvalid(err)
	})
}

func (e exchange[Response]) listHolders(r *route) []request.Tier {
	lacksShards := func(server netip.AddrPort) bool { return !slices.Contains(r.holders, server) }
	responders := request.NewTier(r.selectHolders(e.pin.responders))
	if e.isSpread {
		return []request.Tier{responders, request.NewTier(r.holders)}
	}
	if shared := r.listSharedHolders(e.pin); len(shared) > 0 {
		return append([]request.Tier{responders, newRankedTier(shared, holderQuota)}, r.listHolderTiers(0)...)
	}
	if !r.isSplit { // Its members hold every version.
		return append([]request.Tier{responders}, r.listHolderTiers(0)...)
	}
	confirmers := newRankedTier(slices.DeleteFunc(slices.Clone(e.pin.confirmers), func(server netip.AddrPort) bool {
		return lacksShards(server) || e.client.engine.GetPeer(server).IsAvoided()
	}), 0)
	return append([]request.Tier{responders, confirmers, e.newReferralTier(r)}, r.listHolderTiers(0)...)
}

// newReferralTier yields the referrals that the client has never called, if the stripe of r is busy. Its measured replicas date
// from its earlier lookups, so after a rise of the load they are the oldest ones, which all earlier clients know too.
func (e exchange[Response]) newReferralTier(r *route) request.Tier {
	tier := request.NewTier(nil)
	if slices.Contains(e.pin.busyStripes, r.stripe) {
		tier = request.NewTier(slices.DeleteFunc(slices.Clone(r.hints.replicas.Addresses), func(server netip.AddrPort) bool {
			state := e.client.engine.GetPeer(server)
			return state.RoundTrip > 0 || state.IsAvoided()
		}))
	}
	tier.Quota = referralCallCount
	return tier
}

// askHolders makes one pass over the holders of r. If they report overload, it continues slowly until
// ctx ends, among verified or new replicas, and its error is then an overload.
func (e exchange[Response]) askHolders(ctx context.Context, r *route) error {
	var overloadCount atomic.Int32
	isOverloaded := func() bool { return overloadCount.Load() >= minOverloadCount }
	var silentServers []netip.AddrPort
	call, hinted := recordSilentServers(excuseDenials(e.call, e.pin, r), &silentServers), r
	var asked sync.Map
	isAsked := func(server netip.AddrPort) bool { _, isStored := asked.Load(server); return isStored }
	e.call = func(ctx context.Context, server netip.AddrPort) (Response, error) {
		asked.Store(server, nil)
		response, err := call(ctx, server)
		if rpc.IsOverload(err) {
			overloadCount.Add(1)
			e.client.engine.RecordBandwidth(server, busyBitsPerSecond)
		} else if err == nil && isOverloaded() {
			e.client.hints.retainReplica(hinted, server)
		}
		return response, err
	}
	listTiers := func() []request.Tier {
		return slices.Insert(e.listHolders(r), 0, e.client.newBaseReplicaTier(r, isOverloaded, isAsked))
	}
	backoff, hasLocated := newBackoff(), false
	// If only the root cohort has stalled, the members of the shards drop its last version, and a sweep cannot replace lying holders.
	needsVerifiedPass := r.isSplit && e.client.Now()-e.pin.Proof.Certificate.Checkpoint.Timestamp > baseRetention
	e.policy.MaxCallCount = hintedCallCount
	e.policy.IsFree = e.policy.IsFree || e.pin.followsOutage && !e.isSpread // Dead servers have used up the retry budget.
	sharedCount := len(r.listSharedHolders(e.pin))
	if sharedCount > 0 && !e.isSpread {
		e.policy.MaxCallCount = min(sharedCount, holderQuota)
	}
	// Liars choose their own hedge delays, so a pass over slow ones would leave no time for the members of the shards.
	sweepsAt, needsProvenPass := time.Now().Add(limitToHalf(ctx, MaxTimeout)), !e.isSpread
	e.policy.PlanPass = func(ctx context.Context, _ error) *request.Pass {
		if sharedCount > 0 {
			sharedCount = 0
			return e.client.planMemberPass(r, isOverloaded())
		}
		if !isOverloaded() && needsVerifiedPass {
			needsVerifiedPass = false
			return e.planVerifiedHolderPass(ctx, r)
		}
		if !isOverloaded() && needsProvenPass && time.Now().Before(sweepsAt) {
			needsProvenPass = false
			return e.client.planProvenPass(r, isAsked)
		}
		if !isOverloaded() {
			return nil
		}
		if !hasLocated && !e.client.locateBaseReplicas(ctx, r) {
			r, hasLocated = e.client.locateMoreReplicas(ctx, r), true
		}
		if len(r.holders) == 0 {
			return nil
		}
		return &request.Pass{Tiers: listTiers(), Delay: backoff.NextDelay()}
	}
	// Locating the base replicas is likelier to help than one further call to a hinted holder.
	lacksBaseReplicas := func() bool {
		return hinted.isSplit && overloadCount.Load() > minOverloadCount && len(e.client.listBaseReplicas(hinted)) == 0
	}
	isPassOver := func() bool {
		return lacksBaseReplicas() || hinted.isSplit && !e.isSpread && (time.Now().After(sweepsAt) || e.endsHolderPass != nil && e.endsHolderPass())
	}
	err := e.askServers(ctx, endTiersWhen(listTiers(), isPassOver)...)
	if err == nil || len(r.holders) == 0 {
		return err
	}
	e.client.fallbackCount.Add(1)
	if isOverloaded() {
		return fmt.Errorf("%w: overloadCount=%d: %w", errHoldersOverloaded, overloadCount.Load(), err)
	}
	return &silentHoldersError{err, silentServers}
}

// planVerifiedHolderPass asks base replicas, which hints cannot choose. It returns nil if none is known.
func (e exchange[Response]) planVerifiedHolderPass(ctx context.Context, r *route) *request.Pass {
	if e.client.config.Options.Route != RouteReplica || !e.client.locateBaseReplicas(ctx, r) {
		return nil
	}
	return &request.Pass{Tiers: []request.Tier{request.NewTier(e.client.listBaseReplicas(r))}, InitialCount: retryCallCount, MaxCallCount: waveCallCount}
}

// planProvenPass precedes the sweep of a stripe, which takes at least one call per shard. It returns nil if the client knows no further replica.
func (c *Client) planProvenPass(r *route, isAsked func(netip.AddrPort) bool) *request.Pass {
	replicas := c.drawCachedReplicas(r, provenCallCount, isAsked)
	if len(replicas) == 0 {
		return nil
	}
	return &request.Pass{Tiers: []request.Tier{request.NewTier(replicas)}, InitialCount: len(replicas), IsFree: true}
}

var errHoldersOverloaded = fmt.Errorf("more than one %w", rpc.ErrOverloaded)

// locateMoreReplicas returns r with the replicas that overloaded servers start, if it can find any. If an entry
// point or the descriptor names none, the hints were false, and their overload must not prevent a sweep.
func (c *Client) locateMoreReplicas(ctx context.Context, r *route) *route {
	ctx = transport.WithMaxClass(ctx, transport.ClassLookup)
	locateCtx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, repairTimeout))
	defer cancel()
	replicaCount := r.countReplicasToLocate(true)
	replicas, err := c.config.Resolver.LocateTopic(locateCtx, r.topic, replicaCount)
	if err != nil && !rpc.IsOverload(err) {
		resolveCtx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, repairTimeout))
		defer cancel()
		var cohort *epoch.Cohort
		if r.replicaSet != nil {
			if drawn := c.drawStripedReplicas(resolveCtx, r.replicaSet, replicaCount, r.holders); len(drawn.Addresses) > 0 {
				replicas, err = drawn, nil
			}
		} else if cohort, err = c.config.Resolver.GetCohortByID(resolveCtx, r.cohort); err == nil {
			replicas = resolver.SampleReplicas(r.header, cohort, r.topic, replicaCount)
		}
	}
	if err != nil {
		return r
	}
	if c.hints.setReplicas(r.topic, replicas); len(replicas.Addresses) == 0 {
		c.hints.topics.Remove(r.topic)
	}
	return c.planRouteUnder(r.header, r.topic).selectStripe(r.stripe)
}

// askMembers repeats the request among the members that certified e.pin.Shards[shard] until one
// response is accepted or ctx ends. isRetry makes the retry budget pay from the first call.
func (e exchange[Response]) askMembers(ctx context.Context, shard int, isRetry bool) error {
	return e.askCohort(ctx, e.pin.Shards[shard].Cohort, isRetry)
}

// askCohort is askMembers for the cohort with id.
func (e exchange[Response]) askCohort(ctx context.Context, id epoch.CohortID, isRetry bool) error {
	cache := e.client.config.Resolver
	e.policy.InitialCount, e.policy.IsRetry = 1, isRetry
	if cache.FindCachedCohort(id) == nil {
		e.policy.MaxCallCount = referralCallCount
	}
	listMembers := func() request.Tier {
		members, silent := e.splitSilentMembers(cache.SampleKnownMembers(id, epoch.MaxCohortSize))
		if e.policy.ResponseLength > maxRankedLength || e.pin.followsSharedPass || len(silent) > 0 { // Its near servers have all failed.
			return request.NewTier(append(members, silent...))
		}
		return newRankedTier(members, 0)
	}
	// Silent members have used up the retry budget, so each further liar would cost a second.
	if e.policy.IsPrepaid && len(e.silentHolders) > 0 {
		others, silent := e.splitSilentMembers(cache.SampleKnownMembers(id, epoch.MaxCohortSize))
		if len(silent) >= retryCallCount && len(others) >= retryCallCount && e.client.sweepReserve.AllowN(time.Now(), retryCallCount-1) {
			e.policy.InitialCount = retryCallCount
		}
	}
	backoff := newBackoff()
	e.policy.PlanPass = func(ctx context.Context, _ error) *request.Pass {
		wasCached := cache.FindCachedCohort(id) != nil
		_, err := cache.GetCohortByID(ctx, id)
		pass := &request.Pass{Tiers: []request.Tier{listMembers()}}
		if wasCached || err != nil {
			pass.Delay = backoff.NextDelay()
		}
		return pass
	}
	if err := e.askServers(ctx, listMembers()); err != nil {
		return fmt.Errorf("cohort=%s: %w", id, err)
	}
	return nil
}

// askAnyServer tries the holders of the shard and then the members that certified it.
func (e exchange[Response]) askAnyServer(ctx context.Context, shard int) error {
	r := e.client.planShardRoute(e.pin, shard)
	if e.isSpread {
		r.holders = e.client.listAllHolders(r)
	}
	holderErr := e.askHoldersFirst(ctx, r)
	if holderErr == nil {
		return nil
	}
	return e.withHolderError(holderErr).askMembers(ctx, shard, len(r.holders) > 0)
}

// askHoldersFirst is askHolders within half of the time of ctx.
func (e exchange[Response]) askHoldersFirst(ctx context.Context, r *route) error {
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, MaxTimeout))
	defer cancel()
	return e.askHolders(ctx, r)
}

// LocateShards obtains referrals to the cohorts of pin's shards, which saves their descriptors.
func (c *Client) LocateShards(ctx context.Context, pin *Pin) {
	var ids []epoch.CohortID
	for i := range pin.Shards {
		if entry := &pin.Shards[i]; entry.Root != (merkle.Hash{}) && !slices.Contains(ids, entry.Cohort) {
			ids = append(ids, entry.Cohort)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, repairTimeout))
	defer cancel()
	_ = c.config.Resolver.FetchReferrals(ctx, ids) // askMembers falls back on the descriptors.
}
