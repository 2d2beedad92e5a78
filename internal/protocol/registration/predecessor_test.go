package registration

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
)

func TestWriteIsEscalatedToReplacedCohortUntilAQuorumKnowsTheHeader(t *testing.T) {
	const seatCount, quorumSize = 7, 5
	h := newHarness(t, seatCount)
	h.requestContent(record.Content{ExpiresAt: 300_000})
	h.directory.latest = h.directory.AddGeneration(startTime+1_000, endTime, nil, h.peers)
	listCallsToPredecessor := func(duration int64) []sentCall {
		firstIndex := len(h.calls)
		h.runUntil(h.now + duration)
		return slices.DeleteFunc(slices.Clone(h.calls[firstIndex:]), func(call sentCall) bool { return call.Request.Cohort.Generation != 1 })
	}
	for informedCount := quorumSize - 1; informedCount <= quorumSize; informedCount++ {
		calls := listCallsToPredecessor(20_000)
		if len(calls) < quorumSize {
			t.Fatalf("informedCount=%d: callCount=%d, expected at least %d", informedCount, len(calls), quorumSize)
		}
		for _, call := range calls {
			if call.seatIndex < informedCount {
				_ = h.HandleResponse(call.Call, &message.SubmitResponse{ActiveGeneration: 2}, nil)
			}
		}
	}
	if calls := listCallsToPredecessor(20_000); len(calls) > 0 {
		t.Fatalf("callCount=%d after a quorum named the header, expected 0", len(calls))
	}
}

// The replaced cohort missed the header and still certifies snapshots. The provider starts after the handover.
func TestNewProviderIsFlaggedByCohortThatMissedItsReplacement(t *testing.T) {
	c := newCensoringCohort(newHarness(t, cohortSize), epoch.CoordinatorCount, 50)
	c.directory.latest = c.directory.AddGeneration(c.now, endTime, nil, c.peers)
	c.runFor(1_000)
	c.requestLease(300_000)
	c.runFor(60_000)
	if complete := c.runFor(60_000); len(complete) > 0 {
		t.Errorf("%d complete checkpoints lack the provider", len(complete))
	}
}
