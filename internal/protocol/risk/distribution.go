package risk

import "math"

// computeBinomialTail returns P(X >= minimum) for X ~ Binomial(size, probability), in O(size).
// Terms are computed as logarithms, so tails far below the float64 epsilon keep their precision.
func computeBinomialTail(size, minimum int, probability float64) float64 {
	if probability == 0 || probability == 1 {
		return probability
	}
	logSuccess, logFailure := math.Log(probability), math.Log1p(-probability)
	tail := 0.0
	for count := minimum; count <= size; count++ {
		tail += math.Exp(computeLogBinomial(size, count) + float64(count)*logSuccess + float64(size-count)*logFailure)
	}
	return min(tail, 1)
}

// computeHypergeometricTail returns the probability that size draws without replacement from
// population contain at least minimum of its attackerCount attackers, in O(size).
func computeHypergeometricTail(size, minimum, attackerCount, population int) float64 {
	honestCount := population - attackerCount
	logTotal := computeLogBinomial(population, size)
	tail := 0.0
	for count := max(minimum, size-honestCount); count <= min(size, attackerCount); count++ {
		tail += math.Exp(computeLogBinomial(attackerCount, count) + computeLogBinomial(honestCount, size-count) - logTotal)
	}
	return min(tail, 1)
}

// computeLogBinomial returns the natural logarithm of n choose k.
func computeLogBinomial(n, k int) float64 {
	return computeLogFactorial(n) - computeLogFactorial(k) - computeLogFactorial(n-k)
}

func computeLogFactorial(n int) float64 {
	value, _ := math.Lgamma(float64(n) + 1)
	return value
}
