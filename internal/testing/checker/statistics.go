package checker

import (
	"math"

	"gonum.org/v1/gonum/mathext"
	"gonum.org/v1/gonum/stat/combin"
)

// Counter compares a number of successes with its expectation under fair sampling.
type Counter struct {
	Observed float64 `json:"observed"`
	Expected float64 `json:"expected"`
	// Variance is that of independent trials. Drawing without replacement, or by
	// pivotal rounding, only concentrates the count further.
	Variance float64 `json:"variance"`
}

func (c *Counter) addTrials(successCount, trialCount int, probability float64) {
	c.Observed += float64(successCount)
	c.Expected += float64(trialCount) * probability
	c.Variance += float64(trialCount) * probability * (1 - probability)
}

func (c *Counter) merge(other *Counter) {
	c.Observed += other.Observed
	c.Expected += other.Expected
	c.Variance += other.Variance
}

// ComputeZScore returns the excess over the expectation in standard deviations.
func (c *Counter) ComputeZScore() float64 {
	return divide(c.Observed-c.Expected, math.Sqrt(c.Variance))
}

// boundTail bounds the probability of exceeding the expectation by excess. It
// is Bernstein's inequality, which unlike the normal approximation also holds
// for small counts.
func (c *Counter) boundTail(excess float64) float64 {
	if excess <= 0 {
		return 1
	}
	return math.Exp(-excess * excess / (2 * (c.Variance + excess/3)))
}

func (c *Counter) computeUpperPValue() float64 { return c.boundTail(c.Observed - c.Expected) }

func (c *Counter) computeTwoSidedPValue() float64 {
	return min(1, 2*c.boundTail(math.Abs(c.Observed-c.Expected)))
}

// ChiSquare is the result of the per-provider uniformity test.
type ChiSquare struct {
	// Statistic is the sum of squared z-scores; its expectation is ProviderCount.
	Statistic     float64 `json:"statistic"`
	ProviderCount int     `json:"provider_count"`
	// PValue is two-sided: counts that are too even are not random either.
	PValue float64 `json:"p_value"`
}

const (
	// Below these sizes the chi-square approximation is unreliable in its far tail.
	minChiSquareVariance      = 10
	minChiSquareProviderCount = 30
)

// computeChiSquare tests the providers' draw counts, or returns nil if they are too few.
//
// Counts within a stratum (a shard) of stratumSize providers have a nearly fixed
// sum, which widens the statistic's distribution. So the reference is the gamma
// distribution with the matching mean and variance (Satterthwaite's method).
func computeChiSquare(providers []Counter, stratumSize float64) *ChiSquare {
	var result ChiSquare
	variance := 0.0
	for _, counter := range providers {
		if counter.Variance >= minChiSquareVariance {
			score := counter.ComputeZScore()
			result.Statistic += score * score
			result.ProviderCount++
			variance += 2 + 2/max(stratumSize-1, 1) + 1/counter.Variance
		}
	}
	if result.ProviderCount < minChiSquareProviderCount {
		return nil
	}
	rate := float64(result.ProviderCount) / variance
	shape, scaled := rate*float64(result.ProviderCount), rate*result.Statistic
	result.PValue = 2 * min(mathext.GammaIncReg(shape, scaled), mathext.GammaIncRegComp(shape, scaled))
	return &result
}

// computeHypergeometricTail returns the probability that drawCount draws without
// replacement from populationCount providers hold at least threshold of its faultyCount attackers.
func computeHypergeometricTail(populationCount, faultyCount, drawCount, threshold int) float64 {
	honestCount := populationCount - faultyCount
	lowest, highest := max(0, drawCount-honestCount), min(drawCount, faultyCount)
	if threshold <= lowest {
		return 1
	}
	if threshold > highest {
		return 0
	}
	logBinomial := func(n, k int) float64 { return combin.LogGeneralizedBinomial(float64(n), float64(k)) }
	term := math.Exp(logBinomial(faultyCount, threshold) + logBinomial(honestCount, drawCount-threshold) -
		logBinomial(populationCount, drawCount))
	sum := 0.0
	for count := threshold; count <= highest; count++ {
		sum += term
		term *= divide((faultyCount-count)*(drawCount-count), (count+1)*(honestCount-drawCount+count+1))
	}
	return min(sum, 1)
}

// computeBinomialTail returns the probability of at least threshold successes in trialCount trials.
func computeBinomialTail(trialCount int, probability float64, threshold int) float64 {
	if threshold <= 0 || threshold > trialCount {
		return float64(countIf(threshold <= 0))
	}
	return mathext.RegIncBeta(float64(threshold), float64(trialCount-threshold+1), probability)
}

// divide returns zero if denominator is zero.
func divide[N, D int | int64 | float64](numerator N, denominator D) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
