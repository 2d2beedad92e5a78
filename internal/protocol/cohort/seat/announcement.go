package seat

import (
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// maxCheckingRank is the last rank that checks whether members receive the certificates.
const maxCheckingRank = 2

func (e *environment) announceCertificate(certificate *snapshot.Certificate) {
	e.send(e.signEnvelope(&message.SeatMessage{Certificate: certificate}), selectSeats(e.seatCount(), func(seat int) bool { return seat != e.SeatIndex })...)
}

// ensureAnnouncement runs when a turn relies on certificate, which a liar may have shown only to the
// coordinators. Rank 0 announces it. The next ranks do so if a random member lacks the previous slot too.
func (c *coordinator) ensureAnnouncement(certificate *snapshot.Certificate) {
	memberCount := c.seatCount() - c.laneCount()
	if c.turn.hasEnsuredAnnouncement || c.turn.rank > maxCheckingRank || memberCount == 0 {
		return
	}
	c.turn.hasEnsuredAnnouncement = true
	if c.turn.rank == 0 {
		c.announceCertificate(certificate)
		return
	}
	member, previousSlot := c.Cohort.Members[c.laneCount()+c.random.IntN(memberCount)], c.turn.slot-c.slotDuration()
	c.startCall(member.Address, &message.FetchRequest{Cohort: c.id, GetCertificate: true}, func(response *message.FetchResponse) {
		if response != nil && (response.Certificate == nil || !response.Certificate.Checkpoint.IsSealed() && response.Certificate.Checkpoint.Timestamp < previousSlot) {
			c.announceCertificate(certificate)
		}
	})
}
