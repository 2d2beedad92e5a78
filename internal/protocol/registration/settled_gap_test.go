package registration

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
	"example.com/cohortnet/internal/testing/fixture"
)

// issueReceipt answers call with a receipt of kind for its record, from a checkpoint at timestamp.
func (h *harness) issueReceipt(call Call, kind snapshot.Kind, timestamp int64) error {
	entry := snapshot.Entry{Record: call.record}
	state := snapshot.State{}.Merge(snapshot.Scope{Parameters: &h.config.Genesis.Parameters, Header: call.owner.header}, []snapshot.Entry{entry}, timestamp)
	signed := h.signCheckpoint(snapshot.Checkpoint{Cohort: call.owner.id, Timestamp: timestamp, Kind: kind, Root: state.Root()})
	shard := call.owner.header.Layout.FindShard(h.config.Topic, entry.ComputePosition())
	receipt := &snapshot.Receipt{Index: *state.Prove(signed, shard), Key: state.GetShard(shard).ProveKey(entry.ComputePosition())}
	return h.HandleResponse(call, &message.SubmitResponse{Receipt: receipt}, nil)
}

func (h *harness) findLatestCall(generation uint64) Call {
	h.t.Helper()
	for _, call := range slices.Backward(h.calls) {
		if call.owner.id.Generation == generation {
			return call.Call
		}
	}
	h.t.Fatalf("no call to generation=%d", generation)
	return Call{}
}

// Generation 1 never learns of its replacement, and saves every record. The coordinators of generation 2 censor the provider.
func TestCensoringSuccessorIsFlaggedDespiteReceiptsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	successorPeers := fixture.NewPeers(cohortSize)
	for _, test := range []struct {
		lease            int64
		hasChangingLease bool
	}{{30_000, false}, {300_000, false}, {300_000, true}} {
		h := newHarness(t, 4)
		h.directory.latest = h.directory.AddGeneration(startTime, endTime, nil, successorPeers)
		c := newCensoringCohort(h, epoch.CoordinatorCount, 50)
		var savedAt int64
		deliverCall := func(call Call) {
			entry, _ := call.Request.Registration.Parse()
			switch pool := c.pools[call.seatIndex]; {
			case call.owner.id.Generation == 1 && call.record.IssuedAt() > savedAt:
				savedAt = call.record.IssuedAt()
				if err := c.issueReceipt(call, snapshot.KindState, c.now); err != nil {
					t.Errorf("%+v: receipt of the predecessor: %v", test, err)
				}
			case call.owner.id.Generation == 2 && pool != nil && pool.AdmitEscalation(c.now) == nil && pool.Add(c.now, entry, mempool.Escalated) == nil:
				c.sendMessage(func() { _ = c.HandleResponse(call, &message.SubmitResponse{}, nil) })
			}
		}
		requestedAt, completeCount := c.now, 0
		for step := range int64(10) {
			if step == 0 || test.hasChangingLease {
				if err := c.SetContent(record.Content{ExpiresAt: test.lease + step*1_000}); err != nil {
					t.Fatal(err)
				}
			}
			complete := c.runWithDelivery(15_000, deliverCall)
			completeCount += len(slices.DeleteFunc(complete, func(timestamp int64) bool { return timestamp < requestedAt+registrationBound }))
			if !c.Status().IsConfirmed {
				t.Errorf("%+v, step=%d: the receipt of the predecessor did not confirm the request", test, step)
			}
		}
		if completeCount > 0 {
			t.Errorf("%+v: %d unflagged checkpoints of the successor lack the provider", test, completeCount)
		}
	}
}

// newHarnessWithRunningPredecessor returns a registration that generation 1 has confirmed after the activation of generation 2.
func newHarnessWithRunningPredecessor(t *testing.T) *harness {
	h := newHarness(t, 4)
	h.directory.latest = h.directory.AddGeneration(startTime, endTime, nil, h.peers)
	h.requestContent(record.Content{ExpiresAt: 300_000})
	h.runUntil(startTime + 6_000)
	if err := h.issueReceipt(h.findLatestCall(1), snapshot.KindState, h.now); err != nil || !h.Status().IsConfirmed {
		t.Fatalf("err=%v, status=%+v", err, h.Status())
	}
	return h
}

func TestReceiptOfActiveOwnerEndsWriteThatPredecessorConfirmed(t *testing.T) {
	t.Parallel()
	for _, kind := range []snapshot.Kind{snapshot.KindState, snapshot.KindProvisional} {
		for _, delay := range []int64{1_000, 30_000} {
			h := newHarnessWithRunningPredecessor(t)
			firstIndex := len(h.calls)
			h.runUntil(h.now + delay)
			isEscalated := slices.ContainsFunc(h.calls[firstIndex:], func(call sentCall) bool { return call.Request.IsEscalated })
			if isEscalated != (h.now >= startTime+mempool.EscalationDelay) || slices.ContainsFunc(h.calls[firstIndex:], func(call sentCall) bool { return call.owner.id.Generation == 1 }) {
				t.Errorf("kind=%d, delay=%d: isEscalated=%t, expected calls only to generation 2, escalated on schedule", kind, delay, isEscalated)
			}
			_ = h.issueReceipt(h.findLatestCall(2), kind, h.now)
			if out := h.Advance(h.now); len(out.Calls) > 0 || out.Deadline != h.Status().RenewsAt {
				t.Errorf("kind=%d, delay=%d: callCount=%d, deadline=%d, expected 0 and %d", kind, delay, len(out.Calls), out.Deadline, h.Status().RenewsAt)
			}
		}
	}
}

func TestWithdrawalAfterReceiptOfPredecessorIsNotEscalated(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRunningPredecessor(t)
	escalationCount := len(h.listEscalations())
	h.requestContent(record.Content{})
	h.runUntil(h.now + 30_000)
	if count := len(h.listEscalations()); count != escalationCount {
		t.Errorf("escalationCount=%d, expected %d", count, escalationCount)
	}
}

func TestLateReceiptEndsWriteOnlyIfItPrecedesTheFirstHandover(t *testing.T) {
	t.Parallel()
	const activatesAt = startTime + 1_000
	for timestamp, expectsEnd := range map[int64]bool{activatesAt - 1: true, activatesAt: false} {
		h := newHarness(t, 4)
		h.requestContent(record.Content{ExpiresAt: 300_000})
		h.directory.AddGeneration(activatesAt, endTime, nil, h.peers)
		h.directory.latest = h.directory.AddGeneration(activatesAt+1_000, endTime, nil, h.peers)
		h.runUntil(activatesAt + 2_000)
		if err := h.issueReceipt(h.calls[0].Call, snapshot.KindState, timestamp); err != nil {
			t.Fatal(err)
		}
		if hasEnded := h.Advance(h.now).Deadline == h.Status().RenewsAt; hasEnded != expectsEnd {
			t.Errorf("timestamp=%d: hasEnded=%t", timestamp, hasEnded)
		}
	}
}

func TestProvisionalReceiptOfReplacedCohortDefersNoEscalation(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 4)
	h.requestContent(record.Content{ExpiresAt: 300_000})
	h.saveLatestRecord()
	h.directory.AddGeneration(startTime+1_000, endTime, nil, h.peers)
	h.directory.latest = h.directory.AddGeneration(startTime+2_000, endTime, nil, h.peers)
	escalatesAt := startTime + h.getSchedule(h.signed[0]).GetEscalationAge()
	h.runUntil(escalatesAt - 1_000)
	_ = h.issueReceipt(h.findLatestCall(2), snapshot.KindProvisional, h.now)
	h.runUntil(escalatesAt)
	if !slices.ContainsFunc(h.listEscalations(), func(call sentCall) bool { return call.owner.id.Generation == 3 }) {
		t.Error("the renewal was not escalated to the active owner on schedule")
	}
}

// A member answers with its stored record if ReceiptSince admits that, and the write would then get no new receipt.
func TestContinuedWriteAsksForReceiptOfLaterRecord(t *testing.T) {
	t.Parallel()
	h := newHarnessWithRunningPredecessor(t)
	h.runUntil(h.now + 30_000)
	confirmedAt := h.Status().Confirmation.Record.IssuedAt()
	for _, call := range h.calls {
		if since := call.Request.ReceiptSince; call.record.IssuedAt() > confirmedAt && since != 0 && since <= confirmedAt {
			t.Fatalf("receiptSince=%d, expected more than %d", since, confirmedAt)
		}
	}
	if h.getLatestRecord().IssuedAt() == confirmedAt {
		t.Error("the write signed no later record")
	}
}
