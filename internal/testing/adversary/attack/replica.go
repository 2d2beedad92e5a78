package attack

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// replica is the coalition's copy of a cohort's lanes.
type replica struct {
	*target
	ancestry *handover.Ancestry
	store    *lane.Store
}

func newReplica(t *target) *replica {
	ancestry := handover.NewAncestry(t.scope, t.Previous)
	return &replica{target: t, ancestry: ancestry, store: lane.NewStore(t.scope, ancestry)}
}

// fetchBatches adds the certified batches that the store lacks, as far as the environment has them.
func (r *replica) fetchBatches() {
	for hasProgressed := true; hasProgressed && r.store.Held() != r.store.Known(); {
		held := r.store.Held()
		response := r.Fetch(&message.FetchRequest{Cohort: r.id, Lanes: &message.LaneRequest{Held: held, Target: r.store.Known()}})
		for _, fetched := range response.Batches {
			r.addBatch(&fetched)
		}
		if base := response.Certificate; base != nil {
			if image := r.fetchImage(r.id, base); image != nil {
				r.store.Restore(image, base)
			}
		}
		hasProgressed = r.store.Held() != held
	}
}

func (r *replica) addBatch(fetched *message.CertifiedBatch) {
	id := fetched.Certificate.Checkpoint.Batch
	batch := lane.NewBatch(int(id.Lane), id.Sequence, fetched.Content.Entries, fetched.Content.Handover)
	for _, imported := range fetched.Content.Handover.Imports {
		if imported.Certificate != nil {
			batch.Images = append(batch.Images, r.fetchImage(r.id, imported.Certificate))
		}
	}
	if !slices.Contains(batch.Images, nil) {
		r.store.Add(batch, &fetched.Certificate)
	}
}

// fetchImage returns the pages that the cohort holder has of the state of certified, or nil.
func (r *replica) fetchImage(holder epoch.CohortID, certified *snapshot.Certificate) *transfer.Image {
	fetchPages := func(queries ...message.PageQuery) *message.FetchResponse {
		return r.Fetch(&message.FetchRequest{Cohort: holder, Pages: &message.PageRequest{Inventory: certified.Checkpoint.Inventory, Pages: queries}})
	}
	image, err := transfer.OpenImage(fetchPages().Inventory)
	if err != nil {
		return nil
	}
	for index := range image.PageCount() {
		for _, page := range fetchPages(message.PageQuery{Index: index}).Pages {
			if image.AddPage(index, page.Entries) != nil {
				return nil
			}
		}
	}
	return image
}

// buildImport returns the import of the best certificate of source with its image, or else that of its ancestry.
func (r *replica) buildImport(source epoch.CohortID) (message.Import, *transfer.Image, error) {
	if certified := r.Fetch(&message.FetchRequest{Cohort: source, GetCertificate: true}).Certificate; certified != nil {
		if image := r.fetchImage(source, certified); image != nil {
			imported, err := r.ancestry.BuildImport(r.Environment, certified, image.Metadata().Gaps)
			return imported, image, err
		}
	}
	imported, err := r.ancestry.BuildAncestryImport(r.Environment, source)
	return imported, nil, err
}
