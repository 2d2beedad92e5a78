package ledger

import (
	"slices"

	"example.com/cohortnet/internal/format/epoch"
)

// maxUrgentStateLoad is the largest state, in percent of cohort_capacity, that is handed over with urgentLead. Tickets admit
// 400%, whose download outlasts that lead and the seal's snapshots. See journal/split-bursts.md.
const maxUrgentStateLoad = 250

// planUrgentLayout returns the layout that relieves the overloaded cohorts of latest, and the lead of its header in milliseconds.
// The handover of a state above maxUrgentStateLoad has the lead of a rotation. If that would delay the next rotation, the
// result is the layout of latest, and that rotation relieves the cohorts.
func (l *Ledger) planUrgentLayout(latest *epoch.Header, maxCohortCount int) (_ epoch.Layout, lead int64) {
	layout, stateSizes := l.demand.planLayout(latest.Layout, layoutLimits{maxCohortCount: maxCohortCount}), l.demand.layouts[latest.Generation].stateSizes
	isOversized := func(index int) bool {
		return index < len(stateSizes) && 100*stateSizes[index] > maxUrgentStateLoad*l.Parameters().CohortCapacity
	}
	if !l.Policy().HasVersion4() || !slices.ContainsFunc(layout.ListChangedCohorts(&latest.Layout), isOversized) {
		return layout, urgentLead
	}
	timetable := l.getRotation(latest)
	finishesAt := l.state.Time + seedAllowance + signingAllowance + timetable.getLead() + epoch.ClockAllowance
	if l.canDrawSeats() && len(timetable.listDueCohorts(latest, finishesAt)) > 0 {
		return latest.Layout, urgentLead
	}
	return layout, timetable.getLead()
}
