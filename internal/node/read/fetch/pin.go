package fetch

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/stack"
	"example.com/cohortnet/internal/network/trace"
)

// Pin is a verified snapshot of one topic: the population of each shard, and a commitment to its root. It is immutable.
type Pin struct {
	Topic record.TopicID
	// Header lists the cohort that certified Proof.
	Header *epoch.HeaderView
	// SignedHeader is a whole header that lists it, and Descriptor its encoded descriptor. Both can be nil before AttachDescriptor.
	SignedHeader *epoch.SignedHeader
	Descriptor   []byte
	Proof        *snapshot.IndexProof
	// Shards lists the leaf shards in position order. Some may be stale or incomplete.
	Shards []snapshot.ManifestEntry
	// VersionID names the records of Shards.
	VersionID message.VersionID

	// server supplied a complete snapshot to a search, and its message.Capacity.ServesRecords is hasSpareCapacity.
	server           netip.AddrPort
	hasSpareCapacity bool
	// followsSharedPass is set if the search started with shared servers.
	followsSharedPass bool
	// confirmers are near, hold the version and had bandwidth to spare.
	confirmers []netip.AddrPort
	// busyStripes lists, in position order, the stripes in which servers have answered the search, and none had bandwidth to spare.
	busyStripes []epoch.StripePrefix
	// holders have claimed to hold the version. outvoted have denied it, or offered a refuted one.
	holders, outvoted []netip.AddrPort
	// responders offered a snapshot during the search for one that is not complete. Many other servers are probably down.
	responders []netip.AddrPort
	// followsOutage is set if the verified servers of that search were not overloaded.
	followsOutage bool
	// isUnverified is set if the signatures of Proof have not been checked. Only an IncompleteError exposes such a pin.
	isUnverified bool
}

// IsComplete reports whether every shard yields complete results at now.
func (p *Pin) IsComplete(now int64) bool { return p.Proof.IsComplete(now) }

// IsFromFuture reports whether the snapshot or one of its shards is further ahead of now than honest clocks can differ.
func (p *Pin) IsFromFuture(now int64) bool { return p.Proof.IsFromFuture(now) }

// GetCohortID returns the cohort that certified the snapshot.
func (p *Pin) GetCohortID() epoch.CohortID { return p.Proof.Certificate.Checkpoint.Cohort }

// CountSeats returns the size of that cohort.
func (p *Pin) CountSeats() int { return p.Header.GetSchedule(p.GetCohortID().Index).Size }

// CountRecords returns the population of all shards.
func (p *Pin) CountRecords() (count int) {
	for i := range p.Shards {
		count += int(p.Shards[i].Count)
	}
	return count
}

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

// PinSnapshot returns the first complete snapshot of topic that any server proves. It settles for the
// best stale or incomplete one only after several randomly drawn members had none better, so liars
// cannot force that by answering first.
func (c *Client) PinSnapshot(ctx context.Context, topic record.TopicID) (*Pin, error) {
	return c.runSearch(ctx, &pinSearch{topic: topic})
}

// runSearch is PinSnapshot for a search of which only the topic and the options of its wave are set.
func (c *Client) runSearch(ctx context.Context, search *pinSearch) (*Pin, error) {
	ctx, span := trace.Start(ctx, trace.PinWait)
	defer span.End()
	if recent := c.pins.getPin(search.topic); recent != nil && c.CheckClock(ctx) == nil && recent.IsComplete(c.Now()) {
		return recent, nil
	}
	stack.Reserve()
	search.client, search.verifier, search.tally, search.backoff = c, c.retainSigners(), newVersionTally(), newBackoff()
	pin, err := search.findPin(ctx)
	c.recheckClockIfStale(search.selectClockEvidence(pin))
	if err != nil {
		return nil, err
	}
	if now := c.Now(); pin.IsFromFuture(now) {
		return nil, fmt.Errorf("%w: it is at least %d ms behind a certified checkpoint", ErrClock, pin.Proof.GetLatestTimestamp()-now)
	}
	if !c.config.Options.DisablePinCache && !pin.isSettled() {
		c.pins.addPin(pin)
	}
	return pin, nil
}

// startClockCheck runs the first clock check in the background. It asks all authorities, so a client
// without a header briefly waits for the first reply, which shows the nearest one and carries its token.
func (c *Client) startClockCheck(ctx context.Context) {
	if c.config.CheckClock == nil || c.hasCheckedClock.Load() {
		return
	}
	isStarted := c.tasks.startTask(DefaultTimeout, func(ctx context.Context) { _ = c.CheckClock(ctx) }) // The search reports a failure.
	if !isStarted || c.config.Resolver.GetActiveView(c.Now()) != nil {
		return
	}
	_, span := trace.Start(ctx, trace.Header)
	defer span.End()
	select {
	case <-c.config.Client.Peers().FirstReply():
	case <-time.After(shortRoundTrip):
	case <-ctx.Done():
	}
}

// AttachDescriptor returns pin with its SignedHeader and Descriptor, which an offline proof needs.
func (c *Client) AttachDescriptor(ctx context.Context, pin *Pin) (*Pin, error) {
	ctx, span := trace.Start(ctx, trace.Header)
	defer span.End()
	cache, id, attached := c.config.Resolver, pin.GetCohortID(), *pin
	downloads, ctx := errgroup.WithContext(ctx)
	if pin.SignedHeader == nil {
		downloads.Go(func() (err error) {
			attached.SignedHeader, err = cache.GetListingHeader(ctx, id)
			return err
		})
	}
	info, _ := pin.Header.FindCohortInfo(id) // The pin was verified with it.
	downloads.Go(func() (err error) {
		_, err = cache.FetchCohort(ctx, id, info)
		_, attached.Descriptor = cache.GetCachedDescriptor(info)
		return err
	})
	if err := downloads.Wait(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHeader, err)
	}
	return &attached, nil
}

// pinCache holds each topic's last snapshot for lifetime, in which its cohort certifies at most one successor.
type pinCache struct {
	lifetime time.Duration

	mutex sync.Mutex
	pins  []timedPin // oldest first
}

type timedPin struct {
	*Pin
	pinnedAt time.Time
}

func (c *pinCache) getPin(topic record.TopicID) *Pin {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.pins {
		if cached.Topic == topic && time.Since(cached.pinnedAt) < c.lifetime {
			return cached.Pin
		}
	}
	return nil
}

func (c *pinCache) addPin(pin *Pin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pins = slices.DeleteFunc(c.pins, func(cached timedPin) bool {
		return cached.Topic == pin.Topic || time.Since(cached.pinnedAt) >= c.lifetime
	})
	c.pins = append(slices.Delete(c.pins, 0, len(c.pins)/maxTopicCount), timedPin{pin, time.Now()})
}
