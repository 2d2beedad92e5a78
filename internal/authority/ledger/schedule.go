package ledger

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/format/codec"
	"example.com/cohortnet/internal/format/epoch"
)

// Durations are in milliseconds.
const (
	// seedAllowance covers the blocks that release a seed.
	seedAllowance = 2_000
	// signingAllowance covers the lag of block time and the blocks that collect a header's signatures.
	signingAllowance = 2_000
	// urgentLead is the time from publication to activation of a header that is not on the timetable.
	urgentLead = 3_000
	// minGenerationDuration lets one handover finish before the next begins.
	minGenerationDuration = 8_000
	// replanningDelay follows a plan that could not relieve an overloaded cohort.
	replanningDelay = 4_000
	// A roster below minRosterPercentage of the previous one more likely shows authorities that are
	// partitioned from the network than peers that left. At this bound, 20% liars that all remain
	// reachable are half of the roster, which is no quorum.
	minRosterPercentage = 40
	// A roster that is back at restoredRosterPercentage need not wait for the remaining peers.
	restoredRosterPercentage = 90
)

// advanceSchedule takes at most one step towards the next header.
func (l *Ledger) advanceSchedule() {
	s := &l.state
	l.postponeDrawsForRoster()
	switch {
	case s.Import != nil && l.hasSeedKeys():
		l.finishImport()
	case s.Draft != nil:
		if len(s.Draft.Signatures) >= s.Authorities.QuorumSize() {
			l.publishDraft()
		}
	case s.Shuffle != nil:
		if seed, ok := s.Shuffle.RecoverSeed(&s.SeedKeys); ok {
			l.draftShuffle(seed)
		}
	default:
		// A proposal can change the signers, the seed keys and the parameters, so it waits for the cases above.
		l.applyRestoredReplacements()
		l.applyRestoredDecisions()
		l.applyAgreedProposals()
		l.publishDeferredBans()
		l.startGeneration()
	}
}

// startEpochEarly makes the next header redraw all cohorts, without waiting for their terms to end.
func (l *Ledger) startEpochEarly() { l.state.IsEpochRequested = true }

func (l *Ledger) canDrawSeats() bool { return l.hasSettledRoster() && !l.awaitsNewSample() }

// hasSettledRoster reports whether a seed can be released, and no outage or collapse of the roster postpones it.
func (l *Ledger) hasSettledRoster() bool {
	return l.hasSeedKeys() && l.state.Time >= max(l.state.DrawsResumeAt, l.state.RosterRecoversAt)
}

func (l *Ledger) startGeneration() {
	parameters, latest := l.Parameters(), l.GetLatestHeader()
	switch {
	case l.getPendingRestart() != nil:
		l.startBarrier()
	case latest == nil:
		if l.hasSeedKeys() && l.RosterSize() >= parameters.MinRosterSize {
			l.startEpoch(epoch.Layout{CohortCount: parameters.CohortCount})
		}
	case l.defersAmendment(latest):
	case l.state.Time < latest.ActivatesAt+epoch.ClockAllowance:
		if l.state.Governance.HasUnpublishedBans && l.canQueueAmendment(latest) {
			l.draftAmendment(latest.Layout, urgentLead)
		}
	case l.canDrawSeats():
		l.replaceDepletedCohorts(latest)
		l.redrawAfterReturn()
		switch dueIndexes := l.getRotation(latest).listDueCohorts(latest, l.state.Time); {
		case l.state.IsEpochRequested:
			l.startEpoch(latest.Layout)
		case l.startRedraw(latest):
		case len(dueIndexes) > 0:
			l.startRotation(latest, dueIndexes)
		default:
			l.amendHeader(latest, l.getMaxCohortCount())
		}
	case l.needsSampleHeader():
		l.freezeRoster(&pendingShuffle{Layout: latest.Layout, Lead: urgentLead})
	case !latest.IsVersion1():
		l.amendHeader(latest, latest.Layout.CohortCount)
	}
}

// canQueueAmendment reports whether a header for new bans may follow latest before that is active. Only a header that draws
// seats gets such a successor, so at most two headers are pending, and consecutive bans postpone no draw.
func (l *Ledger) canQueueAmendment(latest *epoch.Header) bool {
	drawsSeats := slices.ContainsFunc(latest.Cohorts, func(info epoch.CohortInfo) bool { return info.Term.Generation == latest.Generation })
	return !latest.IsVersion1() && (drawsSeats || !l.Policy().HasVersion3())
}

// startEpoch draws all cohorts as soon as possible.
func (l *Ledger) startEpoch(current epoch.Layout) {
	s := &l.state
	s.IsEpochRequested = false
	if l.expectsKeyCount() {
		s.ExpectedRosterSize = 0
	}
	s.ExpectedRosterSize, s.NoticeCount = max(s.ExpectedRosterSize-s.NoticeCount, l.EstimateHostCount()), 0
	layout := l.demand.planLayout(current, layoutLimits{maxCohortCount: l.getMaxCohortCount(), rotatingIndexes: listIndexes(0, current.CohortCount)})
	l.freezeRoster(&pendingShuffle{Layout: layout, Indexes: listIndexes(0, layout.CohortCount), Lead: urgentLead})
}

// startRotation redraws the cohorts at dueIndexes, and makes the changes of their shards that could wait.
func (l *Ledger) startRotation(latest *epoch.Header, dueIndexes []int) {
	s, timetable := &l.state, l.getRotation(latest)
	if dueIndexes[0] == 0 {
		s.ExpectedRosterSize, s.NoticeCount = l.EstimateHostCount(), 0
	}
	layout := l.demand.planLayout(latest.Layout, layoutLimits{
		maxCohortCount:  l.getMaxCohortCount(),
		rotatingIndexes: dueIndexes,
		// The ledger does not know the tickets of version 1, which providers replace within a lease.
		canShrink: !s.Headers[0].Header.IsVersion1(),
	})
	plannedAt := timetable.getRotationTime(latest.Cohorts[dueIndexes[0]].Term)
	indexes := slices.DeleteFunc(dueIndexes, func(index int) bool { return index >= layout.CohortCount })
	indexes = append(indexes, listIndexes(latest.Layout.CohortCount, layout.CohortCount)...)
	l.freezeRoster(&pendingShuffle{Layout: layout, Indexes: indexes, Lead: timetable.getLead(), PlannedAt: plannedAt})
}

// amendHeader starts a header between rotations if the demand, the replica lists, a decision or a change of authorities needs one.
func (l *Ledger) amendHeader(latest *epoch.Header, maxCohortCount int) {
	s, layout, lead, hasLayoutChanged := &l.state, latest.Layout, int64(urgentLead), false
	if s.Time >= s.PlannedAt+replanningDelay && l.demand.exceedsLayout(latest) {
		s.PlannedAt = s.Time
		layout, lead = l.planUrgentLayout(latest, maxCohortCount)
		hasLayoutChanged = len(layout.ListChangedCohorts(&latest.Layout)) > 0
	}
	if addedIndexes := listIndexes(latest.Layout.CohortCount, layout.CohortCount); len(addedIndexes) > 0 || l.needsListHeader(latest, &layout, hasLayoutChanged) {
		l.freezeRoster(&pendingShuffle{Layout: layout, Indexes: addedIndexes, Lead: lead})
	} else if hasLayoutChanged || s.Governance.HasUnpublishedBans || len(l.Replacements()) > len(latest.Replacements) || l.hasUnpublishedDecisions(latest) {
		l.draftAmendment(layout, lead)
	}
}

// draftAmendment drafts a header that draws no seats, and therefore keeps the parameters.
func (l *Ledger) draftAmendment(layout epoch.Layout, lead int64) {
	l.draftHeader(l.newHeader(layout, &l.GetLatestHeader().Parameters, l.state.Time+signingAllowance+lead))
}

// listIndexes returns the integers in [start, end).
func listIndexes(start, end int) (indexes []int) {
	for index := start; index < end; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// getEarliestExpiry returns the time at which the first cohort of header stops.
func getEarliestExpiry(header *epoch.Header) int64 {
	return slices.MinFunc(header.Cohorts, func(a, b epoch.CohortInfo) int { return cmp.Compare(a.ExpiresAt, b.ExpiresAt) }).ExpiresAt
}

// expectsKeyCount reports whether ExpectedRosterSize is compared with keys instead of hosts, as a header of version 1 counts them.
func (l *Ledger) expectsKeyCount() bool {
	return l.Policy().HasVersion3() && l.getPreviousHeader().IsVersion1()
}

// isExpiring reports whether a cohort of header expires within an epoch, or has expired.
func (l *Ledger) isExpiring(header *epoch.Header) bool {
	return l.state.Time+l.Parameters().EpochDuration >= getEarliestExpiry(header)
}

// isRosterCollapsed reports whether size is below minRosterPercentage of the expected roster.
func (l *Ledger) isRosterCollapsed(size int) bool {
	return 100*size < minRosterPercentage*(l.state.ExpectedRosterSize-l.state.NoticeCount)
}

// postponeDrawsForRoster waits after a collapse of the roster: an absence timeout, or less the more of it is back.
// Otherwise the peers that check in first after an outage would fill the cohorts.
func (l *Ledger) postponeDrawsForRoster() {
	s, parameters, latest := &l.state, l.Parameters(), l.GetLatestHeader()
	if latest == nil {
		return
	}
	size, expectedSize := l.EstimateHostCount(), s.ExpectedRosterSize-s.NoticeCount
	if l.expectsKeyCount() {
		l.updateReachableList()
		size = len(l.reachable.members)
	}
	if size == 0 || !l.isExpiring(latest) && l.isRosterCollapsed(size) {
		s.RosterRecoversAt = s.Time + parameters.GetAbsenceTimeout().Milliseconds()
		return
	}
	missingPercentage := max(restoredRosterPercentage-100*size/max(expectedSize, 1), 0)
	delay := parameters.GetAbsenceTimeout().Milliseconds() * int64(missingPercentage) / (restoredRosterPercentage - minRosterPercentage)
	s.RosterRecoversAt = min(s.RosterRecoversAt, s.Time+delay)
}

// postponeDrawsAfterOutage lets the authorities remove the peers that left while no block was decided.
// Cohorts drawn from the old roster could lack a quorum, and would then delay their successors' writes.
// Cohorts that are still running are replaced before they expire.
func (l *Ledger) postponeDrawsAfterOutage(blockTime int64) {
	s, parameters, latest := &l.state, l.Parameters(), l.GetLatestHeader()
	if latest == nil || blockTime-s.Time < parameters.HeaderLifetime/4 {
		return
	}
	resumesAt := blockTime + parameters.GetAbsenceTimeout().Milliseconds()*5/4
	if expiresAt := getEarliestExpiry(latest); blockTime < expiresAt {
		resumesAt = min(resumesAt, expiresAt-parameters.EpochDuration)
	}
	s.DrawsResumeAt = max(s.DrawsResumeAt, resumesAt)
}

// draftShuffle draws the cohorts of the pending shuffle with seed and drafts their header.
func (l *Ledger) draftShuffle(seed [32]byte) {
	s, shuffle := &l.state, l.state.Shuffle
	s.Shuffle = nil
	if len(shuffle.getCandidates()) == 0 && !shuffle.isForSampleOnly() { // A proposal emptied it in the block that froze it.
		l.startEpochEarly()
		return
	}
	l.drawSample(shuffle.Sample, seed)
	header := l.newHeader(shuffle.Layout, l.selectParameters(shuffle), max(s.Time+signingAllowance+shuffle.Lead, shuffle.PlannedAt))
	header.ProtocolVersion = l.Policy().ProtocolVersion
	header.Seed = seed
	header.RosterSize = shuffle.getHostCount()
	if slices.Contains(shuffle.Indexes, 0) {
		header.Epoch++
	}
	if len(shuffle.Indexes) == len(header.Cohorts) {
		s.RotationOrigin = header.ActivatesAt
	}
	previous := make([]*epoch.Cohort, len(header.Cohorts))
	for index := range header.Cohorts {
		previous[index] = l.cohorts[header.Cohorts[index].Descriptor]
	}
	for _, descriptor := range buildDescriptors(header, shuffle, previous, l.getCohortSize(len(header.Cohorts))) {
		info := epoch.NewCohortInfo(header, l.getRotation(header).planTerm(header, descriptor.Index), descriptor)
		header.Cohorts[descriptor.Index] = info
		s.Descriptors[info.Descriptor] = codec.Encode(descriptor)
	}
	l.drawLists(header, shuffle)
	l.draftHeader(header)
}
