// Package fetch reads certified data from untrusted members and replicas.
//
// Every method returns data that is verified against the chain from the genesis to a shard root,
// or an error. After a snapshot is pinned, each request names a root hash, so all honest servers
// give the same answer and a failed request can be repeated at any other server. The choice of
// servers uses unverified hints and affects only latency.
//
// Provider signatures and leases are left to package seeker.
package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/node/discovery/introduction"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// maxTopicCount bounds the topics whose last snapshot and servers a client remembers.
const maxTopicCount = 32

// sweepReserveCallCount calls almost surely reach an honest member, whose response refills the retry budget.
const sweepReserveCallCount = 12

// Reasons why no snapshot was pinned. A retry may succeed.
var (
	ErrNoHeader   = errors.New("no current header or cohort descriptor")
	ErrNoSnapshot = errors.New("no server returned a certified snapshot")
	ErrClock      = errors.New("local clock is not verified")
)

// Config configures a Client. Genesis, Client, Resolver and Now are required.
type Config struct {
	Genesis  *epoch.Genesis
	Client   *rpc.Client
	Resolver *resolver.Resolver
	Now      func() time.Time
	// CheckClock, if not nil, returns once Now is known to be within epoch.ClockAllowance.
	// If that is known already, it returns nil even for a context that has ended.
	CheckClock func(context.Context) error
	// ClockObserver, if not nil, receives the evidence that Now is wrong.
	ClockObserver ClockObserver
	// Introducer, if not nil, spares the authorities the header of a first lookup. It requires the CheckClock of its clock.
	Introducer *introduction.Client
	Logger     *slog.Logger
	Options    Options
}

// Stats counts a peer's requests since its creation.
type Stats struct {
	request.Stats
	// Fallbacks counts fetches that no replica answered and that went to the shards' members.
	Fallbacks uint64 `json:"fallbacks"`
}

// Client is safe for concurrent use. Between calls it only measures servers, for less than a minute.
type Client struct {
	verifier
	config Config
	engine *request.Engine
	pins   pinCache
	stalls stallTable
	hints  hintTable
	prober prober
	shared sharedTable
	hashes hashCache
	// sweepReserve pays for the first calls of a sweep after lying holders have used up the retry budget.
	sweepReserve *rate.Limiter
	tasks        *taskGroup
	// firstSearches admits one firstSearch at a time.
	firstSearches *semaphore.Weighted

	// reserveGroup is random, and selects the result of drawReserveReplicas. The client then needs only one more page per stripe.
	reserveGroup int

	location        atomic.Pointer[regionLocation]
	hasCheckedClock atomic.Bool
	// acceptsPartial is set by the first lookup that accepts a partial result.
	acceptsPartial atomic.Bool
	// usesOffers is set by the first lookup that reads a snapshot which is not complete. Until then, searches do not verify those.
	usesOffers    atomic.Bool
	fallbackCount atomic.Uint64
	// latePinAt is the latest time, in Unix milliseconds, at which a cohort served although it was due to be replaced.
	latePinAt atomic.Int64
}

// New validates config and returns a client.
func New(config Config) (*Client, error) {
	if config.Genesis == nil || config.Client == nil || config.Resolver == nil || config.Now == nil {
		return nil, errors.New("lookup configuration requires Genesis, Client, Resolver and Now")
	}
	if err := config.Options.Validate(); err != nil {
		return nil, err
	}
	config.Options = config.Options.applyDefaults()
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	c := &Client{config: config, engine: config.Client.Engine(), tasks: newTaskGroup(), firstSearches: semaphore.NewWeighted(1), reserveGroup: rand.Int()}
	partialKeys, _ := lru.New[epoch.CohortID, *certificate.KeySet](maxKeySetCount) // These fail only for a size below 1.
	topics, _ := lru.New[record.TopicID, topicHints](maxTopicCount)
	c.verifier = verifier{cache: config.Resolver, partialKeys: partialKeys}
	c.hints = hintTable{c.engine, topics}
	c.prober = prober{client: config.Client, cache: config.Resolver, tasks: c.tasks}
	c.sweepReserve = rate.NewLimiter(rate.Every(time.Second), sweepReserveCallCount)
	c.pins.lifetime = c.getRoundInterval()
	return c, nil
}

// Close ends the probes in progress and prevents further ones. Lookups remain possible.
func (c *Client) Close() {
	c.shared.stopRefreshes()
	c.tasks.Close()
}

func (c *Client) getRoundInterval() time.Duration {
	return time.Duration(c.config.Genesis.Parameters.RoundInterval) * time.Millisecond
}

// Config returns the configuration with its defaults applied. Callers must not modify it.
func (c *Client) Config() *Config { return &c.config }

// Now returns the corrected time in Unix milliseconds.
func (c *Client) Now() int64 { return c.config.Now().UnixMilli() }

// CheckClock returns ErrClock unless Now can be trusted to judge freshness and leases.
func (c *Client) CheckClock(ctx context.Context) error {
	ctx, span := trace.Start(ctx, trace.Clock)
	defer span.End()
	if c.config.CheckClock != nil {
		if err := c.config.CheckClock(ctx); err != nil {
			return fmt.Errorf("%w: %w", ErrClock, err)
		}
	}
	c.hasCheckedClock.Store(true)
	return nil
}

// IsClockVerified is CheckClock without waiting for a measurement.
func (c *Client) IsClockVerified() bool { return c.CheckClock(canceledContext) == nil }

var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// Stats returns the current counters.
func (c *Client) Stats() Stats {
	return Stats{c.engine.Stats(), c.fallbackCount.Load()}
}
