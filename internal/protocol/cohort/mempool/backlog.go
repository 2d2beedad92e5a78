package mempool

const (
	// A seat has a backlog if it lacks CPU time, and has held minDelayedCount due writes for minBacklogDelay ms since
	// their real arrival. It offers them after about two slots, so coordinators with spare capacity save them sooner.
	minDelayedCount = 16
	minBacklogDelay = 10_000
	// While it refuses escalations for a backlog, a seat holds up to maxSampleCount of them to measure their delay.
	maxSampleCount = 2 * minDelayedCount
)

// backlog is a period in which the seat treats each escalation as shed, because acknowledging it would take
// the CPU time that the rounds need to save it. journal/congestion.md has the measurements and the safety argument.
type backlog struct {
	// shortageEndsAt is when the latest evidence that the seat lacks CPU time expires.
	shortageEndsAt int64
	// confirmedAt is the latest time at which the seat had a backlog, or 0.
	confirmedAt int64
	probes      probeBucket
}

// isRecent reports whether a backlog was confirmed within maxDrainDuration.
func (b *backlog) isRecent(now int64) bool {
	return b.confirmedAt != 0 && now < b.confirmedAt+maxDrainDuration
}

// ObserveCPUShortage records that the seat counts as short of CPU time before until.
func (p *Pool) ObserveCPUShortage(until int64) { p.backlog.shortageEndsAt = until }

// updateBacklog takes an escalation that arrives at now, and extends the refusals if there is a backlog. After its last
// confirmation they continue while the probes show minBacklogCount waiting providers, for at most maxDrainDuration.
func (p *Pool) updateBacklog(now int64) {
	b := &p.backlog
	p.advanceIndex(now)
	if now < b.shortageEndsAt && p.held.delayedCount >= minDelayedCount {
		b.confirmedAt = now
	}
	if !b.isRecent(now) {
		return
	}
	if now == b.confirmedAt || b.probes.isBusy(now) {
		p.refuseEscalations(now, maxShedRefusal)
	}
	if now < p.overload.refusesUntil {
		b.probes.addRefusal(now, p.config.Parameters.CohortSize)
	}
}

// NeedsSample reports whether the seat should pass an escalation that AdmitEscalation has just refused to Add all the same.
func (p *Pool) NeedsSample(now int64) bool {
	return p.backlog.isRecent(now) && p.held.transitions.Len() < maxSampleCount
}
