package manifest

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// A liar can silence the backups with a certificate that it shows only to the coordinators. From protocol version 4,
// forwarderCount backups therefore pass it on. With 20% liars, they and the first rank all lie in 0.03% of the slots.
const forwarderCount = 4

func (c *coordinator) isForwarder(plan *slotPlan) bool {
	return plan.rank > 0 && plan.rank <= forwarderCount && c.seat.Header.HasVersion4()
}

// forwardNewCertificate reports whether it has forwarded a certificate that makes plan needless. It does not wait
// for the plan's turn, which a liar can postpone.
func (c *coordinator) forwardNewCertificate(plan *slotPlan) (isForwarded bool) {
	if !c.isForwarder(plan) || plan.checkedView == c.voter.view {
		return false
	}
	plan.checkedView = c.voter.view
	adequate, found := c.findAdequateCertificate(plan)
	if found {
		c.forwardDecision(adequate)
	}
	return found
}

// forwardDecision sends held to the members, from whom its proposer can have withheld it.
func (c *coordinator) forwardDecision(held certifiedIndex) {
	decision := message.ManifestMessage{Timestamp: held.getTimestamp(), Decision: &held.certificate.Multisignature, Proposer: &held.proposer}
	c.seat.Peer.Send(c.seat.Cohort, local.ListOtherSeats(c.seat.Cohort, nil), signMessage(c.seat, decision))
}
