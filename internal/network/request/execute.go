package request

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/stack"
	"example.com/cohortnet/internal/network/transport"
)

// Errors with which a Call or a Verify classifies an outcome. Any other error replaces the candidate.
var (
	// ErrInvalid marks a response that no honest peer sends. It bans the peer.
	ErrInvalid = errors.New("invalid response")
	// ErrInsufficient marks a valid response that does not end the request. The candidate is replaced
	// only if no other call is in flight.
	ErrInsufficient = errors.New("insufficient response")
)

// ErrExhausted reports that a request ended without an accepted response.
var ErrExhausted = errors.New("no acceptable response")

const (
	// immediateOverloadCount overload replies are replaced at once, because liars send them too.
	// After more, the peers are probably busy, and the request backs off.
	immediateOverloadCount = 3
	// maxHedgeExponent stops the growth of the hedge delay at 16 times its initial value.
	maxHedgeExponent = 4
)

// Call sends the request to address. It runs concurrently with itself, and must return promptly once ctx ends.
type Call[Response any] func(ctx context.Context, address netip.AddrPort) (Response, error)

// Verify returns nil to accept a response and end the request. It runs on the goroutine that called
// Execute, so it needs no locks, and it never sees a response that arrives after the accepted one.
type Verify[Response any] func(address netip.AddrPort, response Response) error

// MarkInvalid returns nil for a nil cause, and otherwise an ErrInvalid. It does not wrap cause,
// because a peer's malformed input is not the caller's.
func MarkInvalid(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrInvalid, cause.Error())
}

// Execute asks the candidates of tiers until verify accepts a response. Otherwise it returns an
// ErrExhausted that wraps the last failure, or the error of ctx if there was none. All calls have
// returned when it returns.
func Execute[Response any](ctx context.Context, engine *Engine, policy Policy, tiers []Tier, call Call[Response], verify Verify[Response]) error {
	engine.budget.addRequests(1)
	defer engine.budget.addRequests(-1)
	e := &execution[Response]{
		engine: engine, policy: policy, call: call, verify: verify, candidates: candidates{tiers: tiers},
		outcomes:        make(chan outcome[Response], 1),
		overloadBackoff: Backoff{Initial: 400 * time.Millisecond, Max: 4 * time.Second},
	}
	defer e.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for !e.runPass(ctx) {
		if policy.Retry.Max == 0 || policy.Retry.Wait(ctx) != nil {
			return e.describeFailure(ctx)
		}
	}
	return nil
}

// execution is the state of one request. Only its own goroutine uses it.
type execution[Response any] struct {
	engine     *Engine
	policy     Policy
	call       Call[Response]
	verify     Verify[Response]
	candidates candidates

	calls    sync.WaitGroup
	outcomes chan outcome[Response]
	pending  []*attempt
	// dueCount calls are to start once pausedUntil has passed.
	dueCount        int
	pausedUntil     time.Time
	overloadBackoff Backoff

	callCount, hedgeCount, overloadCount int
	lastErr                              error
}

type outcome[Response any] struct {
	attempt  *attempt
	endedAt  time.Time
	response Response
	err      error
}

// runPass asks each candidate at most once, and reports whether a response was accepted.
func (e *execution[Response]) runPass(ctx context.Context) bool {
	e.candidates.startPass()
	e.dueCount = max(e.policy.InitialCount, 1)
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for ctx.Err() == nil {
		switch hasCandidates := e.startDueCalls(ctx); {
		case hasCandidates:
			timer.Reset(time.Until(e.computeWakeTime()))
		case len(e.pending) > 0:
			timer.Stop()
		default:
			return false
		}
		select {
		case <-ctx.Done():
		case <-timer.C:
			runtime.Gosched() // In a busy process, timers overtake the responses that wait for the CPU.
			e.scheduleHedge()
		case result := <-e.outcomes:
			if e.handleOutcome(result) {
				return true
			}
		}
	}
	return false
}

// startDueCalls starts as many due calls as the budget allows. It reports false if no candidate is left.
func (e *execution[Response]) startDueCalls(ctx context.Context) bool {
	for ; e.dueCount > 0; e.dueCount-- {
		address, found := e.candidates.findNext(e.engine)
		if !found || e.policy.MaxCallCount > 0 && len(e.candidates.taken) >= e.policy.MaxCallCount {
			e.dueCount = 0
			return false
		}
		if time.Now().Before(e.pausedUntil) {
			break
		}
		isFree := !e.policy.IsRetry && e.callCount < max(e.policy.InitialCount, 1)
		if !isFree && !e.engine.budget.takeTokens(computeCost(e.policy.ResponseLength)) {
			e.pauseCalls(AddJitter(tokenInterval))
			break
		}
		e.startCall(ctx, address)
	}
	return true
}

// pauseCalls lets one call start after delay, and none before.
func (e *execution[Response]) pauseCalls(delay time.Duration) {
	e.pausedUntil = time.Now().Add(delay)
	e.dueCount = 1
}

func (e *execution[Response]) startCall(ctx context.Context, address netip.AddrPort) {
	hedgeDelay := e.policy.HedgeDelay
	if hedgeDelay == 0 {
		hedgeDelay = time.Duration(max(e.policy.RoundTripCount, 1)) * e.engine.estimateReplyTime(address)
	}
	started := &attempt{address: address, startedAt: time.Now(), hedgeDelay: hedgeDelay << min(e.hedgeCount, maxHedgeExponent)}
	e.candidates.takeAddress(address)
	e.pending = append(e.pending, started)
	e.callCount++
	e.engine.callCount.Add(1)
	e.calls.Go(func() {
		stack.Reserve()
		e.runCall(ctx, started)
	})
}

// runCall reports the outcome of one call, unless the request ended first: a cancellation says nothing about the peer.
func (e *execution[Response]) runCall(ctx context.Context, started *attempt) {
	callCtx := transport.WithProgress(ctx, started.addProgress)
	if e.policy.CallTimeout > 0 {
		var cancel context.CancelFunc
		callCtx, cancel = context.WithTimeout(callCtx, e.policy.CallTimeout)
		defer cancel()
	}
	response, err := e.call(callCtx, started.address)
	if ctx.Err() != nil {
		return
	}
	select {
	case e.outcomes <- outcome[Response]{started, time.Now(), response, err}:
	case <-ctx.Done():
	}
}

func (e *execution[Response]) computeDueTime(pending *attempt) time.Time {
	return pending.computeDueTime(e.engine.link.getByteAllowance(), max(2*e.policy.ResponseLength, minCreditedLength))
}

// computeWakeTime returns the end of a pause, or else the time at which all calls in flight are overdue.
func (e *execution[Response]) computeWakeTime() (wakeAt time.Time) {
	if e.dueCount > 0 {
		return e.pausedUntil
	}
	for _, pending := range e.pending {
		if dueAt := e.computeDueTime(pending); dueAt.After(wakeAt) {
			wakeAt = dueAt
		}
	}
	return wakeAt
}

func (e *execution[Response]) scheduleHedge() {
	if e.dueCount == 0 && len(e.outcomes) == 0 && !time.Now().Before(e.computeWakeTime()) {
		e.dueCount = max(e.policy.HedgeCount, 1)
		e.hedgeCount++
	}
}

// handleOutcome reports whether result ends the request, and otherwise schedules its replacement.
func (e *execution[Response]) handleOutcome(result outcome[Response]) bool {
	e.pending = slices.DeleteFunc(e.pending, func(pending *attempt) bool { return pending == result.attempt })
	address, err := result.attempt.address, result.err
	if err == nil {
		replyTime, byteTime := result.attempt.computeTiming(result.endedAt)
		if e.policy.HedgeDelay == 0 {
			e.engine.RecordReplyTime(address, replyTime)
		}
		if err = e.verify(address, result.response); err == nil {
			e.recordSuccess(result.attempt, byteTime)
			return true
		}
	}
	if errors.Is(err, ErrInsufficient) && len(e.pending) > 0 {
		return false
	}
	e.dueCount++
	e.recordFailure(address, err)
	return false
}

func (e *execution[Response]) recordSuccess(winner *attempt, byteTime time.Duration) {
	e.engine.budget.addTokens(computeCost(e.policy.ResponseLength))
	if e.policy.ResponseLength > 0 {
		e.engine.budget.addTokens(1) // Small responses still succeed where data does not, so they earn no more than their cost.
		e.engine.recordDelivery(winner.address, byteTime)
	}
	for _, pending := range e.pending {
		if !e.computeDueTime(pending).After(winner.startedAt) {
			e.engine.avoidPeer(pending.address, failureDuration, true)
		}
	}
}

func (e *execution[Response]) recordFailure(address netip.AddrPort, err error) {
	e.lastErr = err
	switch {
	case errors.Is(err, ErrInvalid):
		e.lastErr = fmt.Errorf("address=%s: %w", address, err)
		e.engine.banCount.Add(1)
		e.engine.avoidPeer(address, banDuration, true)
	case errors.Is(err, transport.ErrOverloaded):
		e.engine.overloadCount.Add(1)
		e.engine.RecordBusy(address)
		e.overloadCount++
		if e.overloadCount > immediateOverloadCount {
			e.pauseCalls(e.overloadBackoff.NextDelay())
		}
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, transport.ErrTimeout):
		e.engine.avoidPeer(address, failureDuration, true)
	case !errors.Is(err, ErrInsufficient):
		e.engine.avoidPeer(address, busyDuration, true)
	}
}

func (e *execution[Response]) describeFailure(ctx context.Context) error {
	if cause := cmp.Or(e.lastErr, ctx.Err()); cause != nil {
		return fmt.Errorf("%w: queriedCount=%d: %w", ErrExhausted, e.callCount, cause)
	}
	return fmt.Errorf("%w: there is no peer to ask", ErrExhausted)
}
