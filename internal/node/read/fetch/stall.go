package fetch

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
)

const (
	// A confirmation of a stall shortens lookups for stallLifetime.
	stallLifetime = time.Minute
	// Later than likelyStallDuration after a confirmation, one hinted server precedes the wave. If the stall has
	// ended, a wave would fetch eight complete snapshots for each of the seekers that return.
	likelyStallDuration = epoch.MaxSnapshotAge * time.Millisecond
	// For recentSlotCount slots after a confirmation, the first offer of a background search ends a lookup's wait. Later it takes the whole wave.
	recentSlotCount = 2
	// partialWaitTimeout covers a near server and a wave. After a redraw, dead servers can delay the header and the descriptor for seconds.
	partialWaitTimeout = waveTimeout + 200*time.Millisecond
	// maxResponderCount bounds Pin.responders of a stalled topic.
	maxResponderCount = 8
)

// stall is what a client knows of a topic without a complete snapshot. stallTable.mutex guards it.
type stall struct {
	// pin is the best snapshot since the stall began, whatever its age.
	pin      *Pin
	majority majority
	// startedAt is the time of the certificate with which the stall was first confirmed.
	startedAt int64
	// servesPartial is set once a search without pinSearch.isStrict has started. Until then liars may have chosen pin.
	servesPartial bool
	// isDiscarded is set if no search could renew the stall. Waiting lookups then run their own.
	isDiscarded bool
	// confirmedAt is when a search last ended with pinSearch.isStallConfirmed.
	confirmedAt time.Time
	// search is the background search in progress, or nil.
	search *stallSearch
}

// stallSearch lets lookups wait for the wave of a background search.
type stallSearch struct {
	// endsWithOffer is set if the search started within recentSlotCount slots of a confirmation.
	endsWithOffer bool
	// wait ends with the wave or the search. With endsWithOffer, it also ends with an offer or after waveTimeout.
	wait    context.Context
	endWait context.CancelFunc
	// lookupCount lookups have found the search in progress, or started it.
	lookupCount atomic.Int32
}

// stallTable holds the stalls of at most maxTopicCount topics. The zero value is empty.
type stallTable struct {
	mutex  sync.Mutex
	stalls map[record.TopicID]*stall
}

// PinForLookup is PinSnapshot, except that it waits for at most one wave if allowPartial is set, or once a search has
// confirmed that topic has no complete snapshot. That search then repeats in the background while lookups arrive.
//
// Only all verified passes together confirm a stall, so a few liars cannot start or renew one. After a real one, they
// can withhold a complete snapshot only within recentSlotCount slots of its last confirmation, and for one wave more.
func (c *Client) PinForLookup(ctx context.Context, topic record.TopicID, allowPartial bool) (*Pin, error) {
	if c.config.Options.DisablePinCache {
		return c.PinSnapshot(ctx, topic)
	}
	if c.usesOffers.Store(true); allowPartial {
		c.acceptsPartial.Store(true)
	}
	c.verifyStalledPin(ctx, topic)
	return c.pinOrSettle(ctx, topic, allowPartial)
}

// pinOrSettle is PinForLookup, except that its result can be unverified unless c.usesOffers is set.
func (c *Client) pinOrSettle(ctx context.Context, topic record.TopicID, allowPartial bool) (*Pin, error) {
	if pin := c.pinStalledTopic(ctx, topic, allowPartial); pin != nil {
		return pin, nil
	}
	search := &pinSearch{topic: topic, isStrict: !c.acceptsPartial.Load(), skipsSignatures: !c.usesOffers.Load()}
	if allowPartial {
		search.endWave = func() bool { return len(search.offers) > 0 }
	}
	pin, err := c.runSearch(ctx, search)
	if err != nil {
		return nil, err
	}
	c.stalls.mutex.Lock()
	defer c.stalls.mutex.Unlock()
	s := c.recordPin(pin, search)
	if s == nil {
		return pin, nil
	}
	if !search.isStallConfirmed {
		c.startStallSearch(topic, s)
	}
	return c.selectStalledPin(s), nil
}

// pinStalledTopic returns the best snapshot of topic, or nil unless a stall has been confirmed within stallLifetime.
func (c *Client) pinStalledTopic(ctx context.Context, topic record.TopicID, allowPartial bool) *Pin {
	c.stalls.mutex.Lock()
	s := c.stalls.stalls[topic]
	if s == nil || time.Since(s.confirmedAt) > stallLifetime {
		c.stalls.mutex.Unlock()
		return nil
	}
	if time.Since(s.confirmedAt) >= c.getRoundInterval() || allowPartial && !s.servesPartial {
		c.startStallSearch(topic, s)
	}
	search := s.search
	c.stalls.mutex.Unlock()
	if search != nil {
		search.lookupCount.Add(1)
		timeout := c.config.Options.Timeout / 2
		if allowPartial {
			timeout = min(timeout, partialWaitTimeout)
		}
		_, span := trace.Start(ctx, trace.PinWait)
		select {
		case <-search.wait.Done():
		case <-time.After(limitToHalf(ctx, timeout)):
		case <-ctx.Done():
		}
		span.End()
	}
	if recent := c.pins.getPin(topic); c.CheckClock(ctx) != nil || recent != nil && recent.IsComplete(c.Now()) {
		return nil
	}
	now := c.Now()
	c.stalls.mutex.Lock()
	defer c.stalls.mutex.Unlock()
	if s.isDiscarded || s.pin.IsFromFuture(now) {
		return nil
	}
	return c.selectStalledPin(s)
}

// selectStalledPin requires c.stalls.mutex.
func (c *Client) selectStalledPin(s *stall) *Pin {
	return s.majority.selectPin(s.pin, c.Now(), c.config.Genesis.Parameters.DefaultLease)
}

// GetStallStart returns the time from which topic is known to have had no complete snapshot, or else the current time.
func (c *Client) GetStallStart(topic record.TopicID) int64 {
	c.stalls.mutex.Lock()
	defer c.stalls.mutex.Unlock()
	if s := c.stalls.stalls[topic]; s != nil && time.Since(s.confirmedAt) <= stallLifetime {
		return s.startedAt
	}
	return c.Now()
}

// startStallSearch does nothing while a search for s is in progress, unless only that one is strict. It requires c.stalls.mutex.
func (c *Client) startStallSearch(topic record.TopicID, s *stall) {
	isStrict, skipsSignatures := !c.acceptsPartial.Load(), !c.usesOffers.Load()
	isConfirmed := time.Since(s.confirmedAt) <= stallLifetime
	needsBestOffer := !isStrict && !s.servesPartial
	if s.search != nil && !needsBestOffer {
		return
	}
	s.servesPartial = !isStrict
	// If no renewal is due, a second pass would only postpone the next one, and so prolong the refusals after the stall.
	endsWithWave := needsBestOffer && time.Since(s.confirmedAt) < c.getRoundInterval()
	search := &stallSearch{endsWithOffer: !needsBestOffer && time.Since(s.confirmedAt) < recentSlotCount*c.getRoundInterval()}
	waitTimeout := c.config.Options.Timeout
	if search.endsWithOffer {
		waitTimeout = waveTimeout
	}
	search.wait, search.endWait = context.WithTimeout(context.Background(), waitTimeout)
	s.search = search
	// A strict search takes the offer of its hinted server, so that the wave can ask only for later ones.
	isLikelyStalled := !isStrict && time.Since(s.confirmedAt) < likelyStallDuration
	hasMajority, responders := s.majority.pin != nil && !s.majority.hasMissedRecords, s.pin.responders
	isStarted := c.tasks.startTask(c.config.Options.Timeout, func(ctx context.Context) {
		defer search.endWait()
		renewal := &pinSearch{topic: topic, isRenewal: true, isStrict: isStrict, startsWithWave: isLikelyStalled, hasMajority: hasMajority, responders: responders}
		if renewal.skipsSignatures = skipsSignatures; skipsSignatures && isConfirmed {
			renewal.isAbandoned = func() bool { return search.lookupCount.Load() <= 1 }
		}
		renewal.endWave = func() bool { search.endWait(); return endsWithWave && len(renewal.offers) > 0 }
		pin, err := c.runSearch(ctx, renewal)
		c.stalls.mutex.Lock()
		defer c.stalls.mutex.Unlock()
		if s.search == search {
			s.search = nil
		}
		switch {
		case c.stalls.stalls[topic] != s: // Another search has found a complete snapshot meanwhile.
		case err == nil:
			c.recordPin(pin, renewal)
		case errors.Is(err, ErrNoSnapshot) && !rpc.IsOverload(err): // The root cohort's successor has no quorum either.
			if len(renewal.offers) == 0 || renewal.isStallConfirmed { // Invalid offers can end a search early.
				s.confirmedAt = time.Now()
			}
		default:
			s.isDiscarded = true
			delete(c.stalls.stalls, topic)
		}
	})
	if !isStarted {
		search.endWait()
		s.search, s.isDiscarded = nil, true
		delete(c.stalls.stalls, topic)
	}
}

// recordPin applies the result of search, and returns the stall of its topic or nil. It requires c.stalls.mutex.
func (c *Client) recordPin(pin *Pin, search *pinSearch) *stall {
	t := &c.stalls
	s := t.stalls[pin.Topic]
	if !pin.isSettled() {
		if s != nil {
			s.pin = pin
			delete(t.stalls, pin.Topic)
		}
		return nil
	}
	now := c.Now()
	if recent := c.pins.getPin(pin.Topic); recent != nil && recent.IsComplete(now) || !c.mayRetain(pin) {
		return nil
	}
	if s == nil {
		maps.DeleteFunc(t.stalls, func(_ record.TopicID, s *stall) bool {
			return s.search == nil && time.Since(s.confirmedAt) > stallLifetime
		})
		if len(t.stalls) >= maxTopicCount {
			return nil
		}
		if t.stalls == nil {
			t.stalls = map[record.TopicID]*stall{}
		}
		s = &stall{pin: pin}
		t.stalls[pin.Topic] = s
	}
	isExpired := time.Since(s.confirmedAt) > stallLifetime
	if isExpired || s.pin.IsFromFuture(now) || c.compareOffers(pin.Proof, s.pin.Proof, now) >= 0 {
		s.pin = pin
	}
	if isExpired {
		s.startedAt = min(pin.Proof.Certificate.Checkpoint.Timestamp, now)
	}
	if !hasStaleManifest(s.pin.Proof, now) {
		s.majority = majority{}
	}
	s.majority.addSearch(search.majority)
	s.servesPartial = s.servesPartial || !search.isStrict
	if search.isStallConfirmed {
		s.confirmedAt = time.Now().Add(-search.omittedPassDelay)
	}
	return s
}

// observeOffer passes the stale or incomplete proof of server to the lookups that wait for a background search.
// It fetches no descriptor, because a liar could delay the search with one that nobody has.
func (c *Client) observeOffer(v verifier, topic record.TopicID, server netip.AddrPort, proof *snapshot.IndexProof) {
	c.stalls.mutex.Lock()
	s := c.stalls.stalls[topic]
	if s == nil || s.search == nil {
		c.stalls.mutex.Unlock()
		return
	}
	search, held := s.search, s.pin
	c.stalls.mutex.Unlock()

	best, now := held, c.Now()
	order := c.compareOffers(proof, held.Proof, now)
	if order > 0 && c.isMarginallyBetter(proof, held, now) {
		order = -1
	}
	if order > 0 {
		parse := v.parseOffer
		if c.usesOffers.Load() || c.needsSignatures(topic, proof) {
			parse = v.VerifyCached
		}
		var err error
		if best, err = parse(topic, proof); err != nil || proof.IsFromFuture(now) {
			return
		}
	}
	c.stalls.mutex.Lock()
	defer c.stalls.mutex.Unlock()
	if order >= 0 && s.pin == held && c.mayRetain(best) && !slices.Contains(best.responders, server) {
		s.pin = new(*best)
		s.pin.responders = append(slices.Clone(best.responders[:min(len(best.responders), maxResponderCount-1)]), server)
		s.pin.followsOutage = held.followsOutage
	}
	if search.endsWithOffer {
		search.endWait()
	}
}

// isMarginallyBetter reports whether proof is at most a few slots ahead of held, a fresh manifest of equal quality. A root
// member's latest manifest has reached no replica yet, so its records would take a sweep.
func (c *Client) isMarginallyBetter(proof *snapshot.IndexProof, held *Pin, now int64) bool {
	const maxLag = epoch.MaxSnapshotAge - 2*epoch.ClockAllowance
	offered, lease := proof.Summary.Manifest, c.config.Genesis.Parameters.DefaultLease
	if len(offered) == 0 || now-held.Proof.Certificate.Checkpoint.Timestamp > maxLag {
		return false
	}
	quality, heldQuality := snapshot.RateEntries(offered, now), snapshot.RateEntries(held.Shards, now)
	return quality.UsableFraction == heldQuality.UsableFraction && quality.SettledFraction == heldQuality.SettledFraction &&
		snapshot.ComputeRecency(offered, now, lease)-snapshot.ComputeRecency(held.Shards, now, lease) <= snapshot.RootWidth*maxLag
}

// selectHolders returns those of servers that should have every shard of r.topic.
func (r *route) selectHolders(servers []netip.AddrPort) []netip.AddrPort {
	return slices.DeleteFunc(slices.Clone(servers), func(server netip.AddrPort) bool {
		return !slices.Contains(r.holders, server) && !slices.Contains(r.sharedServers, server)
	})
}

// isSettled reports whether the search for p found no complete snapshot.
func (p *Pin) isSettled() bool { return len(p.responders) > 0 }

// hasOutdatedEntries reports whether a shard of p was missing or stale when p was certified. Its coordinator
// may have chosen that, so a manifest can be better than p without being newer.
func (p *Pin) hasOutdatedEntries() bool {
	certifiedAt := p.Proof.Certificate.Checkpoint.Timestamp
	return slices.ContainsFunc(p.Shards, func(entry snapshot.ManifestEntry) bool { return certifiedAt-entry.Timestamp > epoch.MaxSnapshotAge })
}
