package lane

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/merkle"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// Replayed is what a log holds besides the content of a Store.
type Replayed struct {
	IsSealed  bool
	Watermark Watermark
	// Certificates holds every logged certificate, those that cover more batches first. Several can share a timestamp.
	Certificates []*snapshot.Certificate
}

type replayer struct {
	Replayed
	store     *Store
	images    map[merkle.Hash]*transfer.Image
	lastImage *transfer.Image
}

// Replay applies the entries that a Journal returned to store, which must be empty.
func Replay(store *Store, entries [][]byte) (Replayed, error) {
	r := replayer{store: store, images: map[merkle.Hash]*transfer.Image{}}
	for index, encoded := range entries {
		if err := r.applyEntry(encoded); err != nil {
			return Replayed{}, fmt.Errorf("replay seat log: entry at index=%d: %w", index, err)
		}
	}
	slices.SortStableFunc(r.Certificates, func(a, b *snapshot.Certificate) int {
		return cmp.Compare(b.Checkpoint.Vector.CountBatches(), a.Checkpoint.Vector.CountBatches())
	})
	return r.Replayed, nil
}

func (r *replayer) applyEntry(encoded []byte) (err error) {
	var entry logEntry
	if err := codec.Decode(encoded, &entry); err != nil {
		return err
	}
	switch {
	case entry.Version != logVersion:
		return fmt.Errorf("%w: version=%d, expected %d", codec.ErrMalformed, entry.Version, logVersion)
	case entry.Inventory != nil:
		if r.lastImage, err = transfer.OpenImage(entry.Inventory); err != nil {
			return err
		}
		r.images[r.lastImage.Digest()] = r.lastImage
	case (entry.Page != nil || entry.Base != nil) && r.lastImage == nil:
		return fmt.Errorf("%w: page or base precedes its inventory", codec.ErrMalformed)
	case entry.Page != nil:
		return r.lastImage.AddPage(entry.Page.Index, entry.Page.Entries)
	case entry.Base != nil:
		r.store.Restore(r.lastImage, entry.Base)
		r.Certificates = append(r.Certificates, entry.Base)
	case entry.Batch != nil:
		return r.applyBatch(entry.Batch)
	case entry.Certificate != nil:
		r.store.Observe(entry.Certificate)
		r.Certificates = append(r.Certificates, entry.Certificate)
	case entry.AdoptedVote != nil && int(entry.AdoptedVote.ID.Lane) < len(r.store.lanes):
		r.store.AdoptVote(*entry.AdoptedVote)
	case entry.IsSealed:
		r.IsSealed = true
	case entry.Watermark != nil:
		r.Watermark = *entry.Watermark
	}
	return nil
}

func (r *replayer) applyBatch(logged *loggedBatch) error {
	batch := &Batch{ID: logged.Signed.ID, Content: logged.Content, Tickets: logged.Tickets}
	if !r.store.IsNext(batch.ID) {
		return fmt.Errorf("%w: batch has lane=%d, sequence=%d, which is out of order", codec.ErrMalformed, batch.ID.Lane, batch.ID.Sequence)
	}
	for _, imported := range batch.Content.Handover.Imports {
		if imported.Certificate == nil {
			continue
		}
		image := r.images[imported.Certificate.Checkpoint.Inventory]
		if image == nil {
			return fmt.Errorf("%w: import of cohort=%s precedes its image", codec.ErrMalformed, imported.Source)
		}
		batch.Images = append(batch.Images, image)
	}
	if logged.Certificate == nil {
		r.store.RecordVote(logged.Signed, batch)
		return nil
	}
	r.store.Add(batch, logged.Certificate)
	r.Certificates = append(r.Certificates, logged.Certificate)
	return nil
}
