package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// The coordinators ignore a waiting advertisement. The withdrawal before it is saved by the predecessor, whose
// seal then accounts for the advertisement, or by the successor.
func TestWaitingWriteIsOverdueOnlyAfterSuccessorsOwnWithdrawal(t *testing.T) {
	t.Parallel()
	for _, isInherited := range []bool{true, false} {
		c, nodes := newRunningCluster(t, 4)
		p := c.registerProviders(nodes, 1, 0)[0]
		withdrawal := p.signEntry(c.now, 0)
		if isInherited {
			nodes[0].saveEntry(withdrawal, 3_000)
		}
		c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
		successors := c.addCohort(c.now+6_000, 19)
		c.runFor(1_000)
		for _, member := range successors[epoch.CoordinatorCount:] {
			member.submitEntry(p.signEntry(c.now, lease), true)
		}
		c.runFor(7_000)
		successors[0].saveEntry(withdrawal, 8_000)
		if latest, _ := successors[0].seat.View().GetLatest(); latest.IsComplete() != isInherited {
			t.Errorf("isInherited=%t: isComplete=%t", isInherited, latest.IsComplete())
		}
	}
}

// certifyBatch returns the certificate of the first batch of l's lane, and announces it to nobody.
func (l *liar) certifyBatch(members []*node, entries []snapshot.Entry, handover message.Handover) *snapshot.Certificate {
	l.runUntil(l.now - l.now%slotDuration + 2*slotDuration - 200)
	latest, _ := members[0].seat.View().GetLatest()
	request := message.VoteRequest{Timestamp: latest.Checkpoint.Timestamp, Vector: latest.Checkpoint.Vector}
	l.attachBatch(&request, entries, handover)
	certified := &snapshot.Certificate{Checkpoint: latest.Checkpoint}
	certified.Checkpoint.Batch = request.Batch.ID
	digest := certified.Checkpoint.ComputeVoteDigest(l.Network, false)
	collector := certificate.NewCollector(l.config.Cohort.Keys, digest[:])
	isDelivered := l.isDelivered
	l.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		if to == l.node && body.Vote != nil {
			collector.Add(from.config.SeatIndex, body.Vote.Signature)
		}
		return isDelivered(from, to, body)
	}
	l.countVotes(request, members...)
	l.waitUntil(1_000, "the votes for the batch", func() bool {
		certified.Multisignature, _ = collector.Aggregate()
		return certified.CountSigners() == len(members)
	})
	l.isDelivered = isDelivered
	return certified
}

func (l *liar) announceCertificate(certified *snapshot.Certificate, members []*node) {
	for _, member := range members {
		member.receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{Certificate: certified}))
	}
}

// A liar hides a certified withdrawal until the successor has imported a complete seal without it. Another
// liar then imports a later seal, which holds the withdrawal and lacks the provider's new advertisement.
func TestWithdrawalInSecondSealMakesWaitingWriteOverdue(t *testing.T) {
	t.Parallel()
	const seatCount = 19
	c, nodes := newRunningCluster(t, seatCount)
	sealer, p := newLiar(nodes), c.newProvider(0)
	nodes[1].saveEntry(p.signEntry(c.now, lease), 5_000)
	var laterSeal *snapshot.Certificate
	censorWrites := func(_, _ *node, body *message.SeatMessage) bool {
		if seal := body.Certificate; seal != nil && seal.Checkpoint.IsSealed() && seal.Checkpoint.Vector[0] > 0 {
			laterSeal = seal
		}
		return body.Writes == nil
	}
	escalateAdvertisement := func(members []*node) {
		c.isDelivered = censorWrites
		for _, member := range members[epoch.CoordinatorCount:] {
			member.submitEntry(p.signEntry(c.now, lease), true)
		}
	}
	hidden := sealer.certifyBatch(nodes[1:], []snapshot.Entry{p.signEntry(c.now, 0)}, message.Handover{})
	escalateAdvertisement(nodes)
	c.runFor(60_000)

	activatesAt := c.now - c.now%slotDuration + 6*slotDuration
	successors := c.addCohort(activatesAt, seatCount)
	importer := newLiar(successors)
	escalateAdvertisement(successors)
	c.runUntil(activatesAt + 2*slotDuration - 300)
	sealer.announceCertificate(hidden, nodes[1:])
	c.waitUntil(3_000, "a seal with the withdrawal", func() bool { return laterSeal != nil })
	successors[1].waitForTopic(3_000, 1, true)

	imported := message.Import{
		Source: sealer.id, Certificate: laterSeal, IsIncomplete: laterSeal.CountIncompleteSigners() > certificate.ComputeFaultLimit(seatCount),
	}
	importer.announceCertificate(importer.certifyBatch(successors[1:], nil, message.Handover{Imports: []message.Import{imported}}), successors[1:])
	for c.runFor(2 * slotDuration); c.now < activatesAt+30_000; c.runFor(slotDuration) {
		if latest, _ := successors[1].seat.View().GetLatest(); latest.Checkpoint.Vector[0] == 0 || latest.IsComplete() {
			t.Errorf("%d ms after the handover: vector=%v, isComplete=%t", c.now-activatesAt, latest.Checkpoint.Vector, latest.IsComplete())
		}
	}
	c.isDelivered = nil
	successors[1].waitForTopic(10_000, 1, true)
}
