package adversary

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/network/rpc"
)

// rotationInterval is how long a liar keeps one of several behaviors. It exceeds
// epoch.MaxSnapshotAge several times over, so that replayed answers become stale.
const rotationInterval = 30 * time.Second

// Config describes the attacker.
type Config struct {
	Genesis *epoch.Genesis
	// IsAccomplice reports whether an identity key belongs to the attacker, in any process.
	// Every other provider is a rival. It must be safe for concurrent use.
	IsAccomplice func(record.PublicKey) bool
	// Now defaults to time.Now.
	Now func() time.Time
}

// Coalition controls the liars of one process. It is safe for concurrent use.
type Coalition struct {
	config     Config
	encoder    *rpc.Client
	strategies map[Behavior]*strategy
	behaviors  atomic.Pointer[[]Behavior]

	hiddenSources hiddenSources

	// fetchedRecordCount and fetchedRivalCount estimate the attacker's share of the population.
	fetchedRecordCount, fetchedRivalCount atomic.Uint64
}

// strategy implements one behavior.
type strategy struct {
	rules []rule
	// faultCount is the number of messages that the rules composed, altered, delayed or dropped.
	faultCount *atomic.Uint64
}

// NewCoalition returns a coalition whose behavior is Mix.
func NewCoalition(config Config) *Coalition {
	if config.Now == nil {
		config.Now = time.Now
	}
	c := &Coalition{config: config, encoder: rpc.NewClient(nil, config.Genesis.NetworkID()), strategies: map[Behavior]*strategy{}}
	for behavior, rules := range buildRules() {
		c.strategies[behavior] = &strategy{rules: rules, faultCount: new(atomic.Uint64)}
	}
	c.SetBehaviors(Mix)
	return c
}

// SetBehaviors spreads behaviors evenly over the liars, with immediate effect. Each liar moves on
// to the next one every 30 s. An empty list means Mix.
func (c *Coalition) SetBehaviors(behaviors ...Behavior) {
	if len(behaviors) == 0 || slices.Contains(behaviors, Mix) {
		behaviors = slices.DeleteFunc(ListBehaviors(), func(behavior Behavior) bool {
			return behavior == FloodProposals || behavior == HideManifest || behavior == WithholdRecords || behavior == FalsifySections
		})
	}
	c.behaviors.Store(new(slices.Clone(behaviors)))
}

// GetFaultCounts returns the number of messages that each behavior has composed, altered, delayed or dropped.
// A count of 0 means that a run did not exercise the behavior.
func (c *Coalition) GetFaultCounts() map[Behavior]uint64 {
	counts := make(map[Behavior]uint64, len(c.strategies))
	for behavior, s := range c.strategies {
		counts[behavior] = s.faultCount.Load()
	}
	return counts
}
