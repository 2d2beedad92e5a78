package adversary

import (
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/network/rpc"
)

// seatCall is a one-way message between seats, with its body decoded.
type seatCall struct {
	*call[message.Envelope, rpc.Empty]
	body   *message.SeatMessage
	cohort *cohortInfo
}

// newSeatRule returns a rule that applies edit to seat messages. At OutgoingRequest it skips relayed
// messages, and signs an altered body. At IncomingRequest edit can only observe or drop.
func newSeatRule(stage Stage, edit func(*Liar, *seatCall) verdict) rule {
	return newRule(stage, rpc.SeatMessage, func(l *Liar, envelopeCall *call[message.Envelope, rpc.Empty]) verdict {
		envelope := envelopeCall.request
		c := &seatCall{call: envelopeCall, body: &message.SeatMessage{}, cohort: l.findCohort(envelope.Cohort)}
		if c.cohort == nil || stage == OutgoingRequest && envelope.Sender != c.cohort.ownSeat || codec.Decode(envelope.Body, c.body) != nil {
			return unchanged
		}
		result := edit(l, c)
		if result == altered {
			c.request = l.signEnvelope(c.cohort, c.body)
		}
		return result
	})
}

func (l *Liar) signEnvelope(cohort *cohortInfo, body *message.SeatMessage) *message.Envelope {
	return message.SignEnvelope(l.networkID(), cohort.id, cohort.ownSeat, l.identityKey, body)
}

// isForCoordinator reports whether the recipient of c has a lane.
func (c *seatCall) isForCoordinator() bool {
	return c.cohort.findSeat(c.Remote) < epoch.CoordinatorCount
}

// isVoteForRival reports whether c is a vote for a coordinator outside the coalition.
func (c *seatCall) isVoteForRival() bool {
	return c.body.Vote != nil && !slices.Contains(c.cohort.lyingSeats, c.cohort.findSeat(c.Remote))
}
