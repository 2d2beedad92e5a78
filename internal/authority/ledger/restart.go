package ledger

import (
	"fmt"
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// maxHeaderLead bounds, in milliseconds, how long after a block a header that exists by then activates.
// That can be an amendment which is queued behind a rotation.
const maxHeaderLead = signingAllowance + maxRotationLead + minGenerationDuration + 2*epoch.ClockAllowance

// restart is the ledger's plan after it has seen a header that it did not issue, which happens if all
// authorities were restored from backups. That other history can have further headers, up to that moment.
//
// The ledger continues with a *barrier* header. Its generation follows every generation that can exist, so all
// peers accept it. Its cohorts never start, because the header before it does not exist, and it expires after every
// earlier cohort. The next header redraws them. Its cohorts can neither import a seal of their predecessors nor fence
// them, so they issue no receipt before that expiry, and are incomplete for one longest lease more.
type restart struct {
	// Generation and ExpiresAt are those of the barrier.
	Generation uint64
	ExpiresAt  int64
	// ActivatesAt is the barrier's earliest activation.
	ActivatesAt int64
	// AwaitedGeneration is that of the header for whose cohorts the barrier waits, or 0.
	AwaitedGeneration uint64
	// Replacements holds the other history's changes of the authorities, until the ledger has applied them.
	Replacements []epoch.Replacement `cbor:",omitempty"`
}

// listIssuedHeaders returns the retained headers and the draft, whose signatures a liar can complete.
func (l *Ledger) listIssuedHeaders() []epoch.SignedHeader {
	if l.state.Draft == nil {
		return l.state.Headers
	}
	return append(slices.Clip(l.state.Headers), *l.state.Draft)
}

// LacksHeader reports whether header, if its signatures are valid, shows decisions that l lacks, or history that l
// has neither issued nor planned a restart for. The headers of superseded authorities show nothing.
func (l *Ledger) LacksHeader(header *epoch.Header) bool {
	return !l.isCoveredByImport(header) && epoch.ExtendsChain(header.Replacements, l.Replacements()) && (l.needsRestart(header) || l.lacksDecisions(header))
}

// isCoveredByImport reports whether header is of version 1 and shows no lost history: the import is
// pending or has reached its generation, or it precedes all retained headers.
func (l *Ledger) isCoveredByImport(header *epoch.Header) bool {
	if !header.IsVersion1() {
		return false
	}
	issued, oldestGeneration := l.listIssuedHeaders(), uint64(1) // The probe of an authority has generation 0.
	if len(issued) > 0 {
		oldestGeneration = issued[0].Header.Generation
	}
	return l.state.Import != nil || header.Generation < oldestGeneration ||
		slices.ContainsFunc(issued, func(signed epoch.SignedHeader) bool {
			return signed.Header.IsVersion1() && signed.Header.Generation >= header.Generation
		})
}

// needsRestart requires that the current or later authorities signed header.
func (l *Ledger) needsRestart(header *epoch.Header) bool {
	if len(header.Replacements) > len(l.Replacements()) {
		return true
	}
	if planned := l.state.Restart; planned != nil && header.Generation < planned.Generation && !l.canPostponeBarrier(header) {
		return false
	}
	issued := l.listIssuedHeaders()
	return len(issued) == 0 || header.Generation > issued[len(issued)-1].Header.Generation || conflictsWithAny(header, issued)
}

// canPostponeBarrier reports whether header is later than the one that the barrier waits for. The first
// report can come from a liar or from a peer that was offline.
func (l *Ledger) canPostponeBarrier(header *epoch.Header) bool {
	planned, isDrawn := l.getPendingRestart(), l.state.Shuffle != nil || l.state.Draft != nil
	return planned != nil && !isDrawn && planned.AwaitedGeneration != 0 && header.Generation > planned.AwaitedGeneration
}

func conflictsWithAny(header *epoch.Header, others []epoch.SignedHeader) bool {
	view := header.View()
	return slices.ContainsFunc(others, func(other epoch.SignedHeader) bool { return view.ConflictsWith(other.View()) })
}

// CanRestart reports whether all authorities know the rules of a restart. A verified header of version 3
// shows that too, even if the ledger was restored to a time before their upgrade.
func (l *Ledger) CanRestart(header *epoch.Header) bool {
	return l.CheckAuthorityVersions(epoch.Version3) == nil || header.ProtocolVersion >= epoch.Version3
}

// applyMissingHeader takes over what l lacks of the first header of history.
func (l *Ledger) applyMissingHeader(history *History) {
	if history == nil || len(history.Headers) == 0 {
		return
	}
	header, err := l.genesis.VerifyHeader(&history.Headers[0])
	if err != nil || !l.CanRestart(header) || !l.LacksHeader(header) {
		return
	}
	if l.needsRestart(header) {
		l.planRestart(header)
	}
	if g := &l.state.Governance; l.lacksDecisions(header) {
		g.Decisions, g.HasRestoredDecisions = l.includeDecisions(header), true
	}
}

func (l *Ledger) planRestart(header *epoch.Header) {
	s, issued := &l.state, l.listIssuedHeaders()
	lastActivation := max(s.Time+maxHeaderLead, header.ActivatesAt)
	planned := &restart{ActivatesAt: max(s.Time, header.ActivatesAt), Replacements: header.Replacements[len(l.Replacements()):]}
	for _, signed := range append(slices.Clip(issued), epoch.SignedHeader{Header: *header}) {
		known := &signed.Header
		possibleCount := uint64(max(lastActivation-known.ActivatesAt, 0) / minGenerationDuration)
		planned.Generation = max(planned.Generation, known.Generation+possibleCount+2)
		planned.ExpiresAt = max(planned.ExpiresAt, known.ExpiresAt)
	}
	if earlier := s.Restart; earlier != nil {
		planned.Generation, planned.ExpiresAt = max(planned.Generation, earlier.Generation), max(planned.ExpiresAt, earlier.ExpiresAt)
	}
	planned.ExpiresAt = max(planned.ExpiresAt, lastActivation+max(header.Parameters.HeaderLifetime, l.Parameters().HeaderLifetime))
	if !conflictsWithAny(header, issued) && len(header.Cohorts) > 0 {
		// Only the other history's cohorts run, so they may serve until they expire.
		planned.ActivatesAt = max(lastActivation, getEarliestExpiry(header))
		planned.AwaitedGeneration = header.Generation
	}
	s.Restart = planned
	s.Shuffle, s.Draft = nil, nil
	l.restoreVersion4(header)
	l.adoptSample(header.Sample) // Only its hosts check in, and few tokens predate an older sample.
	ticketsExpireAt := lastActivation + max(header.Parameters.TicketLifetime, l.Parameters().TicketLifetime)
	s.Governance.Version1RecordsExpireAt = max(s.Governance.Version1RecordsExpireAt, ticketsExpireAt+l.Parameters().MaxLease)
}

// restoreVersion4 repeats an activation of epoch.Version4 that header shows, because that is final. The release of version 3
// verifies only the header of the activation, and lacks this rule, so that header counts only once no authority runs that release.
func (l *Ledger) restoreVersion4(header *epoch.Header) {
	if header.HasVersion4() && !l.Policy().HasVersion4() && (header.HasSections || l.CheckAuthorityVersions(epoch.Version4) == nil) {
		l.Policy().ProtocolVersion = epoch.Version4
		l.recountMembers()
	}
}

// applyRestoredReplacements is no part of planRestart, because the rest of that block refers to the authorities by index.
func (l *Ledger) applyRestoredReplacements() {
	if planned := l.state.Restart; planned != nil {
		for i := range planned.Replacements {
			l.appendReplacement(&planned.Replacements[i])
		}
		planned.Replacements = nil
	}
}

// getPendingRestart returns nil unless the next header is a barrier.
func (l *Ledger) getPendingRestart() *restart {
	if planned := l.state.Restart; planned != nil && l.getPreviousHeader().Generation < planned.Generation {
		return planned
	}
	return nil
}

// GetRestartTime returns the time until which the ledger waits for the cohorts of another history, or 0.
func (l *Ledger) GetRestartTime() int64 {
	if planned := l.getPendingRestart(); planned != nil {
		return planned.ActivatesAt
	}
	return 0
}

// checkPendingRestart returns ErrNotReady for a proposal that needs a header at once, while the next one is a barrier.
// The headers of the other history would also outlast the retirement of the authorities that signed them.
func (l *Ledger) checkPendingRestart(proposal *Proposal) error {
	if planned := l.getPendingRestart(); planned != nil && proposal.Action != ActionUnban {
		return fmt.Errorf("%w: the directory issues no header before its restart at generation=%d", ErrNotReady, planned.Generation)
	}
	return nil
}

func (l *Ledger) getNextGeneration() uint64 {
	if planned := l.getPendingRestart(); planned != nil {
		return planned.Generation
	}
	return l.getPreviousHeader().Generation + 1
}

// startBarrier draws the barrier once it is due, and requests the epoch that replaces it.
func (l *Ledger) startBarrier() {
	layout, minRosterSize := epoch.Layout{CohortCount: l.Parameters().CohortCount}, l.Parameters().MinRosterSize
	if latest := l.GetLatestHeader(); latest != nil {
		layout, minRosterSize = latest.Layout, 1
	}
	if l.state.Time+seedAllowance+signingAllowance+urgentLead >= l.GetRestartTime() && l.hasSettledRoster() && l.RosterSize() >= minRosterSize {
		l.startEpoch(layout)
		l.startEpochEarly()
	}
}

// placeInHistory makes the next header the pending barrier, or else links it to its predecessor.
func (l *Ledger) placeInHistory(header *epoch.Header) {
	header.Extensions = nil
	if planned := l.getPendingRestart(); planned != nil {
		header.MarkAsBarrier()
		header.Generation = planned.Generation
		header.ActivatesAt = max(header.ActivatesAt, planned.ActivatesAt)
		header.ExpiresAt = max(header.ActivatesAt+minGenerationDuration, planned.ExpiresAt)
	} else if previous := l.GetLatestHeader(); previous != nil && l.Policy().HasVersion3() {
		header.LinkTo(previous)
	}
}
