package ledger

import (
	"cmp"
	"slices"

	"example.com/cohortnet/internal/authority/rules"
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
	// A time of header_lifetime_ms / outageDivisor without a block is an outage.
	outageDivisor = 4
	// A roster below minRosterPercentage of the previous one more likely shows authorities that are
	// partitioned from the network than peers that left. At this bound, 20% liars that all remain
	// reachable are half of the roster, which is no quorum.
	minRosterPercentage = 40
	// A roster that is back at restoredRosterPercentage need not wait for the remaining peers.
	restoredRosterPercentage = 90
)

type scheduleState struct {
	SeedKeys rules.SeedKeys
	Shuffle  *pendingShuffle
	// RotationOrigin is rotation.origin.
	RotationOrigin int64
	// ExpectedRosterSize is the roster size at the start of the latest planned epoch, or a larger one since.
	ExpectedRosterSize int
	// No seats are drawn before DrawsResumeAt, which follows an outage, or RosterRecoversAt, which follows a collapse.
	RosterRecoversAt int64
	DrawsResumeAt    int64
	IsEpochRequested bool
	// EarlyEpochsPaidAt is the time at which the rate limit of early epochs is back at its full burst.
	EarlyEpochsPaidAt int64
	// PlannedAt is the time at which a layout was last planned between rotations.
	PlannedAt int64
}

// scheduler decides when cohorts are drawn or changed, and drafts their headers.
type scheduler struct {
	state           *scheduleState
	depletedCohorts []*epoch.Cohort // in no particular order

	genesis     *epoch.Genesis
	block       *blockState
	policy      *Policy
	authorities *authorityRegistry
	headers     *headerChain
	bans        *banList
	roster      *roster
	tickets     *ticketAllocator
}

// advancePendingHeader takes at most one step with a header that is being imported, drawn or signed.
func (s *scheduler) advancePendingHeader() (wasPending bool) {
	switch draft := s.headers.getDraft(); {
	case s.headers.isImporting() && s.hasSeedKeys():
		s.headers.finishImport(s.authorities.Authorities())
		s.state.ExpectedRosterSize = s.headers.getPreviousHeader().RosterSize
		s.state.RosterRecoversAt = s.block.Time + s.policy.Parameters.GetAbsenceTimeout().Milliseconds()
		s.startEpochEarly()
	case draft != nil:
		if len(draft.Signatures) >= s.authorities.Authorities().QuorumSize() {
			s.headers.publishDraft()
		}
	case s.state.Shuffle != nil:
		if seed, ok := s.state.Shuffle.RecoverSeed(&s.state.SeedKeys); ok {
			s.draftShuffle(seed)
		}
	default:
		return false
	}
	return true
}

// hasPendingWork reports whether the schedule needs a block at time now. So does postponeDrawsAfterOutage, to tell an idle directory from a stopped one.
func (s *scheduler) hasPendingWork(now int64) bool {
	latest := s.headers.GetLatestHeader()
	if latest == nil || s.headers.getDraft() != nil || s.state.Shuffle != nil || s.state.IsEpochRequested || len(s.depletedCohorts) > 0 {
		return true
	}
	return len(s.getRotation(latest).listDueCohorts(latest, now)) > 0 || s.tickets.demand.exceedsLayout(latest) ||
		len(s.authorities.Replacements()) > len(latest.Replacements) || now-s.block.Time > s.policy.Parameters.HeaderLifetime/(2*outageDivisor)
}

// applyContributions applies what Signer.AddContributions added to the batch of sender.
func (s *scheduler) applyContributions(sender int, batch *Batch) {
	authorities := s.authorities.Authorities()
	s.state.SeedKeys.AddDeal(authorities, sender, batch.Deal)
	s.state.SeedKeys.AddAcknowledgements(authorities, sender, batch.AcknowledgedDeals)
	if s.state.Shuffle != nil {
		s.state.Shuffle.AddShares(&s.state.SeedKeys, sender, batch.SeedShares)
	}
	rules.AddHeaderSignature(authorities, s.headers.getDraft(), sender, batch.HeaderSignature)
}

// resetSeedKeys makes changed authorities generate new ones.
func (s *scheduler) resetSeedKeys() {
	s.state.SeedKeys = rules.NewSeedKeys(len(s.authorities.Authorities()))
}

// lowerExpectedRoster keeps removedCount hosts that the policy removed from counting as a collapse.
func (s *scheduler) lowerExpectedRoster(removedCount int) { s.state.ExpectedRosterSize -= removedCount }

// startEpochEarly makes the next header redraw all cohorts, without waiting for their terms to end.
func (s *scheduler) startEpochEarly() { s.state.IsEpochRequested = true }

func (s *scheduler) canDrawSeats() bool {
	return s.hasSeedKeys() && s.block.Time >= max(s.state.DrawsResumeAt, s.state.RosterRecoversAt)
}

func (s *scheduler) startGeneration() {
	parameters, latest := &s.policy.Parameters, s.headers.GetLatestHeader()
	switch {
	case latest == nil:
		if s.hasSeedKeys() && s.roster.RosterSize() >= parameters.MinRosterSize {
			s.startEpoch(epoch.Layout{CohortCount: parameters.CohortCount})
		}
	case s.block.Time < latest.ActivatesAt+epoch.ClockAllowance:
		if s.bans.hasUnpublishedBans() && !latest.IsVersion1() {
			s.draftAmendment(latest.Layout)
		}
	case s.canDrawSeats():
		s.replaceDepletedCohorts(latest)
		if s.state.IsEpochRequested {
			s.startEpoch(latest.Layout)
		} else if dueIndexes := s.getRotation(latest).listDueCohorts(latest, s.block.Time); len(dueIndexes) > 0 {
			s.startRotation(latest, dueIndexes)
		} else {
			s.amendHeader(latest, s.roster.getMaxCohortCount())
		}
	case !latest.IsVersion1():
		s.amendHeader(latest, latest.Layout.CohortCount)
	}
}

// startEpoch draws all cohorts as soon as possible.
func (s *scheduler) startEpoch(current epoch.Layout) {
	s.state.IsEpochRequested = false
	s.state.ExpectedRosterSize = max(s.state.ExpectedRosterSize, s.roster.RosterSize())
	layout := s.tickets.demand.planLayout(current, layoutLimits{maxCohortCount: s.roster.getMaxCohortCount(), rotatingIndexes: listIndexes(0, current.CohortCount)})
	s.freezeRoster(&pendingShuffle{Layout: layout, Indexes: listIndexes(0, layout.CohortCount), Lead: urgentLead})
}

// startRotation redraws the cohorts at dueIndexes, and makes the changes of their shards that could wait.
func (s *scheduler) startRotation(latest *epoch.Header, dueIndexes []int) {
	timetable := s.getRotation(latest)
	if dueIndexes[0] == 0 {
		s.state.ExpectedRosterSize = s.roster.RosterSize()
	}
	layout := s.tickets.demand.planLayout(latest.Layout, layoutLimits{
		maxCohortCount:  s.roster.getMaxCohortCount(),
		rotatingIndexes: dueIndexes,
		// The ledger does not know the tickets of version 1, which providers replace within a lease.
		canShrink: !s.headers.Headers()[0].Header.IsVersion1(),
	})
	plannedAt := timetable.getRotationTime(latest.Cohorts[dueIndexes[0]].Term)
	indexes := slices.DeleteFunc(dueIndexes, func(index int) bool { return index >= layout.CohortCount })
	indexes = append(indexes, listIndexes(latest.Layout.CohortCount, layout.CohortCount)...)
	s.freezeRoster(&pendingShuffle{Layout: layout, Indexes: indexes, Lead: timetable.getLead(), PlannedAt: plannedAt})
}

// amendHeader starts a header between rotations if the demand, a ban or a change of authorities needs one.
func (s *scheduler) amendHeader(latest *epoch.Header, maxCohortCount int) {
	layout, hasLayoutChanged := latest.Layout, false
	if s.block.Time >= s.state.PlannedAt+replanningDelay && s.tickets.demand.exceedsLayout(latest) {
		s.state.PlannedAt = s.block.Time
		layout = s.tickets.demand.planLayout(layout, layoutLimits{maxCohortCount: maxCohortCount})
		hasLayoutChanged = len(layout.ListChangedCohorts(&latest.Layout)) > 0
	}
	if addedIndexes := listIndexes(latest.Layout.CohortCount, layout.CohortCount); len(addedIndexes) > 0 {
		s.freezeRoster(&pendingShuffle{Layout: layout, Indexes: addedIndexes, Lead: urgentLead})
	} else if hasLayoutChanged || s.bans.hasUnpublishedBans() || len(s.authorities.Replacements()) > len(latest.Replacements) {
		s.draftAmendment(layout)
	}
}

// draftAmendment drafts a header that draws no seats, and therefore keeps the parameters.
func (s *scheduler) draftAmendment(layout epoch.Layout) {
	s.draftHeader(s.headers.newHeader(layout, &s.headers.GetLatestHeader().Parameters, s.block.Time+signingAllowance+urgentLead))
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

// postponeDrawsForRoster waits after a collapse of the roster: an absence timeout, or less the more of it is back.
// Otherwise the peers that check in first after an outage would fill the cohorts.
func (s *scheduler) postponeDrawsForRoster() {
	parameters, latest := &s.policy.Parameters, s.headers.GetLatestHeader()
	if latest == nil {
		return
	}
	isExpiring := s.block.Time+parameters.EpochDuration >= getEarliestExpiry(latest)
	if s.roster.RosterSize() == 0 || !isExpiring && 100*s.roster.RosterSize() < minRosterPercentage*s.state.ExpectedRosterSize {
		s.state.RosterRecoversAt = s.block.Time + parameters.GetAbsenceTimeout().Milliseconds()
		return
	}
	missingPercentage := max(restoredRosterPercentage-100*s.roster.RosterSize()/max(s.state.ExpectedRosterSize, 1), 0)
	delay := parameters.GetAbsenceTimeout().Milliseconds() * int64(missingPercentage) / (restoredRosterPercentage - minRosterPercentage)
	s.state.RosterRecoversAt = min(s.state.RosterRecoversAt, s.block.Time+delay)
}

// postponeDrawsAfterOutage lets the authorities remove the peers that left while no block was decided.
// Cohorts drawn from the old roster could lack a quorum, and would then delay their successors' writes.
// Cohorts that are still running are replaced before they expire.
func (s *scheduler) postponeDrawsAfterOutage(blockTime int64) {
	parameters, latest := &s.policy.Parameters, s.headers.GetLatestHeader()
	if latest == nil || blockTime-s.block.Time < parameters.HeaderLifetime/outageDivisor {
		return
	}
	resumesAt := blockTime + parameters.GetAbsenceTimeout().Milliseconds()*5/4
	if expiresAt := getEarliestExpiry(latest); blockTime < expiresAt {
		resumesAt = min(resumesAt, expiresAt-parameters.EpochDuration)
	}
	s.state.DrawsResumeAt = max(s.state.DrawsResumeAt, resumesAt)
}

// draftHeader recreates, with their members and terms, the cohorts that header affects, and
// asks the authorities to sign it. A draft is never revised, even if it is signed late: its first
// signatures are already public.
func (s *scheduler) draftHeader(header *epoch.Header) {
	for _, index := range s.listAffectedCohorts(header) {
		info := &header.Cohorts[index]
		info.Generation = header.Generation
		info.ActivatesAt = header.ActivatesAt
		info.ExpiresAt = header.ExpiresAt
	}
	header.Replacements = s.authorities.Replacements()
	s.authorities.setTicketSigners(header, s.headers.GetLatestHeader())
	s.bans.publishBans(header)
	s.headers.setDraft(header)
}

// listAffectedCohorts returns the cohorts whose shards header changes, or all of them after a ban. A state
// follows only its cohort's own header, so until then a lying coordinator can renew banned records.
func (s *scheduler) listAffectedCohorts(header *epoch.Header) []int {
	if s.bans.hasUnpublishedBans() {
		return listIndexes(0, len(header.Cohorts))
	}
	return header.Layout.ListChangedCohorts(&cmp.Or(s.headers.GetLatestHeader(), header).Layout)
}
