package ledger

import (
	"math/bits"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// Durations are in milliseconds.
const (
	// maxRotationStepCount is the number of headers over which an epoch's rotation is spread.
	maxRotationStepCount = 16
	// minRotationStep exceeds minGenerationDuration, so that a late step does not delay the following ones.
	minRotationStep = 10_000
	// A lead is the time from a header's publication to its activation, in which members prefetch.
	minRotationLead = 4_000
	maxRotationLead = 15_000
	// largeStateLead allows for twice the state. It is not the rule, because no urgent header can start during a lead.
	largeStateLead = 10_000
	// termGrace is how long a term outlasts its planned rotation, so that witnesses sign no extension
	// while the directory is on time.
	termGrace = epoch.ExtensionLead
)

// rotation is the timetable by which cohorts are redrawn. Each cohort has a fixed phase within the epoch.
type rotation struct {
	epochDuration int64
	// origin is the activation time of the latest header that drew all cohorts. It is a phase of cohort 0.
	origin int64
	// hasLargeState means that long leases let some cohort hold more than cohort_capacity units.
	hasLargeState bool
}

func (l *Ledger) getRotation(header *epoch.Header) rotation {
	timetable := rotation{epochDuration: l.genesis.GetParameters(header).EpochDuration, origin: l.state.RotationOrigin}
	if tracked := l.demand.layouts[header.Generation]; tracked != nil && l.Policy().HasVersion4() {
		timetable.hasLargeState = slices.Max(tracked.stateSizes) > l.Parameters().CohortCapacity
	}
	return timetable
}

// getStepBitCount returns the base-2 logarithm of the number of phases.
func (r rotation) getStepBitCount() int {
	return bits.Len64(uint64(min(max(r.epochDuration/minRotationStep, 1), maxRotationStepCount))) - 1
}

func (r rotation) getLead() int64 {
	step := r.epochDuration >> r.getStepBitCount()
	lead := min(max(step/3, minRotationLead), maxRotationLead)
	if r.hasLargeState {
		return max(lead, min(largeStateLead, step-minGenerationDuration))
	}
	return lead
}

// getRotationTime returns the planned activation time of the successors of term's cohorts.
func (r rotation) getRotationTime(term epoch.Term) int64 { return term.EndsAt - termGrace }

// planTerm returns the term of the cohort that header draws at index. It rotates at the first time of
// its phase that is over half an epoch away. Phases follow the index with its bits reversed, which
// spreads any number of cohorts evenly and moves none when cohorts are added.
func (r rotation) planTerm(header *epoch.Header, index int) epoch.Term {
	bitCount := r.getStepBitCount()
	step := int64(bits.Reverse8(uint8(index))) >> (8 - bitCount)
	phase := r.origin - step*r.epochDuration>>bitCount
	epochCount := (header.ActivatesAt+r.epochDuration/2-phase)/r.epochDuration + 1
	return epoch.Term{Generation: header.Generation, EndsAt: phase + epochCount*r.epochDuration + termGrace}
}

// listDueCohorts returns the cohorts of header whose successors must be drawn at time now to start on time.
func (r rotation) listDueCohorts(header *epoch.Header, now int64) (indexes []int) {
	for index := range header.Cohorts {
		if now+seedAllowance+signingAllowance+r.getLead() >= r.getRotationTime(header.Cohorts[index].Term) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
