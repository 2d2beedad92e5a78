package registration

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/overdue"
)

func TestOnlyValidWaiverThatCoversWriteSuspendsItsEscalation(t *testing.T) {
	const escalatesAt = startTime + overdue.EscalationDelay
	valid := overdue.Waiver{Timestamp: escalatesAt}
	for name, test := range map[string]struct {
		waiver   overdue.Waiver
		isForged bool
		expected int64
	}{
		"valid":                       {valid, false, valid.GetExpiry()},
		"forged":                      {valid, true, escalatesAt},
		"only for renewals":           {overdue.Waiver{Timestamp: escalatesAt, IsForRenewals: true}, false, escalatesAt},
		"starts after the escalation": {overdue.Waiver{Timestamp: escalatesAt + 2, Age: 1}, false, escalatesAt},
	} {
		h := newHarness(t, 4)
		h.requestContent(record.Content{ExpiresAt: 300_000})
		call := h.calls[0].Call
		signed := h.signCheckpoint(test.waiver.BuildCheckpoint(call.owner.id))
		if test.isForged {
			signed.Multisignature = h.signCheckpoint(snapshot.Checkpoint{Cohort: call.owner.id}).Multisignature
		}
		_ = h.HandleResponse(call, &message.SubmitResponse{Certificate: signed}, nil)
		h.runUntil(startTime + 30_000)
		if actual := h.listEscalations()[0].sentAt; actual != test.expected {
			t.Errorf("%s: first escalation after %d ms, expected %d", name, actual-startTime, test.expected-startTime)
		}
	}
}

func TestOnlyValidSealEndsEscalationToPredecessor(t *testing.T) {
	for kind, expected := range map[snapshot.Kind]int{snapshot.KindSeal: 0, snapshot.KindState: 1} {
		h := newHarness(t, 4)
		h.silentCount = 4
		h.directory.latest = h.directory.AddGeneration(startTime+1_000, endTime, nil, h.peers)
		h.requestContent(record.Content{ExpiresAt: 300_000})
		h.runUntil(startTime + overdue.EscalationDelay)
		call := h.listEscalations()[0].Call
		signed := h.signCheckpoint(snapshot.Checkpoint{Cohort: call.owner.id, Kind: kind})
		forged := *signed
		forged.Checkpoint.Kind = snapshot.KindLateSeal
		for _, offered := range []*snapshot.Certificate{&forged, signed} {
			_ = h.HandleResponse(call, &message.SubmitResponse{ActiveGeneration: 2, Certificate: offered}, nil)
		}
		if actual := len(h.owners.predecessors); actual != expected {
			t.Errorf("kind=%d: predecessorCount=%d, expected %d", kind, actual, expected)
		}
	}
}

// The coordinators are silent, and every other member returns a waiver of the last 3 s after 1 s.
func TestSuspendedProviderFindsEachNextWaiverWithFewCalls(t *testing.T) {
	const duration, maxCallCount = 60_000, 90
	c := newCensoringCohort(newHarness(t, cohortSize), epoch.CoordinatorCount, 500)
	c.requestLease(300_000)
	c.runFor(9_000)
	since, waivers := c.now, map[int64]*snapshot.Certificate{}
	c.certifyWaiver(0, false, maxLiarCount)
	callCounts := map[bool]int{}
	c.runWithDelivery(duration, func(call Call) {
		callCounts[call.Request.IsEscalated]++
		age := (c.now - since) / 3_000 * 3_000
		if call.seatIndex < epoch.CoordinatorCount {
			return
		}
		if waivers[age] == nil {
			waivers[age] = c.signCheckpoint(overdue.Waiver{Timestamp: since + age, Age: min(age, 46_750)}.BuildCheckpoint(call.owner.id))
		}
		c.sendMessage(func() { _ = c.HandleResponse(call, &message.SubmitResponse{Certificate: waivers[age]}, nil) })
	})
	if callCounts[true] > 0 || callCounts[false] > maxCallCount {
		t.Errorf("%d escalations and %d submissions, expected 0 and at most %d", callCounts[true], callCounts[false], maxCallCount)
	}
}

func TestTopicsOfOneProviderShareHeaderRequests(t *testing.T) {
	countRequests := func(topicCount int) (requestCount int) {
		h := newHarness(t, 4)
		var topics []*Registration
		for now := int64(startTime); now < startTime+60_000; now += tickDuration {
			if len(topics) < topicCount {
				topics = append(topics, New(h.config))
				topics[len(topics)-1].ticket = h.ticket
				_ = topics[len(topics)-1].SetContent(record.Content{ExpiresAt: 300_000})
			}
			for _, topic := range topics {
				if topic.Advance(now).NeedsHeaders {
					requestCount++
				}
			}
		}
		return requestCount
	}
	if expected, actual := countRequests(1), countRequests(5); actual != expected || actual == 0 {
		t.Errorf("requestCount=%d for five topics, and %d for one", actual, expected)
	}
}
