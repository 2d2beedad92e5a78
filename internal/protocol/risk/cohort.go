package risk

import (
	"errors"
	"math"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
)

// DefaultMaxStallProbability is the accepted probability that liars can stall some cohort for one
// epoch. With DefaultCohorts it gives the default cohort size, 160. See journal/cohort-size.md.
const DefaultMaxStallProbability = 0.0027

// Cohorts models the cohorts of one epoch, whose seats are drawn uniformly from a large roster.
type Cohorts struct {
	// LiarShare is the fraction of the roster that lies.
	LiarShare float64
	// OfflineShare is the fraction of honest members that are offline at the end of an epoch.
	OfflineShare float64
	// Count is the number of cohorts.
	Count int
}

// DefaultCohorts returns the model behind the default parameters: 20% liars, and 15% hourly churn
// over the 6 minutes from agreeing on a roster to the end of its epoch.
func DefaultCohorts() Cohorts {
	return Cohorts{LiarShare: 0.2, OfflineShare: 0.015, Count: epoch.DefaultParameters().CohortCount}
}

// CohortRisk is the risk of one epoch's shuffle.
type CohortRisk struct {
	Size       int `json:"size"`
	QuorumSize int `json:"quorum_size"`
	// OverLimitProbability is the probability that one third or more of a given cohort lies.
	OverLimitProbability float64 `json:"over_limit_probability"`
	// StallProbability is the probability that a given cohort's honest online members are no quorum.
	StallProbability float64 `json:"stall_probability"`
	// AnyStallProbability is the same for at least one of all cohorts.
	AnyStallProbability float64 `json:"any_stall_probability"`
	// ForgeProbability is the probability that the liars of a given cohort are a quorum.
	ForgeProbability float64 `json:"forge_probability"`
}

// ComputeRisk returns the risk of cohorts with size seats each.
func (c Cohorts) ComputeRisk(size int) (CohortRisk, error) {
	if err := errors.Join(
		checkRange("liar share", c.LiarShare, 0, 1),
		checkRange("offline share", c.OfflineShare, 0, 1),
		checkRange("cohort count", c.Count, 1, epoch.MaxCohortCount),
		checkRange("size", size, 1, epoch.MaxCohortSize),
	); err != nil {
		return CohortRisk{}, err
	}
	quorumSize := certificate.ComputeQuorumSize(size)
	blockingCount := size - quorumSize + 1
	stallProbability := computeBinomialTail(size, blockingCount, 1-(1-c.LiarShare)*(1-c.OfflineShare))
	return CohortRisk{
		Size:                 size,
		QuorumSize:           quorumSize,
		OverLimitProbability: computeBinomialTail(size, blockingCount, c.LiarShare),
		StallProbability:     stallProbability,
		AnyStallProbability:  -math.Expm1(float64(c.Count) * math.Log1p(-stallProbability)),
		ForgeProbability:     computeBinomialTail(size, quorumSize, c.LiarShare),
	}, nil
}

// FindSize returns the smallest cohort whose AnyStallProbability is at most maxProbability.
func (c Cohorts) FindSize(maxProbability float64) (CohortRisk, error) {
	return findSize(epoch.MaxCohortSize, maxProbability, c.ComputeRisk, func(risk CohortRisk) float64 { return risk.AnyStallProbability })
}

// ApplyReachability returns c for a network in which LiarShare of all hosts lie, but only reachableShare
// of the honest ones can be reached and thus join the roster. Liars are always reachable.
func (c Cohorts) ApplyReachability(reachableShare float64) Cohorts {
	if c.LiarShare > 0 {
		c.LiarShare /= c.LiarShare + (1-c.LiarShare)*reachableShare
	}
	return c
}
