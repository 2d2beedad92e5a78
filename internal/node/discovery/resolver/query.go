package resolver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/request"
	"example.com/cohortnet/internal/network/rpc"
	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/network/transport"
)

const (
	callTimeout = 3 * time.Second
	// ScaleTimeout grows with the round trips from minSlowRoundTrip to maxSlowRoundTrip.
	minSlowRoundTrip, maxSlowRoundTrip = 750 * time.Millisecond, 2 * time.Second
	// backgroundHedgeDelay spares the peers when nobody waits for the answer.
	backgroundHedgeDelay = time.Second
	// maxHeaderCount is the two latest headers plus a requested one.
	maxHeaderCount = 3
	// maxAttemptCount bounds the peers that one query asks.
	maxAttemptCount = 48
	// A query asks hintQuota likely holders, then one contact, then one authority, and so on. Neither
	// false hints nor dead contacts can then starve the others.
	hintQuota = 2
	// authorityInterval calls of a query include an authority.
	authorityInterval = hintQuota + 2
)

// query describes one fetch. Every response feeds the cache, and the query ends when the cache satisfies it.
type query struct {
	request message.ResolveRequest
	// info is the entry of the requested descriptor, if there is one. The cache can drop its header while the query runs.
	info   *epoch.CohortInfo
	policy request.Policy
	// hints are asked before other peers. Responses add to them.
	hints []netip.AddrPort
	// prefersNearHints orders the hints by their measured round trips.
	prefersNearHints bool
	// responseLength, unless it is 0, is the size that the request is padded for.
	responseLength int
	isSatisfied    func() bool
	// sufficientAnswerCount valid answers, unless it is 0, also end the query. So
	// do fewer, if the other candidates are unreachable.
	sufficientAnswerCount int
	// sparesAuthorities omits the authorities once any peer has answered.
	sparesAuthorities bool

	answerCount int
	// replicas is taken from the last valid response.
	replicas ReplicaSample
}

// ScaleTimeout returns timeout, extended in proportion if the mean round trip to other peers exceeds minSlowRoundTrip.
func (r *Resolver) ScaleTimeout(timeout time.Duration) time.Duration {
	roundTrip := min(max(r.config.Client.Peers().GetPaths().Mean, minSlowRoundTrip), maxSlowRoundTrip)
	return time.Duration(float64(timeout) * roundTrip.Seconds() / minSlowRoundTrip.Seconds())
}

// runQueryOnce runs q, unless a concurrent query with the same key satisfies it first.
func (r *Resolver) runQueryOnce(ctx context.Context, key any, q *query) error {
	return r.queries.runExclusive(ctx, key, q.isSatisfied, func() error { return r.runQuery(ctx, q) })
}

func (r *Resolver) runQuery(ctx context.Context, q *query) error {
	ctx, span := trace.Start(ctx, trace.Header)
	defer span.End()
	client := r.config.Client
	if client == nil {
		return ErrNotFound
	}
	q.request.KnownGeneration = r.GetLatestGeneration()
	q.policy.CallTimeout, q.policy.IsAuxiliary = r.ScaleTimeout(callTimeout), true
	q.policy.MaxCallCount = cmp.Or(q.policy.MaxCallCount, maxAttemptCount)
	var callCount atomic.Int32
	call := func(ctx context.Context, address netip.AddrPort) (*message.ResolveResponse, error) {
		// After two failures the peers may be overloaded, so padding is no longer worth its round trip.
		isRetry := int(callCount.Add(1)) > max(q.policy.InitialCount, 2)
		padded := q.request
		if !isRetry {
			padded.Padding = client.MakePadding(address, q.responseLength)
		}
		padded.Padding = r.PrependHeaderQuery(padded.Padding)
		if r.isAuthority(address) {
			r.unansweredAt.Store(new(time.Now()))
		}
		options := transport.CallOptions{IsRedundant: true, SmallResponse: isRetry || q.responseLength == 0}
		return rpc.Resolve.Call(transport.WithCallOptions(ctx, options), client, address, &padded)
	}
	err := request.Execute(ctx, client.Engine(), q.policy, r.listTiers(q), call, func(address netip.AddrPort, response *message.ResolveResponse) error {
		return r.handleResponse(q, address, response)
	})
	if err == nil || q.isSatisfied() || q.sufficientAnswerCount > 0 && q.answerCount > 0 {
		return nil
	}
	return fmt.Errorf("%w: answerCount=%d: %w", ErrNotFound, q.answerCount, err)
}

func (r *Resolver) listTiers(q *query) []request.Tier {
	q.hints = append(q.hints, r.SamplePeers()...)
	hints := request.Tier{List: func() []netip.AddrPort { return q.hints }, Quota: max(hintQuota, q.policy.InitialCount)}
	if q.prefersNearHints {
		hints.List = func() []netip.AddrPort { return r.sortByRoundTrip(q.hints) }
	}
	// Bootstrap addresses precede the contacts, which may all be dead after a long absence.
	peers := request.NewTier(slices.Concat(SampleAddresses(r.config.ListBootstrapPeers(), maxAttemptCount), r.ListServers(), SampleAddresses(r.ListContacts(), maxAttemptCount)))
	addresses := r.listAuthorities()
	authorities := request.Tier{List: func() []netip.AddrPort {
		if q.sparesAuthorities && q.answerCount > 0 {
			return nil
		}
		return addresses
	}}
	peers.Quota, authorities.Quota = 1, 1
	return []request.Tier{hints, peers, authorities}
}

// sortByRoundTrip returns the measured addresses, nearest first, followed by the others in their order.
func (r *Resolver) sortByRoundTrip(addresses []netip.AddrPort) []netip.AddrPort {
	getRoundTrip := func(address netip.AddrPort) time.Duration {
		return cmp.Or(r.config.Client.Engine().GetPeer(address).RoundTrip, math.MaxInt64)
	}
	return slices.SortedStableFunc(slices.Values(addresses), func(a, b netip.AddrPort) int { return cmp.Compare(getRoundTrip(a), getRoundTrip(b)) })
}

func (r *Resolver) handleResponse(q *query, from netip.AddrPort, response *message.ResolveResponse) error {
	if err := r.CheckFirstHeaders(response.Headers); err != nil && !r.isAuthority(from) {
		return err
	}
	if err := r.applyResponse(from, q.info, response); err != nil {
		return request.MarkInvalid(err)
	}
	q.answerCount++
	q.hints = slices.Concat(FilterHints(from, response.Holders, hintCount), q.hints, FilterHints(from, response.Peers, hintCount))
	if q.request.Topic != nil {
		q.replicas = r.ParseReplicas(from, *q.request.Topic, &response.Referrals)
	}
	if q.isSatisfied() || q.answerCount == q.sufficientAnswerCount {
		return nil
	}
	return request.ErrInsufficient
}

// applyResponse verifies response and adds its contents to the cache. info is that of the query.
func (r *Resolver) applyResponse(from netip.AddrPort, info *epoch.CohortInfo, response *message.ResolveResponse) error {
	if err := r.AddHeaders(response.Headers); err != nil {
		return err
	}
	if r.isAuthority(from) {
		r.unansweredAt.Store(nil)
		r.contacts.addAddresses(response.Peers[:min(len(response.Peers), hintCount)]...)
		r.isDirty.Store(true)
	}
	r.AddReferrals(from, &response.Referrals)
	if len(response.Descriptor) > 0 {
		return r.addListedDescriptor(info, response.Descriptor)
	}
	return nil
}

// queryGroup allows one fetch per key at a time. Unlike with singleflight, the
// cancellation of one caller does not fail the callers that wait for it.
type queryGroup struct {
	running sync.Map // key -> chan struct{}, closed when the fetch ends
}

// runExclusive calls fetch unless isSatisfied holds before this caller's turn comes.
func (g *queryGroup) runExclusive(ctx context.Context, key any, isSatisfied func() bool, fetch func() error) error {
	for !isSatisfied() {
		done := make(chan struct{})
		other, isRunning := g.running.LoadOrStore(key, done)
		if !isRunning {
			err := fetch()
			g.running.Delete(key)
			close(done)
			return err
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
