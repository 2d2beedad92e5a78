package registration

import (
	"errors"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// runWithSuccessor lets generation 2 answer each submission with a provisional receipt, and returns the records that it has stored.
// The seats of generation 1 from informedSeat on know of their replacement, and the others are lost.
func (h *harness) runWithSuccessor(duration int64, informedSeat int) (stored []record.Record) {
	h.silentCount = len(h.peers)
	for end, handledCount := h.now+duration, len(h.calls); h.now < end; {
		h.runUntil(h.now + roundTrip)
		for ; handledCount < len(h.calls); handledCount++ {
			switch call := h.calls[handledCount].Call; {
			case call.owner.id.Generation == 1 && call.seatIndex >= informedSeat:
				_ = h.HandleResponse(call, &message.SubmitResponse{ActiveGeneration: 2}, nil)
			case call.owner.id.Generation == 2 && !call.Request.IsEscalated && (len(stored) == 0 || call.record.Supersedes(stored[len(stored)-1])):
				if stored = append(stored, call.record); !errors.Is(h.issueReceipt(call, snapshot.KindProvisional, h.now), snapshot.ErrProvisional) {
					h.t.Fatal("the provisional receipt was not accepted")
				}
			}
		}
	}
	return stored
}

func newHarnessWithLostPredecessor(t *testing.T, seatCount int, lease int64, isNewcomer bool) *harness {
	h := newHarness(t, seatCount)
	if !isNewcomer {
		h.requestContent(record.Content{ExpiresAt: lease})
		h.saveLatestRecord()
	}
	h.directory.latest = h.directory.AddGeneration(startTime, endTime, nil, h.peers)
	h.calls, h.answeredCount = nil, 0
	if err := h.SetContent(record.Content{ExpiresAt: lease}); err != nil {
		t.Fatal(err)
	}
	return h
}

func TestProvisionalRecordIsRenewedOnTheUsualSchedule(t *testing.T) {
	t.Parallel()
	for _, lease := range []int64{30_000, 60_000, 300_000} {
		h := newHarnessWithLostPredecessor(t, 4, lease, true)
		stored, schedule := h.runWithSuccessor(2*lease, 4), mempool.Schedule{Lease: lease, SlotDuration: h.config.Genesis.Parameters.RoundInterval}
		if len(stored) < 4 {
			t.Fatalf("lease=%d: storedCount=%d, expected at least 4", lease, len(stored))
		}
		for index := range stored[1:] {
			if age := stored[index+1].IssuedAt() - stored[index].IssuedAt(); age < schedule.GetDueAge() || age > schedule.GetRenewalAge(1) {
				t.Errorf("lease=%d: renewal at age=%d, expected %d to %d", lease, age, schedule.GetDueAge(), schedule.GetRenewalAge(1))
			}
		}
		if slices.ContainsFunc(h.listEscalations(), func(call sentCall) bool { return call.owner.id.Generation == 2 }) {
			t.Errorf("lease=%d: the provider escalated to the cohort that holds its record", lease)
		}
	}
}

func TestPollObtainsTheReceiptOfAProvisionalRecord(t *testing.T) {
	t.Parallel()
	for _, isNewcomer := range []bool{false, true} {
		h := newHarnessWithLostPredecessor(t, 4, 300_000, isNewcomer)
		stored := h.runWithSuccessor(100_000, 4)
		firstIndex := len(h.calls)
		h.runUntil(h.now + 2*h.config.Genesis.Parameters.RoundInterval + roundMargin)
		index := slices.IndexFunc(h.calls[firstIndex:], func(call sentCall) bool { return call.owner.id.Generation == 2 })
		if index < 0 {
			t.Fatalf("isNewcomer=%t: no poll", isNewcomer)
		}
		err := h.issueReceipt(h.calls[firstIndex+index].Call, snapshot.KindState, h.now)
		if status := h.Status(); err != nil || !status.IsConfirmed || stored[len(stored)-1].Supersedes(status.Confirmation.Record) {
			t.Errorf("isNewcomer=%t: err=%v, status=%+v", isNewcomer, err, status)
		}
		if out := h.Advance(h.now); len(out.Calls) > 0 || out.Deadline != h.Status().RenewsAt {
			t.Errorf("isNewcomer=%t: callCount=%d, deadline=%d after the receipt", isNewcomer, len(out.Calls), out.Deadline)
		}
	}
}

// The cohort stores the first record, and censors its renewal.
func TestCensoredRenewalOfAProvisionalFirstRecordIsEscalatedOnSchedule(t *testing.T) {
	t.Parallel()
	h := newHarnessWithLostPredecessor(t, 4, 300_000, true)
	first := h.runWithSuccessor(1_000, 4)[0]
	h.runUntil(first.IssuedAt() + h.getSchedule(first).GetEscalationAge())
	if call := h.listEscalations()[len(h.listEscalations())-1]; !slices.ContainsFunc(h.listEscalations(), func(call sentCall) bool {
		return call.owner.id.Generation == 2 && call.record.IssuedAt() >= first.IssuedAt()+h.getSchedule(first).GetDueAge()
	}) {
		t.Errorf("no due renewal was escalated to the successor; the last escalation went to generation=%d", call.owner.id.Generation)
	}
}

// The informed 60% are no quorum, so the others may still run the predecessor.
func TestEscalationsToAPredecessorOmitItsInformedSeats(t *testing.T) {
	t.Parallel()
	const seatCount, lostCount, duration = 40, 16, 120_000
	h := newHarnessWithLostPredecessor(t, seatCount, 300_000, true)
	h.runWithSuccessor(duration, lostCount)
	firstIndex := len(h.calls)
	h.runWithSuccessor(duration, lostCount)
	calls := slices.DeleteFunc(h.calls[firstIndex:], func(call sentCall) bool { return call.owner.id.Generation != 1 })
	if slices.ContainsFunc(calls, func(call sentCall) bool { return call.seatIndex >= lostCount }) {
		t.Error("an informed seat was called again")
	}
	if expected := duration / mempool.MaxProbeInterval * mempool.ProbeCount; len(calls) < expected || len(calls) > expected+mempool.ProbeCount {
		t.Errorf("callCount=%d, expected the %d probes of a stall", len(calls), expected)
	}
}

// requireEscalationToSuccessor fails unless generation 2 receives a record later than superseded, both as a submission and as an escalation.
func (h *harness) requireEscalationToSuccessor(superseded record.Record) {
	h.t.Helper()
	firstIndex := len(h.calls)
	h.runUntil(h.now + mempool.EscalationDelay)
	for _, isEscalated := range []bool{false, true} {
		if !slices.ContainsFunc(h.calls[firstIndex:], func(call sentCall) bool {
			return call.owner.id.Generation == 2 && call.Request.IsEscalated == isEscalated && call.record.Supersedes(superseded)
		}) {
			h.t.Errorf("isEscalated=%t: no call to the successor had a record later than issuedAt=%d", isEscalated, superseded.IssuedAt())
		}
	}
}

// A lying coordinator delays the provisional receipt until the provider has withdrawn and advertised again.
// The cohort stores the withdrawal, and censors the later records.
func TestProvisionalReceiptOfAWithdrawnRecordDefersNothing(t *testing.T) {
	t.Parallel()
	h := newHarnessWithLostPredecessor(t, 4, 300_000, true)
	h.runUntil(h.now + roundTrip)
	delayed := h.findLatestCall(2)
	h.requestContent(record.Content{})
	withdrawal := h.getLatestRecord()
	h.requestContent(record.Content{ExpiresAt: 300_000})
	if err := h.issueReceipt(delayed, snapshot.KindProvisional, h.now); !errors.Is(err, snapshot.ErrProvisional) {
		t.Fatalf("err=%v, expected ErrProvisional", err)
	}
	h.requireEscalationToSuccessor(withdrawal)
}

// An earlier run of the provider signed a withdrawal with a clock that was ahead. The cohort stores it after the first record.
func TestProvisionalReceiptOfAnOvertakenRecordDefersNothing(t *testing.T) {
	t.Parallel()
	h := newHarnessWithLostPredecessor(t, 4, 300_000, true)
	h.runWithSuccessor(1_000, 4)
	call := h.findLatestCall(2)
	content := record.Content{Network: h.config.Genesis.NetworkID(), Topic: h.config.Topic}
	var err error
	if call.record, err = signContent(h.config.Key, content, h.now); err != nil {
		t.Fatal(err)
	}
	if err := h.issueReceipt(call, snapshot.KindProvisional, h.now); !errors.Is(err, errOutdated) {
		t.Fatalf("err=%v, expected errOutdated", err)
	}
	h.requireEscalationToSuccessor(call.record)
}

// The members' timers leave a lease of 30 s no time for the round trip of the probes.
func TestRenewalOfAShortProvisionalRecordIsEscalatedWithoutProbes(t *testing.T) {
	t.Parallel()
	const seatCount = 40
	h := newHarnessWithLostPredecessor(t, seatCount, 30_000, true)
	first := h.runWithSuccessor(1_000, seatCount)[0]
	h.runUntil(first.IssuedAt() + h.getSchedule(first).GetEscalationAge())
	if calls := slices.DeleteFunc(h.listEscalations(), func(call sentCall) bool { return call.owner.id.Generation != 2 }); len(calls) != seatCount {
		t.Errorf("callCount=%d at the escalation age, expected %d", len(calls), seatCount)
	}
}
