package seat

import (
	"bytes"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/transfer"
)

// Times after the end of a gap's source, in milliseconds, from which a coordinator stops counting on a seal.
const (
	fenceDelay            = 5_000
	checkpointImportDelay = 6_000
	ancestryImportDelay   = 15_000
	// stalledImportDelay replaces checkpointImportDelay if the polls until then show that the source had stalled before its end.
	stalledImportDelay = 1_000
)

const (
	pollMemberCount = 2
	// minPollDelay and maxPollDelay bound the time between two polls of one cohort, in milliseconds.
	minPollDelay = 200
	maxPollDelay = 3_000
)

// The download of a seal with minLargeRecordCount records can outlast the handover's slots. It precedes the lane's
// writes for up to maxWriteDeferral milliseconds.
const (
	minLargeRecordCount = 1_000
	maxWriteDeferral    = 15_000
)

// offer is a verified certificate of a gap's source, with the import that it becomes once its image has arrived.
type offer struct {
	certificate *snapshot.Certificate // nil for an ancestry import
	isStalled   bool
	image       *transfer.Image
	entry       *message.Import
}

// gapSource is a coordinator's progress toward closing the gap of one cohort.
type gapSource struct {
	message.Gap
	// openedAt is when the gap appeared in this cohort, and endedAt when an earlier one can first have had it.
	openedAt, endedAt int64
	pollTimer         timer
	offers            [handover.KindAncestry + 1]offer // by kind
	fence             *message.ImportedFence
	// maySeal is set once a poll has returned a seal, or a checkpoint from less than stateRetention before endedAt.
	maySeal bool
	// isLarge is set if the latest verified certificate has minLargeRecordCount records.
	isLarge bool
}

// importer prepares the imports and fences that close the gaps of the state. Only coordinators use it.
type importer struct {
	*environment
	images  *imageFetcher
	head    *lane.Version
	sources []*gapSource
	isDone  bool
}

func newImporter(env *environment, images *imageFetcher) *importer {
	return &importer{environment: env, images: images, isDone: !env.isCoordinator(env.SeatIndex)}
}

func (i *importer) advance() {
	if i.isDone || i.isCatchingUp || !i.awaitTime(i.startsAt) {
		return
	}
	if head := i.computeHead(); head != i.head {
		i.trackGaps(head)
	}
	for _, source := range i.sources {
		isPollDue := i.awaitTimer(&source.pollTimer)
		if isPollDue {
			i.pollSource(source)
		}
		for kind := range source.offers {
			i.prepareImport(source, handover.ImportKind(kind), isPollDue)
		}
	}
}

func (i *importer) trackGaps(head *lane.Version) {
	previous := i.sources
	i.head = head
	i.sources = nil
	for _, gap := range head.Gaps {
		hasSource := func(source *gapSource) bool { return source.Source == gap.Source }
		if index := slices.IndexFunc(i.sources, hasSource); index >= 0 {
			i.sources[index].IsExpanded = i.sources[index].IsExpanded && gap.IsExpanded
			i.sources[index].FencedAt = max(i.sources[index].FencedAt, gap.FencedAt)
			continue
		}
		source := &gapSource{openedAt: i.now}
		if index := slices.IndexFunc(previous, hasSource); index >= 0 {
			source = previous[index]
		} else {
			source.endedAt = i.findEndTime(gap.Source)
		}
		source.Gap = gap
		i.sources = append(i.sources, source)
	}
	if len(head.Gaps) == 0 {
		i.head = nil
		i.isDone = len(i.ancestry.ListGaps(head.Inheritance, i.startsAt)) == 0
	}
}

// findEndTime returns now for a direct predecessor, and otherwise a time by which source had ended. If each
// cohort waited anew, frequent handovers would keep all of them from closing the gap.
func (i *importer) findEndTime(source epoch.CohortID) int64 {
	endedAt := i.now
	for header := i.Previous; header != nil && header.Generation > source.Generation && !header.HasCohort(source); {
		if endedAt = min(endedAt, header.ActivatesAt); endedAt+ancestryImportDelay <= i.now {
			break
		}
		header = i.Directory.FindHeader(header.Generation - 1)
	}
	return endedAt
}

func (i *importer) pollSource(source *gapSource) {
	i.startTimer(&source.pollTimer, i.computeRetryDelay(source.openedAt, minPollDelay, maxPollDelay))
	getKind := func(offered *snapshot.Certificate) handover.ImportKind {
		if offered.Checkpoint.IsSealed() {
			return handover.KindSeal
		}
		return handover.KindCheckpoint
	}
	if seal := &source.offers[handover.KindSeal]; seal.certificate == nil || seal.isStalled {
		i.startPoll(certificatePoll{
			cohort:      source.Source,
			memberCount: pollMemberCount,
			isUseful:    func(offered *snapshot.Certificate) bool { return i.isBetterOffer(source, getKind(offered), offered) },
			onVerified:  func(verified *snapshot.Certificate) { i.recordOffer(source, getKind(verified), verified) },
		})
	}
	// A cohort that has certified no batch could not import the fence, and a partition leaves many in that state.
	hasCertifiedBatch := i.head.Vector.CountBatches() > 0
	if hasCertifiedBatch && i.now >= source.endedAt+fenceDelay && !i.head.Inheritance.HasFence(source.Term, uint8(i.SeatIndex)) {
		i.requestFence(source)
	}
}

// recordOffer keeps a checkpoint that arrives before checkpointImportDelay only while the source seems to have stalled.
func (i *importer) recordOffer(source *gapSource, kind handover.ImportKind, verified *snapshot.Certificate) {
	source.offers[kind] = offer{certificate: verified}
	source.isLarge = verified.Checkpoint.RecordCount >= minLargeRecordCount
	source.maySeal = source.maySeal || kind == handover.KindSeal || verified.Checkpoint.Timestamp > source.endedAt-stateRetention
	if source.maySeal && i.now < source.endedAt+checkpointImportDelay {
		source.offers[handover.KindCheckpoint] = offer{}
	}
}

// isBetterOffer reports whether offered should replace the certificate of its kind. A download that
// makes progress is replaced only if its checkpoint is much older.
func (i *importer) isBetterOffer(source *gapSource, kind handover.ImportKind, offered *snapshot.Certificate) bool {
	current := &source.offers[kind]
	switch {
	case kind == handover.KindCheckpoint && source.maySeal && i.now < source.endedAt+checkpointImportDelay:
		return false
	case current.certificate == nil:
		return true
	case kind == handover.KindCheckpoint && i.now < source.endedAt+stalledImportDelay:
		return offered.Checkpoint.Timestamp > current.certificate.Checkpoint.Timestamp
	case current.isStalled:
		return offered.Checkpoint.Inventory != current.certificate.Checkpoint.Inventory
	}
	minGain := int64(0)
	if current.image == nil {
		minGain = stateRetention
	}
	return kind == handover.KindCheckpoint && offered.Checkpoint.Timestamp > current.certificate.Checkpoint.Timestamp+minGain
}

func (i *importer) requestFence(source *gapSource) {
	attestation := i.Witnesses.RequestFence(source.Term)
	if attestation == nil || source.fence != nil && bytes.Equal(attestation, source.fence.Attestation) {
		return
	}
	if fencedAt, err := i.Witnesses.VerifyFence(source.Term, attestation); err == nil {
		source.fence = &message.ImportedFence{Term: source.Term, FencedAt: fencedAt, Attestation: attestation}
	}
}

// isNeeded reports whether the offer of this kind would add anything to the head.
func (i *importer) isNeeded(source *gapSource, kind handover.ImportKind) bool {
	inheritance, offered := i.head.Inheritance, source.offers[kind].certificate
	switch {
	case inheritance.HasImport(handover.ImportKey{Source: source.Source, Kind: kind, Lane: uint8(i.SeatIndex)}):
		return false
	case kind == handover.KindAncestry:
		return !source.IsExpanded && i.now >= source.endedAt+ancestryImportDelay
	case kind == handover.KindCheckpoint:
		return offered != nil && i.awaitTime(source.endedAt+stalledImportDelay) && !inheritance.HasImportSince(source.Source, kind, offered.Checkpoint.Timestamp)
	}
	return offered != nil && !inheritance.HasImportSince(source.Source, kind, 0)
}

// prepareImport advances the offer of this kind. It consults the directory when the image arrives, and with each poll.
func (i *importer) prepareImport(source *gapSource, kind handover.ImportKind, isPollDue bool) {
	o := &source.offers[kind]
	if o.entry != nil || !i.isNeeded(source, kind) {
		return
	}
	if o.certificate != nil && o.image == nil {
		o.image, o.isStalled = i.images.requestImage(imageRequest{purpose: forProposal, certificate: o.certificate})
		if o.image == nil {
			return
		}
	} else if !isPollDue {
		return
	}
	if entry, err := i.buildImport(source.Source, o); err == nil {
		o.entry = &entry
		i.hasRoundProgress = true
	}
}

func (i *importer) buildImport(source epoch.CohortID, o *offer) (message.Import, error) {
	if o.certificate == nil {
		return i.ancestry.BuildAncestryImport(i.Directory, source)
	}
	return i.ancestry.BuildImport(i.Directory, o.certificate, o.image.Metadata().Gaps)
}

// awaitsLargeSeal reports whether a large seal is expected, or its download makes progress. A write before its import gets no
// receipt, needs its ticket to be verified, and keeps the lane from proposing that import.
func (i *importer) awaitsLargeSeal() bool {
	return slices.ContainsFunc(i.sources, func(source *gapSource) bool {
		seal := &source.offers[handover.KindSeal]
		isExpected := source.maySeal && i.now < source.endedAt+checkpointImportDelay
		isArriving := seal.certificate != nil && !seal.isStalled && i.now < source.endedAt+maxWriteDeferral
		return source.isLarge && seal.image == nil && (isExpected || isArriving)
	})
}

// listReadyEntries returns the best prepared import of each source, the fences that shorten a gap,
// and the images of those imports.
func (i *importer) listReadyEntries() (entries message.Handover, images []*transfer.Image) {
	if len(i.sources) > 0 {
		i.trackGaps(i.computeHead())
	}
	for _, source := range i.sources {
		for kind, o := range source.offers {
			if o.entry != nil && len(entries.Imports) < maxHandoverEntryCount && i.isNeeded(source, handover.ImportKind(kind)) {
				entries.Imports = append(entries.Imports, *o.entry)
				images = append(images, o.image)
				break
			}
		}
		isListed := slices.ContainsFunc(entries.Fences, func(fence message.ImportedFence) bool { return fence.Term == source.Term })
		if !isListed && len(entries.Fences) < maxHandoverEntryCount && i.isFenceNeeded(source) {
			entries.Fences = append(entries.Fences, *source.fence)
		}
	}
	return entries, slices.DeleteFunc(images, func(image *transfer.Image) bool { return image == nil })
}

func (i *importer) isFenceNeeded(source *gapSource) bool {
	return source.fence != nil && source.IsExpanded && source.fence.FencedAt < source.FencedAt &&
		!i.head.Inheritance.HasFence(source.Term, uint8(i.SeatIndex))
}
