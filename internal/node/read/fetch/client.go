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
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/node/discovery/resolver"
)

// maxTopicCount bounds the topics whose last snapshot a client remembers.
const maxTopicCount = 32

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
	CheckClock func(context.Context, *epoch.Cohort) error
	Logger     *slog.Logger
	Options    Options
}

// Stats counts a client's requests since its creation.
type Stats struct {
	Requests  uint64 `json:"requests"`
	Bans      uint64 `json:"bans"`
	Overloads uint64 `json:"overloads"`
	// Fallbacks counts fetches that no replica answered and that went to the shards' members.
	Fallbacks uint64 `json:"fallbacks"`
}

// Client is safe for concurrent use. Between calls it runs at most one prefetch.
type Client struct {
	config     Config
	reputation *reputation
	pins       *lru.Cache[record.TopicID, *Pin]
	roundTrips roundTripEstimator
	retries    retryBudget
	prefetch   backgroundTask

	requestCount, banCount, overloadCount, fallbackCount atomic.Uint64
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
	pins, err := lru.New[record.TopicID, *Pin](maxTopicCount)
	if err != nil {
		return nil, err
	}
	return &Client{config: config, reputation: newReputation(), pins: pins}, nil
}

// Close ends the prefetch in progress and prevents further ones. Lookups remain possible.
func (c *Client) Close() { c.prefetch.close() }

// Config returns the configuration with its defaults applied. Callers must not modify it.
func (c *Client) Config() *Config { return &c.config }

// Now returns the corrected time in Unix milliseconds.
func (c *Client) Now() int64 { return c.config.Now().UnixMilli() }

// CheckClock returns ErrClock unless Now can be trusted to judge freshness and leases.
func (c *Client) CheckClock(ctx context.Context, cohort *epoch.Cohort) error {
	if c.config.CheckClock == nil {
		return nil
	}
	if err := c.config.CheckClock(ctx, cohort); err != nil {
		return fmt.Errorf("%w: %w", ErrClock, err)
	}
	return nil
}

// Stats returns the current counters.
func (c *Client) Stats() Stats {
	return Stats{c.requestCount.Load(), c.banCount.Load(), c.overloadCount.Load(), c.fallbackCount.Load()}
}
