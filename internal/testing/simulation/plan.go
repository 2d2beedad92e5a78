package simulation

import (
	"math/rand/v2"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/adversary"
)

// Plan holds the dimensions of a run. Seed determines everything else.
type Plan struct {
	Seed           uint64
	PeerCount      int
	CohortSize     int
	MaxCohortCount int
	TopicCount     int
	ProviderCount  int
	MaxLease       int64

	// LiarCount peers rotate through Behaviors. No cohort receives more of them than it tolerates.
	LiarCount int
	Behaviors []adversary.Behavior
	// Strategy is what the liars do in addition to Behaviors.
	Strategy Strategy
	// MeasuresDamage makes every provider renew on time, and the run last for Duration even if it stalls.
	MeasuresDamage bool

	// MaxLinkDelay bounds the one-way delay of a message, apart from retransmissions and faults.
	MaxLinkDelay int64
	// LossRate is the probability that a one-way message is lost, or that a call needs a retransmission.
	LossRate       float64
	MaxClockOffset int64

	// Duration is the period that holds the generation changes and the FaultCount faults.
	Duration   int64
	FaultCount int
	// DestroysPeers adds the permanent loss of up to half of the peers.
	DestroysPeers bool
	// FanOutBurst is cohort.Config.FanOutBurst. Proposals here are too small to need relays by default.
	FanOutBurst int64
}

// DrawPlan returns the plan of seed. Most cohorts are small, because there every vote matters and
// a round is cheap. A few are large enough to have reserve seats and seats that never propose.
func DrawPlan(seed uint64) Plan {
	random := rand.New(rand.NewPCG(seed, 0))
	plan := Plan{
		Seed:           seed,
		CohortSize:     drawElement(random, 4, 4, 4, 5, 5, 5, 7, 8),
		MaxCohortCount: drawElement(random, 1, 2, 2, 3),
		TopicCount:     1 + random.IntN(3),
		ProviderCount:  4 + random.IntN(9),
		MaxLease:       drawElement[int64](random, 24_000, 40_000, 120_000),
		Behaviors:      adversary.ListBehaviors(),
		MaxLinkDelay:   drawElement[int64](random, 2, 50, 50, 150),
		LossRate:       drawElement(random, 0, 0.005, 0.05),
		MaxClockOffset: drawElement[int64](random, 0, 50, epoch.ClockAllowance),
		Duration:       25_000 + random.Int64N(35_000),
		FaultCount:     drawElement(random, 0, 1, 2, 4, 8, 16),
		DestroysPeers:  random.IntN(10) == 0,
	}
	if random.IntN(50) == 0 {
		plan.CohortSize, plan.MaxCohortCount = drawElement(random, 14, 34), min(plan.MaxCohortCount, 2)
	}
	spareCount := min(random.IntN(2*plan.CohortSize), plan.CohortSize)
	if plan.DestroysPeers {
		spareCount, plan.MaxLease = plan.CohortSize, 24_000
	}
	plan.PeerCount = plan.CohortSize + spareCount
	tolerance := computeFaultTolerance(plan.CohortSize)
	plan.LiarCount = drawElement(random, tolerance, tolerance, random.IntN(tolerance))

	random.Shuffle(len(plan.Behaviors), func(i, j int) { plan.Behaviors[i], plan.Behaviors[j] = plan.Behaviors[j], plan.Behaviors[i] })
	plan.Behaviors = plan.Behaviors[:drawElement(random, 1, 3)]
	plan.FanOutBurst = drawElement[int64](random, 0, 1, 1, 30_000)
	return plan
}

// computeFaultTolerance returns the number of lying or rolled-back members that neither a quorum
// nor a 60% fence can be subverted by.
func computeFaultTolerance(cohortSize int) int {
	fenceSize := (3*cohortSize + 4) / 5
	return min(certificate.ComputeFaultLimit(cohortSize), fenceSize+certificate.ComputeQuorumSize(cohortSize)-cohortSize-1)
}
