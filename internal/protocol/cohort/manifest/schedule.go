package manifest

import (
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// The schedule of a slot, in percent of the slot interval.
const (
	// reportWaitPercent is how long the first coordinator waits for the slot's last reports.
	reportWaitPercent = 50
	// activeReportWaitPercent replaces that from protocol version 4, for the shards that reported in one of the previous
	// activeSlotCount slots. The last of 86 cohorts usually needs over a slot, and without it the manifest is a slot older.
	activeReportWaitPercent = 150
	activeSlotCount         = 2
	// rankStepPercent separates the turns of the backups.
	rankStepPercent = 14
	// proposalWaitPercent is how long a proposal can lack its certificate before a coordinator probes the members.
	proposalWaitPercent = 40
	// maxRank makes the remaining backups start together, within two slots.
	maxRank = 7
)

// The time, in milliseconds, that each compressed or aggregated report adds to the way of a proposal through the relays.
const (
	compressedReportDuration = 20
	aggregatedReportDuration = 1
)

// slotPlan is a coordinator's pending decision whether to take its turn in one slot.
type slotPlan struct {
	timestamp int64
	rank      int
	// hasReports is set once the plan no longer waits for reports. Until then, startsAt is its next deadline.
	hasReports bool
	startsAt   int64
	// endsAt is one slot after the planned start, when the same rank of the next slot takes over.
	endsAt int64
	// postponedUntil is 0 unless the plan waits for another proposal.
	postponedUntil int64
	// checkedView is the last view in which a forwarder found no adequate certificate, or nil.
	checkedView *View
}

func scaleSlot(seat local.Seat, percent int) int64 {
	return seat.Parameters.RoundInterval * int64(percent) / 100
}

// schedulePlan sets the times of plan. The turns follow the arrival of the slot's reports.
func (c *coordinator) schedulePlan(plan *slotPlan) {
	now, interval := c.seat.Peer.Now, c.seat.Parameters.RoundInterval
	reportedAt := plan.timestamp + scaleSlot(c.seat, reportWaitPercent)
	switch {
	case plan.hasReports:
		return
	case c.reports.hasAllReports(plan.timestamp) && (plan.rank == 0 || c.seat.Header.HasVersion4()):
		reportedAt = now
	case now < reportedAt:
		plan.startsAt = reportedAt
		return
	case c.seat.Header.HasVersion4():
		plan.startsAt = plan.timestamp + scaleSlot(c.seat, activeReportWaitPercent)
		if now < plan.startsAt && c.reports.measureWidth(plan.timestamp) < c.reports.measureWidth(plan.timestamp-activeSlotCount*interval) {
			return
		}
		reportedAt = now
	}
	plan.hasReports, plan.startsAt = true, reportedAt+scaleSlot(c.seat, rankStepPercent*min(plan.rank, maxRank))
	plan.endsAt = plan.startsAt + interval
}

// estimateRound returns the time after which an open proposal of reportCount reports should have its certificate.
func (c *coordinator) estimateRound(reportCount int) int64 {
	reportDuration := int64(compressedReportDuration)
	if c.seat.Header.HasVersion4() {
		reportDuration = aggregatedReportDuration
	}
	return scaleSlot(c.seat, proposalWaitPercent) + int64(reportCount)*reportDuration
}
