package seat

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

const (
	// forwardingDelay is how long, in milliseconds, before a slot a coordinator must have held a write to
	// insist on it in that slot. An earlier rank may not have received a later one.
	forwardingDelay = 300
	// minProposedLength, in bytes, fits the longest entry in each share of a batch.
	minProposedLength = 4_500
	// A batch above backlogLength bytes indicates a backlog, in which coordinators rely on each other's
	// rounds. Otherwise they do not, because a liar may never finish its round.
	backlogLength = 2_000
)

// batchBuilder creates the batches of the seat's own lane.
type batchBuilder struct {
	*environment
	writes   *writeQueue
	importer *importer
	budget   tokenBucket
}

// findPendingBatch returns the lane's batch that still needs a certificate and can get one, or nil.
func (b *batchBuilder) findPendingBatch() *lane.Batch {
	if b.store.IsClosed(b.SeatIndex) {
		return nil
	}
	return b.store.GetPendingBatch(b.SeatIndex)
}

// hasHandover reports whether the lane's next batch has imports or fences.
func (b *batchBuilder) hasHandover() bool {
	if pending := b.findPendingBatch(); pending != nil {
		return !pending.Content.Handover.IsEmpty()
	}
	entries, _ := b.importer.listReadyEntries()
	return b.store.IsOpen(b.SeatIndex) && !entries.IsEmpty()
}

// hasWork reports whether the lane has something to add to state in slot.
func (b *batchBuilder) hasWork(state snapshot.State, slot int64, ignoresHandover bool) bool {
	if b.findPendingBatch() != nil || !ignoresHandover && b.hasHandover() {
		return true
	}
	return b.store.IsOpen(b.SeatIndex) && b.writes.pool.HasUncovered(b.writes.adaptState(state), slot, slot-forwardingDelay)
}

// buildBatch stores and returns the next batch after head, or nil. In a backlog it omits the writes
// that proposed holds. isUrgent is set if a checkpoint that holds the batch should follow at once.
func (b *batchBuilder) buildBatch(head *lane.Version, proposed snapshot.State) (batch *lane.Batch, isUrgent bool) {
	if !b.store.IsOpen(b.SeatIndex) {
		return nil, false
	}
	handoverEntries, images := b.importer.listReadyEntries()
	var selected mempool.Batch
	if len(images) == 0 { // writes would delay the import, and cannot be compressed before it
		selected = b.selectWrites(head, proposed, lane.MaxBatchLength-len(codec.Encode(&handoverEntries)))
	}
	if len(selected.Entries) == 0 && handoverEntries.IsEmpty() {
		return nil, false
	}
	b.budget.spend(b.now, b.getProposalLimit(), b.measureEntries(head.State, selected.Entries))
	batch = lane.NewBatch(b.SeatIndex, head.Vector[b.SeatIndex]+1, selected.Entries, handoverEntries)
	batch.Images = images
	for _, entry := range selected.Entries {
		batch.Tickets = append(batch.Tickets, entry.Ticket)
	}
	b.store.RecordVote(lane.SignBatchID(b.Header.Network, b.id, batch.ID, b.IdentityKey), batch)
	return batch, selected.IsUrgent || !handoverEntries.IsEmpty()
}

// selectWrites returns the writes that the lane's budget and the uplink allow, of at most maxFullLength
// bytes without compression.
func (b *batchBuilder) selectWrites(head *lane.Version, proposed snapshot.State, maxFullLength int) mempool.Batch {
	maxLength := max(maxProposalDuration*b.getUplinkRate()/b.countFirstCopies(), minProposedLength)
	maxLength = min(maxLength, int(b.budget.getBalance(b.now, b.getProposalLimit())))
	selected := b.writes.pool.SelectBatch(b.writes.adaptState(head.State), head.Timestamp, maxLength)
	if proposed.Root() != head.State.Root() && b.measureEntries(head.State, selected.Entries) > backlogLength {
		selected = b.writes.pool.SelectBatch(b.writes.adaptState(proposed), head.Timestamp, maxLength)
	}
	for index, entry := range selected.Entries {
		maxFullLength -= entry.GetFullLength()
		if maxFullLength < 0 {
			selected.Entries = selected.Entries[:index]
			break
		}
	}
	return selected
}

func (b *batchBuilder) measureEntries(state snapshot.State, entries []snapshot.Entry) (length int) {
	for _, entry := range entries {
		length += state.MeasureEntry(b.layout(), entry)
	}
	return length
}
