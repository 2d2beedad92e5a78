package seat

import (
	"testing"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/testing/fixture"
)

func TestPendingBatchWithoutTicketsIsNotProposed(t *testing.T) {
	t.Parallel()
	directory := fixture.NewDirectory()
	scope := snapshot.Scope{Parameters: &directory.Parameters, Header: directory.AddGeneration(0, 1<<40, nil, fixture.NewPeers(4))}
	for _, tickets := range [][][]byte{nil, {{1}}} {
		builder := batchBuilder{environment: &environment{store: lane.NewStore(scope, handover.NewAncestry(scope, nil))}}
		batch := lane.NewBatch(0, 1, []snapshot.Entry{directory.NewEntry(0, record.TopicID{}, 1_000, 30_000)}, message.Handover{})
		batch.Tickets = tickets
		builder.store.RecordVote(message.SignedBatchID{ID: batch.ID}, batch)
		if isProposed := builder.findPendingBatch() != nil; isProposed != (tickets != nil) {
			t.Errorf("ticketCount=%d: isProposed=%t", len(tickets), isProposed)
		}
	}
}
