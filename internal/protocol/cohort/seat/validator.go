package seat

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// maxHandoverEntryCount bounds the imports, and the fences, of one batch.
const maxHandoverEntryCount = 16

var (
	// errWaiting reports that a check needs data that is being fetched.
	errWaiting = errors.New("input is being fetched")
	errRefused = errors.New("request is refused")
)

// proposedBatch is a batch whose records are valid, and whose handover entries are being checked.
type proposedBatch struct {
	*lane.Batch
	signed message.SignedBatchID
	// hasValidProofs is set once the certificates and the fences are verified.
	hasValidProofs bool
	retryTimer     timer
}

// validator judges proposed batches. Its verdict on a valid batch can depend on the time and on missing
// inputs, but only so that a later request succeeds: a coordinator cannot replace a batch that it has sent.
// The exception is a late import, which closes the lane of a coordinator that was cut off during a handover.
type validator struct {
	*environment
	images *imageFetcher
	writes *writeQueue
}

// checkEntries expands and checks the batch of request, except for what checkHandover does.
func (v validator) checkEntries(request *message.VoteRequest) (*proposedBatch, error) {
	id := request.Batch.ID
	version := v.store.ComputeVersion(request.Vector, request.Timestamp)
	if version == nil {
		return nil, errRefused
	}
	entries, err := version.State.Expand(v.layout(), &request.Content.Entries)
	if err != nil {
		return nil, err
	}
	batch := lane.NewBatch(int(id.Lane), id.Sequence, entries, request.Content.Handover)
	if batch.ID != id || !lane.IsSignedBy(v.Header.Network, v.id, request.Batch, v.Cohort.Members[id.Lane].IdentityKey) {
		return nil, fmt.Errorf("%w: batch at lane=%d, sequence=%d", record.ErrInvalidSignature, id.Lane, id.Sequence)
	}
	if err := v.checkLimits(batch, version); err != nil {
		return nil, err
	}
	if err := v.checkRecords(entries, version); err != nil {
		return nil, err
	}
	return &proposedBatch{Batch: batch, signed: *request.Batch}, nil
}

func (v validator) checkLimits(batch *lane.Batch, version *lane.Version) error {
	entries := &batch.Content.Handover
	if length := batch.ComputeLength(); length > lane.MaxBatchLength || max(len(entries.Imports), len(entries.Fences)) > maxHandoverEntryCount {
		return fmt.Errorf("%w: batch has length=%d, importCount=%d, fenceCount=%d", snapshot.ErrInvalid, length, len(entries.Imports), len(entries.Fences))
	}
	if v.store.HasLateImport(batch) {
		return errRefused
	}
	return v.ancestry.CheckLimits(version.Inheritance, batch.ID.Lane, entries)
}

func (v validator) checkRecords(entries []snapshot.Entry, version *lane.Version) error {
	for _, entry := range entries {
		if _, isOwned := v.scope.FindShard(entry); !isOwned || entry.Record.IssuedAt() > version.Timestamp+snapshot.MaxIssueLead {
			return fmt.Errorf("%w: record with issuedAt=%d is postdated or foreign", snapshot.ErrInvalid, entry.Record.IssuedAt())
		}
	}
	return v.writes.verifyAgainst(entries, version.State)
}

// checkHandover checks the imports and the fences of batch, and sets its images. The caller repeats
// it while it returns errWaiting.
func (v validator) checkHandover(batch *proposedBatch) error {
	if !v.awaitTimer(&batch.retryTimer) {
		return errWaiting
	}
	err := v.checkProofs(batch)
	if err == nil {
		err = v.checkImports(batch)
	}
	if errors.Is(err, handover.ErrUnavailable) {
		v.startTimer(&batch.retryTimer, directoryRetryDelay)
		return errWaiting
	}
	return err
}

func (v validator) checkProofs(batch *proposedBatch) error {
	if batch.hasValidProofs {
		return nil
	}
	for _, imported := range batch.Content.Handover.Imports {
		if err := v.checkCertificate(&imported); err != nil {
			return err
		}
	}
	for _, fence := range batch.Content.Handover.Fences {
		if fencedAt, err := v.Witnesses.VerifyFence(fence.Term, fence.Attestation); err != nil || fencedAt != fence.FencedAt {
			return errors.Join(errRefused, err)
		}
	}
	batch.hasValidProofs = true
	return nil
}

func (v validator) checkCertificate(imported *message.Import) error {
	if imported.Certificate == nil {
		return nil
	}
	if !isStateOf(&imported.Certificate.Checkpoint, imported.Source) {
		return fmt.Errorf("%w: imported certificate is no state of cohort=%s", snapshot.ErrInvalid, imported.Source)
	}
	header, cohort := v.Directory.FindHeader(imported.Source.Generation), v.Directory.FindCohort(imported.Source)
	if header == nil || cohort == nil {
		return handover.ErrUnavailable
	}
	return imported.Certificate.Verify(header, cohort)
}

// checkImports downloads the images of batch, and checks each import's gaps against them.
func (v validator) checkImports(batch *proposedBatch) error {
	request := imageRequest{purpose: forVote, lane: batch.ID.Lane, fallbacks: []netip.AddrPort{v.Cohort.Members[batch.ID.Lane].Address}}
	images, _ := v.images.requestImports(&batch.Content.Handover, request)
	if slices.Contains(images, nil) {
		return errWaiting
	}
	batch.Images = images
	for _, imported := range batch.Content.Handover.Imports {
		var expected message.Import
		var err error
		if imported.Certificate == nil {
			expected, err = v.ancestry.BuildAncestryImport(v.Directory, imported.Source)
		} else {
			expected, err = v.ancestry.BuildImport(v.Directory, imported.Certificate, images[0].Metadata().Gaps)
			images = images[1:]
		}
		if err != nil {
			return err
		}
		if imported.IsIncomplete != expected.IsIncomplete || !slices.Equal(imported.Gaps, expected.Gaps) {
			return fmt.Errorf("%w: import of cohort=%s misstates its gaps or its flag", snapshot.ErrInvalid, imported.Source)
		}
	}
	return nil
}
