package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
)

const (
	// maxConcurrentBatches bounds the rank requests that one call has in flight, before hedging.
	maxConcurrentBatches = 16
	// A response is fetched from two idle, distant servers at once if its estimated length is at most baseRacedLength per
	// shortRoundTrip that a hedge would take, and at most maxRacedLength. See journal/lookup-tail.md.
	baseRacedLength, maxRacedLength = 24_000, 32_000
	// fetchHedgeCount servers replace a late one if bandwidth is plentiful. With 20% liars, all of them withhold too in 0.8% of hedges.
	fetchHedgeCount = 3
	// Of the calls for one batch, the first maxPaddedCallCount are padded, and maxProofCount let a replica load the snapshot.
	maxPaddedCallCount = 2
	maxProofCount      = 2
	// After maxSerialDuration, FetchAllRanks fetches the remaining busy stripes in parallel. Distant or lying replicas would otherwise use up the timeout.
	maxSerialDuration = time.Second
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

// FetchRanks returns results that together cover exactly the ranks of selections, which must be in position order.
// It asks the holders of each stripe first, and then the members of each shard until ctx ends.
func (c *Client) FetchRanks(ctx context.Context, pin *Pin, selections []Selection) []RankResult {
	ctx, span := trace.Start(ctx, trace.FetchWait)
	defer span.End()
	r := c.planRouteUnder(pin.Header, pin.Topic)
	var batches [][]RankResult
	var stripeStarts []int
	for _, run := range splitByStripe(r, pin, selections, func(selection Selection) int { return selection.Shard }) {
		stripeStarts, batches = append(stripeStarts, len(batches)), append(batches, splitBatches(run)...)
	}
	if len(batches) == 1 {
		c.fetchBatch(ctx, r, pin, batches[0], false)
		return batches[0]
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentBatches)
	for index, batch := range batches {
		group.Go(func() error {
			if index < maxConcurrentBatches {
				c.fetchBatch(ctx, r, pin, batch, !slices.Contains(stripeStarts, index))
			} else { // Earlier batches may have found other holders.
				c.fetchBatch(ctx, c.planRouteUnder(pin.Header, pin.Topic), pin, batch, true)
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are in the results.
	return slices.Concat(batches...)
}

// FetchAllRanks is FetchRanks for a caller that has no use for a part of the records. It asks the busy stripes first, one at a time and in
// the same order as all other clients. A lookup that one of them refuses then takes no bandwidth from the later ones. See journal/stripes.md.
func (c *Client) FetchAllRanks(ctx context.Context, pin *Pin, selections []Selection) (results []RankResult) {
	serialUntil := time.Now().Add(limitToHalf(ctx, maxSerialDuration))
	for _, stripe := range pin.busyStripes {
		if time.Now().After(serialUntil) {
			break
		}
		isInStripe := func(selection Selection) bool {
			return epoch.GetShardStripe(pin.Shards[selection.Shard].Prefix, stripe.Depth) == stripe
		}
		results = append(results, c.FetchRanks(ctx, pin, slices.DeleteFunc(slices.Clone(selections), func(s Selection) bool { return !isInStripe(s) }))...)
		selections = slices.DeleteFunc(slices.Clone(selections), isInStripe)
	}
	results = append(results, c.FetchRanks(ctx, pin, selections)...)
	slices.SortStableFunc(results, func(a, b RankResult) int { return cmp.Compare(a.Shard, b.Shard) })
	return results
}

// splitBatches divides selections into requests of at most message.MaxRankCount ranks.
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

// fetchBatch completes each element of batch, which lies in one stripe of topicRoute. isSpread is as in exchange.
func (c *Client) fetchBatch(ctx context.Context, topicRoute *route, pin *Pin, batch []RankResult, isSpread bool) {
	r := topicRoute.selectShard(pin, batch[0].Shard)
	// A member follows each preferred replica, so a proof that came only with the second call would reach no replica.
	e := c.newRankExchange(pin, batch, pin.Proof, r.prefersReplicas())
	e.isSpread = isSpread
	e.onDelivery = func(server netip.AddrPort) { c.penalizeOutvoted(r, pin, server) }
	totalLength := e.policy.ResponseLength << r.stripeDepth // The responses of all stripes share the client's link.
	isEager := !isSpread && len(pin.busyStripes) == 0
	if isEager && c.isRaceWorthwhile(r, totalLength) {
		e.policy.InitialCount = 2
	}
	isLinkFast := c.engine.IsTransferFast(totalLength) || c.presumesFastLink(r, pin, totalLength)
	if isEager && pin.hasSpareCapacity && isLinkFast && c.engine.GetQueueDelay() <= maxQueueDelay/2 {
		e.policy.ExpectsWholeResponse, e.policy.HedgeCount = true, fetchHedgeCount
	}
	var callCount, unavailableCount atomic.Int32
	call := e.call
	e.call = func(ctx context.Context, server netip.AddrPort) (*message.FetchRanksResponse, error) {
		callCount.Add(1)
		response, err := call(ctx, server)
		if errors.Is(err, rpc.ErrUnavailable) {
			if unavailableCount.Add(1); r.stripeDepth > 0 && slices.Contains(pin.holders, server) {
				c.hints.removeReplica(pin.Topic, server)
			}
		}
		return response, err
	}
	// If several lack the version, the last token of the retry budget is likelier to succeed at a member.
	e.endsHolderPass = func() bool { return callCount.Load() >= hintedCallCount-1 && unavailableCount.Load() > 1 }
	holderErr := e.askHolders(ctx, r)
	// Holders that merely lag are no sign of liars. Liars can imitate them, so one call still uses the reserve, and its success pays for four more.
	areHoldersLagging := unavailableCount.Load() == callCount.Load() && pin.IsComplete(c.Now())
	errs := c.sweepShards(ctx, pin, holderErr, len(batch), func(pin *Pin, i int) error {
		shard := c.newRankExchange(pin, batch[i:i+1], nil, false).withHolderError(holderErr)
		shard.policy.IsPrepaid = len(r.holders) == 0 || (!areHoldersLagging || i == 0) && c.sweepReserve.Allow()
		return shard.askMembers(ctx, batch[i].Shard, true)
	})
	for i, err := range errs {
		batch[i].Err = err
	}
	if slices.Contains(errs, nil) {
		c.penalizeHolders(r, pin)
	}
}

// sweepShards asks the members of shardCount shards concurrently if the holders failed with holderErr.
// It returns the error for each shard, or nil if the holders succeeded.
func (c *Client) sweepShards(ctx context.Context, pin *Pin, holderErr error, shardCount int, askMembers func(pinWithHashes *Pin, index int) error) []error {
	if holderErr == nil {
		return nil
	}
	errs := slices.Repeat([]error{holderErr}, shardCount)
	// A sweep replaces absent replicas, but it would turn their overload into one of the cohorts.
	if errors.Is(holderErr, errHoldersOverloaded) {
		return errs
	}
	pin, err := c.prepareSweep(ctx, pin)
	if err != nil {
		return slices.Repeat([]error{err}, shardCount)
	}
	var sweep sync.WaitGroup
	for i := range errs {
		sweep.Go(func() { errs[i] = askMembers(pin, i) })
	}
	sweep.Wait()
	return errs
}

// isRaceWorthwhile reports whether to ask two holders at once: a hedge would be slow, and the bytes hurt nobody.
// Servers can report spare capacity and still fail every fetch, so an exhausted retry budget ends the races.
func (c *Client) isRaceWorthwhile(r *route, responseLength int) bool {
	if c.config.Options.Dispatch == DispatchRace {
		return responseLength <= rpc.MaxPaddedResponseLength
	}
	if !r.hints.isIdle || responseLength > maxRacedLength || !c.engine.IsTransferFast(responseLength) || c.engine.IsRetryBudgetExhausted() {
		return false
	}
	holders := r.holders
	if len(r.sharedServers) > 0 {
		holders = r.sharedServers
	}
	roundTrip := c.estimateFirstRoundTrip(newRankedTier(holders, 0))
	return (roundTrip == 0 || roundTrip > shortRoundTrip) && float64(responseLength) <= baseRacedLength*max(float64(roundTrip)/float64(shortRoundTrip), 1)
}

// newRankExchange sends proof after a server lacked the version. It is nil for members, which load none.
func (c *Client) newRankExchange(pin *Pin, batch []RankResult, proof *snapshot.IndexProof, startsWithProof bool) exchange[*message.FetchRanksResponse] {
	shards, responseLength, isCompact := make([]message.ShardRanks, len(batch)), 0, pin.Header.HasVersion4() || !pin.HasHashes()
	if !pin.HasHashes() {
		responseLength = snapshot.EstimateLeafProofLength(len(batch), len(pin.Shards))
	}
	for i, result := range batch {
		entry := &pin.Shards[result.Shard]
		shards[i] = message.ShardRanks{Prefix: entry.Prefix, Root: entry.Root, Ranks: result.Ranks}
		responseLength += snapshot.EstimateRankProofLength(len(result.Ranks), int(entry.Count))
	}
	e := exchange[*message.FetchRanksResponse]{client: c, pin: pin, policy: request.Policy{ResponseLength: responseLength}}
	if responseLength > rpc.MaxPaddedResponseLength {
		e.policy.RoundTripCount = 2
	}
	// Padding and the proof each take several datagrams, which are wasted if all servers fail.
	var wasOverloaded, needsProof atomic.Bool
	needsProof.Store(startsWithProof)
	var callCount, unavailableCount atomic.Int32
	e.call = func(ctx context.Context, server netip.AddrPort) (*message.FetchRanksResponse, error) {
		ranks := &message.FetchRanksRequest{Topic: pin.Topic, Shards: shards, IsCompact: isCompact, TreeRoot: pin.getTreeRoot()}
		if needsProof.Swap(false) {
			ranks.Proof = proof
		}
		if callCount.Add(1) <= maxPaddedCallCount && !wasOverloaded.Load() {
			ranks.Padding = c.makePadding(server, responseLength)
		}
		response, err := callServer(ctx, c, rpc.FetchRanks, server, ranks)
		wasOverloaded.CompareAndSwap(false, rpc.IsOverload(err))
		if errors.Is(err, rpc.ErrUnavailable) && unavailableCount.Add(1) <= maxProofCount {
			needsProof.Store(true)
		}
		return response, err
	}
	e.accept = func(response *message.FetchRanksResponse) error { return acceptRanks(response, pin, batch) }
	return e
}

// acceptRanks stores response in batch if every one of its proofs is valid.
func acceptRanks(response *message.FetchRanksResponse, pin *Pin, batch []RankResult) (err error) {
	if len(response.Proofs) != len(batch) {
		return fmt.Errorf("proofCount=%d, shardCount=%d", len(response.Proofs), len(batch))
	}
	records, shards, roots := make([][]record.Record, len(batch)), make([]int, len(batch)), make([]merkle.Hash, len(batch))
	for i := range batch {
		shards[i] = batch[i].Shard
		if roots[i], records[i], err = response.Proofs[i].ComputeRoot(batch[i].Ranks); err != nil {
			return err
		}
	}
	if err := pin.verifyRoots(shards, roots, response.Leaves); err != nil {
		return err
	}
	for i := range batch {
		batch[i].Proof, batch[i].Records = response.Proofs[i], records[i]
	}
	return nil
}
