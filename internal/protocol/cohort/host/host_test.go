package host

import (
	"log/slog"
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/storage"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestLastingSheddingMakesCheckpointsIncompleteForALimitedTime(t *testing.T) {
	const startedAt, stepDuration = 1_500_000, 100
	directory, identities := fixture.NewDirectory(), fixture.NewPeers(1)
	directory.Parameters = epoch.DefaultParameters()
	header := directory.AddGeneration(startedAt+6_000, 2*startedAt, nil, identities)
	now, shedWriteCount := int64(startedAt), uint64(0)
	h, err := New(now, Config{
		Network: directory.Network, Parameters: &directory.Parameters, IdentityKey: identities[0].IdentityKey, SeatKey: identities[0].SeatKey,
		Directory: directory, FS: storage.OS{}, Path: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		GetShedWriteCount: func() uint64 { return shedWriteCount },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	h.Assign(now, header.GetCohortID(0))
	requireCompleteness := func(delay int64, expected bool) {
		t.Helper()
		for deadline := now + delay; now < deadline; now += stepDuration {
			for _, write := range h.Advance(now).Writes {
				h.CompleteWrite(now, write, write.Run())
			}
		}
		if latest, _ := h.View().Seats[0].GetLatest(); latest == nil || latest.IsComplete() != expected {
			t.Fatalf("certificate=%+v, expected isComplete=%t", latest, expected)
		}
	}
	requireCompleteness(15_000, true)
	shedWriteCount++
	requireCompleteness(3_000, true)
	for range 4 {
		shedWriteCount++
		requireCompleteness(8_000, true)
	}
	shedWriteCount++
	requireCompleteness(8_000, false)
	requireCompleteness(11_000, true)
}
