package fetch

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/network/transport"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// See journal/near-servers.md.
const (
	// nearRoundTrip covers one region. Within shortRoundTrip, a hedge or an extra round trip costs little.
	nearRoundTrip  = 65 * time.Millisecond
	shortRoundTrip = 45 * time.Millisecond
	// The round trips within a wide region exceed the shortest one by up to regionSpread, and reach maxRegionRoundTrip.
	regionSpread, maxRegionRoundTrip = 30 * time.Millisecond, 86 * time.Millisecond
	// Behind a queue of more than maxQueueDelay, near servers would look distant. One late reply cannot raise the estimate that far.
	maxQueueDelay = 40 * time.Millisecond
	// targetNearCount near replicas allow a triple hedge after one has failed. With fewer than minNearCount, a lookup would wait for a distant ballot.
	targetNearCount = 5
	minNearCount    = ballotCount
	// A wave has up to probesPerNearServer probes for each near server that is missing.
	probesPerNearServer = 4
	// A server that was busy is ranked as if its uplink had busyBitsPerSecond, until it has delivered again.
	// Seekers thus move to new replicas for good, but still prefer a busy near server to a distant one.
	busyBitsPerSecond = 2_500_000
	// minPathCount round trips show whether some servers are nearer than others.
	minPathCount = 8
	probeTimeout = 600 * time.Millisecond
)

// prober finds the near servers among a topic's. It measures instead of trusting any claim, so a liar
// can look near only by being near.
type prober struct {
	client *rpc.Client
	cache  *resolver.Resolver
	tasks  *taskGroup
	// isProbing is set for each server with a probe in flight.
	isProbing sync.Map
}

// reportLookup tells one random server of a lookup, from which all servers estimate the topic's load.
// The requests themselves cannot show it, because each client stays with its own few servers.
func (p *prober) reportLookup(r *route) {
	if server, serverCount := r.drawDemandSample(); serverCount > 0 {
		rpc.ProbeServer.Send(p.client, &message.ServerProbe{Topic: r.topic, Weight: uint16(serverCount), ReplicaCount: uint16(r.hints.replicas.Count)}, server)
	}
}

// reportLookupToReplica follows a report that could reach only a member. Replicas would otherwise see none of
// the new clients' load, and send their own clients back to the members.
func (p *prober) reportLookupToReplica(r route) {
	r.members = nil
	p.reportLookup(&r)
}

// countMissingNear returns the near servers that r lacks. Members are worth fewer probes, because each epoch replaces them all.
func (r *route) countMissingNear(nearCount int) int {
	if r.hints.replicas.Count == 0 {
		return max(minNearCount-nearCount, 0)
	}
	return max(targetNearCount-nearCount, 0)
}

// startResample asks server for other replicas in the background if too few of those of r turn out to be near.
// The next lookup then starts with near ones.
func (c *Client) startResample(r *route, server netip.AddrPort) {
	if len(r.hints.replicas.Addresses) >= r.hints.replicas.Count || r.hints.resampleCount >= maxResampleCount {
		return
	}
	c.tasks.startTask(DefaultTimeout, func(ctx context.Context) {
		if request.Sleep(ctx, 2*probeTimeout) != nil {
			return
		}
		r := c.planRoute(r.topic)
		if nearCount, _ := c.prober.classifyServers(r); nearCount > minNearCount || !c.prober.isUseful() {
			return
		}
		query := c.buildPoll(c.verifier, r.topic, r.cohort, nil)
		query.NeedsReplicas, query.ReplicaCount = true, uint16(r.hints.replicas.Count)
		if response, err := callServer(ctx, c, rpc.Pin, server, query); err == nil {
			c.hints.setReplicas(r.topic, c.config.Resolver.ParseReplicas(server, r.topic, &response.Referrals))
			c.prober.startWaves(c.planRoute(r.topic), message.MaxReferralCount, func() {})
		}
	})
}

// computeRegionLimit returns the longest round trip to a server that is probably in the client's region.
func computeRegionLimit(paths request.Paths) time.Duration {
	return min(max(paths.Nearest+regionSpread, nearRoundTrip), maxRegionRoundTrip)
}

// computeNearLimit returns the longest round trip that is about as good as the shortest one.
func computeNearLimit(paths request.Paths) time.Duration {
	return max(computeRegionLimit(paths), paths.Nearest+paths.Nearest/4)
}

// isUniform reports whether any server is near enough.
func isUniform(paths request.Paths) bool {
	return paths.PeerCount >= minPathCount && paths.Mean <= max(shortRoundTrip, paths.Nearest+paths.Nearest/4)
}

// isUseful reports whether probes can find better servers. Behind a long queue, near ones would look distant.
func (p *prober) isUseful() bool {
	return !isUniform(p.client.Engine().GetPaths()) && p.client.Engine().GetQueueDelay() <= maxQueueDelay
}

// computeProbeWait returns how long a lookup gains by waiting for its first near server.
func computeProbeWait(paths request.Paths) time.Duration {
	if paths.Nearest <= nearRoundTrip || paths.PeerCount < minPathCount && paths.Deviation > nearRoundTrip/4 {
		return 2 * nearRoundTrip
	}
	return 0
}

// computeWaveInterval returns the time within which the near servers of a wave answer.
func computeWaveInterval(paths request.Paths) time.Duration {
	return min(cmp.Or(paths.Nearest, nearRoundTrip), cmp.Or(computeProbeWait(paths)/2, probeTimeout/2)) + nearRoundTrip/4
}

// computeWaveLength returns the probes that find missingCount near servers. If several peers have
// answered and were all near, the probes that can confirm isUniform suffice.
func computeWaveLength(paths request.Paths, missingCount int) int {
	length := probesPerNearServer * missingCount
	if paths.PeerCount >= minNearCount && paths.PeerCount < minPathCount && paths.Mean+paths.Deviation <= nearRoundTrip {
		return min(length, max(minPathCount-paths.PeerCount, missingCount))
	}
	return length
}

// findNearServers probes the servers of r in the background while too few are known to be near. If none
// is, it waits briefly for the first. It reports whether it has started a wave.
func (p *prober) findNearServers(ctx context.Context, r *route) (isStarted bool) {
	ctx, span := trace.Start(ctx, trace.Probes)
	defer span.End()
	if !p.isUseful() {
		return false
	}
	for _, stripeRoute := range r.listStripeRoutes() {
		isStarted = p.findNearStripeServers(ctx, stripeRoute, r.stripeDepth == 0) || isStarted
	}
	return isStarted
}

// findNearStripeServers is findNearServers for one stripe. Without mayWait it returns at once, because a snapshot can come from any stripe.
func (p *prober) findNearStripeServers(ctx context.Context, r *route, mayWait bool) (isStarted bool) {
	nearCount, _ := p.classifyServers(r)
	if r.countMissingNear(nearCount) == 0 {
		return false
	}
	ctx, stopWaiting := context.WithTimeout(ctx, computeProbeWait(p.client.Engine().GetPaths()))
	defer stopWaiting()
	if isStarted = p.startWaves(r, message.MaxReferralCount, stopWaiting); isStarted && nearCount == 0 && mayWait {
		<-ctx.Done()
	}
	return isStarted
}

// startWaves sends one wave of probes, and the next once the near servers have had time to answer.
// It reports false if there is nothing to probe.
func (p *prober) startWaves(r *route, maxProbeCount int, stopWaiting func()) bool {
	wave := p.claimWave(r, maxProbeCount)
	if len(wave) == 0 {
		return false
	}
	p.tasks.startTask(probeTimeout, func(ctx context.Context) { p.sendWave(ctx, r, wave, stopWaiting) })
	interval := computeWaveInterval(p.client.Engine().GetPaths())
	return p.tasks.startTask(probeTimeout, func(ctx context.Context) {
		if request.Sleep(ctx, interval) == nil && !isUniform(p.client.Engine().GetPaths()) {
			p.startWaves(r, maxProbeCount-len(wave), stopWaiting)
		}
	})
}

// needsCandidates reports whether the servers of r have been measured, and too few of them are near.
func (p *prober) needsCandidates(r *route) bool {
	if !p.isUseful() {
		return false
	}
	return slices.ContainsFunc(r.listStripeRoutes(), func(r *route) bool {
		nearCount, unmeasured := p.classifyServers(r)
		return r.countMissingNear(nearCount) > 0 && len(unmeasured) == 0
	})
}

// classifyServers ignores the servers whose last response failed. In the lookup that learns of new replicas, a busy one does not count as near.
func (p *prober) classifyServers(r *route) (nearCount int, unmeasured []netip.AddrPort) {
	// A small sample can miss the client's own region, so only a large one makes a distant server near.
	paths := p.client.Engine().GetPaths()
	if paths.PeerCount >= message.MaxReferralCount {
		return p.classifyServersWithin(r, computeNearLimit(paths))
	}
	return p.classifyServersWithin(r, computeRegionLimit(paths))
}

func (p *prober) classifyServersWithin(r *route, nearLimit time.Duration) (nearCount int, unmeasured []netip.AddrPort) {
	hasGrown := time.Since(r.hints.grownAt) < DefaultTimeout/2
	for _, server := range r.listPinServers() {
		switch state := p.client.Engine().GetPeer(server); {
		case state.HasFailed && (state.SuccessCount == 0 || state.IsAvoided()), state.IsAvoided() && state.RoundTrip == 0:
		case state.RoundTrip == 0:
			unmeasured = append(unmeasured, server)
		case state.RoundTrip <= nearLimit && (!hasGrown || state.ByteTime < 8*time.Second/busyBitsPerSecond):
			nearCount++
		}
	}
	return nearCount, unmeasured
}

// claimWave returns the next servers to probe, and marks them in isProbing.
func (p *prober) claimWave(r *route, maxCount int) []netip.AddrPort {
	nearCount, unmeasured := p.classifyServers(r)
	missingCount := r.countMissingNear(nearCount)
	if r.replicaSet != nil && nearCount > 0 { // The referrals of a near replica are near too.
		maxCount = min(maxCount, missingCount+missingCount*(len(r.listPinServers())-len(unmeasured)-nearCount)/nearCount)
	}
	return p.claimServers(r, unmeasured, min(computeWaveLength(p.client.Engine().GetPaths(), missingCount), maxCount))
}

// claimServers returns up to maxCount of unmeasured that have no probe in flight, and marks them in isProbing.
func (p *prober) claimServers(r *route, unmeasured []netip.AddrPort, maxCount int) (wave []netip.AddrPort) {
	for _, server := range unmeasured {
		if len(wave) >= maxCount {
			break
		}
		if _, isClaimed := p.isProbing.LoadOrStore(server, nil); !isClaimed {
			if wave = append(wave, server); r.tally != nil {
				r.tally.expectAnswer(server, p.client.Engine().EstimateReplyTime(server))
			}
		}
	}
	return wave
}

// sendWave records the outcome of one wave, and calls stopWaiting once a near server has capacity or several have none.
func (p *prober) sendWave(ctx context.Context, r *route, wave []netip.AddrPort, stopWaiting func()) {
	replyCount := 0
	engine, sentAt := p.client.Engine(), time.Now()
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{SmallResponse: true, IsRedundant: true})
	probe := &message.ServerProbe{Topic: r.topic, ReplicaCount: uint16(r.hints.replicas.Count)}
	recordProbe := func(index int, capacity *message.Capacity, err error) {
		server := wave[index]
		defer p.isProbing.Delete(server)
		switch {
		case err != nil && engine.GetPeer(server).ReplyTime > 0:
			engine.RecordBusy(server) // The client keeps its near servers through an outage in which no ballot is answered.
			return
		case err != nil:
			engine.RecordFailure(server, err)
			return
		}
		engine.RecordReplyTime(server, time.Since(sentAt))
		if len(r.holders) > 0 {
			recordCapacity(engine, server, capacity)
		}
		if time.Since(sentAt) > computeRegionLimit(engine.GetPaths()) {
			return // The next wave may still find a near server.
		}
		p.cache.AddServer(server) // It can refer to the members of other topics.
		replyCount++
		if capacity.ServesRecords && capacity.BitsPerSecond == 0 || len(r.holders) == 0 || replyCount == minNearCount {
			stopWaiting()
		}
	}
	if r.tally == nil {
		rpc.ProbeServer.CallEach(ctx, p.client, wave, probe, recordProbe)
		return
	}
	rpc.ListVersions.CallEach(ctx, p.client, wave, probe, func(index int, list *message.VersionList, err error) {
		recordProbe(index, &cmp.Or(list, &message.VersionList{}).Capacity, err)
		r.tally.addList(wave[index], list)
	})
}

// recordCapacity lowers the rank of a holder that is busy or slow, so that its clients spill over to others.
func recordCapacity(engine *request.Engine, server netip.AddrPort, capacity *message.Capacity) {
	if !capacity.ServesRecords {
		engine.RecordBusy(server)
	}
	if capacity.BitsPerSecond > 0 {
		engine.RecordBandwidth(server, int(capacity.BitsPerSecond))
	}
}

// measureServers probes those of servers that have never answered or seem distant, which a queue may have caused.
// It returns once the near ones have had time to answer.
func (p *prober) measureServers(ctx context.Context, topic record.TopicID, servers []netip.AddrPort) {
	r := &route{topic: topic, members: servers}
	_, unmeasured := p.classifyServers(r)
	engine := p.client.Engine()
	for _, server := range servers {
		if state := engine.GetPeer(server); !state.IsAvoided() && (state.RoundTrip > computeNearLimit(engine.GetPaths()) || state.HasFailed && state.ReplyTime == 0) {
			unmeasured = append(unmeasured, server)
		}
	}
	if len(unmeasured) == 0 {
		return
	}
	if wave := p.claimServers(r, unmeasured, len(unmeasured)); len(wave) > 0 {
		p.tasks.startTask(probeTimeout, func(ctx context.Context) { p.sendWave(ctx, r, wave, func() {}) })
	}
	_ = request.Sleep(ctx, nearRoundTrip*5/4) // The caller uses what has been measured.
}
