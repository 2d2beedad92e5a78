package registration

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

// startLateRenewal returns a harness whose saved lease has been due for renewal for duration ms, without a receipt.
func startLateRenewal(t *testing.T, seed uint64, lease, duration int64) (*harness, mempool.Schedule) {
	h := newHarness(t, 13)
	h.random = rand.New(rand.NewPCG(seed, 0))
	h.requestContent(record.Content{ExpiresAt: lease})
	h.saveLatestRecord()
	h.calls, h.answeredCount = nil, 0
	h.runUntil(h.Status().RenewsAt + duration)
	return h, h.getSchedule(h.signed[0])
}

func TestLateRenewalBacksOffAndIsEscalatedWithRecentRecord(t *testing.T) {
	t.Parallel()
	for _, lease := range []int64{120_000, 300_000, 600_000} {
		h, schedule := startLateRenewal(t, 1, lease, 0)
		startedAt, escalatesAt := h.now, startTime+schedule.GetEscalationAge()
		h.runUntil(escalatesAt - 1)
		duration := escalatesAt - startedAt
		t.Logf("lease=%d: %d records and %d calls in %d ms", lease, len(h.signed)-1, len(h.calls), duration)
		if maxCount := 2 + int(duration/schedule.GetDueAge()); len(h.signed)-1 > maxCount {
			t.Errorf("lease=%d: %d renewals, expected at most %d", lease, len(h.signed)-1, maxCount)
		}
		for i := 1; i < len(h.calls); i++ {
			if gap := h.calls[i].sentAt - h.calls[i-1].sentAt; gap > maxPollInterval {
				t.Errorf("lease=%d: no call for %d ms", lease, gap)
			}
		}
		if maxCount := 12 + int(2*duration/maxPollInterval); len(h.calls) > maxCount {
			t.Errorf("lease=%d: %d calls, expected at most %d", lease, len(h.calls), maxCount)
		}
		h.runUntil(escalatesAt + 30_000)
		escalations := h.listEscalations()
		if len(escalations) == 0 || escalations[0].sentAt != escalatesAt {
			t.Fatalf("lease=%d: no escalation at %d", lease, escalatesAt)
		}
		for _, call := range escalations {
			if age := call.sentAt - call.record.IssuedAt(); age > schedule.GetSigningInterval() {
				t.Errorf("lease=%d: escalated a record with age=%d ms", lease, age)
			}
		}
	}
}

func TestLateRenewalRequestsHeadersRarelyUntilTheBackoffEnds(t *testing.T) {
	t.Parallel()
	h, schedule := startLateRenewal(t, 1, 600_000, maxRefreshInterval)
	for endsAt := startTime + schedule.GetBackoffAge(); h.now < endsAt; {
		expected, previous := min(h.now+backoffRefreshInterval, endsAt), h.now
		if h.runUntil(expected - 1); h.refreshedAt != previous {
			t.Fatalf("refreshedAt=%d, expected %d", h.refreshedAt, previous)
		}
		if h.runUntil(expected); h.refreshedAt != expected {
			t.Fatalf("refreshedAt=%d, expected %d", h.refreshedAt, expected)
		}
	}
}

func TestRequestEndsRenewalBackoff(t *testing.T) {
	t.Parallel()
	for name, endBackoff := range map[string]func(h *harness){
		"SetContent": func(h *harness) { h.requestContent(record.Content{}) },
		"RenewEarly": func(h *harness) { h.RenewEarly(h.now, endTime) },
	} {
		h, _ := startLateRenewal(t, 1, 300_000, 30_000)
		signedCount, callCount := len(h.signed), len(h.calls)
		endBackoff(h)
		h.runUntil(h.now)
		if len(h.signed) != signedCount+1 || len(h.calls) == callCount {
			t.Errorf("%s: %d new records and %d new calls", name, len(h.signed)-signedCount, len(h.calls)-callCount)
		}
	}
}

func TestLateRenewalsReachSuccessorAtRandomTimes(t *testing.T) {
	t.Parallel()
	var delays []int64
	for seed := range uint64(12) {
		h, _ := startLateRenewal(t, seed, 300_000, 20_000)
		activatesAt := h.now
		h.directory.latest = h.directory.AddGeneration(activatesAt, endTime, nil, h.peers)
		h.runUntil(activatesAt + maxPollInterval)
		index := slices.IndexFunc(h.calls, func(call sentCall) bool { return call.Request.Cohort.Generation == 2 })
		if index < 0 {
			t.Fatalf("seed=%d: no call to the successor", seed)
		}
		delays = append(delays, h.calls[index].sentAt-activatesAt)
	}
	if slices.Max(delays)-slices.Min(delays) < maxPollInterval/2 {
		t.Errorf("delays=%v ms", delays)
	}
}

func TestCertificateIsVerifiedOnlyAfterRenewalBackoff(t *testing.T) {
	t.Parallel()
	h, schedule := startLateRenewal(t, 1, 300_000, 0)
	h.directory.latest = h.directory.AddGeneration(h.now, endTime, nil, h.peers)
	h.runUntil(h.now)
	call := h.calls[len(h.calls)-1]
	signed := h.signCheckpoint(snapshot.Checkpoint{Cohort: call.owner.id, Timestamp: h.now})
	_ = h.HandleResponse(call.Call, &message.SubmitResponse{Certificate: signed}, nil)
	h.runUntil(startTime + schedule.GetBackoffAge() - 1)
	if len(h.owners.predecessors) != 1 {
		t.Errorf("%d predecessors during the backoff, expected 1", len(h.owners.predecessors))
	}
	h.runUntil(startTime + schedule.GetEscalationAge() + roundTrip)
	if slices.ContainsFunc(h.listEscalations(), func(call sentCall) bool { return call.Request.Cohort.Generation == 1 }) {
		t.Error("the renewal was escalated to a predecessor that had provably stopped")
	}
}
