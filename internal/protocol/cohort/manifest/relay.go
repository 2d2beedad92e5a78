package manifest

import (
	"math/rand/v2"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

const (
	// maxDirectLength is the bytes that a coordinator sends at once without relays.
	maxDirectLength = 200_000
	// uplinkRate, in bytes per millisecond, lies between a slow home link and the default bandwidth budget.
	uplinkRate = 400
)

// relayShape divides a cohort into groups of groupSize seats, of which relayCount forward a proposal to the others.
type relayShape struct{ relayCount, groupSize int }

// getRelayShape returns the shape for seat's cohort. With 20% liars, two relays leave 4% of the groups without
// a copy, and three 0.8%. Both cost the coordinator the same. Only aggregated proposals are short enough for three.
func getRelayShape(seat local.Seat) relayShape {
	if seat.Header.HasVersion4() {
		return relayShape{relayCount: 3, groupSize: 24}
	}
	return relayShape{relayCount: 2, groupSize: 16}
}

// relayPlan holds the groups, whose leading seats are their relays. It follows from the proposal,
// so no coordinator can make one member forward more than one group.
type relayPlan struct {
	relayCount int
	groups     [][]int
}

func planRelays(seat local.Seat, proposal *message.ManifestMessage) relayPlan {
	shape, seatCount := getRelayShape(seat), len(seat.Cohort.Members)
	if seatCount <= countDirectCopies(proposal.Proposal) {
		shape.groupSize = 1
	}
	seats := shuffleSeats(seatCount, proposal.Timestamp, proposal.Sender)
	return relayPlan{shape.relayCount, slices.Collect(slices.Chunk(seats, shape.groupSize))}
}

// countDirectCopies returns how many copies of proposal fit maxDirectLength.
func countDirectCopies(proposal *message.ManifestProposal) int {
	return maxDirectLength / max(proposal.Length(), 1)
}

func countRelays(seat local.Seat) int {
	shape := getRelayShape(seat)
	return shape.relayCount * len(seat.Cohort.Members) / shape.groupSize
}

// estimateDelivery returns the time that proposal spends on the uplinks of its coordinator and of a relay.
func estimateDelivery(seat local.Seat, proposal *message.ManifestProposal) int64 {
	copyCount := len(seat.Cohort.Members)
	if shape := getRelayShape(seat); copyCount > countDirectCopies(proposal) {
		copyCount = countRelays(seat) + shape.groupSize - shape.relayCount
	}
	return int64(copyCount * proposal.Length() / uplinkRate)
}

// shuffleSeats returns the same permutation of seatCount seats on every member.
func shuffleSeats(seatCount int, timestamp int64, salt int) []int {
	return rand.New(rand.NewPCG(uint64(timestamp), uint64(salt))).Perm(seatCount)
}

// listRelays returns the seats that get the proposal from its coordinator. Every group gets one copy before any gets its next.
func (p relayPlan) listRelays() (relays []int) {
	for rank := range p.relayCount {
		for _, group := range p.groups {
			if rank < len(group) {
				relays = append(relays, group[rank])
			}
		}
	}
	return relays
}

// listTargets returns the seats to which seat forwards the proposal. Each relay of a group starts with other seats.
func (p relayPlan) listTargets(seat int) []int {
	for _, group := range p.groups {
		if rank := slices.Index(group, seat); rank >= 0 && rank < p.relayCount && len(group) > p.relayCount {
			targets := group[p.relayCount:]
			start := rank * len(targets) / p.relayCount
			return slices.Concat(targets[start:], targets[:start])
		}
	}
	return nil
}
