package sampling

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
)

// Seed determines every random choice of one draw.
type Seed [32]byte

// NewSeed returns a seed from the operating system's generator.
func NewSeed() Seed {
	var seed Seed
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return seed
}

// generator expands a Seed into uniform integers. Sample proofs replay it, so
// its output is part of the proof format: it uses only the specified ChaCha8
// word stream, not the range reduction of math/rand, which may change.
type generator struct {
	stream rand.ChaCha8
}

// drawBelow returns a uniform integer in [0, bound). It discards the lowest
// 2^64 mod bound words, so the reduction has no modulo bias. bound must be positive.
func (g *generator) drawBelow(bound uint64) uint64 {
	threshold := -bound % bound
	for {
		if word := g.stream.Uint64(); word >= threshold {
			return word % bound
		}
	}
}

// exponentialFractionBits is the precision of drawExponential. A value of 256 or more has probability e^-256.
const exponentialFractionBits = 56

// drawExponential returns an exponential variate of mean 1, in units of 2^-exponentialFractionBits. It uses von Neumann's
// method (1951), which needs only comparisons, so every platform gets the same result. That takes 4.3 words on average.
func (g *generator) drawExponential() uint64 {
	for integerPart := uint64(0); ; integerPart++ {
		// The descending run that starts with fraction has an odd length with probability e^-fraction.
		fraction, isOdd := g.stream.Uint64(), true
		for last, next := fraction, g.stream.Uint64(); next < last; last, next = next, g.stream.Uint64() {
			isOdd = !isOdd
		}
		if isOdd {
			return integerPart<<exponentialFractionBits | fraction>>(64-exponentialFractionBits)
		}
	}
}
