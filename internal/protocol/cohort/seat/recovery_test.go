package seat_test

import (
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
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
