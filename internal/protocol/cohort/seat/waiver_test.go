package seat_test

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
	"example.com/cohortnet/internal/protocol/cohort/seat"
)

// newWaiverProposer returns the liar of a cohort, at the start of a slot in which it may request a waiver.
func newWaiverProposer(t *testing.T, seatCount int) (*liar, []*node) {
	c, nodes := newRunningCluster(t, seatCount)
	nodes[0].config.Header.ProtocolVersion = epoch.Version3
	slot := int64(startTime + 60_000)
	for overdue.GetWaiverProposer(nodes[0].config.Cohort, slot/slotDuration) != 0 {
		slot += slotDuration
	}
	c.runUntil(slot - 3_000)
	nodes[0].saveEntry(c.newEntry(0), 3_000) // A watermark is logged only with other entries.
	c.runUntil(slot)
	return newLiar(nodes), nodes
}

// countWaiverVotes overloads members, and returns how many of them sign waiver.
func (l *liar) countWaiverVotes(waiver overdue.Waiver, members ...*node) int {
	l.voteCount = 0
	for _, member := range members {
		for age := waiver.Extension / 3; age >= 0; age -= 1_000 {
			member.apply(func(s *seat.Seat) { s.ObserveWait(member.getLocalTime()-age, 1_000) })
		}
		member.receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{Waiver: new(waiver.BuildCheckpoint(l.id))}))
	}
	l.runFor(syncDelay + linkDelay)
	return l.voteCount
}

// The waiver is old enough to flag every checkpoint for 15 s and its extension. Seat 1 restarts from a backup that precedes it.
func TestRestoredDiskKeepsWaiver(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		signerCount, restartCount int
		extension                 int64
	}{{4, 1, 0}, {4, 6, 0}, {4, 1, overdue.MaxWaiverExtension}, {0, 1, 0}, {0, 6, 0}} {
		l, nodes := newWaiverProposer(t, 7)
		restored, backup := nodes[1], slices.Clone(nodes[1].log)
		waiver := overdue.Waiver{Timestamp: l.now, Age: 46_750, Extension: test.extension}
		if voteCount := l.countWaiverVotes(waiver, nodes[1:1+test.signerCount]...); voteCount != test.signerCount {
			t.Fatalf("%+v: voteCount=%d", test, voteCount)
		}
		restored.log = backup
		startNodes(nodes[1 : 1+test.restartCount]...)
		l.runFor(slotDuration)
		voteCounts := map[bool]int{}
		l.isDelivered = func(from, _ *node, body *message.SeatMessage) bool {
			if from == restored && body.Vote != nil {
				voteCounts[body.Vote.IsIncomplete]++
			}
			return true
		}
		l.runUntil(waiver.Timestamp + test.extension + 14_000)
		if expected := test.signerCount > 0; voteCounts[expected] == 0 || voteCounts[!expected] > 0 {
			t.Errorf("%+v: %d complete and %d incomplete votes", test, voteCounts[false], voteCounts[true])
		}
	}
}

// Seat 2 has a slow clock, so the waiver is still recent when seat 1, which can have signed it, has caught up.
func TestMemberSignsNoWaiverThatItsStatusOmitted(t *testing.T) {
	t.Parallel()
	l, nodes := newWaiverProposer(t, 7)
	waiver := overdue.Waiver{Timestamp: l.now, Age: 46_750}
	nodes[2].clockOffset = -2 * epoch.ClockAllowance
	startNodes(nodes[1])
	l.waitUntil(6_000, "the catch-up", func() bool { return !nodes[1].seat.View().IsCatchingUp })
	if voteCount := l.countWaiverVotes(waiver, nodes[2]); voteCount != 0 {
		t.Errorf("voteCount=%d, expected 0", voteCount)
	}
}

// A member that held a forged waiver would return it in place of the valid one, and refuse no escalation.
func TestMemberReturnsOnlyValidWaiver(t *testing.T) {
	t.Parallel()
	for _, isForged := range []bool{false, true} {
		l, nodes := newWaiverProposer(t, epoch.CoordinatorCount+1)
		signed := &snapshot.Certificate{Checkpoint: overdue.Waiver{Timestamp: l.now}.BuildCheckpoint(l.id)}
		digest := signed.Checkpoint.ComputeDigest(l.Network)
		collector := certificate.NewCollector(l.config.Cohort.Keys, digest[:])
		for seatIndex, signer := range nodes {
			collector.Add(seatIndex, signer.SeatKey.Sign(digest[:]))
		}
		signed.Multisignature, _ = collector.Aggregate()
		if isForged {
			signed.Checkpoint = overdue.Waiver{Timestamp: l.now, Age: 1}.BuildCheckpoint(l.id)
		}
		for _, member := range nodes[epoch.CoordinatorCount-1:] {
			member.receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{Certificate: signed}))
			if hasWaiver := member.seat.FindWaiver(l.now) != nil; hasWaiver == isForged {
				t.Errorf("seatIndex=%d, isForged=%t: hasWaiver=%t", member.config.SeatIndex, isForged, hasWaiver)
			}
		}
	}
}

func TestMemberSignsWaiverOnceItBecomesCongested(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[int64]int{overdue.WaiverWindow - 1: 1, overdue.WaiverWindow: 0} {
		l, nodes := newWaiverProposer(t, 7)
		nodes[1].receiveEnvelope(l.node, l.signEnvelope(&message.SeatMessage{Waiver: new(overdue.Waiver{Timestamp: l.now}.BuildCheckpoint(l.id))}))
		l.runFor(delay)
		nodes[1].apply(func(s *seat.Seat) { s.ObserveWait(l.now, 1_000) })
		if l.runFor(slotDuration); l.voteCount != expected {
			t.Errorf("delay=%d: voteCount=%d, expected %d", delay, l.voteCount, expected)
		}
	}
}

// stallWithBacklog gives coordinator enough first records for a waiver, and stops all rounds.
func (l *liar) stallWithBacklog(coordinator *node) {
	l.isDelivered = func(_, _ *node, body *message.SeatMessage) bool { return body.Request == nil && body.Writes == nil }
	for index := range 32 {
		coordinator.apply(func(s *seat.Seat) { _ = s.Submit(l.now, l.newEntry(1+index).Registration(), false) })
	}
}

func TestReplacedCohortIssuesWaiversUntilItHasSeal(t *testing.T) {
	t.Parallel()
	l, nodes := newWaiverProposer(t, 7)
	l.stallWithBacklog(nodes[1])
	l.addCohort(l.now+slotDuration, 4)
	for _, expected := range []bool{true, false} {
		if l.runFor(16 * slotDuration); (nodes[2].seat.FindWaiver(l.now) != nil) != expected {
			t.Errorf("hasWaiver=%t, expected %t", !expected, expected)
		}
		l.isDelivered = nil
	}
}

func TestWaiverThatCoversNoWriteDelaysNoOther(t *testing.T) {
	t.Parallel()
	for isForRenewals, expected := range map[bool]bool{true: true, false: false} {
		l, nodes := newWaiverProposer(t, 7)
		l.stallWithBacklog(nodes[1])
		l.runFor(7 * slotDuration)
		l.countWaiverVotes(overdue.Waiver{Timestamp: l.now, Age: 46_750, IsForRenewals: isForRenewals}, nodes[1:]...)
		l.runFor(slotDuration + 500)
		if actual := nodes[2].seat.FindWaiver(l.now) != nil; actual != expected {
			t.Errorf("isForRenewals=%t: hasWaiver=%t in the next slot", isForRenewals, actual)
		}
	}
}

// Seat 1 proposes, and the votes reach it late.
func TestFirstWaiverIsAnnouncedOnlyWithTimeForItsRenewal(t *testing.T) {
	t.Parallel()
	for delay, expected := range map[int64]bool{2_000: true, 4_000: false} {
		l, nodes := newWaiverProposer(t, 7)
		l.stallWithBacklog(nodes[1])
		deliversAt := l.now + 8*slotDuration + delay
		l.isDelivered = func(from, to *node, body *message.SeatMessage) bool {
			if body.Vote != nil && l.now < deliversAt {
				envelope := message.SignEnvelope(l.Network, l.id, from.config.SeatIndex, from.IdentityKey, body)
				l.schedule(deliversAt, func() { to.receiveEnvelope(from, envelope) })
				return false
			}
			return body.Request == nil && body.Writes == nil
		}
		l.runUntil(deliversAt + 500)
		if actual := nodes[2].seat.FindWaiver(l.now) != nil; actual != expected {
			t.Errorf("delay=%d: hasWaiver=%t", delay, actual)
		}
	}
}
