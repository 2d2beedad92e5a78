package host

import (
	"testing"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/sampling"
	"example.com/cohortnet/internal/testing/fixture"
)

// runWithFetchesUntil is runFor for a host whose seats fetch from each other.
func (h *testHost) runWithFetchesUntil(deadline int64) {
	for ; h.now < deadline; h.now += stepDuration {
		output := h.Advance(h.now)
		h.completeWrites(output.Writes)
		for _, fetch := range output.Fetches {
			response, _ := h.HandleFetch(h.now, fetch.Request)
			h.HandleFetchResponse(h.now, fetch, response)
		}
	}
}

func TestSnapshotOfARetiredSeatOutlastsTheResumeWindow(t *testing.T) {
	h, topic := startTestHost(t), record.TopicID{}
	submitEntry := func(index int, cohort epoch.CohortID) {
		entry := h.directory.NewEntry(index, topic, h.now, 300_000)
		if err := h.Submit(h.now, &message.SubmitRequest{Cohort: cohort, Registration: entry.Registration()}, func(*message.SubmitResponse) {}); err != nil {
			t.Fatal(err)
		}
	}
	h.runFor(15_000)
	predecessor := h.View().Seats[0].Cohort
	submitEntry(0, predecessor)
	header := h.directory.AddGeneration(h.now+6_000, 2*h.now, nil, fixture.NewPeers(1))
	h.ObserveDirectory(h.now)
	h.Assign(h.now, header.GetCohortID(0))
	h.runWithFetchesUntil(header.ActivatesAt - 3_000)
	pinned := h.View().GetIndexProof(topic, h.now)
	submitEntry(1, predecessor) // The successor thus never has the pinned root.

	getShard := func() (snapshot.Shard, bool) {
		return h.View().GetShard(epoch.GetRootShard(topic), pinned.Summary.Root)
	}
	h.runWithFetchesUntil(pinned.Certificate.Checkpoint.Timestamp + epoch.MaxSnapshotAge + sampling.ResumeWindow)
	if shard, _ := getShard(); shard.Weight() != 1 || len(h.View().Seats) != 1 {
		t.Errorf("recordCount=%d, seatCount=%d, expected the pinned record from the retired seat", shard.Weight(), len(h.View().Seats))
	}
	h.runWithFetchesUntil(h.now + 15_000)
	if _, isHeld := getShard(); isHeld {
		t.Error("the host still holds the snapshot 15 s after the resume window")
	}
}
