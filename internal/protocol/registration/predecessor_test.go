package registration

import (
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

func TestWriteIsEscalatedToReplacedCohortUntilAQuorumKnowsTheHeader(t *testing.T) {
	t.Parallel()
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

// The replaced cohort missed the header and still certifies snapshots. The provider starts after the handovers.
func TestNewProviderIsFlaggedByCohortThatMissedItsReplacement(t *testing.T) {
	t.Parallel()
	for _, handoverCount := range []int{1, 2, 12} {
		c := newCensoringCohort(newHarness(t, cohortSize), epoch.CoordinatorCount, 50)
		for range handoverCount {
			c.directory.latest = c.directory.AddGeneration(c.now, endTime, nil, c.peers)
			c.runFor(1_000)
		}
		c.requestLease(300_000)
		c.runFor(60_000)
		if complete := c.runFor(60_000); len(complete) > 0 {
			t.Errorf("handoverCount=%d: %d complete checkpoints lack the provider", handoverCount, len(complete))
		}
	}
}

// directoryWithoutDescriptor lacks the descriptors of one generation.
type directoryWithoutDescriptor struct {
	Directory
	missingGeneration uint64
}

func (d directoryWithoutDescriptor) FindCohort(id epoch.CohortID) *epoch.Cohort {
	if id.Generation == d.missingGeneration {
		return nil
	}
	return d.Directory.FindCohort(id)
}

// Only the provider has the latest header, so no peer can supply its descriptor.
func TestProviderWithoutTheOwnersDescriptorReachesTheReplacedCohort(t *testing.T) {
	t.Parallel()
	for _, handoverCount := range []int{1, 3} {
		c := newCensoringCohort(newHarness(t, cohortSize), epoch.CoordinatorCount, 50)
		for range handoverCount {
			c.directory.latest = c.directory.AddGeneration(c.now, endTime, nil, c.peers)
			c.runFor(1_000)
		}
		c.config.Directory = directoryWithoutDescriptor{c.directory, c.directory.latest.Generation}
		if err := c.SetContent(record.Content{ExpiresAt: 300_000}); err != nil {
			t.Fatal(err)
		}
		c.runFor(60_000)
		if complete := c.runFor(60_000); len(complete) > 0 {
			t.Errorf("handoverCount=%d: %d complete checkpoints lack the provider", handoverCount, len(complete))
		}
	}
}

func TestOnlyValidCertificateOfReceiptKindSparesPredecessors(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		signedKind, sentKind snapshot.Kind
		isSpared             bool
	}{
		"valid":       {snapshot.KindState, snapshot.KindState, true},
		"provisional": {snapshot.KindProvisional, snapshot.KindProvisional, false},
		"forged":      {snapshot.KindProvisional, snapshot.KindState, false},
	} {
		h := newHarness(t, 4)
		h.directory.latest = h.directory.AddGeneration(startTime, endTime, nil, h.peers)
		h.requestContent(record.Content{ExpiresAt: 300_000})
		signed := h.signCheckpoint(snapshot.Checkpoint{Cohort: h.calls[0].owner.id, Timestamp: h.now, Kind: test.signedKind})
		signed.Checkpoint.Kind = test.sentKind
		_ = h.HandleResponse(h.calls[0].Call, &message.SubmitResponse{Certificate: signed}, nil)
		h.runUntil(startTime + 20_000)
		if isCalled := slices.ContainsFunc(h.calls, func(call sentCall) bool { return call.owner.id.Generation == 1 }); isCalled == test.isSpared {
			t.Errorf("%s: isCalled=%t", name, isCalled)
		}
	}
}

func TestOnlyValidSealOfReplacedCohortEndsItsEscalation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		generation           uint64
		signedKind, sentKind snapshot.Kind
		isEnded              bool
	}{
		"seal":         {1, snapshot.KindSeal, snapshot.KindSeal, true},
		"late seal":    {1, snapshot.KindLateSeal, snapshot.KindLateSeal, true},
		"state":        {1, snapshot.KindState, snapshot.KindState, false},
		"forged":       {1, snapshot.KindState, snapshot.KindSeal, false},
		"other cohort": {2, snapshot.KindSeal, snapshot.KindSeal, false},
	} {
		h := newHarness(t, 7)
		h.requestContent(record.Content{ExpiresAt: 300_000})
		h.directory.latest = h.directory.AddGeneration(startTime+1_000, endTime, nil, h.peers)
		h.runUntil(startTime + 20_000)
		isEscalatedToPredecessor := func(call sentCall) bool { return call.Request.IsEscalated && call.owner.id.Generation == 1 }
		signed := h.signCheckpoint(snapshot.Checkpoint{Cohort: epoch.CohortID{Generation: test.generation}, Timestamp: h.now, Kind: test.signedKind})
		signed.Checkpoint.Kind = test.sentKind
		call := h.calls[slices.IndexFunc(h.calls, isEscalatedToPredecessor)]
		_ = h.HandleResponse(call.Call, &message.SubmitResponse{ActiveGeneration: 2, Certificate: signed}, nil)
		h.calls = nil
		h.runUntil(h.now + 20_000)
		if isCalled := slices.ContainsFunc(h.calls, isEscalatedToPredecessor); isCalled == test.isEnded {
			t.Errorf("%s: isCalled=%t", name, isCalled)
		}
	}
}
