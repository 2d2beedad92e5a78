package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

const (
	// A redraw can help only a cohort that has lost a seat in minLostSeatDivisor. One epoch's churn takes a fifth of that.
	minLostSeatDivisor = 16
	// returnDelay, in milliseconds, lets successors import the seals of returned cohorts before their own handover.
	returnDelay = 30_000
)

// StallVote replaces an authority's previous one. It exists from epoch.Version4 on.
type StallVote struct {
	_ struct{} `cbor:",toarray"`
	// Cohorts has shown the authority no certificate since before the last check-in that its presence votes count.
	Cohorts []epoch.CohortID
}

// pendingReturn follows a redraw from a shrunken roster. In a partition, all liars can have remained on that roster,
// so the cohorts are drawn once more if the other hosts return.
type pendingReturn struct {
	// RosterSize shows the return, once the roster has had it since MissingAt for returnDelay.
	RosterSize int
	MissingAt  int64
	ExpiresAt  int64
}

// BuildStallVote returns the vote of the authority at index for stalled, or nil if that would change nothing.
func (l *Ledger) BuildStallVote(index int, stalled []epoch.CohortID) *StallVote {
	stalled = l.selectLatestCohorts(stalled)
	if !l.Policy().HasVersion4() || slices.Equal(stalled, l.selectLatestCohorts(l.state.Voters[index].StalledCohorts)) {
		return nil
	}
	return &StallVote{Cohorts: stalled}
}

func (l *Ledger) applyStallVote(sender int, vote *StallVote) {
	if vote != nil {
		l.state.Voters[sender].StalledCohorts = l.selectLatestCohorts(vote.Cohorts)
	}
}

// selectLatestCohorts returns the cohorts of the latest header that are in ids, by index.
func (l *Ledger) selectLatestCohorts(ids []epoch.CohortID) (selected []epoch.CohortID) {
	latest := l.getPreviousHeader()
	ids = ids[:min(len(ids), len(latest.Cohorts))]
	for index := range latest.Cohorts {
		if id := (epoch.CohortID{Generation: latest.Cohorts[index].Generation, Index: index}); slices.Contains(ids, id) {
			selected = append(selected, id)
		}
	}
	return selected
}

// listStalledCohorts returns the cohorts of latest that have 2f+1 stall votes and have lost members. Votes alone would
// let an overload cause draws. Losses alone would let liars, or a partition of only the authorities.
func (l *Ledger) listStalledCohorts(latest *epoch.Header) (indexes []int) {
	voteCounts := make([]int, len(latest.Cohorts))
	for _, v := range l.state.Voters {
		for _, id := range v.StalledCohorts {
			if latest.HasCohort(id) {
				voteCounts[id.Index]++
			}
		}
	}
	for index, info := range latest.Cohorts {
		if voteCounts[index] < l.state.Authorities.QuorumSize() {
			continue
		}
		if departedCount, absentCount := l.countLostMembers(l.cohorts[info.Descriptor]); minLostSeatDivisor*(departedCount+absentCount) >= info.Size {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// startRedraw draws successors for the stalled cohorts of latest, and reports whether it did. It changes no
// shard, and does not lower ExpectedRosterSize, so that redraws cannot shrink the roster in steps.
func (l *Ledger) startRedraw(latest *epoch.Header) bool {
	s, indexes := &l.state, l.listStalledCohorts(latest)
	if len(indexes) == 0 || !l.allowEarlyDraw() {
		return false
	}
	if size := l.getRecentRosterSize() * restoredRosterPercentage / 100; l.EstimateHostCount() < size {
		s.Return = &pendingReturn{RosterSize: size, MissingAt: s.Time, ExpiresAt: s.Time + l.Parameters().HeaderLifetime}
	}
	l.freezeRoster(&pendingShuffle{Layout: latest.Layout, Indexes: indexes, Lead: urgentLead})
	return true
}

// getRecentRosterSize returns the largest roster of a header that can have drawn a running cohort.
func (l *Ledger) getRecentRosterSize() (size int) {
	for _, signed := range slices.Backward(l.state.Headers) {
		if size = max(size, signed.Header.RosterSize); signed.Header.ActivatesAt < l.state.Time-2*l.Parameters().EpochDuration {
			break
		}
	}
	return size
}

// redrawAfterReturn requests an early epoch once the hosts that a redraw lacked are back.
func (l *Ledger) redrawAfterReturn() {
	switch s := &l.state; {
	case s.Return == nil:
	case s.Time >= s.Return.ExpiresAt:
		s.Return = nil
	case l.EstimateHostCount() < s.Return.RosterSize:
		s.Return.MissingAt = s.Time
	case s.Time >= s.Return.MissingAt+returnDelay:
		s.Return = nil
		l.startEpochEarly()
	}
}
