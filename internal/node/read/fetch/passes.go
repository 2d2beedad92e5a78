package fetch

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// repairedPassCount bounds the failed passes after which hints are replaced instead of backing off.
	repairedPassCount = 3
	// The last verified pass has lastPassDuration, and ends within pendingPollInterval of its last response.
	lastPassDuration    = time.Second
	pendingPollInterval = 100 * time.Millisecond
)

// planPass chooses the servers to ask after a pass has failed with cause, or returns nil to settle for an offer.
func (s *pinSearch) planPass(ctx context.Context, cause error) *request.Pass {
	ctx = transport.WithMaxClass(ctx, transport.ClassLookup)
	switch {
	case s.isRedirected:
		s.isRedirected = false
		s.redirectCount++
		if planned := s.request.Load(); planned.replies != nil && !planned.isSent.Load() { // A late reply has ended a verified pass during its delay.
			s.isWaveOpen, s.stalePassCount = false, s.stalePassCount-1
			return s.planVerifiedPass(ctx)
		}
		earlier := s.route
		if s.route = s.client.planRoute(s.topic); !s.isWaveOpen {
			return s.planHintedPass(ctx)
		}
		if s.route.cohort != earlier.cohort || s.route.successor != earlier.successor {
			s.isWaveOpen, s.stalePassCount = false, 0
			return s.planVerifiedPass(ctx)
		}
		return s.planPass(ctx, cause)
	case len(s.unconfirmed) > 0:
		return nil
	case s.isWaveOpen && s.getRemainingWait() > 0 && time.Now().Before(s.settleAt):
		return &request.Pass{Delay: wavePollInterval}
	case s.isWaveOpen:
		s.isWaveOpen = false
		if s.getRemainingWait() == 0 && s.replies.isConclusive() && s.endWave() {
			return nil
		}
	}
	if len(s.offers) > 0 || s.stalePassCount == 0 && s.canRenewWithWave() {
		return s.planVerifiedPass(ctx)
	}
	if s.isSharedPass && len(s.route.members) > 0 {
		s.isSharedPass = false
		return s.client.planMemberPass(s.route, rpc.IsOverload(cause))
	}
	return s.planRetryPass(ctx, rpc.IsOverload(cause))
}

// planFirstPass is planHintedPass, which ends early if a wave follows it: in an outage, each further server can be dead.
func (s *pinSearch) planFirstPass(ctx context.Context) *request.Pass {
	if s.startsWithWave && s.canRenewWithWave() {
		if pass := s.planVerifiedPass(ctx); pass != nil {
			return pass
		}
	}
	pass := s.planHintedPass(ctx)
	if s.canRenewWithWave() { // The engine avoids the responders for their stale offers, and would prefer dead servers.
		pass.Tiers = slices.Insert(pass.Tiers, 0, request.NewTier(s.route.selectHolders(s.responders)))
		pass.InitialCount, pass.MaxCallCount = 1, 1
	}
	if s.endWave != nil {
		pass.Tiers = endTiersWhen(pass.Tiers, func() bool { return len(s.offers) > 0 && (s.isRenewal || s.callCount.Load() >= hintedOfferCount) })
	}
	return pass
}

func (s *pinSearch) canRenewWithWave() bool {
	hasProvenPages := s.isRenewal && s.isStrict && s.route.replicaSet != nil && len(s.client.listBaseReplicas(s.route)) >= waveCallCount
	return s.isRenewal && (hasProvenPages || s.client.config.Resolver.FindCachedCohort(s.route.cohort) != nil)
}

// planHintedPass asks the best known servers.
func (s *pinSearch) planHintedPass(ctx context.Context) *request.Pass {
	c, r := s.client, s.route
	otherServers := c.config.Resolver.ListServers()
	isReplaced := r.isProbablyReplaced(c.Now()) && !c.areRotationsLate()
	if s.isSharedPass = len(r.sharedServers) > 0 && len(s.offers) < hintedOfferCount; s.isSharedPass {
		s.request.Store(s.buildPinRequest(isReplaced))
		pass := c.newHintedPass([]request.Tier{newRankedTier(r.sharedServers, 0)}, r.hints.isIdle)
		pass.MaxCallCount = holderQuota
		return pass
	}
	if isReplaced || r.lacksMembers() && len(r.hints.replicas.Addresses) == 0 {
		s.request.Store(s.buildPinRequest(true))
		return c.newHintedPass([]request.Tier{newRankedTier(otherServers, 2), newRankedTier(r.members, 1)}, false)
	}
	if s.isRenewal && s.isStrict { // Probes and ballots serve only a complete snapshot, and confirmVersion requests those that are missing.
		s.request.Store(s.buildPinRequest(false))
		return &request.Pass{Tiers: r.listPinTiers(otherServers), MaxCallCount: hintedCallCount}
	}
	s.hasStartedWave = c.prober.findNearServers(ctx, s.attachTally(r)) || s.hasStartedWave
	s.request.Store(s.buildPinRequest(false))
	pass := c.newHintedPass(r.listPinTiers(otherServers), r.hints.isIdle)
	switch {
	case r.tally != nil && pass.InitialCount == 1 && r.replicaSet != nil:
		// The offer is its server's ballot. Any two of three others then confirm it, usually before it arrives.
		if first, found := c.engine.SelectPeer(pass.Tiers[0], func(netip.AddrPort) bool { return false }); found {
			s.tally.expectAnswer(first, c.engine.EstimateReplyTime(first))
		}
		s.requestBallots(r, ballotCount, true)
	case r.tally != nil:
		s.requestBallots(r, ballotCount, false)
	case r.needsConfirmation(): // The offers are the ballots. Honest replicas offer one of two versions.
		pass.InitialCount = ballotCount
	}
	return pass
}

// areRotationsLate reports whether the directory has recently left a cohort in place beyond its rotation time.
func (c *Client) areRotationsLate() bool {
	const evidenceLifetime = 60_000
	return c.Now()-c.latePinAt.Load() < evidenceLifetime || c.config.Resolver.IsDirectoryDown()
}

// newHintedPass asks as many servers at once as a hedge would cost time.
func (c *Client) newHintedPass(tiers []request.Tier, areIdle bool) *request.Pass {
	pass := &request.Pass{Tiers: tiers, InitialCount: maxPinWidth, MaxCallCount: hintedCallCount}
	switch {
	case c.startsNear(tiers[0]):
		pass.InitialCount = 1
	case !areIdle:
		pass.InitialCount = 2
	}
	return pass
}

// planVerifiedPass asks random servers of the descriptor, because hints may lead only to liars.
func (s *pinSearch) planVerifiedPass(ctx context.Context) *request.Pass {
	if pass := s.planReplacementPass(); pass != nil {
		return pass
	}
	switch isLast := s.stalePassCount == verifiedPassCount; {
	case !time.Now().Before(s.settleAt), isLast && s.pendingCount.Load() == 0:
		s.isStallConfirmed = isLast && s.getRemainingWait() == 0 && s.replies.isConclusive()
		return nil
	case isLast: // Liars can answer faster than honest members.
		return &request.Pass{Delay: min(pendingPollInterval, time.Until(s.settleAt))}
	}
	c := s.client
	ctx, cancel := context.WithDeadline(ctx, s.settleAt)
	defer cancel()
	replicaTiers := s.locateVerifiedServers(ctx)
	s.route = c.planRoute(s.topic)
	if s.stalePassCount == 0 {
		s.replies = &verifiedReplies{offered: offeredVersions{}, areServersVerified: s.hasProvenReplicas || c.config.Resolver.FindCachedCohort(s.route.cohort) != nil}
	}
	isWave := s.stalePassCount == 0 && s.endWave != nil
	planned := s.buildPinRequest(false)
	planned.replies, planned.reserve = s.replies, s.reserve
	// Unless s.isStrict, members must repeat an offer that lacks its hashes, because any replayed manifest beats it once its tree has expired.
	if best := s.selectOffer(ctx); best != nil && (s.isStrict || !best.hasOutdatedEntries() && best.HasHashes() && (!isWave || !s.needsMajority(best))) {
		planned.KnownTimestamp = best.Proof.Certificate.Checkpoint.Timestamp
		// Without padding, a complete snapshot takes one more round trip than a liar's denial. A wave has time for two within the client's region.
		if !isWave || len(s.reserve) > 0 && c.getRegion(s.route.replicaSet) >= 0 {
			planned.responseLength = 0
		}
	}
	s.request.Store(planned)
	members := s.newUnaskedTier(s.route.members)
	members.Quota = retryCallCount - 1
	pass := &request.Pass{Tiers: []request.Tier{members, request.NewTier(s.route.successorMembers)}, InitialCount: retryCallCount, MaxCallCount: retryCallCount}
	if pass.IsFree = true; replicaTiers != nil {
		pass.Tiers = replicaTiers
	}
	if isWave {
		pass = s.openWave(appendDistinct(nil, pass.Tiers[0].List()))
	} else if s.stalePassCount > 0 {
		pass.Delay = min(request.AddJitter(c.getRoundInterval()), time.Until(s.settleAt)-lastPassDuration)
		s.omitIfAbandoned(pass)
	}
	s.verifiedPassAt = time.Now().Add(max(pass.Delay, 0))
	s.stalePassCount++
	return pass
}

// omitIfAbandoned makes pass, the second verified one, ask no server unless another lookup arrives during its delay.
// A conclusive wave has asked more servers than both passes of a first confirmation.
func (s *pinSearch) omitIfAbandoned(pass *request.Pass) {
	if s.isAbandoned == nil || s.getRemainingWait() > 0 || s.replies.answerCount.Load() < verifiedPassCount*retryCallCount {
		return
	}
	waveAt := s.verifiedPassAt
	pass.Tiers = endTiersWhen(pass.Tiers, func() bool {
		if s.omittedPassDelay = 0; s.isAbandoned() {
			s.omittedPassDelay = time.Since(waveAt)
		}
		return s.omittedPassDelay > 0
	})
}

// newUnaskedTier yields servers in order, but last those that have made an offer.
func (s *pinSearch) newUnaskedTier(servers []netip.AddrPort) request.Tier {
	hasOffered := func(server netip.AddrPort) bool {
		return slices.ContainsFunc(s.offers, func(o offer) bool { return o.server == server })
	}
	return request.NewTier(append(slices.DeleteFunc(slices.Clone(servers), hasOffered), servers...))
}

// planRetryPass follows a pass without any snapshot. It replaces the hints, first from the entry points
// and then from the descriptor, which an overloaded network is spared.
func (s *pinSearch) planRetryPass(ctx context.Context, isOverloaded bool) *request.Pass {
	c := s.client
	pass := &request.Pass{MaxCallCount: retryCallCount}
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, repairTimeout))
	defer cancel()
	s.cancelRepair.Store(&cancel)
	s.failedPassCount++
	// After a failed repair, the pass uses the servers that it has.
	switch {
	case s.failedPassCount == 1 && (!isOverloaded || s.route.hints.replicas.Count == 0):
		_ = c.locateTopic(ctx, s.topic, s.route.countReplicasToLocate(isOverloaded))
	case s.failedPassCount <= repairedPassCount && !isOverloaded && c.config.Resolver.FindCachedCohort(s.route.cohort) == nil:
		_, _ = c.config.Resolver.GetCohortByID(ctx, s.route.cohort)
	case int(s.pendingCount.Load()) >= len(s.route.listPinServers()):
		pass.Delay = request.AddJitter(retryDelay) // A pass without a server to ask is no reason to back off further.
	default:
		pass.Delay = s.backoff.NextDelay()
	}
	s.route = c.planRoute(s.topic)
	s.request.Store(s.buildPinRequest(false))
	members := newRankedTier(s.route.members, 1)
	if !isOverloaded && !s.route.isSplit && s.callCount.Load() >= hintedCallCount { // Each further near liar would cost a token of the retry budget.
		members = c.newDistantTier(s.route.members, 1)
	}
	pass.Tiers = []request.Tier{newRankedTier(s.route.hints.listReplicas(), retryCallCount-1), newRankedTier(s.route.successorMembers, 1), members}
	// An overload reply ends a pass, so the passes start with each kind of server in turn.
	if s.failedPassCount%2 == 0 {
		slices.Reverse(pass.Tiers)
	}
	if len(s.route.listPinServers()) == 0 {
		pass.Delay = s.backoff.NextDelay()
	}
	return pass
}

// pinRequest is a request without padding, and the expected size of its response in bytes.
type pinRequest struct {
	message.PinRequest
	responseLength   int
	lacksNearServers bool
	// replies is nil except in a verified pass.
	replies *verifiedReplies
	// reserve holds the reserve replicas that the pass can ask.
	reserve []netip.AddrPort
	isSent  atomic.Bool
}

func (s *pinSearch) buildPinRequest(expectsHeader bool) *pinRequest {
	c, r := s.client, s.route
	lacksNearServers := c.prober.needsCandidates(r)
	needsCandidates := lacksNearServers && r.hints.resampleCount < maxResampleCount
	planned := &pinRequest{
		lacksNearServers: lacksNearServers,
		PinRequest: message.PinRequest{
			Topic: r.topic, KnownGeneration: c.config.Resolver.GetLatestGeneration(), KnownCohorts: s.verifier.describeCohorts(r.cohort, r.successor),
			NeedsMembers:  r.lacksMembers() || needsCandidates && !r.isSplit,
			NeedsReplicas: c.config.Options.Route == RouteReplica && (r.hints.needsSample() || needsCandidates || c.hasOutdatedStripes(r)),
			ReplicaCount:  uint16(r.hints.replicas.Count),
		},
		responseLength: snapshot.EstimateIndexProofLength(r.header.CountShards(r.topic), r.header.HasVersion4()),
	}
	if !slices.ContainsFunc(planned.KnownCohorts, func(known message.KnownCohort) bool { return known.Keys.Count() > 0 }) {
		planned.responseLength += estimateAbsentKeyLength(r.header.GetSchedule(r.cohort.Index).Size)
	}
	if expectsHeader {
		planned.responseLength = max(planned.responseLength, 2*c.config.Resolver.EstimateHeaderLength())
	}
	return planned
}

// estimateAbsentKeyLength returns the bytes of the keys that a new client needs. Typically an eighth of seatCount have not signed.
func estimateAbsentKeyLength(seatCount int) int {
	const provedKeyLength, absentDivisor = 300, 8
	return provedKeyLength * seatCount / absentDivisor
}
