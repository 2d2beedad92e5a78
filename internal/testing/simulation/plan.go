package simulation

import (
	"fmt"
	"math/rand/v2"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/testing/adversary/attack"
)

// Plan holds the dimensions of a run. Seed determines everything else.
type Plan struct {
	Seed uint64
	// PeerCount peers are on the roster at all times, and the first LiarCount of them follow Strategy.
	PeerCount int
	LiarCount int
	Strategy  attack.Strategy

	// ProtocolVersion is that of the genesis. The network keeps it.
	ProtocolVersion int
	// The following are the network parameters of the same names.
	CohortSize, CohortCount, CohortCapacity, SplitThreshold int
	EpochDuration, HeaderLifetime, MaxLease                 int64

	TopicCount    int
	ProviderCount int
	// SteadyProviderCount further providers arrive within 18 s, and then only renew leases of SteadyLease ms.
	SteadyProviderCount int
	SteadyLease         int64
	// RestartingProviderCount further providers change, withdraw, crash and return with old disks. They need protocol version 4.
	RestartingProviderCount int
	// FloodKeyCount further providers with large records arrive at once, on one topic.
	FloodKeyCount int
	// AttackerKeyCount further providers arrive within 20 s, on one topic, and escalate each record at once. They
	// may delay writes, but no lookup may fail.
	AttackerKeyCount int

	// MaxLinkDelay bounds the one-way delay of a message, apart from queues, retransmissions and faults.
	MaxLinkDelay int64
	// UplinkRate is the bytes per millisecond that each honest peer can send.
	UplinkRate int64
	// LossRate is the probability that a one-way message is lost, or that a call needs a retransmission.
	LossRate       float64
	MaxClockOffset int64

	// The honest nodes share MachineCount machines of CoresPerMachine cores. If MachineCount is 0, CPU time is unlimited.
	MachineCount    int
	CoresPerMachine float64
	// A starvation multiplies all CPU times by StarvationSlowdown during the last StarvationDuration ms of Duration.
	StarvationDuration, StarvationSlowdown int64

	// Duration is the period that holds the FaultCount faults.
	Duration   int64
	FaultCount int
	// FaultKinds, if not nil, limits the faults to those with these names in scheduleFaults.
	FaultKinds []string
	// DestroysPeers adds the permanent loss of up to half of the peers, which new ones replace.
	DestroysPeers bool
	// AwaitsRetirement continues the run until the sealed seats have retired.
	AwaitsRetirement bool
}

// HasFaults reports whether anything but liars can make a lookup incomplete.
func (p *Plan) HasFaults() bool {
	return p.FaultCount > 0 || p.DestroysPeers || p.FloodKeyCount > 0 || p.StarvationDuration > 0
}

// Profile selects the cohort size and the number of liars.
type Profile string

// Values of Profile.
const (
	// SmallCohorts have up to f liars. Every vote matters there, and a round is cheap.
	SmallCohorts Profile = "small"
	// OneFifth has 20% liars in cohorts of 5 to 160 seats.
	OneFifth Profile = "fifth"
	// FaultLimit has 53 liars in each cohort of 160 seats.
	FaultLimit Profile = "limit"
)

// DrawPlan returns the plan of seed.
func DrawPlan(profile Profile, seed uint64) (Plan, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	plan := Plan{
		Seed:            seed,
		ProtocolVersion: epoch.ProtocolVersion,
		Strategy:        attack.DrawStrategy(random),
		CohortCount:     drawElement(random, 1, 1, 2),
		CohortCapacity:  drawElement(random, 32, 4096, 4096),
		SplitThreshold:  drawElement(random, 12, 2048),
		EpochDuration:   drawElement[int64](random, 30_000, 30_000, 60_000, 300_000),
		MaxLease:        drawElement[int64](random, 30_000, 60_000),
		TopicCount:      1 + random.IntN(3),
		ProviderCount:   4 + random.IntN(9),
		MaxLinkDelay:    drawElement[int64](random, 2, 50, 50, 150),
		UplinkRate:      drawElement[int64](random, 250, 625, 625, 6_250),
		LossRate:        drawElement(random, 0, 0.005, 0.02),
		MaxClockOffset:  drawElement[int64](random, 0, 50, 50, epoch.ClockAllowance),
		Duration:        drawBetween(random, 45_000, 110_000),
		FaultCount:      drawElement(random, 0, 0, 1, 2, 4, 8, 16),
		DestroysPeers:   random.IntN(10) == 0,
	}
	switch profile {
	case SmallCohorts:
		plan.CohortSize = drawElement(random, 4, 4, 4, 5, 7, 7, 7, 10, 16)
		faultLimit := certificate.ComputeFaultLimit(plan.CohortSize)
		plan.LiarCount = drawElement(random, faultLimit, faultLimit, faultLimit-1)
	case OneFifth:
		plan.CohortSize = drawElement(random, 5, 5, 10, 10, 10, 15, 20, 20, 20, drawElement(random, 40, 40, 40, 40, 160))
		plan.LiarCount = plan.CohortSize / 5
	case FaultLimit:
		plan.CohortSize = 160
		plan.LiarCount = certificate.ComputeFaultLimit(plan.CohortSize)
	default:
		return Plan{}, fmt.Errorf("draw plan: profile=%q, expected %s, %s or %s", profile, SmallCohorts, OneFifth, FaultLimit)
	}
	plan.PeerCount = plan.CohortSize
	if profile == SmallCohorts {
		plan.PeerCount += drawElement(random, 0, 0, 2, plan.CohortSize)
		plan.AwaitsRetirement = random.IntN(4) == 0
	}
	if plan.DestroysPeers {
		plan.EpochDuration = min(plan.EpochDuration, 60_000) // recovery can take until the header expires
	}
	plan.HeaderLifetime = drawElement[int64](random, 2, 4, 4) * plan.EpochDuration
	if random.IntN(25) == 0 {
		plan.FloodKeyCount = 2_400 / plan.CohortSize
		plan.CohortCapacity = 4096
		plan.SplitThreshold = 512
	}
	if plan.CohortSize == 160 {
		plan.reduceCost(random)
	}
	return plan, nil
}

// reduceCost limits 19 of 20 plans to one cohort, one handover and two faults.
func (p *Plan) reduceCost(random *rand.Rand) {
	if random.IntN(20) == 0 {
		return
	}
	p.CohortCount = 1
	p.CohortCapacity = 4096
	p.SplitThreshold = 2048
	p.EpochDuration = 18_000
	p.Duration = 31_000
	p.FaultCount = min(p.FaultCount, 2)
	p.FloodKeyCount = 0
	p.DestroysPeers = false
}
