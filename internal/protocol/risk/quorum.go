// Package risk computes how likely a randomly drawn group is to hold too many attackers, and how
// large the group must be for a given risk. It covers voting quorums and the network's own cohorts.
package risk

import (
	"errors"
	"fmt"
	"math"
)

// Limits on a Quorum. They bound the running time and the rounding error of the sums.
const (
	MaxQuorumSize = 5_000
	MaxPopulation = 100_000_000
)

var (
	// ErrInvalidArgument reports a share, size or probability outside its range.
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrUnattainable reports that no permitted size meets the risk limit.
	ErrUnattainable = errors.New("risk limit is unattainable")
)

// Quorum models a voting quorum that is drawn uniformly from a topic's providers.
type Quorum struct {
	// AttackerShare is the fraction of providers that the attacker controls.
	AttackerShare float64
	// CaptureShare is the fraction of seats at or above which the attacker captures the quorum:
	// 1/3 blocks a Byzantine quorum, and 1/2 blocks a majority.
	CaptureShare float64
	// Population is the number of providers, which gives the hypergeometric distribution.
	// Zero stands for an unbounded population, which gives the binomial distribution.
	Population int
}

// QuorumRisk is the risk of one draw of a Quorum.
type QuorumRisk struct {
	Size int `json:"size"`
	// CaptureCount is the smallest number of attackers that captures the quorum.
	CaptureCount       int     `json:"capture_count"`
	CaptureProbability float64 `json:"capture_probability"`
}

// ComputeRisk returns the risk of a quorum with size members.
func (q Quorum) ComputeRisk(size int) (QuorumRisk, error) {
	if err := errors.Join(
		checkRange("attacker share", q.AttackerShare, 0, 1),
		checkRange("capture share", q.CaptureShare, 0, 1),
		checkRange("population", q.Population, 0, MaxPopulation),
		checkRange("size", size, 1, q.getMaxSize()),
	); err != nil {
		return QuorumRisk{}, err
	}
	const roundingMargin = 1e-9 // keeps 0.28 * 25 = 7.000000000000001 from rounding up to 8
	risk := QuorumRisk{Size: size, CaptureCount: max(1, int(math.Ceil(q.CaptureShare*float64(size)-roundingMargin)))}
	if q.Population == 0 {
		risk.CaptureProbability = computeBinomialTail(size, risk.CaptureCount, q.AttackerShare)
	} else {
		attackerCount := int(math.Round(q.AttackerShare * float64(q.Population)))
		risk.CaptureProbability = computeHypergeometricTail(size, risk.CaptureCount, attackerCount, q.Population)
	}
	return risk, nil
}

// FindSize returns the smallest quorum whose CaptureProbability is at most maxProbability.
func (q Quorum) FindSize(maxProbability float64) (QuorumRisk, error) {
	return findSize(q.getMaxSize(), maxProbability, q.ComputeRisk, func(risk QuorumRisk) float64 { return risk.CaptureProbability })
}

func (q Quorum) getMaxSize() int {
	if q.Population > 0 {
		return min(q.Population, MaxQuorumSize)
	}
	return MaxQuorumSize
}

// findSize scans linearly because risk is not monotonic in size: it grows with each added seat
// until the number of attackers needed grows too.
func findSize[Risk any](maxSize int, maxProbability float64, computeRisk func(int) (Risk, error), getProbability func(Risk) float64) (Risk, error) {
	const minProbability = 1e-100 // far above the tails that underflow to zero
	var none Risk
	if err := checkRange("risk limit", maxProbability, minProbability, 1); err != nil {
		return none, err
	}
	for size := 1; size <= maxSize; size++ {
		if risk, err := computeRisk(size); err != nil || getProbability(risk) <= maxProbability {
			return risk, err
		}
	}
	return none, fmt.Errorf("%w: no size up to %d has a probability of at most %g", ErrUnattainable, maxSize, maxProbability)
}

func checkRange[Number int | float64](name string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum { // false for NaN
		return nil
	}
	return fmt.Errorf("%w: %s=%v, expected %v to %v", ErrInvalidArgument, name, value, minimum, maximum)
}
