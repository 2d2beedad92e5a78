package seat_test

import (
	"errors"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

func TestSubmissionIsVerifiedByItsCallerAndOnlyOnce(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	coordinator, entry := nodes[0].seat, c.newEntry(0)
	first := &seat.Submission{Entry: entry}
	for range 2 {
		if err := coordinator.AddSubmission(c.now, first); !errors.Is(err, seat.ErrUnverified) {
			t.Fatalf("err=%v, expected ErrUnverified", err)
		}
	}
	if err := errors.Join(first.Verify(), coordinator.AddSubmission(c.now, first)); err != nil {
		t.Fatal(err)
	}
	if err := coordinator.AddSubmission(c.now, &seat.Submission{Entry: entry, IsEscalated: true}); err != nil {
		t.Errorf("repeated write: err=%v, expected no further verification", err)
	}
}

// The seat remembers the signature of a record, which vouches for no other ticket or signature.
func TestVerifiedRecordAdmitsNoForgery(t *testing.T) {
	t.Parallel()
	c, nodes := newRunningCluster(t, 4)
	genuine := c.newEntry(0).Registration()
	if err := nodes[0].seat.Submit(c.now, genuine, false); err != nil {
		t.Fatal(err)
	}
	otherSignature := append([]byte(nil), genuine.Record...)
	otherSignature[len(otherSignature)-32] ^= 1
	for name, forged := range map[string]snapshot.Registration{
		"other ticket":    {Record: genuine.Record, Ticket: c.newEntry(1).Ticket},
		"other signature": {Record: otherSignature, Ticket: genuine.Ticket},
	} {
		if err := nodes[0].seat.Submit(c.now, forged, false); !errors.Is(err, record.ErrInvalidSignature) {
			t.Errorf("%s: err=%v, expected ErrInvalidSignature", name, err)
		}
	}
}

// backlogWriteCount writes that stay unsaved for 10 s are a backlog.
const backlogWriteCount = 16

// newBackloggedMember returns a member whose timers ran late, and whose offers reach no coordinator.
func newBackloggedMember(t *testing.T) (*cluster, *node) {
	const lateTimerCount = 3
	c, nodes := newRunningCluster(t, epoch.CoordinatorCount+1)
	member := nodes[epoch.CoordinatorCount]
	c.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Writes == nil }
	for index := range backlogWriteCount {
		member.submitEntry(c.newEntry(index), true)
	}
	c.runFor(10_000)
	for index := range lateTimerCount {
		member.submitEntry(c.newEntry(backlogWriteCount+index), true)
		member.clockOffset += 400
		member.apply(func(*seat.Seat) {})
	}
	return c, member
}

// A second probe at the same time would show hundreds of waiting providers, and extend the refusals.
func TestVerifiedSampleCountsAsOneProbe(t *testing.T) {
	t.Parallel()
	const refusalDuration = 5_000
	c, member := newBackloggedMember(t)
	endsAt := member.getLocalTime() + refusalDuration
	if err := member.seat.Submit(endsAt-1_000, c.newEntry(2*backlogWriteCount).Registration(), true); !errors.Is(err, mempool.ErrStalled) {
		t.Fatalf("err=%v, expected ErrStalled", err)
	}
	if err := member.seat.Submit(endsAt, c.newEntry(2*backlogWriteCount+1).Registration(), true); err != nil {
		t.Errorf("err=%v after the refusals, expected nil", err)
	}
}

func TestMemberWithUnsavedWritesRefusesEscalationsOnceItsTimersRunLate(t *testing.T) {
	t.Parallel()
	c, member := newBackloggedMember(t)
	if err := member.seat.Submit(member.getLocalTime(), c.newEntry(2*backlogWriteCount).Registration(), true); !errors.Is(err, mempool.ErrStalled) {
		t.Errorf("err=%v, expected ErrStalled", err)
	}
}
