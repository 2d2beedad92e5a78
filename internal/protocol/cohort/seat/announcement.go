package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

const (
	// maxCheckingRank is the last rank that checks whether members receive the certificates.
	maxCheckingRank = 2
	// announcementTimeout is how long after its vote, in milliseconds, a member expects the certificate.
	announcementTimeout = 800
)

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

// announcementMonitor repairs the loss of an announcement, which is sent once. It asks the requester of the
// seat's latest vote for the certificate, within a budget, because a slow round looks the same.
type announcementMonitor struct {
	*environment
	history *history

	timestamp int64
	requester int
	isWaiting bool
	timer     timer
	budget    tokenBucket
}

func (m *announcementMonitor) observeVote(timestamp int64, requester int) {
	if timestamp > m.timestamp && requester != m.SeatIndex {
		m.timestamp, m.requester, m.isWaiting = timestamp, requester, true
		m.timer = timer{startedAt: m.now, expiresAt: m.now + announcementTimeout}
	}
}

func (m *announcementMonitor) advance() {
	m.isWaiting = m.isWaiting && !m.history.knowsCertificateFrom(m.timestamp)
	if !m.isWaiting || !m.awaitTimer(&m.timer) {
		return
	}
	m.isWaiting = false
	if m.budget.trySpend(m.now, m.getAnnouncementFetchLimit(), 1) {
		m.startCall(m.Cohort.Members[m.requester].Address, &message.FetchRequest{Cohort: m.id, GetCertificate: true}, func(response *message.FetchResponse) {
			if response != nil && response.Certificate != nil {
				_ = m.history.acceptCertificate(response.Certificate) // A response is unsigned, so an invalid one proves no offense.
			}
		})
	}
}

// knowsCertificateFrom reports whether the seat has a certificate with at least timestamp, with or without its state.
func (h *history) knowsCertificateFrom(timestamp int64) bool {
	return len(h.certified) > 0 && h.certified[len(h.certified)-1].Checkpoint.Timestamp >= timestamp ||
		slices.ContainsFunc(h.waiting, func(waiting *snapshot.Certificate) bool { return waiting.Checkpoint.Timestamp >= timestamp })
}
