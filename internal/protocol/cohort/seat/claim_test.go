package seat

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestClaimsBindTheirCoordinator(t *testing.T) {
	t.Parallel()
	directory := fixture.NewDirectory()
	claimed, other := directory.NewEntry(0, record.TopicID{}, 0, 1), directory.NewEntry(1, record.TopicID{}, 0, 1)
	newRequest := func(sequence uint32) *message.VoteRequest {
		return &message.VoteRequest{Batch: &message.SignedBatchID{ID: snapshot.BatchID{Sequence: sequence}}, Claims: listClaims(lane.NewBatch(0, sequence, []snapshot.Entry{claimed}, message.Handover{}))}
	}
	for expectedCount, certified := range []snapshot.Entry{other, claimed} {
		var c claimant
		store := lane.NewStore(snapshot.Scope{}, nil)
		c.registerClaims(0, store, newRequest(1))
		c.registerClaims(votingWindow, store, newRequest(1))
		c.registerClaims(votingWindow, store, newRequest(2))
		if before, after := len(c.listValidClaims(votingWindow-1)), len(c.listValidClaims(votingWindow)); before != 1 || after != 0 {
			t.Errorf("uncertified batch has %d claims within the window and %d after it, expected 1 and 0", before, after)
		}
		batch := lane.NewBatch(0, 1, []snapshot.Entry{certified}, message.Handover{})
		store.Add(batch, &snapshot.Certificate{Checkpoint: snapshot.Checkpoint{Batch: batch.ID}})
		c.registerClaims(votingWindow, store, newRequest(2))
		if count := len(c.listValidClaims(votingWindow)); count != expectedCount {
			t.Errorf("next batch has %d valid claims, expected %d", count, expectedCount)
		}
	}
}
