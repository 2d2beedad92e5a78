package request

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/cohortnet/internal/backoff"
)

// Backoff is a backoff.Exponential that can sleep.
type Backoff backoff.Exponential[time.Duration]

// NextDelay returns the delay before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	return (*backoff.Exponential[time.Duration])(b).NextDelay()
}

// Wait sleeps for NextDelay. It returns the error of ctx if ctx ends first.
func (b *Backoff) Wait(ctx context.Context) error { return Sleep(ctx, b.NextDelay()) }

// Reset makes the next delay the initial one.
func (b *Backoff) Reset() { (*backoff.Exponential[time.Duration])(b).Reset() }

// AddJitter returns a random duration between half of duration and all of it.
func AddJitter(duration time.Duration) time.Duration { return duration - rand.N(duration/2+1) }

// Sleep waits for duration. It returns the error of ctx if ctx ends first.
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
