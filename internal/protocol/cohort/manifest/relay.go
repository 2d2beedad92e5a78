package manifest

import (
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

const (
	// maxDirectReportCount is the number of report copies, about 600 bytes each, that a coordinator sends without relays.
	maxDirectReportCount = 512
	// Two relays per group leave 4% of the members without a copy at 20% liars.
	relaysPerGroup = 2
	groupSize      = 16
)

// relayPlan divides a cohort into groups whose leading seats forward a proposal to the rest. It
// follows from the proposal, so no coordinator can make one member forward more than one group.
type relayPlan [][]int

func planRelays(cohort *epoch.Cohort, proposal *message.ManifestMessage) relayPlan {
	size := groupSize
	if len(proposal.Proposal.Reports)*len(cohort.Members) <= maxDirectReportCount {
		size = 1
	}
	seats := shuffleSeats(len(cohort.Members), proposal.Timestamp, proposal.Sender)
	return slices.Collect(slices.Chunk(seats, size))
}

// shuffleSeats returns the same permutation of seatCount seats on every member.
func shuffleSeats(seatCount int, timestamp int64, salt int) []int {
	return rand.New(rand.NewPCG(uint64(timestamp), uint64(salt))).Perm(seatCount)
}

// listRelays returns the seats that get the proposal from its coordinator.
func (p relayPlan) listRelays() (relays []int) {
	for _, group := range p {
		relays = append(relays, group[:min(relaysPerGroup, len(group))]...)
	}
	return relays
}

// listTargets returns the seats to which seat forwards the proposal.
func (p relayPlan) listTargets(seat int) []int {
	for _, group := range p {
		if len(group) > relaysPerGroup && slices.Contains(group[:relaysPerGroup], seat) {
			return group[relaysPerGroup:]
		}
	}
	return nil
}
