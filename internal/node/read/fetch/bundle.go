package fetch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// BundleHoldTime is how long a parent holds a request while it waits for its own next snapshot.
	BundleHoldTime = 3500 * time.Millisecond
	// DeltaHoldTime is how long a parent holds a request for a shard that it is loading.
	DeltaHoldTime = time.Second
	// maxParentDelay is how much later than in the previous round a parent may answer before a second one is asked.
	maxParentDelay = 700 * time.Millisecond
	// maxParentCallCount parents are asked before a follower turns to the members.
	maxParentCallCount = 4
	// In one of raceInterval rounds a follower asks two parents at once, so that a slow one does not keep its children.
	raceInterval = 8
)

// Bundle is the successor of a snapshot, with the deltas that a parent could supply.
type Bundle struct {
	Pin *Pin
	// Pages holds the unverified delta of each of Pin.Shards, or nil.
	Pages  []*snapshot.DeltaPage
	Parent netip.AddrPort
	// IsTruncated is set if the round's deltas exceed a bundle.
	IsTruncated bool
	// IsParentFull is set if Parent has too many children.
	IsParentFull bool
}

// FetchBundle asks parents, in their order, for the snapshot after current, which can be nil. baseRoots holds the root of the client's
// records of each shard of current. One response then replaces a poll and a delta per shard.
func (c *Client) FetchBundle(ctx context.Context, parents []netip.AddrPort, topic record.TopicID, current *Pin, baseRoots []merkle.Hash) (bundle Bundle, _ error) {
	c.recheckClockIfStale(current)
	id, _, err := c.resolvePolledCohort(ctx, topic, nil)
	if err = cmp.Or(err, c.CheckClock(ctx)); err != nil {
		return bundle, err
	}
	v := c.retainSigners()
	query := &message.BundleRequest{Poll: *c.buildPoll(v, topic, id, current), BaseRoots: baseRoots}
	verify := func(parent netip.AddrPort, response *message.BundleResponse) (err error) {
		bundle = Bundle{Pages: response.Pages, Parent: parent, IsTruncated: response.Poll.IsOverloaded, IsParentFull: !response.Poll.ServesRecords}
		if bundle.Pin, err = c.verifyPolled(ctx, v, parent, &response.Poll, topic, current); bundle.Pin == nil {
			return cmp.Or(err, errNoProof)
		}
		return nil
	}
	err = QueryParents(ctx, c, rpc.FetchBundle, parents, query, verify)
	return bundle, err
}

// QueryParents sends query to parents, in their order, until verify accepts a response. Each holds it until its next round.
func QueryParents[Request, Response any](ctx context.Context, c *Client, method rpc.Method[Request, Response], parents []netip.AddrPort, query *Request, verify request.Verify[*Response]) error {
	hedgeDelay, retriesUntil := c.getRoundInterval()+maxParentDelay, time.Now().Add(c.getRoundInterval()/2)
	call := func(ctx context.Context, parent netip.AddrPort) (*Response, error) {
		for {
			response, err := callServer(transport.WithCallOptions(ctx, transport.CallOptions{MinTimeout: hedgeDelay}), c, method, parent, query)
			// The request follows the previous bundle, so it arrives while the parents send that to their other children.
			delay := transport.GetRetryAfter(err)
			if delay < minAttemptInterval || time.Now().Add(delay).After(retriesUntil) || request.Sleep(ctx, delay) != nil {
				return response, err
			}
		}
	}
	// The deltas of the previous round may have used up the retry budget.
	policy := request.Policy{MaxCallCount: maxParentCallCount, HedgeDelay: hedgeDelay, IsFree: true}
	if rand.N(raceInterval) == 0 {
		policy.InitialCount = 2
	}
	return request.Execute(ctx, c.engine, policy, []request.Tier{request.NewTier(parents)}, call, verify)
}
