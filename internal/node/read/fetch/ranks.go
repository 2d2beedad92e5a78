package fetch

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

// maxConcurrentBatches bounds the rank requests that one call has in flight, before hedging.
const maxConcurrentBatches = 16

const (
	// minOverloadCount overload replies indicate busy replicas rather than one liar.
	minOverloadCount = 2
	// maxNarrowSweepCount is the number of shards that a seeker sweeps even if the replicas are busy.
	maxNarrowSweepCount = 4
)

// Selection names ranks of one shard of a Pin. Ranks are strictly ascending.
type Selection struct {
	// Shard is an index into Pin.Shards.
	Shard int
	Ranks []uint32
}

// RankResult is the outcome for some ranks of one Selection: the records with their proof, or Err.
type RankResult struct {
	Selection
	Proof   snapshot.RankProof
	Records []record.Record
	Err     error
}

// FetchRanks returns results that together cover exactly the ranks of selections, in their order.
// It asks servers that hold the whole topic first, and then the members of each shard until ctx ends.
func (c *Client) FetchRanks(ctx context.Context, pin *Pin, selections []Selection) []RankResult {
	batches := splitBatches(selections)
	if len(batches) == 1 {
		c.fetchBatch(ctx, pin, batches[0], 0)
		return batches[0]
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentBatches)
	for index, batch := range batches {
		group.Go(func() error {
			c.fetchBatch(ctx, pin, batch, index)
			return nil
		})
	}
	_ = group.Wait() // Errors are in the results.
	return slices.Concat(batches...)
}

// splitBatches divides selections into requests of at most wire.MaxRankCount ranks.
func splitBatches(selections []Selection) (batches [][]RankResult) {
	freeCount := 0
	for _, selection := range selections {
		for ranks := selection.Ranks; len(ranks) > 0; {
			if freeCount == 0 {
				batches, freeCount = append(batches, nil), message.MaxRankCount
			}
			rankCount, last := min(freeCount, len(ranks)), len(batches)-1
			batches[last] = append(batches[last], RankResult{Selection: Selection{selection.Shard, ranks[:rankCount]}})
			ranks, freeCount = ranks[rankCount:], freeCount-rankCount
		}
	}
	return batches
}

// fetchBatch completes each element of batch. Batches with different indexes start at different servers.
func (c *Client) fetchBatch(ctx context.Context, pin *Pin, batch []RankResult, batchIndex int) {
	e, overloadCount := c.newRankExchange(pin, batch), 0
	for delay := 4 * retryDelay; ; delay *= 2 {
		isAccepted, newOverloadCount := e.askTopicServers(ctx, pin, batchIndex)
		if isAccepted {
			return
		}
		// A wide sweep needs a descriptor per shard and costs ten lookups. It replaces absent
		// replicas, but it would turn an overload of the replicas into one of the whole network.
		if overloadCount += newOverloadCount; overloadCount < minOverloadCount || len(batch) <= maxNarrowSweepCount {
			break
		}
		if e.waitForRetry(ctx, delay) != nil {
			for i := range batch {
				batch[i].Err = fmt.Errorf("no valid response: replicaCount=%d: %w", len(pin.servers), rpc.ErrOverloaded)
			}
			return
		}
	}
	if overloadCount >= minOverloadCount && c.askRecruits(ctx, *pin, batch) {
		return
	}
	var sweep errgroup.Group
	for i := range batch {
		sweep.Go(func() error {
			err := c.newRankExchange(pin, batch[i:i+1]).askMembers(ctx, pin, batch[i].Shard)
			if err != nil && overloadCount > 0 && !rpc.IsOverload(err) {
				err = fmt.Errorf("%w, and then %w", rpc.ErrOverloaded, err)
			}
			batch[i].Err = err
			return nil
		})
	}
	_ = sweep.Wait() // Errors are in the results.
}

// askRecruits reports whether batch was completed by the replicas that overloaded servers recruit.
// Those servers stay overloaded for longer than a lookup lasts.
func (c *Client) askRecruits(ctx context.Context, pin Pin, batch []RankResult) bool {
	const passCount = 2
	pin.replicaCount = max(pin.replicaCount, len(pin.Cohort.Members)/2)
	replicas := ListReplicas(pin.Cohort, pin.Topic, pin.replicaCount)
	for pass := 0; pass < passCount && len(replicas) > 0 && c.config.Options.Route == RouteReplica; pass++ {
		pin.servers = sampleAddresses(pinRaceWidth, replicas, nil)
		e := c.newRankExchange(&pin, batch)
		if e.waitForRetry(ctx, time.Duration(pass)*4*retryDelay) != nil {
			return false
		}
		if isAccepted, _ := e.askTopicServers(ctx, &pin, 0); isAccepted {
			return true
		}
	}
	return false
}

func (c *Client) newRankExchange(pin *Pin, batch []RankResult) exchange[*message.FetchRanksResponse] {
	shards, responseLength := make([]message.ShardRanks, len(batch)), 0
	for i, result := range batch {
		entry := &pin.Shards[result.Shard]
		shards[i] = message.ShardRanks{Prefix: entry.Prefix, Root: entry.Root, Ranks: result.Ranks}
		responseLength += snapshot.EstimateRankProofLength(len(result.Ranks), int(entry.Count))
	}
	e := exchange[*message.FetchRanksResponse]{client: c, initialCount: 1, roundTripCount: 1, responseLength: responseLength}
	if responseLength > maxPaddedResponseLength {
		e.roundTripCount = 2
	} else if c.config.Options.Dispatch == DispatchRace {
		e.initialCount = 2
	}
	var hasSeenOverload atomic.Bool // Padding would then cost more than the replies.
	e.call = func(ctx context.Context, server netip.AddrPort) (*message.FetchRanksResponse, error) {
		request := &message.FetchRanksRequest{Topic: pin.Topic, Shards: shards}
		index := slices.Index(pin.servers, server)
		isContacted := slices.Contains(pin.contacted, server)
		if pin.replicaCount > 0 && (index > 0 || index == 0 && !isContacted) {
			request.Proof = pin.Proof
		}
		if !isContacted && !hasSeenOverload.Load() {
			request.Padding = c.makePadding(responseLength)
		}
		ctx = transport.WithCallOptions(ctx, transport.CallOptions{DuplicateRequest: isContacted && index == 0})
		response, err := callServer(ctx, c, rpc.FetchRanks, server, request)
		if rpc.IsOverload(err) {
			hasSeenOverload.Store(true)
		}
		return response, err
	}
	e.accept = func(response *message.FetchRanksResponse) error { return acceptRanks(response, shards, batch) }
	return e
}

// acceptRanks stores response in batch if every one of its proofs is valid.
func acceptRanks(response *message.FetchRanksResponse, shards []message.ShardRanks, batch []RankResult) (err error) {
	if len(response.Proofs) != len(shards) {
		return fmt.Errorf("proofCount=%d, shardCount=%d", len(response.Proofs), len(shards))
	}
	records := make([][]record.Record, len(shards))
	for i, shard := range shards {
		if records[i], err = response.Proofs[i].Verify(shard.Root, shard.Ranks); err != nil {
			return err
		}
	}
	for i := range batch {
		batch[i].Proof, batch[i].Records = response.Proofs[i], records[i]
	}
	return nil
}
