package seat

import (
	"math"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// lifetime decides which kind of checkpoint the seat may sign at each time.
type lifetime struct {
	*environment
	// listedGeneration is the latest generation that is known to list the cohort.
	listedGeneration uint64
	searchTimer      timer
	hintTimer        timer
	// sealsAt is the first slot of the successors, or math.MaxInt64 while the sealing header is unknown.
	sealsAt int64
	// isSealed is set once the clock has reached sealsAt, or seal is set. It is logged before the first vote for a seal.
	isSealed bool
	// seal is a verified seal of the cohort, whose state the seat can lack, or nil.
	seal *snapshot.Certificate
}

func newLifetime(env *environment, isSealed bool) *lifetime {
	return &lifetime{environment: env, listedGeneration: env.id.Generation, sealsAt: math.MaxInt64, isSealed: isSealed}
}

func (l *lifetime) knowsSealingHeader() bool { return l.sealsAt != math.MaxInt64 }

func (l *lifetime) advance() {
	if !l.knowsSealingHeader() && l.awaitTimer(&l.searchTimer) {
		l.searchSealingHeader()
	}
	if !l.isSealed && l.awaitTime(l.sealsAt) {
		l.isSealed = true
	}
}

// observeSeal seals the seat, whatever headers it knows: a quorum has signed seal, and can have lost that vote.
func (l *lifetime) observeSeal(seal *snapshot.Certificate) {
	l.needsFlush = l.needsFlush || !l.isSealed
	l.isSealed, l.seal = true, seal
}

// searchSealingHeader looks for the first header that omits the cohort.
func (l *lifetime) searchSealingHeader() {
	if latest := l.getLatestHeader(); latest.Generation <= l.listedGeneration || latest.HasCohort(l.id) {
		l.listedGeneration = max(l.listedGeneration, latest.Generation)
		return
	}
	for ; ; l.listedGeneration++ {
		header := l.Directory.FindHeader(l.listedGeneration + 1)
		if header == nil {
			header = l.findBarrier()
		}
		switch {
		case header == nil:
			l.startTimer(&l.searchTimer, directoryRetryDelay)
			return
		case !header.HasCohort(l.id):
			l.sealsAt = l.roundUpToSlot(header.ActivatesAt)
			l.prefetchSuccessors(header)
			return
		}
	}
}

// prefetchSuccessors makes the driver fetch the descriptors of the successors in header. Their members' downloads have no priority before that.
func (l *lifetime) prefetchSuccessors(header *epoch.Header) {
	if l.now < l.sealsAt {
		for _, successor := range header.ListSuccessors(l.id.Index, l.Header) {
			l.Directory.FindCohort(successor)
		}
	}
}

// findBarrier returns a barrier after listedGeneration, or nil. The generations before a barrier do not all exist.
func (l *lifetime) findBarrier() *epoch.Header {
	for header := l.getLatestHeader(); header != nil && header.Generation > l.listedGeneration; header = l.Directory.FindHeader(header.Generation - 1) {
		if header.IsBarrier() {
			return header
		}
	}
	return nil
}

// requestSealingHeader makes the driver look for a newer header, because a member claims to know one.
func (l *lifetime) requestSealingHeader() {
	const minInterval = 1_000
	if !l.knowsSealingHeader() && l.awaitTimer(&l.hintTimer) {
		l.startTimer(&l.hintTimer, minInterval)
		l.Directory.FindHeader(l.listedGeneration + 1)
	}
}

// maySign reports whether the cohort's lifetime allows a checkpoint or a seal with timestamp.
func (l *lifetime) maySign(timestamp int64, isSeal bool) bool {
	if isSeal {
		return l.isSealed && timestamp >= l.sealsAt
	}
	return l.isUnsealed() && timestamp >= l.startsAt && timestamp < l.info.ExpiresAt && l.hasExtensions(timestamp)
}

func (l *lifetime) isUnsealed() bool { return !l.isSealed }

func (l *lifetime) hasExtensions(timestamp int64) bool {
	return l.Witnesses.IsExtended(l.info, timestamp)
}

// isLateSeal reports whether successors can issue receipts that a seal with timestamp would have to hold.
func (l *lifetime) isLateSeal(timestamp int64) bool {
	return timestamp-l.sealsAt > epoch.HandoverSlotCount*l.slotDuration() || timestamp >= l.info.ExpiresAt
}

// isInHandover reports whether a predecessor can still certify a readable seal later than timestamp.
func (l *lifetime) isInHandover(timestamp int64) bool {
	return len(l.ancestry.InitialGaps()) > 0 && timestamp < l.startsAt+epoch.HandoverSlotCount*l.slotDuration()
}

// hasUnfencedGap reports whether a cohort whose records version lacks can still issue receipts.
func hasUnfencedGap(version *lane.Version) bool {
	return slices.ContainsFunc(version.Gaps, func(gap message.Gap) bool { return version.Timestamp < gap.FencedAt })
}

// buildCheckpoint returns what an honest member signs for version.
func (l *lifetime) buildCheckpoint(version *lane.Version, isSeal bool, batch snapshot.BatchID) snapshot.Checkpoint {
	kind := snapshot.KindState
	switch {
	case isSeal && l.isLateSeal(version.Timestamp):
		kind = snapshot.KindLateSeal
	case isSeal:
		kind = snapshot.KindSeal
	case l.isInHandover(version.Timestamp) || hasUnfencedGap(version):
		kind = snapshot.KindProvisional
	}
	return l.store.BuildCheckpoint(version, kind, batch)
}
