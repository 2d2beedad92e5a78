package seat

import (
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
)

// batchedRecords is a lazy index of the records in the cohort's own certified batches. It omits the
// batches that the store compacted before a query.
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
	start := b.indexed.Join(b.store.Base().Vector)
	b.indexed = b.store.Held()
	for laneIndex, last := range b.indexed {
		for sequence := start[laneIndex] + 1; sequence <= last; sequence++ {
			for _, entry := range b.store.FindBatch(laneIndex, sequence).Content.Entries {
				b.digests[entry.Record.ComputeDigest()] = true
			}
		}
	}
}
