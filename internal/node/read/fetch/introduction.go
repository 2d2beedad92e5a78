package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/introduction"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// See journal/introductions.md.
const (
	// introducedProbeCount servers of each introduction are probed. They cover two regions that are equally far from its authority.
	introducedProbeCount = 6
	// introducedCallCount bounds the snapshot requests that one introduction causes.
	introducedCallCount = 4
	// Above maxUnprobedLength bytes, padding and redundant responses cost more time than waiting for a probe.
	maxUnprobedLength = rpc.MaxPaddedResponseLength / 2
)

// firstSearch asks introduced servers for a snapshot together with its header, while the clock is being verified.
// Its goroutines share only session, tally, client and moreServers.
type firstSearch struct {
	client   *Client
	verifier verifier
	topic    record.TopicID
	tally    *versionTally
	session  *introduction.Session
	// reply is the introduction of the current pass.
	reply *introduction.Reply
	// moreServers is the second sample of probeTiedServers, or nil.
	moreServers atomic.Pointer[[]netip.AddrPort]

	// pin is valid, but its age has not been judged. It came from server, with response.
	pin      *Pin
	server   netip.AddrPort
	response *message.PinResponse
}

// followIntroduction sets s.pin or s.clockErr for a client that knows only the genesis. If it sets neither, the
// usual search follows, normally with a header and referrals.
func (s *pinSearch) followIntroduction(ctx context.Context) {
	c := s.client
	if c.config.Introducer == nil || c.config.Options.Route != RouteReplica || c.config.Resolver.GetLatestView() != nil {
		return
	}
	first := &firstSearch{client: c, verifier: s.verifier, topic: s.topic, tally: s.tally}
	if first.findPin(ctx); first.pin == nil {
		return
	}
	r := s.attachTally(c.planRouteUnder(first.pin.Header, s.topic))
	s.hasStartedWave = c.prober.findNearServers(canceledContext, r)
	if s.tally.addOffer(first.server, first.response); r.needsConfirmation() {
		s.requestMissingBallots(r, first.pin) // They arrive while the clock is being verified.
	}
	if s.clockErr = c.CheckClock(ctx); s.clockErr != nil || c.confirmGeneration(ctx, s.topic) != nil {
		return
	}
	first.storeServers() // Only now do they include those of an honest authority.
	if now := c.Now(); first.pin.IsComplete(now) && !first.pin.IsFromFuture(now) && s.verifier.checkLifetimes(first.pin.Proof) == nil {
		s.route = c.planRoute(s.topic)
		s.request.Store(&pinRequest{})
		_ = s.acceptPin(ctx, first.server, first.response, first.pin) // The usual search follows an unconfirmed offer.
	}
}

// confirmGeneration follows CheckClock, and precedes the acceptance of any snapshot.
func (c *Client) confirmGeneration(ctx context.Context, topic record.TopicID) error {
	if c.config.Introducer == nil {
		return nil
	}
	ctx, span := trace.Start(ctx, trace.Header)
	defer span.End()
	if err := c.config.Introducer.ConfirmGeneration(ctx, topic); err != nil {
		return fmt.Errorf("%w: %w", ErrNoHeader, err)
	}
	return nil
}

// findPin returns once f.pin is set, a server has sent a current header without a usable snapshot, or the introduced servers have failed.
func (f *firstSearch) findPin(ctx context.Context) {
	// Concurrent lookups wait for this one's header, instead of asking an authority for it.
	_, span := trace.Start(ctx, trace.Header)
	if f.client.firstSearches.Acquire(ctx, 1) == nil {
		defer f.client.firstSearches.Release(1)
		if f.session = f.client.config.Introducer.StartSession(f.topic); f.session != nil {
			trace.AddCalls(ctx, len(f.client.config.Genesis.ListAuthorities(nil)), 0)
			f.followNextReply(ctx)
		}
	}
	if span.End(); f.reply != nil {
		f.queryServers(ctx)
		f.storeServers()
	}
}

// followNextReply advances f.reply, or sets it to nil. A first header needs the chain of replacements that it names.
func (f *firstSearch) followNextReply(ctx context.Context) {
	if f.reply = f.session.WaitForReply(ctx, f.reply); f.reply != nil {
		f.client.config.Resolver.ExpectChain(f.reply.ChainDigest)
	}
}

func (f *firstSearch) queryServers(ctx context.Context) {
	var prober sync.WaitGroup
	defer prober.Wait()
	ctx, cancel := context.WithTimeout(ctx, limitToHalf(ctx, MaxTimeout))
	defer cancel()
	first := f.reply
	probeWait, stopWaiting := context.WithTimeout(ctx, first.RoundTrip+shortRoundTrip)
	defer stopWaiting()
	prober.Go(func() { f.probeTiedServers(ctx, first, stopWaiting) })
	policy := request.Policy{
		InitialCount: f.probeFirstServers(probeWait, stopWaiting), MaxCallCount: introducedCallCount, ResponseLength: f.estimateResponseLength(),
		CallTimeout: pinTimeout, OvertakesCalls: true, IsLinkUnmeasured: true, IsFree: true, PlanPass: f.planPass,
	}
	if f.skipsProbeWait() && first.RoundTrip <= nearRoundTrip {
		policy.HedgeDelay, policy.HedgeCount = first.RoundTrip+nearRoundTrip/4, 2 // The servers are as near as their authority.
	}
	prober.Go(func() { f.probeLaterServers(ctx, first) })
	var pendingCount atomic.Int32
	callServer := func(ctx context.Context, server netip.AddrPort) (*message.PinResponse, error) {
		pinRequest := &message.PinRequest{
			Topic: f.topic, NeedsMembers: true, NeedsReplicas: true, Padding: f.client.config.Resolver.PrependHeaderQuery(f.client.makePadding(server, policy.ResponseLength)),
		}
		pendingCount.Add(1)
		response, err := callServer(transport.WithCallOptions(ctx, transport.CallOptions{IsRedundant: true}), f.client, rpc.Pin, server, pinRequest)
		if err != nil {
			pendingCount.Add(-1)
		}
		return response, err
	}
	// The usual search reports a failure.
	_ = request.Execute(ctx, f.client.engine, policy, f.listTiers(), callServer, func(server netip.AddrPort, response *message.PinResponse) error {
		err := f.handleResponse(server, response)
		if pendingCount.Add(-1) == 0 && err != nil && f.hasCurrentHeader() {
			cancel() // The usual search does not download it again.
		}
		return err
	})
}

// probeFirstServers returns the number of servers to ask at once. The probes' round trip is free if the first authority is
// near, because the clock needs a second one. Otherwise the requests leave with the probes, and a nearer server can overtake them.
func (f *firstSearch) probeFirstServers(ctx context.Context, stopWaiting func()) (initialCount int) {
	ctx, span := trace.Start(ctx, trace.Probes)
	defer span.End()
	if f.startProbes(f.reply, listLikelyNearest(f.reply), stopWaiting); f.reply.RoundTrip > nearRoundTrip && f.estimateResponseLength() <= maxUnprobedLength {
		return 2
	}
	if !f.skipsProbeWait() {
		<-ctx.Done()
	}
	return 1
}

// skipsProbeWait reports whether f.reply names running replicas of the client's region, whose snapshot needs no address token.
func (f *firstSearch) skipsProbeWait() bool {
	return isRegional(f.reply) && f.reply.TiedCount < len(f.reply.Servers) && f.estimateResponseLength() <= maxUnprobedLength
}

func isRegional(reply *introduction.Reply) bool { return reply.HasVersion4 && reply.ReplicaCount > 0 }

// probeTiedServers follows the first probes of a near authority's servers if none is answered in time, and its round trips
// did not single them out. It measures the others, and then those of a second sample. The clock is still waiting meanwhile.
func (f *firstSearch) probeTiedServers(ctx context.Context, reply *introduction.Reply, stopWaiting func()) {
	if reply.RoundTrip > nearRoundTrip || reply.TiedCount <= introducedProbeCount {
		return
	}
	if request.Sleep(ctx, reply.RoundTrip+nearRoundTrip/4) != nil || slices.ContainsFunc(reply.Servers, f.isMeasured) {
		return
	}
	f.startProbes(reply, reply.Servers[introducedProbeCount:], stopWaiting)
	if more := f.session.RequestMoreServers(ctx, reply); len(more) > 0 && !slices.ContainsFunc(reply.Servers, f.isMeasured) {
		f.moreServers.Store(&more)
		f.startProbes(reply, more, stopWaiting)
	}
}

func (f *firstSearch) isMeasured(server netip.AddrPort) bool {
	return f.client.engine.GetPeer(server).RoundTrip > 0
}

func listLikelyNearest(reply *introduction.Reply) []netip.AddrPort {
	if isRegional(reply) { // The servers of one region are tied.
		return reply.Servers[:min(len(reply.Servers), max(reply.TiedCount, 2), introducedProbeCount)]
	}
	return reply.Servers[:min(len(reply.Servers), introducedProbeCount)]
}

// probeLaterServers probes the servers of the f introductions after reply. Together they include an honest one.
func (f *firstSearch) probeLaterServers(ctx context.Context, reply *introduction.Reply) {
	for range f.client.config.Genesis.ListAuthorities(nil).WeakQuorumSize() - 1 {
		if reply = f.session.WaitForReply(ctx, reply); reply == nil {
			return
		}
		f.startProbes(reply, listLikelyNearest(reply), func() {})
	}
}

// startProbes measures wave, which the authority of reply has named. Each answer also carries an address token.
func (f *firstSearch) startProbes(reply *introduction.Reply, wave []netip.AddrPort, stopWaiting func()) {
	c, r := f.client, &route{topic: f.topic, holders: wave}
	if reply.HasVersion4 && reply.ReplicaCount > 0 {
		r.tally = f.tally
	}
	c.tasks.startTask(probeTimeout, func(ctx context.Context) { c.prober.sendWave(ctx, r, wave, stopWaiting) })
}

// listTiers ranks the servers of f.reply, and those of any other introduction that have answered a probe.
func (f *firstSearch) listTiers() []request.Tier {
	named := f.reply.Servers
	return []request.Tier{{RankedLength: typicalSampleLength, List: func() []netip.AddrPort {
		others := introduction.ListServers(f.session.ListReplies())
		if more := f.moreServers.Load(); more != nil {
			others = append(others, *more...)
		}
		return slices.Concat(named, slices.DeleteFunc(others, func(server netip.AddrPort) bool { return !f.isMeasured(server) }))
	}}}
}

// planPass turns to the next authority's servers. Waiting for them costs nothing, because the clock waits too.
func (f *firstSearch) planPass(ctx context.Context, cause error) *request.Pass {
	if f.hasCurrentHeader() {
		return nil
	}
	previous := f.reply
	if f.followNextReply(ctx); f.reply == nil {
		return nil
	}
	if errors.Is(cause, resolver.ErrSuperseded) && bytes.Equal(previous.ChainDigest, f.reply.ChainDigest) {
		return nil // The authorities have just changed, and the servers lack their header.
	}
	// The previous authority may have named only liars.
	own := newRankedTier(f.reply.Servers, 0)
	return &request.Pass{Tiers: []request.Tier{own}, InitialCount: 2, MaxCallCount: introducedCallCount, IsFree: true}
}

// estimateResponseLength returns the size in bytes of a snapshot with a header, the absent signers' keys and referrals.
func (f *firstSearch) estimateResponseLength() int {
	const referralLength = 180
	parameters := &f.client.config.Genesis.Parameters
	return f.client.config.Resolver.EstimateHeaderLength() + snapshot.EstimateIndexProofLength(max(f.reply.ShardCount, 1), f.reply.HasVersion4) +
		estimateAbsentKeyLength(parameters.CohortSize) + referralLength*min(parameters.CohortCount+1, message.MaxReferralCohortCount)
}

// handleResponse sets f.pin from a valid snapshot that is probably complete. Finding out after the clock would cost a round trip.
func (f *firstSearch) handleResponse(server netip.AddrPort, response *message.PinResponse) error {
	if err := f.client.config.Resolver.CheckFirstHeaders(response.Headers); err != nil {
		return err // The server may lag, or the authority may lie.
	}
	if err := f.verifier.cacheResponse(server, response); err != nil {
		return markInvalidProof(err)
	}
	f.server, f.response = server, response
	switch {
	case response.Proof == nil && response.IsOverloaded:
		return rpc.ErrOverloaded
	case response.Proof == nil:
		return errNoProof
	case !response.Proof.IsComplete(f.reply.EstimateTime()) && !response.Proof.IsComplete(f.client.Now()):
		return errNotComplete
	}
	pin, err := f.verifier.VerifyCached(f.topic, response.Proof)
	if f.pin = pin; err != nil {
		return markInvalidProof(err)
	}
	return nil
}

// hasCurrentHeader reports whether a cached header satisfies any of the authorities.
func (f *firstSearch) hasCurrentHeader() bool {
	latest := f.client.config.Resolver.GetLatestView()
	return latest != nil && slices.ContainsFunc(f.session.ListReplies(), func(reply *introduction.Reply) bool {
		return len(reply.Servers) > 0 && reply.Generation <= latest.Generation
	})
}

// storeServers adds the introduced servers to the topic's route, so that a lying server's referrals are not the only ones.
func (f *firstSearch) storeServers() {
	c, replies := f.client, f.session.ListReplies()
	c.config.Resolver.AddIntroducedPeers(introduction.ListServers(replies))
	r := c.planRoute(f.topic)
	if r == nil {
		return
	}
	var members, replicas []*introduction.Reply
	replicaCount := epoch.MaxReplicaPoolSize
	for _, reply := range replies {
		if reply.ReplicaCount == 0 && !r.isSplit {
			members = append(members, reply)
		} else if reply.ReplicaCount > 0 && r.isSplit {
			replicas, replicaCount = append(replicas, reply), min(replicaCount, reply.ReplicaCount)
		}
	}
	c.config.Resolver.AddIntroducedMembers(r.cohort, introduction.ListServers(members))
	sample := resolver.ReplicaSample{Addresses: introduction.ListServers(replicas), Stripes: introduction.MapStripes(replicas, r.stripeDepth)}
	if len(sample.Addresses) > 0 {
		sample.Count = replicaCount
	}
	if f.response != nil {
		reported := c.config.Resolver.ParseReplicas(f.server, f.topic, &f.response.Referrals)
		if r.replicaSet != nil && len(reported.Addresses) > 0 && len(replicas) > 0 {
			// Reports must reach a uniform sample of one region's replicas, so the introduced ones are kept apart.
			var nearest []netip.AddrPort
			for _, reply := range replicas {
				nearest = appendDistinct(nearest, listLikelyNearest(reply))
			}
			c.hints.setReplicas(f.topic, reported)
			c.hints.setProven(f.topic, resolver.ReplicaSample{Addresses: nearest, Stripes: sample.Stripes}, time.Time{})
			return
		}
		isIntroduced := func(replica netip.AddrPort) bool { return slices.Contains(sample.Addresses, replica) }
		sample.Addresses, sample.Count = append(sample.Addresses, slices.DeleteFunc(reported.Addresses, isIntroduced)...), max(sample.Count, reported.Count)
		maps.Copy(sample.Stripes, reported.Stripes)
	}
	c.hints.setReplicas(f.topic, sample)
}
