package request

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/cohortnet/internal/network/trace"
	"example.com/cohortnet/internal/network/transport"
)

const (
	// immediateOverloadCount overload replies are replaced at once, because liars send them too.
	// After more, the peers are probably busy, and the request backs off and plans a new pass.
	immediateOverloadCount = 3
)

type failure struct {
	address netip.AddrPort
	err     error
}

type outcome[Response any] struct {
	attempt  *attempt
	endedAt  time.Time
	response Response
	err      error
}

// handleOutcome reports whether result ends the request, and otherwise schedules its replacement.
func (e *execution[Response]) handleOutcome(ctx context.Context, result outcome[Response]) bool {
	e.pending = slices.DeleteFunc(e.pending, func(pending *attempt) bool { return pending == result.attempt })
	e.engine.overdue.removeCalls(result.attempt)
	address, err := result.attempt.address, result.err
	if err == nil {
		replyTime, byteTime := result.attempt.computeTiming(result.endedAt)
		if e.policy.HedgeDelay == 0 {
			e.engine.RecordReplyTime(address, replyTime)
			e.recordSharedDelay(result.attempt.startedAt.Add(replyTime), result.attempt)
			if byteTime == 0 {
				e.engine.link.addShortTransfer(result.endedAt.Sub(result.attempt.startedAt) - replyTime)
			}
		}
		_, span := trace.Start(ctx, trace.Verification)
		err = e.verify(address, result.response)
		span.End()
		if err == nil {
			isHedged := e.callCount > max(e.policy.InitialCount, 1)
			trace.AddRequest(ctx, trace.Request{StartedAt: result.attempt.startedAt, EndedAt: result.endedAt, ReplyTime: replyTime, IsHedged: isHedged})
			e.recordSuccess(result.attempt, byteTime)
			return true
		}
	}
	if isRefundable(result.attempt, err) {
		e.engine.budget.addTokens(1)
	}
	if !errors.Is(err, ErrInsufficient) || len(e.pending) == 0 {
		e.dueCount += e.countReplacements(err)
	}
	e.recordFailure(result.attempt, err)
	return false
}

// countReplacements returns the number of calls that follow one that has failed with err. An overload is not multiplied.
func (e *execution[Response]) countReplacements(err error) int {
	if e.policy.ExpectsWholeResponse && len(e.pending) == 0 && e.callCount <= max(e.policy.InitialCount, 1) && !errors.Is(err, transport.ErrOverloaded) {
		return max(e.policy.HedgeCount, 1)
	}
	return 1
}

// recordSharedDelay takes the first reply of a request. If its hedge is overdue as well, the delay is
// not that of one peer, and the next request would hedge in vain too.
func (e *execution[Response]) recordSharedDelay(repliedAt time.Time, answered *attempt) {
	isOverdueHedge := func(other *attempt) bool {
		return other.startedAt.After(answered.startedAt) && other.dueAt.Before(repliedAt)
	}
	if slices.ContainsFunc(e.pending, isOverdueHedge) {
		e.engine.link.raiseQueueDelay(repliedAt.Sub(answered.dueAt))
	}
}

// isRefundable reports whether a failure is no sign of congestion: the peer had too little
// to say, or sent a whole part of a download before it had to stop.
func isRefundable(failed *attempt, err error) bool {
	receivedLength, _ := failed.getProgress()
	return errors.Is(err, ErrInsufficient) || errors.Is(err, transport.ErrOverloaded) && receivedLength >= minCreditedLength
}

func (e *execution[Response]) recordSuccess(winner *attempt, byteTime time.Duration) {
	switch {
	case e.policy.IsAuxiliary:
		e.engine.budget.addTokens(e.paidCount)
	case e.policy.IsRetry:
		e.engine.budget.addTokens(recoveryReward)
	default:
		e.engine.budget.addTokens(1 + e.paidCount)
	}
	e.penalizeFailedPeers()
	if e.policy.ResponseLength > 0 {
		e.engine.recordDelivery(winner.address, byteTime)
	}
	for _, pending := range e.pending {
		if !pending.dueAt.After(winner.startedAt) {
			e.engine.avoidPeer(pending.address, failureDuration, true)
		}
	}
}

func (e *execution[Response]) penalizeFailedPeers() {
	for _, failed := range e.failures {
		e.engine.RecordFailure(failed.address, failed.err)
	}
}

func (e *execution[Response]) recordFailure(failed *attempt, err error) {
	e.lastErr = err
	switch {
	case errors.Is(err, ErrInvalid):
		e.engine.RecordFailure(failed.address, err)
		e.lastErr = fmt.Errorf("address=%s: %w", failed.address, err)
	case errors.Is(err, ErrInsufficient):
		e.isPassObsolete = errors.Is(err, ErrNewCandidates)
	case errors.Is(err, transport.ErrOverloaded):
		e.engine.RecordFailure(failed.address, err)
		e.handleOverload(failed, transport.GetRetryAfter(err))
	default:
		e.engine.RecordBusy(failed.address)
		e.failures = append(e.failures, failure{failed.address, err})
	}
}

func (e *execution[Response]) handleOverload(refused *attempt, retryAfter time.Duration) {
	e.overloadCount++
	if e.overloadCount > 1 {
		e.engine.link.addBusyRegion(e.engine.GetPeer(refused.address).RoundTrip)
	}
	switch {
	case e.overloadCount <= immediateOverloadCount:
	case refused.startedAt.Before(e.pausedUntil):
		e.dueCount = min(e.dueCount, 1) // Calls that were in flight together count as one failure.
	default:
		delay := e.overloadBackoff.NextDelay()
		if refused.isLastResort { // Otherwise a liar could delay the calls to other peers.
			delay = max(delay, retryAfter)
		}
		e.pauseCalls(delay)
		e.isPassObsolete = e.policy.PlanPass != nil
	}
}

func (e *execution[Response]) describeFailure(ctx context.Context) error {
	if cause := cmp.Or(e.lastErr, ctx.Err()); cause != nil {
		return fmt.Errorf("%w: queriedCount=%d: %w", ErrExhausted, e.callCount, cause)
	}
	return fmt.Errorf("%w: there is no peer to ask", ErrExhausted)
}
