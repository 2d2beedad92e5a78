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
	"example.com/cohortnet/internal/network/stack"
)

// maxHeaderCount bounds the headers of one pin response.
const maxHeaderCount = 3

// Pin is a verified snapshot of one topic: the root and population of each shard. It is immutable.
type Pin struct {
	Topic        record.TopicID
	Header       *epoch.Header
	SignedHeader *epoch.SignedHeader
	// Cohort is the topic's root cohort, and Descriptor its encoding.
	Cohort     *epoch.Cohort
	Descriptor []byte
	Proof      *snapshot.IndexProof
	// Shards lists the leaf shards in position order. Some may be stale or incomplete.
	Shards []snapshot.ManifestEntry

	pinnedAt time.Time
	// servers are likely to hold every shard. contacted have been asked before, so they need no padding.
	servers, contacted []netip.AddrPort
	replicaCount       int
	plan               fetchPlan
}

// IsComplete reports whether every shard yields complete results at now.
func (p *Pin) IsComplete(now int64) bool { return p.Proof.IsComplete(now) }

// ListShardCounts returns the population of each shard.
func (p *Pin) ListShardCounts() []uint64 {
	counts := make([]uint64, len(p.Shards))
	for i := range p.Shards {
		counts[i] = uint64(p.Shards[i].Count)
	}
	return counts
}

func (p *Pin) getShardID(shard int) epoch.ShardID {
	return epoch.ShardID{Topic: p.Topic, Prefix: p.Shards[shard].Prefix}
}

// PinSnapshot returns the first complete snapshot of topic that any server proves. It settles for
// the best stale or incomplete one only after half of the lookup timeout, so a fast liar cannot
// displace a slower honest server.
func (c *Client) PinSnapshot(ctx context.Context, topic record.TopicID) (*Pin, error) {
	previous, _ := c.pins.Get(topic)
	if c.isReusable(previous) && c.CheckClock(ctx, previous.Cohort) == nil && previous.IsComplete(c.Now()) {
		return previous, nil
	}
	stack.Reserve()
	c.retries.addExchanges(1)
	defer c.retries.addExchanges(-1)
	search := &pinSearch{client: c, topic: topic, previous: previous}
	pin, err := search.findCompletePin(ctx)
	if pin != nil {
		c.cachePin(pin)
		return pin, nil
	}
	if pin = search.fallback; pin == nil {
		return nil, err
	}
	if err := c.CheckClock(ctx, pin.Cohort); err != nil {
		return nil, err
	}
	if lead := pin.Proof.Certificate.Checkpoint.Timestamp - c.Now(); lead > maxTimestampLead {
		return nil, fmt.Errorf("%w: it is at least %d ms behind a certified checkpoint", ErrClock, lead)
	}
	return pin, nil
}

// cachePin also evicts the pins that no longer serve as hints, since each keeps its epoch's cohort in memory.
func (c *Client) cachePin(pin *Pin) {
	c.pins.Add(pin.Topic, pin)
	for topic, oldest, found := c.pins.GetOldest(); found && time.Since(oldest.pinnedAt) > replicaHintLifetime; topic, oldest, found = c.pins.GetOldest() {
		c.pins.Remove(topic)
	}
}

// isReusable reports whether pin is so recent that the cohort has certified at most one successor.
func (c *Client) isReusable(pin *Pin) bool {
	return pin != nil && !c.config.Options.DisablePinCache &&
		time.Since(pin.pinnedAt).Milliseconds() < c.config.Genesis.Parameters.RoundInterval
}

// findCompletePin repeats the search until it succeeds or has used half of the available time.
func (s *pinSearch) findCompletePin(ctx context.Context) (*Pin, error) {
	var clockCheck sync.WaitGroup
	var startClockCheck sync.Once
	defer clockCheck.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	searchCtx, cancelSearch := context.WithTimeout(ctx, limitToHalf(ctx, s.client.config.Options.Timeout/2))
	defer cancelSearch()

	var err error
	if s.holders, err = s.client.config.Resolver.Bootstrap(ctx, s.topic); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHeader, err)
	}
	for ; ; s.passIndex++ {
		if s.passIndex > 0 || !s.planRoute() {
			_, cohort, err := s.client.config.Resolver.ResolveCohort(ctx, s.topic)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", ErrNoHeader, err)
			}
			startClockCheck.Do(func() {
				clockCheck.Go(func() { _ = s.client.CheckClock(ctx, cohort) }) // The call below reports its failure.
			})
			s.planRoute()
		}
		if pin := s.runPass(ctx, searchCtx); pin != nil {
			if err := s.client.CheckClock(ctx, pin.Cohort); err != nil {
				return nil, err
			}
			if pin.IsComplete(s.client.Now()) {
				return pin, nil
			}
		}
		if !s.waitForRetry(ctx, searchCtx) {
			return nil, s.describeFailure()
		}
		if s.passIndex == 1 || s.passIndex%2 == 0 && len(s.offers) == 0 {
			_ = s.client.config.Resolver.Refresh(searchCtx) // The cached header may still be current.
		}
	}
}

// waitForRetry backs off and reports whether another pass should follow. If not, s.fallback is set
// from the offers, while the other half of the timeout remains for fetching its records.
func (s *pinSearch) waitForRetry(ctx, searchCtx context.Context) bool {
	retryAt := time.Now().Add(retryDelay<<s.passIndex - retryDelay)
	if hedge.Sleep(searchCtx, time.Until(retryAt)) == nil {
		return true
	}
	return !s.selectFallback(ctx) && hedge.Sleep(ctx, time.Until(retryAt)) == nil
}

// maxTimestampLead is how far a checkpoint can be ahead of a clock that is within its allowance.
const maxTimestampLead = 2 * epoch.ClockAllowance

// errNoDescriptor reports a proof that cannot be verified yet.
var errNoDescriptor = errors.New("header or descriptor is not cached")

// VerifyCached verifies proof with the header and the descriptor that the resolver has cached.
func (c *Client) VerifyCached(topic record.TopicID, proof *snapshot.IndexProof) (*Pin, error) {
	signed := c.config.Resolver.GetSignedHeader(proof.Certificate.Checkpoint.Cohort.Generation)
	if signed == nil {
		return nil, errNoDescriptor
	}
	header := &signed.Header
	cohort, descriptor := c.config.Resolver.GetCachedCohort(header, FindRootCohort(header, topic))
	if cohort == nil {
		return nil, errNoDescriptor
	}
	if err := c.checkLifetimes(proof); err != nil {
		return nil, err
	}
	if err := proof.Verify(header, cohort, epoch.GetRootShard(topic)); err != nil {
		return nil, err
	}
	return &Pin{
		Topic: topic, Header: header, SignedHeader: signed, Cohort: cohort, Descriptor: descriptor,
		Proof: proof, Shards: proof.ListEntries(), pinnedAt: time.Now(),
	}, nil
}

// VerifyProof returns the snapshot that proof certifies. It fetches a missing header or descriptor.
func (c *Client) VerifyProof(ctx context.Context, topic record.TopicID, proof *snapshot.IndexProof) (*Pin, error) {
	if _, err := c.resolveCohort(ctx, proof.Certificate.Checkpoint.Cohort); err != nil {
		return nil, fmt.Errorf("%w: %w", errNoDescriptor, err)
	}
	return c.VerifyCached(topic, proof)
}

// absorbResponse caches the headers, descriptor and referrals of response, and checks its proof
// except for the certificate. An error means that the server is faulty.
func (c *Client) absorbResponse(topic record.TopicID, server netip.AddrPort, response *message.PinResponse) error {
	cache := c.config.Resolver
	if len(response.Headers) > maxHeaderCount {
		return fmt.Errorf("headerCount=%d, limit is %d", len(response.Headers), maxHeaderCount)
	}
	for i := range response.Headers {
		if _, err := cache.AddHeader(&response.Headers[i]); err != nil {
			return err
		}
	}
	if signed := cache.GetSignedHeader(response.DescriptorGeneration); signed != nil && c.getRootCohort(&signed.Header, topic) == nil {
		if _, err := cache.AddDescriptor(&signed.Header, FindRootCohort(&signed.Header, topic), response.Descriptor); err != nil {
			return err
		}
	}
	cache.AddReferrals(server, response.Referrals)
	if response.Proof == nil {
		return nil
	}
	if cohort := GetCachedCohort(cache, response.Proof.Certificate.Checkpoint.Cohort); cohort != nil {
		cohort.Keys.AddHints(response.KeyHints)
	}
	generation := response.Proof.Certificate.Checkpoint.Cohort.Generation
	if signed := cache.GetSignedHeader(generation); signed != nil {
		return response.Proof.VerifyPath(&signed.Header, epoch.GetRootShard(topic))
	}
	if generation > cache.GetLatestGeneration() {
		return fmt.Errorf("proof of generation=%d lacks its header", generation)
	}
	response.Proof = nil // older than every cached header
	return nil
}

// getRootCohort returns the cached root cohort of topic under header, or nil.
func (c *Client) getRootCohort(header *epoch.Header, topic record.TopicID) *epoch.Cohort {
	cohort, _ := c.config.Resolver.GetCachedCohort(header, FindRootCohort(header, topic))
	return cohort
}

// checkLifetimes rejects a proof that a cohort certified, wholly or in part, after its successors took over.
func (c *Client) checkLifetimes(proof *snapshot.IndexProof) error {
	checkpoint := &proof.Certificate.Checkpoint
	for _, entry := range append(slices.Clip(proof.Summary.Manifest), snapshot.ManifestEntry{Cohort: checkpoint.Cohort, Timestamp: checkpoint.Timestamp}) {
		if c.config.Resolver.HasEnded(entry.Cohort, entry.Timestamp) {
			return fmt.Errorf("%w: cohort=%s had ended at timestamp=%d", snapshot.ErrInvalid, entry.Cohort, entry.Timestamp)
		}
	}
	return nil
}
