// Package backoff computes the delays of retry loops. It reads no clock, so state machines can use it.
package backoff

import "math/rand/v2"

// Exponential yields delays that double from Initial to Max, each shortened by a random share of up to
// one half so that peers that failed together do not retry together. Copy it for each retry loop.
type Exponential[Duration ~int64] struct {
	Initial, Max Duration
	// Random replaces the global generator, for state machines that must replay exactly.
	Random *rand.Rand

	ceiling Duration
}

// NextDelay returns the delay before the next attempt.
func (b *Exponential[Duration]) NextDelay() Duration {
	b.ceiling = min(max(2*b.ceiling, b.Initial), b.Max)
	drawInteger := rand.Int64N
	if b.Random != nil {
		drawInteger = b.Random.Int64N
	}
	return b.ceiling - Duration(drawInteger(int64(b.ceiling/2+1)))
}

// Reset makes the next delay the initial one.
func (b *Exponential[Duration]) Reset() { b.ceiling = 0 }
