package seat_test

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
)

// The first cohort never learns of its successors, and stays unfenced. The third cohort inherits the gap through a seal.
func TestGapSettlesAcrossHandovers(t *testing.T) {
	t.Parallel()
	const maxLease, activatesAt = 30_000, startTime + 3_000
	for _, version := range []int{epoch.Version3, epoch.Version4} {
		c := newCluster(t)
		c.Parameters.MaxLease, c.ProtocolVersion = maxLease, version
		c.addCohort(startTime, 1)[0].isUnaware = true
		c.addCohort(activatesAt, 1)
		c.runUntil(activatesAt + maxLease)
		third := c.addCohort(c.now+3_000, 1)[0]
		for c.runFor(12_000); c.now < activatesAt+2*maxLease+5*slotDuration; c.runFor(slotDuration) {
			proof := third.seat.View().GetIndexProof(epoch.GetRootShard(testTopic), c.now)
			expected := snapshot.GapOpen
			if version == epoch.Version4 && proof.Certificate.Checkpoint.Timestamp >= activatesAt+2*maxLease {
				expected = snapshot.GapSettled
			}
			entry := proof.ListEntries()[0]
			if actual := proof.Certificate.Checkpoint.GetGapState(); actual != expected || entry.IsBounded() != (expected == snapshot.GapSettled) ||
				proof.IsComplete(c.now) || c.now-entry.Timestamp > 2*slotDuration {
				t.Fatalf("version=%d, time=%d: gapState=%d, expected %d; entry=%+v", version, c.now-activatesAt, actual, expected, entry)
			}
		}
	}
}

func TestVersion4CohortInheritsFromVersion3(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.ProtocolVersion = epoch.Version3
	nodes := c.addCohort(startTime, 4)
	c.runUntil(startTime + 1_000)
	entry := c.newEntry(0)
	nodes[0].saveEntry(entry, 3_000)
	c.ProtocolVersion = epoch.Version4
	successors := c.addCohort(c.now+3_000, 4)
	c.requireCompleteFor(20_000, 1, nodes[0], successors[0])
	for version, n := range map[int]*node{epoch.Version3: nodes[0], epoch.Version4: successors[0]} {
		checkpoint := n.seat.View().GetIndexProof(epoch.GetRootShard(testTopic), c.now).Certificate.Checkpoint
		if expected := version == epoch.Version4; checkpoint.IsVersion4 != expected || checkpoint.IsRestOmitted() != expected {
			t.Errorf("version=%d: isVersion4=%t, isRestOmitted=%t", version, checkpoint.IsVersion4, checkpoint.IsRestOmitted())
		}
	}
	if err := successors[0].verifyReceipt(entry); err != nil {
		t.Error(err)
	}
}

// Anyone can derive such a certificate. It has valid signatures, but would pass for one with an empty vector and no inventory.
func TestMemberRefusesCertificateWithoutItsRest(t *testing.T) {
	t.Parallel()
	for _, omitsRest := range []bool{false, true} {
		c, first := newRunningCluster(t, 4)
		certified, _ := first[0].seat.View().GetLatest()
		if omitsRest {
			certified = certified.OmitRest()
		}
		envelope := newLiar(first).signEnvelope(&message.SeatMessage{Certificate: certified})
		first[1].log = nil
		first[1].start()
		if err := first[1].seat.HandleEnvelope(c.now, envelope); errors.Is(err, snapshot.ErrInvalid) != omitsRest {
			t.Errorf("omitsRest=%t: err=%v", omitsRest, err)
		}
	}
}
