package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// Retries ask few servers and back off, so that a failing lookup costs about as much as a successful one.
const (
	firstPassRequestCount = 3 * pinRaceWidth
	retryRequestCount     = pinRaceWidth
	// passHedgeCount hedge delays end the first pass, and twice as many each next one.
	passHedgeCount = 8
)

// offer is a snapshot whose certificate has not been checked yet.
type offer struct {
	server        netip.AddrPort
	proof         *snapshot.IndexProof
	servesRecords bool
	replicaCount  int
	askedAt       time.Time
	timing
}

// timing holds the duration of a call, and the round-trip time within which most servers reply.
type timing struct{ roundTrip, longRoundTrip time.Duration }

type timedResponse struct {
	*message.PinResponse
	timing
}

// pinSearch is the state of one search for a complete snapshot. Only requests is shared with the
// goroutines that perform the calls.
type pinSearch struct {
	client    *Client
	topic     record.TopicID
	previous  *Pin // the last snapshot of the topic, or nil
	passIndex int
	// holders are said to have the descriptor that a first-time seeker lacks.
	holders []netip.AddrPort

	route      route
	queue      []netip.AddrPort
	hedgeDelay time.Duration
	// freeCount requests form the first race. The retry budget pays for the others.
	freeCount int
	// candidates holds the servers that were asked in this pass and have not failed.
	candidates []netip.AddrPort
	// unansweredSince holds the start of each request in flight.
	unansweredSince map[netip.AddrPort]time.Time
	requests        sync.Map // netip.AddrPort -> *wire.PinRequest
	// carrier is the server that was last asked for a descriptor, at carrierAskedAt.
	carrier        netip.AddrPort
	carrierAskedAt time.Time

	offers []*offer
	// pin is a complete snapshot, and fallback the best other one.
	pin, fallback              *Pin
	queriedCount, requestLimit int
	lastErr                    error
}

// runPass asks the servers of the route until one proves a complete snapshot. It ends with
// searchCtx if there is an offer to settle for by then, and otherwise with ctx.
func (s *pinSearch) runPass(ctx, searchCtx context.Context) *Pin {
	hedgeDelay := s.client.roundTrips.getHedgeDelay()
	ctx, cancel := context.WithTimeout(ctx, passHedgeCount*hedgeDelay<<s.passIndex)
	defer cancel()
	armDeadline := sync.OnceFunc(func() { context.AfterFunc(searchCtx, cancel) })
	if len(s.offers) > 0 {
		armDeadline()
	}
	s.pin, s.candidates, s.requestLimit = nil, nil, s.queriedCount+retryRequestCount
	if s.passIndex == 0 {
		s.requestLimit = firstPassRequestCount
	}
	s.requests.Clear()
	s.unansweredSince = map[netip.AddrPort]time.Time{}
	if s.hedgeDelay = hedgeDelay; s.passIndex == 0 {
		s.freeCount = s.route.raceWidth
	}
	_ = hedge.Race[timedResponse]{ // s.pin and s.lastErr hold the outcome
		InitialCount: s.route.raceWidth, HedgeCount: pinRaceWidth - 1, HedgeDelay: hedgeDelay, DelayIncrement: hedgeDelay, CallTimeout: callTimeout,
		Next: func() (netip.AddrPort, bool) { return s.takeNextServer(ctx) },
		Call: s.callServer,
		Handle: func(server netip.AddrPort, response timedResponse, err error) hedge.Verdict {
			verdict := s.handleResponse(server, response, err)
			if len(s.offers) > 0 && searchCtx.Err() == nil && verdict != hedge.Done {
				armDeadline()
			}
			return verdict
		},
	}.Run(ctx)
	return s.pin
}

func (s *pinSearch) takeNextServer(ctx context.Context) (netip.AddrPort, bool) {
	if len(s.queue) == 0 || s.queriedCount >= s.requestLimit ||
		s.queriedCount >= s.freeCount && !s.client.retries.admitRetry(ctx, computeCost(0), len(s.unansweredSince)) {
		return netip.AddrPort{}, false
	}
	server := s.queue[0]
	s.queue = s.queue[1:]
	request := s.buildRequest()
	// Only the random choices of a lookup's first race count as demand. Proven servers are not spread evenly.
	if drawn := s.route.drawn; s.passIndex == 0 && slices.Contains(drawn, server) {
		request.Weight = uint16((s.route.serverCount + len(drawn) - 1) / len(drawn))
	}
	if !s.carrier.IsValid() || time.Since(s.carrierAskedAt) >= s.hedgeDelay*7/8 {
		s.carrier, s.carrierAskedAt, request.IncludeDescriptor = server, time.Now(), true
		if s.route.needsDescriptor && !s.hasAnswered(server) {
			request.Padding = s.client.makePadding(s.estimateCarrierResponseLength())
		}
	}
	if s.route.basis.cohort == nil && slices.Contains(s.client.reputation.listReliable(), server) && !slices.Contains(s.route.servers, server) {
		request.ReferralEpoch = 0 // The referrals at hand may be false.
	}
	s.requests.Store(server, request)
	s.candidates, s.unansweredSince[server] = append(s.candidates, server), time.Now()
	s.queriedCount++
	return server, true
}

// hasAnswered reports whether the client is known to hold the address token of server.
func (s *pinSearch) hasAnswered(server netip.AddrPort) bool {
	return slices.ContainsFunc(s.offers, func(o *offer) bool { return o.server == server }) || slices.Contains(s.client.reputation.listReliable(), server)
}

// estimateCarrierResponseLength returns the size of a pin response with a descriptor, a header and key hints.
func (s *pinSearch) estimateCarrierResponseLength() int {
	parameters, rosterSize := &s.client.config.Genesis.Parameters, s.route.basis.header.RosterSize
	const otherLength = 5_000
	return otherLength + epoch.EstimateDescriptorLength(min(parameters.CohortSize, rosterSize), min(parameters.ReplicaPoolSize, rosterSize))
}

func (s *pinSearch) buildRequest() *message.PinRequest {
	c, header := s.client, s.route.basis.header
	request := &message.PinRequest{
		Topic:           s.topic,
		KnownGeneration: c.config.Resolver.GetLatestGeneration(),
		ReplicaCount:    uint16(s.route.replicaCount),
		Padding:         c.makePadding(snapshot.EstimateIndexProofLength(len(header.Layout.ListLeaves(s.topic)))),
	}
	if cohort := s.route.basis.cohort; cohort != nil {
		request.KnownKeys, request.KeyEpoch = cohort.Keys.ListDecompressed(), cohort.Epoch
	}
	if c.config.Resolver.HasAllReferrals(header) {
		request.ReferralEpoch = header.Epoch
	}
	for generation := header.Generation - 1; generation <= header.Generation+1; generation++ {
		if signed := c.config.Resolver.GetSignedHeader(generation); signed != nil && c.getRootCohort(&signed.Header, s.topic) != nil {
			request.KnownEpochs = append(request.KnownEpochs, signed.Header.Epoch)
		}
	}
	return request
}

func (s *pinSearch) callServer(ctx context.Context, server netip.AddrPort) (timedResponse, error) {
	stored, _ := s.requests.Load(server)
	request := stored.(*message.PinRequest)
	startedAt := time.Now()
	var longRoundTrip time.Duration
	ctx = transport.WithCallOptions(ctx, transport.CallOptions{
		IsRedundant: true, ReportRoundTrip: func(estimate time.Duration) { longRoundTrip = estimate },
	})
	response, err := callServer(ctx, s.client, rpc.Pin, server, request)
	if err == nil && response.Referrals.Epoch <= request.ReferralEpoch {
		response.Referrals = message.Referrals{} // not requested
	}
	return timedResponse{response, timing{time.Since(startedAt), longRoundTrip}}, err
}

func (s *pinSearch) handleResponse(server netip.AddrPort, response timedResponse, err error) hedge.Verdict {
	delete(s.unansweredSince, server)
	wasCarrier := server == s.carrier
	if wasCarrier {
		s.carrier = netip.AddrPort{}
	}
	if err == nil {
		if err = s.client.absorbResponse(s.topic, server, response.PinResponse); err != nil {
			err = s.client.banServer(server, err)
		}
	}
	if err != nil {
		s.lastErr, s.candidates = err, removeAddress(s.candidates, server)
		return hedge.Replace
	}

	isRepeated := slices.ContainsFunc(s.offers, func(o *offer) bool { return o.server == server })
	isComplete := response.Proof != nil && s.isAcceptable(response.Proof)
	if response.Proof != nil {
		s.offers = append(s.offers, &offer{server, response.Proof, response.ServesRecords, int(response.ReplicaCount), time.Now().Add(-response.roundTrip), response.timing})
	}
	if !isComplete {
		s.candidates = removeAddress(s.candidates, server)
	}
	if len(response.Descriptor) == 0 {
		s.client.roundTrips.addSample(response.roundTrip)
	}
	isDescriptorMissing := s.verifyCompleteOffers()
	if s.pin != nil {
		s.client.retries.recordSuccess(0) // Pins still succeed where records do not, so they earn less.
		if s.previous != nil && response.AnnouncedDescriptor != nil {
			s.client.prefetchDescriptor(server, *response.AnnouncedDescriptor)
		}
		return hedge.Done
	}
	s.updateRoute()
	if !isDescriptorMissing {
		return hedge.Replace
	}
	if isComplete && !wasCarrier && !isRepeated && len(s.holders) == 0 {
		s.queue = slices.Insert(s.queue, 0, server) // It holds the descriptor, and the client now holds its token.
	}
	if s.carrier.IsValid() {
		return hedge.Wait
	}
	return hedge.Replace
}

// dropSilentServers avoids the servers that were asked a hedge delay before winner and have not
// answered, and reports whether there were any.
func (s *pinSearch) dropSilentServers(winner *offer) (hasDropped bool) {
	for server, askedAt := range s.unansweredSince {
		if winner.askedAt.Sub(askedAt) > s.hedgeDelay*7/8 {
			s.client.reputation.avoidServer(server, failureBackoff)
			s.candidates, hasDropped = removeAddress(s.candidates, server), true
		}
	}
	return hasDropped
}

// updateRoute plans again if a response has supplied a header, a descriptor or referrals.
func (s *pinSearch) updateRoute() {
	if basis := s.getRouteBasis(); basis != s.route.basis && basis.header != nil {
		s.planRoute()
		s.requestLimit += pinRaceWidth
		s.queue = slices.DeleteFunc(s.queue, func(server netip.AddrPort) bool {
			_, wasAsked := s.requests.Load(server)
			return wasAsked
		})
	}
}

// isAcceptable reports whether proof, if valid, ends the search.
func (s *pinSearch) isAcceptable(proof *snapshot.IndexProof) bool {
	now := s.client.Now()
	return proof.IsComplete(now) && proof.Certificate.Checkpoint.Timestamp-now <= maxTimestampLead
}

// verifyCompleteOffers sets s.pin from the first valid, complete offer and discards invalid ones.
// It reports whether a complete offer is waiting for its descriptor.
func (s *pinSearch) verifyCompleteOffers() (isDescriptorMissing bool) {
	s.offers = slices.DeleteFunc(s.offers, func(o *offer) bool {
		if s.pin != nil || !s.isAcceptable(o.proof) {
			return false
		}
		pin, err := s.client.VerifyCached(s.topic, o.proof)
		if errors.Is(err, errNoDescriptor) {
			isDescriptorMissing = true
			return false
		}
		if err != nil {
			s.lastErr, s.candidates = s.client.banServer(o.server, err), removeAddress(s.candidates, o.server)
			return true
		}
		s.assignServers(pin, o)
		s.pin = pin
		return false
	})
	return isDescriptorMissing
}

// selectFallback consumes the offers, sets s.fallback from the best valid one, and reports whether there was one.
func (s *pinSearch) selectFallback(ctx context.Context) bool {
	now, offers := s.client.Now(), s.offers
	s.offers = nil
	slices.SortStableFunc(offers, func(a, b *offer) int { return b.proof.CompareQuality(a.proof, now) })
	for _, o := range offers {
		if pin, err := s.client.VerifyProof(ctx, s.topic, o.proof); err == nil {
			s.assignServers(pin, o)
			s.fallback = pin
			return true
		}
	}
	return false
}

func (s *pinSearch) describeFailure() error {
	if s.lastErr == nil {
		return fmt.Errorf("%w: queriedCount=%d", ErrNoSnapshot, s.queriedCount)
	}
	return fmt.Errorf("%w: queriedCount=%d: %w", ErrNoSnapshot, s.queriedCount, s.lastErr)
}
