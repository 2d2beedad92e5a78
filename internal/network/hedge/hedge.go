// Package hedge sends one request to a growing number of interchangeable peers
// until one of them gives an acceptable response, so that a silent peer costs
// one hedge delay instead of a timeout.
package hedge

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"example.com/cohortnet/internal/network/stack"
)

// ErrExhausted reports that every candidate was tried without a Done verdict.
var ErrExhausted = errors.New("no candidate gave an acceptable response")

// Verdict tells a Race how to proceed after a response or a failed call.
type Verdict int

const (
	// Replace calls the next candidate immediately.
	Replace Verdict = iota
	// Wait continues with the calls in flight, or with the next candidate if
	// there are none.
	Wait
	// Done ends the race and cancels the calls in flight.
	Done
)

// Race describes one hedged request. Next and Handle run on the goroutine that
// called Run, so they need no locks and a response that arrives after the
// winning one is never verified. Call runs concurrently with itself.
type Race[Response any] struct {
	// InitialCount is the number of candidates that are called immediately.
	InitialCount int
	// HedgeCount more candidates are called after each HedgeDelay.
	HedgeCount int
	HedgeDelay time.Duration
	// DelayIncrement lengthens the delay after each hedge, which bounds the extra load
	// when all candidates are slow.
	DelayIncrement time.Duration
	// CallTimeout bounds each call.
	CallTimeout time.Duration

	// Next returns the next candidate, or false if there is none at present.
	Next func() (netip.AddrPort, bool)
	// Call sends the request. It must return promptly once ctx ends.
	Call func(ctx context.Context, address netip.AddrPort) (Response, error)
	// Handle judges the outcome of one call.
	Handle func(address netip.AddrPort, response Response, err error) Verdict
}

type outcome[Response any] struct {
	address  netip.AddrPort
	response Response
	err      error
}

// Run returns nil after a Done verdict, ErrExhausted, or the error of ctx. All
// calls have returned when it returns.
func (r Race[Response]) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	outcomes := make(chan outcome[Response], 1)
	pendingCount := 0
	startCalls := func(count int) {
		for range count {
			if address, ok := r.Next(); ok {
				pendingCount++
				calls.Go(func() {
					stack.Reserve()
					r.runCall(ctx, address, outcomes)
				})
			}
		}
	}

	delay, isHedgeDue := r.HedgeDelay, false
	ticker := time.NewTicker(delay)
	defer ticker.Stop()
	for startCalls(r.InitialCount); pendingCount > 0; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			isHedgeDue = true
			runtime.Gosched() // In a busy process, timers overtake the responses that wait for the CPU.
		case result := <-outcomes:
			pendingCount--
			verdict := r.Handle(result.address, result.response, result.err)
			if verdict == Done {
				return nil
			}
			if verdict == Replace || pendingCount == 0 {
				startCalls(1)
			}
		}
		if isHedgeDue && len(outcomes) == 0 {
			startCalls(r.HedgeCount)
			delay, isHedgeDue = delay+r.DelayIncrement, false
			ticker.Reset(delay)
		}
	}
	return ErrExhausted
}

// runCall reports the outcome of one call, unless the race ended first: a
// cancellation says nothing about the peer.
func (r Race[Response]) runCall(ctx context.Context, address netip.AddrPort, outcomes chan<- outcome[Response]) {
	callCtx, cancel := context.WithTimeout(ctx, r.CallTimeout)
	defer cancel()
	response, err := r.Call(callCtx, address)
	if ctx.Err() != nil {
		return
	}
	select {
	case outcomes <- outcome[Response]{address, response, err}:
	case <-ctx.Done():
	}
}

// Iterate returns a Next function that yields addresses in order.
func Iterate(addresses []netip.AddrPort) func() (netip.AddrPort, bool) {
	return func() (netip.AddrPort, bool) {
		if len(addresses) == 0 {
			return netip.AddrPort{}, false
		}
		address := addresses[0]
		addresses = addresses[1:]
		return address, true
	}
}

// Sleep waits for duration between retries. It returns the error of ctx if ctx
// ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
