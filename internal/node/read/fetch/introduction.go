package fetch

import (
	"context"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
)

// queryIntroducedPeers starts the search of a client that knows no peer. The peers that an authority names send the
// header together with the snapshot, which saves a round trip. Unless s.pin is set afterwards, the regular search follows.
func (s *pinSearch) queryIntroducedPeers(ctx context.Context) (isIntroduced bool) {
	c, cache := s.client, s.client.config.Resolver
	introduction := cache.IntroduceNewClient(ctx, s.topic)
	if len(introduction.Peers) == 0 {
		return false
	}
	defer func() {
		if cache.GetLatestHeader() == nil || !c.tasks.startTask(capacityQueryTimeout, introduction.Close) {
			introduction.Close(introduction.Context)
		}
	}()
	s.estimateTime = introduction.EstimateTime
	c.startClockCheck()
	c.hints.setReplicas(s.topic, introduction.Replicas)
	s.request.Store(&pinRequest{
		PinRequest:     message.PinRequest{Topic: s.topic, NeedsReplicas: true, ReplicaCount: uint16(introduction.Replicas.Count)},
		responseLength: cache.EstimateHeaderLength() + firstProofLength,
	})
	tiers := []request.Tier{newRankedTier(introduction.Peers, 0)}
	if replicas := introduction.Replicas.Addresses; len(replicas) > 0 {
		tiers = []request.Tier{newRankedTier(replicas, holderQuota-2), request.NewTier(introduction.Peers)}
	}
	// Of the two initial calls, one starts during the measurement, in case no peer is near.
	isMeasured := false
	first, _ := c.engine.SelectPeer(tiers[0], func(netip.AddrPort) bool { return false })
	policy := request.Policy{IsSpeculative: true, OvertakesCalls: true, InitialCount: 2, MaxCallCount: 1, ResponseLength: firstProofLength, CallTimeout: pinTimeout}
	policy.PlanPass = func(context.Context, error) *request.Pass {
		if isMeasured {
			return nil
		}
		introduction.WaitForNearPeer()
		isMeasured = true
		// If first has a round trip by now, it is near, and the second call only hedges it.
		return &request.Pass{Tiers: tiers, MaxCallCount: hintedCallCount - 1, Delay: min(c.engine.GetPeer(first).RoundTrip, nearRoundTrip)}
	}
	// The regular search reports failures.
	_ = request.Execute(introduction.Context, c.engine, policy, []request.Tier{request.NewTier([]netip.AddrPort{first})}, s.callServer, func(server netip.AddrPort, response *message.PinResponse) error {
		if !slices.ContainsFunc(response.Headers, func(signed epoch.SignedHeader) bool { return signed.Header.Generation >= introduction.Generation }) {
			return ErrNoHeader
		}
		if err := cache.AddHeaders(response.Headers); err != nil {
			return request.MarkInvalid(err)
		}
		s.route = c.planRoute(s.topic)
		return s.handleResponse(ctx, server, response)
	})
	return true
}

// isProvisionallyComplete reports whether proof is complete, with a margin, both by the unverified local clock and by
// the time of an introduction. Its records can then be fetched while the clock is verified.
func (s *pinSearch) isProvisionallyComplete(proof *snapshot.IndexProof) bool {
	if s.estimateTime == nil || s.client.hasCheckedClock.Load() {
		return false
	}
	now := s.estimateTime()
	return proof.IsComplete(max(now, s.client.Now())+epoch.ClockAllowance) && proof.Certificate.Checkpoint.Timestamp-now <= maxTimestampLead
}

// firstProofLength is the typical size in bytes of a snapshot's proof with its absent signers' keys and referrals.
const firstProofLength = 9_000
