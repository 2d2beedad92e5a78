package cohort

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/transport"
)

// Lengths are in bytes and rates in bytes per millisecond.
const (
	// Direct copies beyond the necessary ones cost a proposer at most 2.9 Mbit/s in any 10 s.
	defaultFanOutBurst = 2_600_000
	fanOutRate         = 100
	// A member relays one proposal of a proposer at a time, and 0.4 Mbit/s for it on average.
	maxRelayedLength = 1_000_000
	relayRate        = 50
	// maxDeliveryCount bounds how often a seat is sent the inputs of one attempt. The last copy is
	// direct whatever the budget, so lying relays cannot exclude a seat.
	maxDeliveryCount = 3
	// A proposal above streamThreshold needs a QUIC handshake and slow start on each of its two hops.
	streamThreshold  = transport.MaxDatagramMessageSize - 1_536 // less the frame, route and signature
	streamRelayDelay = 1_000
)

// byteBudget is a token bucket that can be overdrawn. The zero value is full.
type byteBudget struct{ spent, updatedAt int64 }

// getSpent returns the bytes that rate has not replenished by now.
func (b *byteBudget) getSpent(now, rate int64) int64 {
	b.spent, b.updatedAt = max(b.spent-rate*max(now-b.updatedAt, 0), 0), now
	return b.spent
}

// computeRouteLength returns the most seats, the relay included, that one copy of a proposal can reach.
func (s *Seat) computeRouteLength(proposalLength int) int {
	return min(int(math.Sqrt(float64(s.seatCount()))), 1+maxRelayedLength/proposalLength)
}

// needsDirectCopy selects the proposers, which would start a turn of their own if they missed this one.
// The seat calls itself too, so that its own vote passes the same checks and the same fsync.
func (s *Seat) needsDirectCopy(seat int) bool {
	return seat < epoch.CoordinatorCount || seat == s.config.SeatIndex || slices.Contains(s.round.proposers, seat)
}

// distributeProposal delivers proposal, a form of a with inputs, to recipients. It spends up to half
// of the remaining budget on direct copies, and asks their recipients to relay it to the other seats.
func (s *Seat) distributeProposal(a *attempt, proposal message.Proposal, recipients []int) {
	var directSeats, seats []int
	for _, seat := range recipients {
		switch a.deliveryCounts[seat]++; {
		case a.deliveryCounts[seat] > maxDeliveryCount:
		case s.needsDirectCopy(seat) || a.deliveryCounts[seat] == maxDeliveryCount:
			directSeats = append(directSeats, seat)
		default:
			seats = append(seats, seat)
		}
	}
	if len(seats)+len(directSeats) == 0 {
		return
	}
	length := len(codec.Encode(&proposal))
	routeLength := s.computeRouteLength(length)
	affordableCount := int(s.config.FanOutBurst-s.fanOut.getSpent(s.now, fanOutRate))/2/length - len(directSeats)
	directCount := min(len(seats), max(affordableCount, (len(seats)+routeLength-1)/routeLength))
	s.fanOut.spent = min(s.fanOut.spent+int64((directCount+len(directSeats))*length), s.config.FanOutBurst)
	if length > streamThreshold {
		a.redeliversAt = s.now + streamRelayDelay
	}

	s.random.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	relayCount := min(directCount, len(seats)-directCount)
	s.requestVotes(a, proposal, append(directSeats, seats[relayCount:directCount]...), &a.unservedSeats)
	for relay := range relayCount {
		proposal.Route = nil
		for index := relay; index < len(seats); index += directCount {
			proposal.Route = append(proposal.Route, seats[index])
		}
		s.requestVotes(a, proposal, seats[relay:relay+1], &a.unservedSeats)
	}
	// This request can overtake the relayed copy, so a seat that lacks the inputs is asked once more.
	s.requestVotes(a, a.proposal.OmitInputs(), seats[directCount:], &a.retrySeats)
}

// retryAttempt asks again the seats that have answered without a vote.
func (s *Seat) retryAttempt(a *attempt) {
	if s.now < a.redeliversAt {
		a.retrySeats, a.unservedSeats = append(a.retrySeats, a.unservedSeats...), nil
	}
	s.requestVotes(a, a.proposal.OmitInputs(), a.retrySeats, &a.unservedSeats)
	s.distributeProposal(a, a.proposal, a.unservedSeats)
	a.retrySeats, a.unservedSeats = nil, nil
}

// relayProposal forwards an authenticated proposal whose route starts at this seat.
func (s *Seat) relayProposal(proposal *message.Proposal) {
	budget := &s.proposers[proposal.Proposer].relayed
	if len(proposal.Route) < 2 || proposal.Route[0] != s.config.SeatIndex || budget.getSpent(s.now, relayRate) > 0 {
		return
	}
	length := len(codec.Encode(proposal))
	recipients := proposal.Route[1:min(len(proposal.Route), s.computeRouteLength(length))]
	budget.spent = int64(len(recipients) * length)
	seats := selectSeats(s.config.Cohort, func(seat int) bool { return slices.Contains(recipients, seat) })
	s.send(s.config.Cohort, seats, &message.SeatRequest{Cohort: s.id, Proposal: proposal})
}
