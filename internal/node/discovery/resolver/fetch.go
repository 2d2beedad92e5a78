package resolver

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/hedge"
	"example.com/cohortnet/internal/network/rpc"
)

const (
	callTimeout = 3 * time.Second
	// maxHeaderCount is the two latest headers plus a requested one.
	maxHeaderCount = 3
)

// schedule is the number of peers that a fetch asks at once, and after each hedgeDelay.
type schedule struct {
	initialCount, hedgeCount int
	hedgeDelay               time.Duration
}

// A response with a descriptor takes two round trips from a peer that was not contacted before.
const (
	headerHedgeDelay     = 200 * time.Millisecond
	descriptorHedgeDelay = 2 * headerHedgeDelay
	backgroundHedgeDelay = time.Second
)

// query describes one fetch. Every response feeds the cache, and the query ends
// when the cache satisfies it.
type query struct {
	request message.ResolveRequest
	schedule
	// holders are asked before other peers.
	holders     []netip.AddrPort
	isSatisfied func() bool
	// reportedHolders is set to the Holders of the last valid response.
	reportedHolders []netip.AddrPort
	// sufficientAnswerCount valid answers, unless it is 0, also end the query. So
	// do fewer, if the other candidates are unreachable.
	sufficientAnswerCount int
}

// fetch runs q, unless a concurrent fetch with the same key satisfies it first.
func (r *Resolver) fetch(ctx context.Context, key any, q *query) error {
	return r.fetches.runExclusive(ctx, key, q.isSatisfied, func() error { return r.runQuery(ctx, q) })
}

func (r *Resolver) runQuery(ctx context.Context, q *query) error {
	if r.config.Client == nil {
		return ErrNotFound
	}
	q.request.KnownGeneration = r.GetLatestGeneration()
	queue := r.newCandidateQueue(q.holders)
	answerCount := 0
	var lastErr error
	err := hedge.Race[*message.ResolveResponse]{
		InitialCount: q.initialCount, HedgeCount: q.hedgeCount, HedgeDelay: q.hedgeDelay, DelayIncrement: q.hedgeDelay / 2,
		CallTimeout: callTimeout,
		Next:        queue.takeNext,
		Call:        rpc.Resolve.Prepare(r.config.Client, &q.request),
		Handle: func(address netip.AddrPort, response *message.ResolveResponse, err error) hedge.Verdict {
			if err == nil {
				err = r.applyResponse(address, response)
			}
			if err != nil {
				lastErr = err
			} else {
				answerCount++
				queue.addHints(response)
				q.reportedHolders = response.Holders
			}
			switch {
			case q.isSatisfied() || err == nil && answerCount == q.sufficientAnswerCount:
				return hedge.Done
			case err == nil && q.sufficientAnswerCount > 0:
				return hedge.Wait
			}
			return hedge.Replace
		},
	}.Run(ctx)
	if err == nil || q.isSatisfied() || q.sufficientAnswerCount > 0 && answerCount > 0 {
		return nil
	}
	if lastErr != nil && errors.Is(err, hedge.ErrExhausted) {
		err = lastErr
	}
	return fmt.Errorf("%w: queriedCount=%d, answerCount=%d: %w", ErrNotFound, len(queue.taken), answerCount, err)
}

// applyResponse verifies response and adds its contents to the cache.
func (r *Resolver) applyResponse(from netip.AddrPort, response *message.ResolveResponse) error {
	if len(response.Headers) > maxHeaderCount || len(response.Holders) > hintCount || len(response.Peers) > hintCount {
		return fmt.Errorf("%w: response from address=%s has too many headers or hints", codec.ErrMalformed, from)
	}
	for i := range response.Headers {
		if _, err := r.AddHeader(&response.Headers[i]); err != nil {
			return err
		}
	}
	if r.isAuthority(from) {
		r.addContacts(response.Peers)
	}
	r.AddReferrals(from, response.Referrals)
	if len(response.Descriptor) > 0 {
		return r.addListedDescriptor(response.Descriptor)
	}
	return nil
}

// fetchGroup allows one fetch per key at a time. Unlike with singleflight, the
// cancellation of one caller does not fail the callers that wait for it.
type fetchGroup struct {
	running sync.Map // key -> chan struct{}, closed when the fetch ends
}

// runExclusive calls fetch unless isSatisfied holds before this caller's turn comes.
func (g *fetchGroup) runExclusive(ctx context.Context, key any, isSatisfied func() bool, fetch func() error) error {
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
