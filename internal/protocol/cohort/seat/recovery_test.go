package seat_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

// certifyHiddenBatch returns the certificate of a batch for which members vote. It requires an empty state.
func (l *liar) certifyHiddenBatch(members ...*node) *snapshot.Certificate {
	request := l.buildRequest(l.newEntry(0))
	if voteCount := l.countVotes(request, members...); voteCount != len(members) {
		l.Fatalf("voteCount=%d, expected %d", voteCount, len(members))
	}
	latest, _ := members[0].seat.View().GetLatest()
	hidden := &snapshot.Certificate{Checkpoint: latest.Checkpoint}
	hidden.Checkpoint.Timestamp = request.Timestamp
	hidden.Checkpoint.Batch = request.Batch.ID
	digest := hidden.Checkpoint.ComputeDigest(l.Network)
	collector := certificate.NewCollector(l.config.Cohort.Keys, digest[:])
	for _, signer := range append(members, l.node) {
		collector.Add(signer.config.SeatIndex, signer.SeatKey.Sign(digest[:]))
	}
	hidden.Multisignature, _ = collector.Aggregate()
	return hidden
}

// The liar reports a vote far ahead of its lane, and then reveals the certificate of the stored batch.
// Members that replaced that batch with the reported vote would adopt a lock that none of them can meet.
func TestReportedVoteDoesNotDiscardStoredBatchAfterPowerLoss(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	l := newLiar(nodes)
	hidden := l.certifyHiddenBatch(nodes[1], nodes[2])
	reported := []message.SignedBatchID{lane.SignBatchID(l.Network, l.id, snapshot.BatchID{Sequence: 2}, l.IdentityKey)}
	c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		if to == l.node && body.LaneQuery != nil {
			status := &message.LaneStatus{Nonce: body.LaneQuery.Nonce, Votes: reported}
			from.receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{LaneStatus: status}))
			from.receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{Certificate: hidden}))
		}
		return true
	}
	startNodes(nodes[1:]...)
	nodes[1].waitForTopic(60_000, 1, true)
}

// The members that have lost the record are a quorum, and their messages arrive before those of the last one.
func TestOneIntactMemberRestoresARecordAfterARollbackOfAllOthers(t *testing.T) {
	t.Parallel()
	const intactDelay = 400
	for name, keepsOldLog := range map[string]bool{"old logs": true, "empty logs": false} {
		t.Run(name, func(t *testing.T) {
			c, nodes := newRunningCluster(t, 4)
			restored, intact := nodes[:3], nodes[3]
			c.runFor(30_000)
			backups := map[*node][][]byte{}
			for _, n := range restored {
				if keepsOldLog {
					backups[n] = n.log
				}
			}
			c.registerProviders(nodes, 1, 0)
			c.runFor(11_000)
			for _, n := range restored {
				n.log = backups[n]
				n.start()
			}
			for range 300 {
				intact.uplinkFreeAt = float64(c.now + intactDelay)
				if c.runFor(100); nodes[0].servesTopic(0, true) {
					t.Fatal("a complete snapshot lacks the saved record")
				}
			}
			nodes[0].waitForTopic(30_000, 1, true)
		})
	}
}

// Only the intact member knows the successor's header, so it has sealed. The others have lost the record, and are a quorum.
func TestSealedMemberRestoresARecordBeforeTheSealingHeaderArrives(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	restored := nodes[:3]
	c.registerProviders(nodes, 1, 0)
	stopNodes(restored...)
	stopNodes(c.addCohort(c.now+3_000, 4)...)
	c.runFor(5_000)
	for _, n := range restored {
		n.log = nil
		n.isUnaware = true
		n.start()
	}
	for range 300 {
		if c.runFor(100); nodes[0].servesTopic(0, true) {
			t.Fatal("a complete snapshot lacks the saved record")
		}
	}
}

// restoreSealedMembers rotates the cohort of nodes, and restarts all of them but the last with logs from before the sealing header.
func (c *cluster) restoreSealedMembers(nodes []*node) {
	c.runFor(5_000)
	restored, backups := nodes[:len(nodes)-1], map[*node][][]byte{}
	for _, n := range restored {
		backups[n] = slices.Clone(n.log)
	}
	successors := c.addCohort(c.now+3_000, 4)
	c.runFor(5_000)
	c.registerProviders(successors, 1, 0)
	stopNodes(successors...)
	for _, n := range restored {
		n.log, n.isUnaware = backups[n], true
		n.start()
	}
}

// requireNoResumedCohort fails if n holds an unsealed certificate from the next 30 s.
func (n *node) requireNoResumedCohort() {
	n.Helper()
	for startedAt := n.now; n.now < startedAt+30_000; n.runFor(100) {
		if latest, _ := n.seat.View().GetLatest(); latest != nil && !latest.Checkpoint.IsSealed() && latest.Checkpoint.Timestamp > startedAt {
			n.Fatalf("the sealed cohort certified timestamp=%d, without its successor's record", latest.Checkpoint.Timestamp)
		}
	}
}

// The restored members never obtain the sealing header.
func TestSealOfOneIntactMemberKeepsRestoredMembersSealed(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	c.restoreSealedMembers(nodes)
	nodes[0].requireNoResumedCohort()
	stopNodes(nodes[3])
	startNodes(nodes[:3]...)
	nodes[0].requireNoResumedCohort()
}

// No seal reaches the restored members, and the intact member's header takes longer than the wait for late replies.
func TestRestoredMembersWaitForTheHeaderOfASealedMember(t *testing.T) {
	t.Parallel()
	const headerDelay = 2_500
	c, nodes := newRunningCluster(t, 4)
	c.restoreSealedMembers(nodes)
	c.isDelivered = func(from, _ *node, body *message.SeatMessage) bool { return from != nodes[3] || body.LaneStatus != nil }
	for _, n := range nodes[:3] {
		n.pollHeaders = func(holder *node) {
			c.schedule(c.now+headerDelay, func() {
				n.isUnaware = n.isUnaware && holder.isUnaware
				n.apply(func(s *seat.Seat) { s.ObserveHeaders(c.now) })
			})
		}
	}
	nodes[0].requireNoResumedCohort()
}

func TestFalseSealClaimDelaysACatchUpByABoundedTime(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	l := newLiar(nodes)
	c.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
		if to == l.node && body.LaneQuery != nil {
			from.receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{LaneStatus: &message.LaneStatus{Nonce: body.LaneQuery.Nonce, IsSealed: true}}))
		}
		return true
	}
	nodes[1].start()
	c.waitUntil(8_500, "the end of the catch-up", func() bool { return !nodes[1].seat.View().IsCatchingUp })
	nodes[1].saveEntry(c.newEntry(0), 10_000)
}
