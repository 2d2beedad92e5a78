package scenario

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
)

// DeriveSeed returns a seed that is independent for each combination of purpose and indexes.
func (s *Scenario) DeriveSeed(purpose string, indexes ...int) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "cohortnet/scenario/%d/%s/%v", s.Seed, purpose, indexes))
}

// NewRandom returns a generator seeded by DeriveSeed.
func (s *Scenario) NewRandom(purpose string, indexes ...int) *rand.Rand {
	return rand.New(rand.NewChaCha8(s.DeriveSeed(purpose, indexes...)))
}

// distribution holds the cumulative weights of a discrete distribution.
type distribution []float64

func newDistribution(count int, getWeight func(index int) float64) distribution {
	cumulative := make(distribution, count)
	total := 0.0
	for index := range cumulative {
		total += getWeight(index)
		cumulative[index] = total
	}
	return cumulative
}

func newZipfDistribution(count int, exponent float64) distribution {
	return newDistribution(count, func(index int) float64 { return math.Pow(float64(index+1), -exponent) })
}

// findQuantile returns the index at which the cumulative probability reaches probability.
func (d distribution) findQuantile(probability float64) int {
	return sort.SearchFloat64s(d, probability*d[len(d)-1])
}

func (d distribution) drawIndex(random *rand.Rand) int { return d.findQuantile(random.Float64()) }

// ScaleCount returns fraction of count, rounded to the nearest integer.
func ScaleCount(count int, fraction float64) int { return int(math.Round(float64(count) * fraction)) }

// IsSelected selects evenly spaced indexes, so that ScaleCount(n, fraction) of the first n are selected.
func IsSelected(index int, fraction float64) bool {
	return ScaleCount(index+1, fraction) > ScaleCount(index, fraction)
}
