package manifest

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/local"
)

// The schedule of a slot, in percent of the slot interval.
const (
	// reportWaitPercent is how long the first coordinator waits for the slot's last reports.
	reportWaitPercent = 50
	// rankStepPercent separates the turns of the backups.
	rankStepPercent = 14
	// proposalWaitPercent is how long a backup waits, once, for an adequate proposal to get its certificate.
	proposalWaitPercent = 40
	// maxRank makes the remaining backups start together, within two slots.
	maxRank = 7
)

// slotPlan is a coordinator's pending decision whether to take its turn in one slot.
type slotPlan struct {
	timestamp int64
	rank      int
	startsAt  int64
	hasWaited bool
}

// coordinator decides when a seat proposes. The first rank rotates and always proposes. A backup does
// so only if the certified manifests are about to lose freshness or coverage that it could provide,
// because every manifest costs each member one pairing per shard cohort.
type coordinator struct {
	seat    local.Seat
	reports *reportPool
	voter   *voter
	// plannedUntil is the timestamp of the latest slot that got a plan.
	plannedUntil int64
	plans        []*slotPlan
	turns        []*turn
}

func (c *coordinator) handleVote(m *message.ManifestMessage) error {
	for _, t := range c.turns {
		if t.getTimestamp() == m.Timestamp {
			return t.handleVote(m)
		}
	}
	return nil
}

func (c *coordinator) advance(sealsAt int64) (deadline int64) {
	deadline = c.planSlot(sealsAt)
	var pending []*slotPlan
	for _, plan := range c.plans {
		if isDone := c.executePlan(plan); !isDone {
			pending = append(pending, plan)
			deadline = min(deadline, plan.startsAt)
		}
	}
	c.plans = pending
	for _, t := range c.turns {
		t.publishDecision()
	}
	c.turns = slices.DeleteFunc(c.turns, (*turn).isFinished)
	for _, t := range c.turns {
		t.retransmitProposal()
		deadline = min(deadline, t.retransmitAt, t.decidesAt)
	}
	return deadline
}

// planSlot adds the plan of the current slot, and returns the start of the next one.
func (c *coordinator) planSlot(sealsAt int64) (deadline int64) {
	info, interval := c.seat.GetInfo(), c.seat.Parameters.RoundInterval
	timestamp := c.seat.Peer.Now - c.seat.Peer.Now%interval
	if timestamp >= min(sealsAt, info.ExpiresAt) {
		return local.NoDeadline
	}
	if timestamp >= info.ActivatesAt && timestamp != c.plannedUntil {
		c.plannedUntil = timestamp
		rank := c.computeRank(timestamp)
		delay := interval * int64(reportWaitPercent+rankStepPercent*min(rank, maxRank)) / 100
		c.plans = append(c.plans, &slotPlan{timestamp: timestamp, rank: rank, startsAt: timestamp + delay})
	}
	return max(timestamp+interval, info.ActivatesAt)
}

func (c *coordinator) computeRank(timestamp int64) int {
	count := local.CountCoordinators(c.seat.Cohort)
	// The offset keeps a coordinator from leading the manifest and the checkpoint of the same slot.
	first := int((timestamp/c.seat.Parameters.RoundInterval + int64(count/2)) % int64(count))
	backups := slices.DeleteFunc(shuffleSeats(count, timestamp, c.seat.ID.Index), func(seat int) bool { return seat == first })
	return 1 + slices.Index(backups, c.seat.SeatIndex)
}

func (c *coordinator) executePlan(plan *slotPlan) (isDone bool) {
	now := c.seat.Peer.Now
	if now < plan.startsAt && (plan.rank > 0 || !c.reports.hasAllReports(plan.timestamp)) {
		return false
	}
	reports := c.reports.selectReports()
	index, err := buildIndex(c.reports.topics, reports)
	switch {
	case err != nil || len(reports) == 0 || now > plan.timestamp+maxAge:
	case plan.rank > 0 && len(c.turns) > 0: // a second turn would only queue behind the first
	case plan.rank > 0 && c.hasAdequateCertificate(plan.timestamp, index):
	case plan.rank > 0 && !plan.hasWaited && c.hasAdequateProposal(plan.timestamp, index):
		plan.hasWaited = true
		plan.startsAt = now + c.seat.Parameters.RoundInterval*proposalWaitPercent/100
		return false
	default:
		c.turns = append(c.turns, startTurn(c.seat, plan.timestamp, reports, index))
	}
	return true
}

func (c *coordinator) hasAdequateCertificate(timestamp int64, own snapshot.State) bool {
	return slices.ContainsFunc(c.voter.view.certified, func(held certifiedIndex) bool {
		return held.getTimestamp() >= timestamp-c.seat.Parameters.RoundInterval && c.isAdequate(timestamp, held.index, own)
	})
}

func (c *coordinator) hasAdequateProposal(timestamp int64, own snapshot.State) bool {
	for key, b := range c.voter.ballots {
		if key.timestamp >= timestamp-c.seat.Parameters.RoundInterval && b.vote != nil && c.isAdequate(timestamp, b.index, own) {
			return true
		}
	}
	return false
}

// isAdequate reports whether each manifest of other covers as much as that of own, with shards that
// are as fresh or at most one slot older than timestamp.
func (c *coordinator) isAdequate(timestamp int64, other, own snapshot.State) bool {
	now := c.seat.Peer.Now
	return !slices.ContainsFunc(c.reports.topics, func(topic record.TopicID) bool {
		required := rateManifest(own, topic, now)
		required.OldestTimestamp = min(required.OldestTimestamp, timestamp-c.seat.Parameters.RoundInterval)
		return required.IsBetterThan(rateManifest(other, topic, now))
	})
}
