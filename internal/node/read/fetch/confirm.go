package fetch

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/network/transport"
)

// See spec/server-choice.md and journal/version-confirmation.md.
const (
	// ballotCount replicas are asked for their versions. If all hold the offered one, it is pinned at once.
	ballotCount = 3
	// A version with minMargin more holders than deniers is pinned once no answer is missing, or after stragglerDelay if it has no deniers.
	minMargin      = 2
	stragglerDelay = 10 * time.Millisecond
	// extraBallotCount more replicas are asked if the first offer is not confirmed, and again for the last.
	extraBallotCount = 2
	// From its maxUnconfirmedCount-th offer on, a search accepts a tie, and after its pass any margin. Denials thus cost a bounded time.
	maxUnconfirmedCount = 3
	// A search ends maxConfirmationTime after its first offer, because slow ballots would use up the time for the records.
	maxConfirmationTime = 800 * time.Millisecond
)

var errUnconfirmed = fmt.Errorf("%w: too few replicas hold the offered version", request.ErrInsufficient)

// needsConfirmation reports whether replicas will serve the records. Members need none: they serve
// every version that they have signed, and most signers of any certificate are honest.
func (r *route) needsConfirmation() bool {
	return r.isSplit && len(r.holders) > 0 || r.prefersReplicas()
}

// attachTally sets r.tally if the servers of r answer rpc.ListVersions and the search needs that. It returns r.
func (s *pinSearch) attachTally(r *route) *route {
	if r.needsConfirmation() && r.header.HasVersion4() {
		r.tally = s.tally
	}
	return r
}

// requestMissingBallots asks the best replicas unless offered is confirmed. Probes may have found better ones than were asked.
func (s *pinSearch) requestMissingBallots(r *route, offered *Pin) {
	if r.stripeDepth > 0 {
		s.requestStripeBallots(r, false)
	} else if votes := s.tally.countVotes(offered.VersionID); votes.getMargin() < minMargin {
		s.requestBallots(r, ballotCount, false)
	}
}

// requestBallots asks those of the count best replicas of r that have not been asked. With isExtra, it skips the others instead.
func (s *pinSearch) requestBallots(r *route, count int, isExtra bool) {
	if r.stripeDepth > 0 {
		s.requestStripeBallots(r, isExtra)
	} else {
		s.sendBallotRequests(r, s.selectVoters(r, count, isExtra))
	}
}

// selectVoters returns the servers that requestBallots asks, and makes s.tally expect their answers.
func (s *pinSearch) selectVoters(r *route, count int, isExtra bool) (asked []netip.AddrPort) {
	if s.isConfirmedInStripe(r.stripe) {
		return nil
	}
	c, tier := s.client, newRankedTier(r.hints.listReplicas(), 0)
	var selected []netip.AddrPort
	for len(selected) < count {
		server, found := c.engine.SelectPeer(tier, func(server netip.AddrPort) bool {
			return slices.Contains(selected, server) || isExtra && s.tally.hasAsked(server)
		})
		if !found {
			break
		}
		if selected = append(selected, server); !s.tally.hasAsked(server) {
			asked = append(asked, server)
			s.tally.expectAnswer(server, c.engine.EstimateReplyTime(server))
		}
	}
	return asked
}

// isConfirmedInStripe reports whether the holders of the last unconfirmed offer lead in stripe, which then needs no further ballots.
func (s *pinSearch) isConfirmedInStripe(stripe epoch.StripePrefix) bool {
	if stripe.Depth == 0 || len(s.unconfirmed) == 0 {
		return false
	}
	margins := s.tally.countVotes(s.unconfirmed[len(s.unconfirmed)-1].VersionID).stripeMargins
	return len(margins) == 1<<stripe.Depth && margins[stripe.Index] > 0
}

func (s *pinSearch) sendBallotRequests(r *route, asked []netip.AddrPort) {
	if len(asked) == 0 {
		return
	}
	c := s.client
	c.tasks.startTask(probeTimeout, func(ctx context.Context) {
		if r.tally != nil {
			c.prober.sendWave(ctx, r, asked, func() {})
		} else {
			s.requestOffers(ctx, r, asked)
		}
	})
}

// requestOffers adds the snapshots of servers to s.tally, for a network before epoch.Version4.
// The request claims every header and key, because the snapshots are only compared.
func (s *pinSearch) requestOffers(ctx context.Context, r *route, servers []netip.AddrPort) {
	seatCount := r.header.GetSchedule(r.cohort.Index).Size
	allKeys := certificate.NewBitmap(seatCount)
	for seat := range seatCount {
		allKeys.Add(seat)
	}
	query := &message.PinRequest{Topic: r.topic, KnownGeneration: math.MaxUint32, ReplicaCount: uint16(r.hints.replicas.Count)}
	query.Padding = s.client.config.Resolver.PrependHeaderQuery(nil)
	for _, id := range slices.Compact([]epoch.CohortID{r.cohort, r.successor}) {
		query.KnownCohorts = append(query.KnownCohorts, message.KnownCohort{Generation: id.Generation, Keys: allKeys, HasDescriptor: true})
	}
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{IsRedundant: true})
	rpc.Pin.CallEach(ctx, s.client.config.Client, servers, query, func(index int, response *message.PinResponse, _ error) {
		s.tally.addOffer(servers[index], response) // A failure is an abstention.
	})
}

// confirmVersion returns the pin that ends the search, or nil if it should continue. offered is valid and complete.
// It waits for the ballots that have been requested, and for at most one more round trip.
func (s *pinSearch) confirmVersion(ctx context.Context, offered *Pin) *Pin {
	r := s.attachTally(s.client.planRouteUnder(offered.Header, s.topic))
	if !r.needsConfirmation() {
		return offered
	}
	// If one stripe lags, all others offer a version that it lacks. Their repetitions must not use up the offers.
	isRepeated := slices.ContainsFunc(s.unconfirmed, func(earlier *Pin) bool { return earlier.VersionID == offered.VersionID })
	if votes := s.tally.countVotes(offered.VersionID); r.stripeDepth > 0 && isRepeated && votes.getMargin() < minMargin && s.requestCommonVersion() {
		return nil
	}
	ctx, span := trace.Start(ctx, trace.Probes)
	defer span.End()
	offeredAt := time.Now()
	if s.confirmationTimer == nil {
		s.confirmationTimer = time.AfterFunc(maxConfirmationTime, s.cancelSearch)
	}
	s.requestMissingBallots(r, offered)
	votes := s.waitForVotes(ctx, offered, offeredAt)
	if s.hasRequestedVersion && len(s.unconfirmed) == 1 {
		// The extra ballots may have confirmed the first offer. Its deniers would otherwise delay each lookup and keep their rank.
		if first := s.tally.countVotes(s.unconfirmed[0].VersionID); first.getMargin() >= minMargin {
			return s.selectBestConfirmed()
		}
	}
	s.unconfirmed = append(s.unconfirmed, offered)
	isLast := len(s.unconfirmed) >= maxUnconfirmedCount
	hasAlternative := votes.getMargin() < minMargin && !isLast && s.requestCommonVersion()
	if votes.getMargin() < minMargin && (len(s.unconfirmed) == 1 || len(s.unconfirmed) == maxUnconfirmedCount) {
		s.requestBallots(r, extraBallotCount, true)
		if isLast || len(votes.dissent) == 0 && !hasAlternative { // A dissenter's own offer is the next to be judged.
			votes = s.waitForVotes(ctx, offered, offeredAt)
		}
	}
	// Without any objection, the other replicas are down or starting, and another offer would fare no better.
	isUnopposed := len(votes.deniers)+len(votes.dissent) == 0
	if votes.getMargin() < 0 {
		for _, holder := range votes.holders {
			s.client.engine.RecordBusy(holder) // The next offer should come from a denier.
		}
		return nil
	}
	if votes.getMargin() < minMargin && !isUnopposed && !isLast {
		return nil
	}
	return s.selectBestConfirmed()
}

// requestCommonVersion makes the next call ask for a version that the ballots confirm, and reports whether there is one.
// If a slot has two manifests, each replica loads only one, but all hold that of the previous slot.
func (s *pinSearch) requestCommonVersion() bool {
	common, isFound := s.tally.findCommonVersion()
	if isFound {
		s.commonVersion.Store(&common)
		s.hasRequestedVersion = true
	}
	return isFound
}

// preferCommonHolders returns tier, which yields only the holders of s.commonVersion while that is set.
func (s *pinSearch) preferCommonHolders(tier request.Tier) request.Tier {
	listAll := tier.List
	tier.List = func() []netip.AddrPort {
		if common := s.commonVersion.Load(); common != nil {
			return s.tally.countVotes(*common).holders
		}
		return listAll()
	}
	return tier
}

// waitForVotes returns the votes for the version of offered once they decide, or no answer is due any more.
// Denials do not end the wait for the last offer, because the missing answers then choose among all offers.
func (s *pinSearch) waitForVotes(ctx context.Context, offered *Pin, offeredAt time.Time) versionVotes {
	for {
		votes := s.tally.countVotes(offered.VersionID)
		deadline := votes.nextDueAt
		if votes.getMargin() >= minMargin && len(votes.deniers) == 0 && deadline.After(offeredAt.Add(stragglerDelay)) {
			deadline = offeredAt.Add(stragglerDelay)
		}
		isDenied := (votes.getMargin() < 0 || votes.getMargin() < minMargin && votes.isOutvoted) && len(s.unconfirmed) < maxUnconfirmedCount
		if votes.getMargin() >= ballotCount || isDenied || !time.Now().Before(deadline) || ctx.Err() != nil {
			return votes
		}
		select {
		case <-s.tally.changed:
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
		}
	}
}

// selectBestConfirmed returns the element of s.unconfirmed with the largest margin, or nil if there is none.
// The replicas that lack its version are asked last for its records.
func (s *pinSearch) selectBestConfirmed() (best *Pin) {
	var bestVotes versionVotes
	for _, candidate := range s.unconfirmed {
		if votes := s.tally.countVotes(candidate.VersionID); best == nil || votes.getMargin() >= bestVotes.getMargin() {
			best, bestVotes = candidate, votes
		}
	}
	if best == nil {
		return nil
	}
	engine := s.client.engine
	if bestVotes.getMargin() >= minMargin {
		best.outvoted = bestVotes.deniers
		for _, refuted := range s.unconfirmed {
			if votes := s.tally.countVotes(refuted.VersionID); votes.getMargin() < 0 {
				best.outvoted = append(best.outvoted, refuted.server)
			}
		}
	}
	for _, server := range best.outvoted {
		engine.RecordBusy(server)
	}
	best.holders, best.busyStripes = bestVotes.holders, s.tally.listBusyStripes()
	nearLimit := computeNearLimit(engine.GetPaths())
	best.confirmers = slices.DeleteFunc(bestVotes.available, func(server netip.AddrPort) bool { return engine.GetPeer(server).RoundTrip > nearLimit })
	return best
}

// penalizeOutvoted follows the delivery of pin's records in r.stripe by server. Only a holder's delivery shows that the outvoted
// servers lag or lie, because liars can be a majority of the ballots.
func (c *Client) penalizeOutvoted(r *route, pin *Pin, server netip.AddrPort) {
	if slices.Contains(pin.holders, server) {
		for _, outvoted := range r.hints.stripes.selectServers(pin.outvoted, r.stripe) {
			c.engine.RecordFailure(outvoted, rpc.ErrUnavailable)
		}
	}
}

// penalizeHolders follows a sweep that obtained pin's records in r.stripe. The engine takes the failure of all holders for an outage, and penalizes none.
func (c *Client) penalizeHolders(r *route, pin *Pin) {
	for _, holder := range r.hints.stripes.selectServers(pin.holders, r.stripe) {
		c.engine.RecordFailure(holder, transport.ErrTimeout)
	}
}
