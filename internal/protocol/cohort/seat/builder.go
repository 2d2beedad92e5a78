package seat

import (
	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

const (
	// A coordinator shares up to maxSharedLength bytes of writes with sharingRankCount ranks,
	// sharingLead milliseconds before their slot. With 20% liars, all of those lie in 0.8% of the slots.
	maxSharedLength  = 12_000
	sharingRankCount = 3
	sharingLead      = 200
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
	// A batch without tickets came from another process that has the seat's key.
	pending := b.store.GetPendingBatch(b.SeatIndex)
	if pending == nil || b.store.IsClosed(b.SeatIndex) || len(pending.Tickets) != len(pending.Content.Entries) {
		return nil
	}
	return pending
}

// hasHandover reports whether the lane's next batch has imports or fences.
func (b *batchBuilder) hasHandover() bool {
	if pending := b.findPendingBatch(); pending != nil {
		return !pending.Content.Handover.IsEmpty()
	}
	entries, _ := b.importer.listReadyEntries()
	return b.store.IsOpen(b.SeatIndex) && !entries.IsEmpty()
}

func (e *environment) getSharingLead() int64 { return min(sharingLead, e.slotDuration()/2) }

// shareWrites sends the most urgent writes that state lacks to the first ranks of slot.
func (b *batchBuilder) shareWrites(state claimedState, slot int64) {
	writes := &message.ForwardedWrites{}
	for _, entry := range truncateEntries(b.selectUnclaimed(state, slot, maxSharedLength).Entries, maxSharedLength) {
		writes.Registrations = append(writes.Registrations, entry.Registration())
	}
	seats := selectSeats(b.laneCount(), func(seat int) bool { return seat != b.SeatIndex && b.planTurn(seat, slot).rank < sharingRankCount })
	if len(writes.Registrations) > 0 && len(seats) > 0 {
		b.sendDeferrable(b.signEnvelope(&message.SeatMessage{Writes: writes}), seats...)
	}
}

// hasWrites reports whether the lane should add writes to state in slot. A write that arrived too late to
// be shared waits for the next slot and, if isCrowded is set, so do a few others.
func (b *batchBuilder) hasWrites(state mempool.State, slot int64, isCrowded bool) bool {
	pool, receivedBy := b.writes.pool, slot-b.getSharingLead()-1
	switch {
	case !b.store.IsOpen(b.SeatIndex):
		return b.findPendingBatch() != nil
	case !isCrowded:
		return pool.HasUncovered(state, slot, receivedBy)
	}
	return pool.HasUncovered(state, slot, receivedBy-b.slotDuration()) || b.hasBacklog(state, slot)
}

// hasBacklog reports whether the writes that state lacks are worth a round of their own.
func (b *batchBuilder) hasBacklog(state mempool.State, slot int64) bool {
	return measureEntries(state, b.writes.pool.SelectBatch(state, slot, 4*minProposedLength).Entries) > minProposedLength
}

// hasFullBatch reports whether state lacks enough due writes for a large batch, and the lane's budget has more
// than one turn per slot can sustain.
func (b *batchBuilder) hasFullBatch(state mempool.State, slot int64) bool {
	return b.budget.getBalance(b.now, b.getProposalLimit()) > maxProposedLength/2 &&
		b.writes.pool.SelectBatch(state, slot, b.getMaxProposalLength()).DueLength > maxProposedLength/4
}

// buildBatch stores and returns the next batch after head, or nil. In a backlog it omits the writes that
// other lanes have claimed. isUrgent is set if a checkpoint that holds the batch should follow at once.
func (b *batchBuilder) buildBatch(head *lane.Version, claimed claimedState) (batch *lane.Batch, isUrgent bool) {
	if !b.store.IsOpen(b.SeatIndex) {
		return nil, false
	}
	handoverEntries, images := b.importer.listReadyEntries()
	var selected mempool.Batch
	if len(images) == 0 && !b.importer.awaitsLargeSeal() { // writes would delay the import, and cannot be compressed before it
		selected = b.selectWrites(claimed, head.Timestamp, lane.MaxBatchLength-len(codec.Encode(&handoverEntries)))
	}
	if len(selected.Entries) == 0 && handoverEntries.IsEmpty() {
		return nil, false
	}
	b.budget.spend(b.now, b.getProposalLimit(), measureEntries(claimed, selected.Entries))
	batch = lane.NewBatch(b.SeatIndex, head.Vector[b.SeatIndex]+1, selected.Entries, handoverEntries)
	batch.Images = images
	for _, entry := range selected.Entries {
		batch.Tickets = append(batch.Tickets, entry.Ticket)
	}
	b.store.RecordVote(lane.SignBatchID(b.Header.Network, b.id, batch.ID, b.IdentityKey), batch)
	return batch, selected.IsUrgent || !handoverEntries.IsEmpty()
}

// getMaxProposalLength returns the length of the longest batch that the uplink delivers in time.
func (b *batchBuilder) getMaxProposalLength() int {
	return max(maxProposalDuration*b.getUplinkRate()/b.countFirstCopies(), minProposedLength)
}

// selectWrites returns the writes that the lane's budget and the uplink allow, of at most maxFullLength
// bytes without compression.
func (b *batchBuilder) selectWrites(claimed claimedState, slot int64, maxFullLength int) mempool.Batch {
	maxLength := min(b.getMaxProposalLength(), int(b.budget.getBalance(b.now, b.getProposalLimit())))
	if b.isCongested() && b.congestion.roundDelay >= votingWindow {
		maxLength = min(maxLength, smallBatchLength)
	}
	selected := b.selectUnclaimed(claimed, slot, maxLength)
	selected.Entries = truncateEntries(selected.Entries, maxFullLength)
	return selected
}

// selectUnclaimed returns the most urgent writes that the head lacks. It honours claims only in a backlog.
func (b *batchBuilder) selectUnclaimed(claimed claimedState, slot int64, maxLength int) mempool.Batch {
	selected := b.writes.pool.SelectBatch(claimed.poolState, slot, maxLength)
	if len(claimed.claims) > 0 && measureEntries(claimed, selected.Entries) > backlogLength {
		return b.writes.pool.SelectBatch(claimed, slot, maxLength)
	}
	return selected
}

// truncateEntries returns the leading entries that fit maxFullLength bytes without compression.
func truncateEntries(entries []snapshot.Entry, maxFullLength int) []snapshot.Entry {
	for index, entry := range entries {
		maxFullLength -= entry.GetFullLength()
		if maxFullLength < 0 {
			return entries[:index]
		}
	}
	return entries
}

func measureEntries(state mempool.State, entries []snapshot.Entry) (length int) {
	for _, entry := range entries {
		length += state.MeasureEntry(entry)
	}
	return length
}
