package request

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff yields delays that double from Initial to Max, each shortened by a random share of up to
// one half so that peers that failed together do not retry together. Copy it for each retry loop.
type Backoff struct {
	Initial, Max time.Duration
	// Random replaces the global generator, for state machines that must replay exactly.
	Random *rand.Rand

	ceiling time.Duration
}

// NextDelay returns the delay before the next attempt.
func (b *Backoff) NextDelay() time.Duration {
	b.ceiling = min(max(2*b.ceiling, b.Initial), b.Max)
	if b.Random == nil {
		return AddJitter(b.ceiling)
	}
	return b.ceiling - time.Duration(b.Random.Int64N(int64(b.ceiling/2+1)))
}

// Wait sleeps for NextDelay. It returns the error of ctx if ctx ends first.
func (b *Backoff) Wait(ctx context.Context) error { return Sleep(ctx, b.NextDelay()) }

// Reset makes the next delay the initial one.
func (b *Backoff) Reset() { b.ceiling = 0 }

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
