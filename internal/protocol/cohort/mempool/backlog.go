package mempool

import "fmt"

const (
	// A seat has a backlog if it lacks CPU time, and has held minDelayedCount due writes for minBacklogDelay ms since
	// their real arrival. It offers them after about two slots, so coordinators with spare capacity save them sooner.
	minDelayedCount = 16
	minBacklogDelay = 10_000
	// While it refuses escalations for a backlog, a seat holds up to maxSampleCount of them to measure their delay.
	maxSampleCount = 2 * minDelayedCount
)

// ErrBacklog is the ErrStalled of a seat that has recently had a backlog.
var ErrBacklog = fmt.Errorf("%w: the seat has a backlog", ErrStalled)

// backlog is a period in which the seat treats each escalation as shed, because acknowledging it would take
// the CPU time that the rounds need to save it. journal/congestion.md has the measurements and the safety argument.
type backlog struct {
	// confirmedAt is the latest time at which the seat had a backlog, or 0.
	confirmedAt int64
	probes      probeBucket
}

// isRecent reports whether a backlog was confirmed within maxDrainDuration.
func (b *backlog) isRecent(now int64) bool {
	return b.confirmedAt != 0 && now < b.confirmedAt+maxDrainDuration
}

// UpdateBacklog extends the refusals if the seat has a backlog at now. The seat calls it whether or not escalations arrive.
// If an escalation started the refusals, the members that a provider's probes miss would not account for that provider.
func (p *Pool) UpdateBacklog(now int64, lacksCPUTime bool) {
	if !lacksCPUTime {
		return
	}
	p.advanceIndex(now)
	if p.held.delayedCount >= minDelayedCount {
		p.backlog.confirmedAt = now
		p.refuseEscalations(now, maxShedRefusal)
	}
}

// prolongBacklog takes an escalation that a backlog refuses at now. After its last confirmation, the
// refusals continue while the probes show minBacklogCount waiting providers, for at most maxDrainDuration.
func (p *Pool) prolongBacklog(now int64) {
	b := &p.backlog
	if b.probes.isBusy(now) {
		p.refuseEscalations(now, maxShedRefusal)
	}
	b.probes.addRefusal(now, max(p.config.Parameters.CohortSize, p.config.SeatCount))
}

// NeedsSample reports whether the seat should pass an escalation that AdmitEscalation has just refused to Add all the same.
func (p *Pool) NeedsSample(now int64) bool {
	return p.backlog.isRecent(now) && p.held.transitions.Len() < maxSampleCount
}
