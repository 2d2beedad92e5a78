package checker

import (
	"cmp"
	"slices"
	"time"

	"example.com/cohortnet/internal/testing/history"
)

const (
	// inclusionDelay is how long a provider must have tried to register before complete results need it.
	inclusionDelay = 60 * time.Second
	// renewalMargin is the rest of a lease with which any renewal is on time.
	renewalMargin = 25 * time.Second
)

// period is the half-open interval [start, end).
type period struct{ start, end history.Time }

// listRunningPeriods returns the periods in which p is online, connected and trying to stay registered.
func (p *provider) listRunningPeriods(outages []history.Outage) (periods []period) {
	type change struct {
		time  history.Time
		apply func()
	}
	var changes []change
	isAdvertising, isOnline, outageCount := false, true, 0
	for _, intent := range p.intents {
		changes = append(changes, change{intent.Time, func() { isAdvertising = intent.Advertises }})
	}
	for _, presence := range p.presence {
		changes = append(changes, change{presence.Time, func() { isOnline = presence.Online }})
	}
	for _, outage := range outages {
		changes = append(changes, change{outage.Start, func() { outageCount++ }}, change{outage.End, func() { outageCount-- }})
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.time, b.time) })
	wasRunning := false
	for _, change := range changes {
		change.apply()
		isRunning := isAdvertising && isOnline && outageCount == 0
		switch {
		case isRunning && !wasRunning:
			periods = append(periods, period{change.time, infiniteTime})
		case wasRunning && !isRunning:
			periods[len(periods)-1].end = change.time
		}
		wasRunning = isRunning
	}
	return periods
}

// listInclusionPeriods returns the periods in which every complete snapshot must hold p, whether or not its writes are saved.
func (t *Truth) listInclusionPeriods(p *provider) []period {
	if p.faulty {
		return nil
	}
	periods := p.listRunningPeriods(slices.Concat(t.outages[""], t.outages[string(p.key[:])]))
	for index, running := range periods {
		periods[index].start = t.findInclusionTime(p, running.start)
	}
	return periods
}

// findInclusionTime returns when p, running since runningAt, first has a receipt, has renewed on time,
// or has tried for inclusionDelay.
func (t *Truth) findInclusionTime(p *provider, runningAt history.Time) history.Time {
	includedAt, firstIssuedAt := infiniteTime, infiniteTime
	var savedLeaseEnd history.Time
	for _, write := range p.writes {
		if write.issuedAt < runningAt || write.withdrawal {
			if write.savedAt < runningAt || write.withdrawal {
				savedLeaseEnd = write.expiresAt
			}
			continue
		}
		includedAt = min(includedAt, write.savedAt)
		firstIssuedAt = min(firstIssuedAt, write.issuedAt)
		if savedLeaseEnd.Sub(write.issuedAt) >= renewalMargin {
			includedAt = min(includedAt, write.issuedAt)
		}
	}
	// A provider signs only with a ticket. Its wait for one counts as trying, unless a fault explains it.
	tryingAt := runningAt
	for _, fault := range t.faults {
		if fault.Start < tryingAt.Add(inclusionDelay) {
			tryingAt = min(max(tryingAt, fault.End), firstIssuedAt)
		}
	}
	return min(includedAt, tryingAt.Add(inclusionDelay))
}

// isRunning reports whether one inclusion period of p spans visibleAt to returnedAt.
func (p *provider) isRunning(visibleAt, returnedAt history.Time) bool {
	return slices.ContainsFunc(p.inclusionPeriods, func(included period) bool { return included.start <= visibleAt && returnedAt < included.end })
}
