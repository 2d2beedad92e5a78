package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// One liar certifies each slot before rank 0 has finished the probe that an abandoned round causes. It
// announces the certificate only to the coordinators, which then stay silent. Seekers ask the other members.
func TestCertificateAnnouncedOnlyToCoordinatorsReachesMembers(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 48)
	l, coordinators, members := newLiar(nodes), nodes[1:epoch.CoordinatorCount], nodes[epoch.CoordinatorCount:]
	sendMessage := func(body *message.SeatMessage, recipients []*node) {
		envelope := l.signEnvelope(body)
		for _, n := range recipients {
			c.schedule(c.now+linkDelay, func() { n.receiveEnvelope(l.node, envelope) })
		}
	}
	first, _ := nodes[1].seat.View().GetLatest()
	for slot := int64(startTime + slotDuration); slot < startTime+20*slotDuration; slot += slotDuration {
		c.runUntil(slot - 100)
		checkpoint := first.Checkpoint
		checkpoint.Timestamp = slot
		digest := checkpoint.ComputeVoteDigest(c.Network, false)
		collector := certificate.NewCollector(l.config.Cohort.Keys, digest[:])
		c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
			if to == l.node && body.Vote != nil && body.Vote.Checkpoint == checkpoint.ComputeDigest(c.Network) && !body.Vote.IsIncomplete {
				if collector.Add(from.config.SeatIndex, body.Vote.Signature); collector.Count() == l.config.Cohort.Keys.QuorumSize() {
					multisignature, _ := collector.Aggregate()
					sendMessage(&message.SeatMessage{Certificate: &snapshot.Certificate{Checkpoint: checkpoint, Multisignature: multisignature}}, coordinators)
				}
			}
			return true
		}
		sendMessage(&message.SeatMessage{Request: &message.VoteRequest{Timestamp: slot - slotDuration}}, coordinators)
		sendMessage(&message.SeatMessage{Request: &message.VoteRequest{Timestamp: slot}}, members)
		if _, isComplete := members[0].readTopic(); !isComplete {
			t.Errorf("slotIndex=%d: the member has no complete snapshot", (slot-startTime)/slotDuration)
		}
	}
}

func TestMembersStayFreshUnderConsecutiveLeadersThatWithholdAnnouncements(t *testing.T) {
	t.Parallel()
	const liarCount = 6
	c, nodes := newRunningCluster(t, 19)
	c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		return body.Certificate == nil || from.config.SeatIndex >= liarCount || to.config.SeatIndex < epoch.CoordinatorCount
	}
	for slotIndex := range epoch.CoordinatorCount + liarCount {
		c.runFor(slotDuration)
		if _, isComplete := nodes[len(nodes)-1].readTopic(); !isComplete {
			t.Errorf("slotIndex=%d: the member has no complete snapshot", slotIndex)
		}
	}
}

func TestMemberFetchesCertificatesWhoseAnnouncementIsLostWithinItsBudget(t *testing.T) {
	t.Parallel()
	const slotCount = 20
	c, nodes := newRunningCluster(t, 19)
	member := nodes[len(nodes)-1]
	c.isDelivered = func(_, to *node, body *message.SeatMessage) bool { return body.Certificate == nil || to != member }
	c.runUntil(c.now - c.now%slotDuration + slotDuration - 1)
	var repairedSlots []int
	for slotIndex := range slotCount {
		c.runFor(slotDuration)
		if latest, _ := member.seat.View().GetLatest(); c.now-latest.Checkpoint.Timestamp < slotDuration {
			repairedSlots = append(repairedSlots, slotIndex)
		}
	}
	if count := len(repairedSlots); count < 3 || count > 5 || repairedSlots[0] != 0 {
		t.Errorf("repairedSlots=%v of slotCount=%d, expected the first, and 3 to 5 in all", repairedSlots, slotCount)
	}
}
