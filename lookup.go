package cohortnet

import (
	"context"
	"fmt"

	"example.com/cohortnet/internal/node/read/seeker"
	"example.com/cohortnet/internal/protocol/sampling"
)

// SampleOptions parameterizes Node.Sample.
type SampleOptions struct {
	// Count is the sample size. If fewer providers match, a complete result holds all of them.
	Count int
	// ReserveCount requests that many Result.Reserves. It does not change Result.Providers.
	ReserveCount int
	// WeightCap, unless 0, draws in turn with probabilities in proportion to min(capacity, WeightCap). A provider of
	// capacity 0 is then never drawn. Capacities are self-reported, so keep it near the largest honest one.
	WeightCap uint64
	// MaxPerOperator, unless 0, limits the providers and reserves of one operator name together. It requires
	// Filter.Issuers. The endorsements without a name count as one operator per issuer.
	MaxPerOperator int
	// AllowPartial returns a result marked StatusPartial where the lookup would be refused.
	AllowPartial bool
	Filter       Filter
	// Trace requests Result.Trace, or RefusedError.Trace.
	Trace bool
}

// Sample returns distinct providers of topic, each equally likely unless options has a WeightCap or a MaxPerOperator.
// It gives up after 5 s or when ctx ends, with a *RefusedError unless options.AllowPartial is set.
func (n *Node) Sample(ctx context.Context, topic string, options SampleOptions) (*Result, error) {
	parsed, err := parseScope(topic, options.Filter)
	if err != nil {
		return nil, err
	}
	sampleOptions := seeker.SampleOptions{
		Count: options.Count, AllowPartial: options.AllowPartial, Filter: parsed.filter,
		Options: sampling.Options{ReserveCount: options.ReserveCount, WeightCap: options.WeightCap, MaxPerOperator: options.MaxPerOperator},
	}
	return parsed.convertResult(seeker.TraceLookup(ctx, options.Trace, func(ctx context.Context) (*seeker.Result, error) {
		return n.peer.Seeker().Sample(ctx, parsed.topic, sampleOptions)
	}))
}

// Resume continues a refused or partial sample with the same snapshot and ranks, so that the
// failure has no influence on the outcome. Peers serve a snapshot for a limited time; resume promptly.
func (n *Node) Resume(ctx context.Context, lookup *Lookup) (*Result, error) {
	return scope{}.convertResult(n.peer.Seeker().Resume(ctx, lookup))
}

// ListOptions parameterizes Node.List.
type ListOptions struct {
	// Cursor is the NextCursor of the previous page, or empty for the first page.
	Cursor string
	// Limit bounds the page size. Zero selects the default.
	Limit        int
	AllowPartial bool
	Filter       Filter
}

// List returns one page of the providers of topic, with a proof that none in between was omitted.
// The order is not random: providers can choose their position in it.
func (n *Node) List(ctx context.Context, topic string, options ListOptions) (*Result, error) {
	parsed, err := parseScope(topic, options.Filter)
	if err != nil {
		return nil, err
	}
	return parsed.convertResult(n.peer.Seeker().List(ctx, parsed.topic,
		seeker.ListOptions{Cursor: options.Cursor, Limit: options.Limit, AllowPartial: options.AllowPartial, Filter: parsed.filter}))
}

// FindProvider returns the provider of topic with providerID. ErrNotFound is a proven absence.
func (n *Node) FindProvider(ctx context.Context, topic, providerID string) (Provider, error) {
	parsed, err := parseScope(topic, Filter{})
	if err != nil {
		return Provider{}, err
	}
	key, err := parseProviderID(providerID)
	if err != nil {
		return Provider{}, err
	}
	result, err := n.peer.Seeker().FindProvider(ctx, parsed.topic, key)
	if err != nil {
		return Provider{}, err
	}
	if len(result.Providers) == 0 {
		return Provider{}, fmt.Errorf("%w: topic=%q, providerID=%s", ErrNotFound, topic, providerID)
	}
	return Provider{result.Providers[0]}, nil
}

// DescribeTopic returns the shards and the population of topic, without providers.
// A stale shard makes the result partial instead of refused.
func (n *Node) DescribeTopic(ctx context.Context, topic string) (*Result, error) {
	parsed, err := parseScope(topic, Filter{})
	if err != nil {
		return nil, err
	}
	return parsed.convertResult(n.peer.Seeker().DescribeTopic(ctx, parsed.topic))
}
