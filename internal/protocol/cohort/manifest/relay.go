package manifest

import (
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
)

const (
	// maxDirectLength is the bytes that a coordinator sends at once without relays.
	maxDirectLength = 200_000
	// uplinkRate, in bytes per millisecond, lies between a slow home link and the default bandwidth budget.
	uplinkRate = 400
	// Two relays per group leave 4% of the members without a copy at 20% liars.
	relaysPerGroup = 2
	groupSize      = 16
)

// relayPlan divides a cohort into groups whose leading seats forward a proposal to the rest. It
// follows from the proposal, so no coordinator can make one member forward more than one group.
type relayPlan [][]int

func planRelays(cohort *epoch.Cohort, proposal *message.ManifestMessage) relayPlan {
	size := groupSize
	if len(cohort.Members) <= countDirectCopies(proposal.Proposal) {
		size = 1
	}
	seats := shuffleSeats(len(cohort.Members), proposal.Timestamp, proposal.Sender)
	return slices.Collect(slices.Chunk(seats, size))
}

// countDirectCopies returns how many copies of proposal fit maxDirectLength.
func countDirectCopies(proposal *message.ManifestProposal) int {
	return maxDirectLength / max(proposal.Length(), 1)
}

func countRelays(cohort *epoch.Cohort) int { return relaysPerGroup * len(cohort.Members) / groupSize }

// estimateDelivery returns the time that proposal spends on the uplinks of its coordinator and of a relay.
func estimateDelivery(cohort *epoch.Cohort, proposal *message.ManifestProposal) int64 {
	copyCount := len(cohort.Members)
	if copyCount > countDirectCopies(proposal) {
		copyCount = countRelays(cohort) + groupSize - relaysPerGroup
	}
	return int64(copyCount * proposal.Length() / uplinkRate)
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
