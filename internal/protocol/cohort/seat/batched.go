package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// batchedRecords is a lazy index of the records that the cohort's certified batches added to the complete
// seals of its predecessors. It omits the batches that the store compacted before a query.
type batchedRecords struct {
	*environment
	indexed snapshot.Vector
	digests map[merkle.Hash]bool
}

func newBatchedRecords(env *environment) *batchedRecords {
	return &batchedRecords{environment: env, digests: map[merkle.Hash]bool{}}
}

func (b *batchedRecords) containsRecord(r record.Record) bool {
	b.updateIndex()
	return b.digests[r.ComputeDigest()]
}

func (b *batchedRecords) updateIndex() {
	added := b.listBatches(b.indexed)
	b.indexed = b.store.Held()
	for _, batch := range added {
		b.addEntries(batch.Content.Entries)
	}
	if slices.ContainsFunc(added, func(batch *lane.Batch) bool { return len(batch.Images) > 0 }) {
		b.indexImports()
	}
}

func (b *batchedRecords) addEntries(entries []snapshot.Entry) {
	for _, entry := range entries {
		b.digests[entry.Record.ComputeDigest()] = true
	}
}

// indexImports adds the imported records that no predecessor's complete seal holds. A liar can hide a
// certified batch from one seal, and have another seal with that batch imported too.
func (b *batchedRecords) indexImports() {
	complete, others := b.partitionImages()
	if len(others) == 0 {
		return
	}
	for _, image := range others {
		b.addEntries(image.ListEntries())
	}
	for _, image := range complete {
		for _, entry := range image.ListEntries() {
			delete(b.digests, entry.Record.ComputeDigest())
		}
	}
}

// partitionImages separates the images of the predecessors' complete seals from the other imported ones.
func (b *batchedRecords) partitionImages() (complete, others []*transfer.Image) {
	for _, batch := range b.listBatches(snapshot.Vector{}) {
		for _, image := range batch.Images {
			if slices.ContainsFunc(batch.Content.Handover.Imports, func(imported message.Import) bool {
				return b.isCompleteSeal(imported) && imported.Certificate.Checkpoint.Inventory == image.Digest()
			}) {
				complete = append(complete, image)
			} else {
				others = append(others, image)
			}
		}
	}
	return complete, others
}

// isCompleteSeal excludes the seals of earlier ancestors, whose flags say nothing about this handover.
func (b *batchedRecords) isCompleteSeal(imported message.Import) bool {
	seal := imported.Certificate
	return seal != nil && seal.IsCompleteSeal() &&
		slices.ContainsFunc(b.ancestry.InitialGaps(), func(gap message.Gap) bool { return gap.Source == imported.Source })
}

// listBatches returns the certified batches above vector that the store has not compacted.
func (b *batchedRecords) listBatches(vector snapshot.Vector) (batches []*lane.Batch) {
	start := vector.Join(b.store.Base().Vector)
	for laneIndex, last := range b.store.Held() {
		for sequence := start[laneIndex] + 1; sequence <= last; sequence++ {
			batches = append(batches, b.store.FindBatch(laneIndex, sequence))
		}
	}
	return batches
}
