package host

import (
	"bytes"
	"log/slog"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/fixture"
)

const stepDuration = 100

// testHost holds the only seat of a cohort.
type testHost struct {
	*Host
	directory      *fixture.Directory
	now            int64
	shedWriteCount uint64
}

func startTestHost(t *testing.T) *testHost {
	t.Helper()
	const startedAt = 1_500_000
	directory, identities := fixture.NewDirectory(), fixture.NewPeers(1)
	directory.Parameters = epoch.DefaultParameters()
	header := directory.AddGeneration(startedAt+6_000, 2*startedAt, nil, identities)
	h := &testHost{directory: directory, now: startedAt}
	var err error
	h.Host, err = New(h.now, Config{
		Network: directory.Network, Parameters: &directory.Parameters, IdentityKey: identities[0].IdentityKey, SeatKey: identities[0].SeatKey,
		Directory: directory, FS: storage.OS{}, Path: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		GetShedWriteCount: func() uint64 { return h.shedWriteCount },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	h.Assign(h.now, header.GetCohortID(0))
	return h
}

func (h *testHost) completeWrites(writes []Write) {
	for _, write := range writes {
		h.CompleteWrite(h.now, write, write.Run())
	}
}

func (h *testHost) runFor(duration int64) {
	for deadline := h.now + duration; h.now < deadline; h.now += stepDuration {
		h.completeWrites(h.Advance(h.now).Writes)
	}
}

func TestHeldCallReturnsTheReceiptOfAnEarlierCopy(t *testing.T) {
	const lease = 300_000
	h := startTestHost(t)
	h.runFor(15_500)
	earlier := h.directory.NewEntry(0, record.TopicID{}, h.now, lease)
	var receipts []*snapshot.Receipt
	submitEntry := func(entry snapshot.Entry) {
		request := &message.SubmitRequest{Cohort: h.View().Seats[0].Cohort, Registration: entry.Registration(), ReceiptSince: earlier.Record.IssuedAt()}
		if err := h.Submit(h.now, request, func(response *message.SubmitResponse) { receipts = append(receipts, response.Receipt) }); err != nil {
			t.Fatal(err)
		}
	}
	submitEntry(earlier)
	h.now += h.directory.Parameters.RoundInterval
	batchWrites := h.Advance(h.now).Writes
	submitEntry(h.directory.NewEntry(0, record.TopicID{}, h.now, lease))
	h.completeWrites(batchWrites)
	h.runFor(SubmitTimeout)
	if len(receipts) != 2 || receipts[1] == nil || !bytes.Equal(receipts[1].Key.Record, earlier.Record.Bytes()) {
		t.Fatalf("receiptCount=%d, expected 2 receipts for the earlier record", len(receipts))
	}
	if length := len(receipts[0].Key.Record); length > 0 {
		t.Errorf("the first receipt repeats %d bytes of the submitted record", length)
	}
}

func TestLastingSheddingMakesCheckpointsIncompleteForALimitedTime(t *testing.T) {
	h := startTestHost(t)
	requireCompleteness := func(delay int64, expected bool) {
		t.Helper()
		h.runFor(delay)
		if latest, _ := h.View().Seats[0].GetLatest(); latest == nil || latest.IsComplete() != expected {
			t.Fatalf("certificate=%+v, expected isComplete=%t", latest, expected)
		}
	}
	requireCompleteness(15_000, true)
	h.shedWriteCount++
	requireCompleteness(3_000, true)
	for range 4 {
		h.shedWriteCount++
		requireCompleteness(8_000, true)
	}
	h.shedWriteCount++
	requireCompleteness(8_000, false)
	requireCompleteness(11_000, true)
}

// Suspensions that overlap with their retry periods can hide a first record for longer than its deadline.
func TestRepeatedSuspensionsMakeCheckpointsIncomplete(t *testing.T) {
	for suspensionDuration, expected := range map[int64]bool{maxIdleDuration: true, minSuspensionDuration: false} {
		h := startTestHost(t)
		h.runFor(15_000)
		for range 6 {
			h.now += suspensionDuration
			h.runFor(6_000)
		}
		if latest, _ := h.View().Seats[0].GetLatest(); latest.IsComplete() != expected {
			t.Errorf("suspensionDuration=%d: isComplete=%t", suspensionDuration, !expected)
		}
	}
}

func TestReplacedSeatAnswersAnEscalationWithItsSeal(t *testing.T) {
	h := startTestHost(t)
	h.runFor(15_000)
	replaced := h.View().Seats[0].Cohort
	h.directory.AddGeneration(h.now+3_000, 2*h.now, nil, fixture.NewPeers(2)[1:])
	h.ObserveDirectory(h.now)
	h.runFor(6_000)
	var seal *snapshot.Certificate
	request := &message.SubmitRequest{IsEscalated: true, Cohort: replaced, Registration: h.directory.NewEntry(0, record.TopicID{}, h.now, 300_000).Registration()}
	if err := h.Submit(h.now, request, func(response *message.SubmitResponse) { seal = response.Certificate }); err != nil {
		t.Fatal(err)
	}
	if seal == nil || !seal.Checkpoint.IsSealed() || seal.Checkpoint.Cohort != replaced {
		t.Fatalf("certificate=%+v, expected a seal of cohort=%s", seal, replaced)
	}
}
