package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// BundleHoldTime is how long a feeder holds a request while it waits for its own next version.
const BundleHoldTime = 900 * time.Millisecond

// maxFeederCallCount lets a follower pass busy feeders, each of which sends one client only its share.
const maxFeederCallCount = 3

// Bundle is the successor of a snapshot, with those of its shards that a feeder could supply.
type Bundle struct {
	Pin *Pin
	// Shards holds verified trees by their root.
	Shards map[merkle.Hash]snapshot.Shard
}

// FetchBundle asks the best of feeders for the snapshot after current, whose trees are shards. One
// response then replaces a poll and a delta per shard. After a failure the caller asks the members.
func (c *Client) FetchBundle(ctx context.Context, feeders []netip.AddrPort, current *Pin, shards []snapshot.Shard) (bundle Bundle, _ error) {
	v := c.retainSigners()
	query := &message.BundleRequest{Poll: *c.buildPoll(v, current.Topic, current.GetCohortID(), current)}
	for i := range shards {
		query.BaseRoots = append(query.BaseRoots, shards[i].Root())
	}
	call := func(ctx context.Context, feeder netip.AddrPort) (*message.BundleResponse, error) {
		return callServer(transport.WithCallOptions(ctx, transport.CallOptions{IsRedundant: true}), c, rpc.FetchBundle, feeder, query)
	}
	verify := func(feeder netip.AddrPort, response *message.BundleResponse) (err error) {
		bundle.Pin, err = c.verifyPolled(ctx, v, feeder, &response.Poll, current.Topic, current)
		if bundle.Pin == nil {
			return cmp.Or(err, errNoProof)
		}
		if len(bundle.Pin.Shards) == 1 {
			bundle.Pin.feeders = []netip.AddrPort{feeder}
		}
		bundle.Shards, err = c.applyBundle(bundle.Pin, shards, response.Pages)
		return request.MarkInvalid(err)
	}
	const timeout = BundleHoldTime + retryDelay
	ctx, cancel := context.WithTimeout(ctx, timeout+retryDelay)
	defer cancel()
	policy := request.Policy{MaxCallCount: maxFeederCallCount, HedgeDelay: timeout, CallTimeout: timeout, ResponseLength: snapshot.EstimateIndexProofLength(len(shards))}
	err := request.Execute(ctx, c.engine, policy, []request.Tier{newRankedTier(feeders, 0)}, call, verify)
	return bundle, err
}

// applyBundle applies pages[i], unless it is nil, to bases[i], which must yield pin.Shards[i].
func (c *Client) applyBundle(pin *Pin, bases []snapshot.Shard, pages []*snapshot.DeltaPage) (map[merkle.Hash]snapshot.Shard, error) {
	shards := map[merkle.Hash]snapshot.Shard{}
	for i, page := range pages[:min(len(pages), len(bases), len(pin.Shards))] {
		if page == nil || page.IsOversized() {
			continue
		}
		shard, err := bases[i].ApplyDelta(&c.config.Genesis.Parameters, bases[i].JoinPages(pages[i:i+1]))
		if root := pin.Shards[i].Root; err != nil || shard.Root() != root {
			return nil, errors.Join(fmt.Errorf("delta does not lead to root=%x", root[:8]), err)
		}
		shards[shard.Root()] = shard
	}
	return shards, nil
}
