package mempool

import (
	"cmp"

	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// ComputeWatermark returns the value for Config.Watermark after a restart. It takes time linear in the pool's size.
func (p *Pool) ComputeWatermark(now int64) lane.Watermark {
	heldSince := min(p.overload.getTimerStart(p.getShedTime(now)), p.overload.getTimerStart(now))
	if len(p.postponed) > 0 {
		heldSince = min(heldSince, p.overload.getTimerStart(p.postponed[0].ArrivedAt))
	}
	for _, r := range p.registrations {
		if r.log != nil {
			heldSince = min(heldSince, r.log.findStartTime(getIssueTime(r.stored)))
		}
	}
	// A watermark records neither of these periods, whose writes can have waited before they arrived.
	if heldSince <= max(p.recoversAt, p.config.MemoryLostAt+MaxEscalationInterval) {
		return lane.Watermark{}
	}
	return lane.Watermark{StartedAt: p.getFirstStartTime(), HeldSince: heldSince}
}

// accountForRestart covers the lost timers until every waiting provider has escalated again. With a watermark,
// that is as if the seat had shed all later writes. Without one, any of them can be overdue.
func (p *Pool) accountForRestart() {
	startedAt, watermark := p.config.StartedAt, p.config.Watermark
	retriedAt := startedAt + MaxEscalationInterval
	if watermark.HeldSince == 0 || watermark.HeldSince > startedAt {
		p.config.Watermark = lane.Watermark{}
		p.recoversAt = retriedAt
		return
	}
	p.overload = overload{startedAt: watermark.HeldSince, retriedAt: retriedAt}
}

// getFirstStartTime returns since when the timers and the overload account for every escalation to the seat.
func (p *Pool) getFirstStartTime() int64 {
	return cmp.Or(p.config.Watermark.StartedAt, p.config.StartedAt)
}
