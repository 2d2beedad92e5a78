package cohort

import (
	"errors"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/network/rpc"
)

func keepCheckpoint(*snapshot.Checkpoint) {}

func TestReceiptNeedsQuorum(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	c.setOffline(seats[6:], true)
	entry := c.submit(seats[0], 0, testLease)
	c.runFor(10_000)
	if err := c.verifyReceipt(seats[0], entry); !errors.Is(err, rpc.ErrUnavailable) {
		t.Fatalf("receipt with 6 of 10 seats: error=%v", err)
	}
	c.assertTopic(seats[0], 0, false)

	c.setOffline(seats[6:7], false)
	c.runFor(5_000)
	if err := c.verifyReceipt(seats[0], entry); err != nil {
		t.Fatal(err)
	}
	c.assertTopic(seats[6], 1, true)
}

func TestReservesReplaceCoordinators(t *testing.T) {
	c, seats := newCluster(t, 40)
	c.setOffline(seats[:12], true)
	c.save(seats[30], 0, testLease)
	c.assertTopic(seats[39], 1, true)
}

func TestMemberRefusesFalseCheckpoints(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	entry := c.save(seats[0], 0, testLease)
	voters := seats[2:] // one per case, because a voter bans the proposer of an invalid checkpoint
	for name, modify := range map[string]func(*snapshot.Checkpoint){
		"inflated count":   func(p *snapshot.Checkpoint) { p.RecordCount++ },
		"wrong root":       func(p *snapshot.Checkpoint) { p.Root[0]++ },
		"future timestamp": func(p *snapshot.Checkpoint) { p.Timestamp++ },
		"old timestamp":    func(p *snapshot.Checkpoint) { p.Timestamp -= maxProposalAge + 1 },
		"early seal":       func(p *snapshot.Checkpoint) { p.Sealed = true },
		"invented gap":     func(p *snapshot.Checkpoint) { p.Gaps = []snapshot.Gap{{}} },
		"other cohort":     func(p *snapshot.Checkpoint) { p.Cohort.Index++ },
	} {
		if response, _ := c.propose(seats[0], voters[0], modify, entry); response.Vote != nil {
			t.Errorf("%s: member voted", name)
		}
		voters = voters[1:]
	}
	if response, err := c.propose(seats[0], seats[1], keepCheckpoint, entry); err != nil || response.Vote == nil {
		t.Fatalf("unmodified checkpoint: response=%+v, error=%v", response, err)
	}
}

func TestMemberReportsOmittedRecord(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	entry := c.save(seats[0], 0, testLease)
	response, err := c.propose(seats[0], seats[1], keepCheckpoint)
	if err != nil || response.Vote != nil || len(response.Missing) != 1 || !slices.Equal(response.Missing[0].Record, entry.Record.Bytes()) {
		t.Fatalf("response=%+v, error=%v", response, err)
	}
}

func TestMemberRefusesBorrowedTicket(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	entry := c.directory.NewEntry(0, testTopic, c.now, testLease)
	entry.Ticket = c.directory.NewEntry(1, testTopic, c.now, testLease).Ticket
	if _, err := c.propose(seats[0], seats[1], keepCheckpoint, entry); !errors.Is(err, record.ErrInvalidSignature) {
		t.Fatalf("error=%v, expected ErrInvalidSignature", err)
	}
	if _, err := c.propose(seats[0], seats[1], keepCheckpoint); !errors.Is(err, rpc.ErrRejected) {
		t.Fatalf("next proposal of the same seat: error=%v, expected ErrRejected", err)
	}
}

func TestReplayDoesNotUndoWithdrawal(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	entry := c.save(seats[0], 0, testLease)
	c.save(seats[1], 0, 0)
	if err := seats[2].Submit(c.now, entry.Registration()); err != nil {
		t.Fatal(err)
	}
	if response, _ := c.propose(seats[0], seats[1], keepCheckpoint, entry); response.Vote != nil {
		t.Fatal("member voted for the withdrawn record")
	}
	c.runFor(4_000)
	c.assertTopic(seats[2], 0, true)
}

func TestRolledBackSeatCatchesUpBeforeVoting(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	oldDisk := seats[1].GetDurableState()
	c.save(seats[0], 0, testLease)
	restarted := c.restartSeat(seats[1], oldDisk)
	for range 16 {
		if response, _ := c.propose(seats[0], restarted, keepCheckpoint); response.Vote != nil {
			t.Fatal("rolled-back seat voted for a state without the saved record")
		}
		c.runFor(500)
	}
	c.assertTopic(restarted, 1, true)
}

func TestAllSeatsRestartAtOnce(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	c.save(seats[0], 0, testLease)
	for index, seat := range seats {
		seats[index] = c.restartSeat(seat, seat.GetDurableState())
	}
	c.runFor(10_000)
	c.assertTopic(seats[9], 1, true)
}

func TestLeaseLapsedInOutageMarksSnapshotsIncomplete(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	c.save(seats[0], 0, c.parameters.MinLease)
	c.setOffline(seats, true)
	c.runFor(c.parameters.MinLease)
	c.setOffline(seats, false)
	c.runFor(3_000)
	c.assertTopic(seats[0], 0, false)
	c.save(seats[0], 0, c.parameters.MinLease)
	c.runFor(renewalGracePeriod)
	c.assertTopic(seats[0], 1, true)
}

func TestMemberNeverServesForgedCertificate(t *testing.T) {
	c, seats := newCluster(t, 30)
	liar, member := seats[0], seats[29]
	forged := &message.Decision{Certificate: *liar.View().getLatest().certificate}
	if _, err := c.propose(liar, member, func(p *snapshot.Checkpoint) { forged.Certificate.Checkpoint = *p }); err != nil {
		t.Fatal(err)
	}
	forged.Signature = liar.signDigest(forged.ComputeDigest(c.directory.Network))
	_, _ = member.HandleRequest(c.now, &message.SeatRequest{Cohort: member.id, Decision: forged})
	c.assertTopic(member, 0, true)
}

// BenchmarkIdleRound measures the CPU time of one round over all seats of a default cohort.
func BenchmarkIdleRound(b *testing.B) {
	c, _ := newCluster(b, 160)
	for b.Loop() {
		c.runFor(c.parameters.RoundInterval)
	}
}

func TestBacklogOfOutageStaysOutOfProposals(t *testing.T) {
	c, seats := newCluster(t, testSeatCount)
	c.setOffline(seats[6:], true)
	const providerCount = 5 * maxProposedCount
	for provider := range providerCount {
		c.submit(seats[0], provider, testLease)
	}
	c.runFor(25_000)
	if count := seats[0].GetDurableState().Records.RecordCount(); count > 2*maxProposedCount {
		t.Fatalf("every proposal must repeat %d uncertified records", count)
	}
	c.setOffline(seats, false)
	c.runFor(15_000)
	c.assertTopic(seats[9], providerCount, true)
}

func TestDecisionThatPrecedesItsBaseIsAccepted(t *testing.T) {
	c, seats := newCluster(t, 30)
	late := seats[29]
	c.isOffline[late] = true
	entry := c.save(seats[0], 0, testLease)
	c.isOffline[late] = false
	var downloads []*Message
	c.filterMessage = func(sender *Seat, message *Message) bool {
		if sender == late {
			downloads = append(downloads, message)
		}
		return sender != late
	}
	c.runFor(2 * c.parameters.RoundInterval)
	c.filterMessage, late.outbox = nil, downloads
	c.deliverMessages(late)
	if err := c.verifyReceipt(late, entry); err != nil {
		t.Fatal(err)
	}
}
