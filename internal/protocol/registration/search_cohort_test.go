package registration

import (
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/record"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/mempool"
)

const (
	// Seat 0 of each searched cohort is its only coordinator, and lies. It needs honestQuorumSize further votes.
	searchSeatCount  = 4
	honestQuorumSize = 2
	// restartWait is the time, in ms, for which a restarted member does not vote.
	restartWait = 5_000
)

// searchMember is an honest seat. It accepts calls from startedAt on, and votes from votesAt on.
type searchMember struct {
	*mempool.Pool
	startedAt, votesAt int64
	// It sheds all calls before overloadedUntil.
	overloadedUntil int64
	// It has a backlog before backlogEndsAt, and other providers probe it before probesEndAt.
	backlogEndsAt, probesEndAt int64
	// It is suspended from suspendedAt until resumesAt, which is 0 while it runs. queuedCalls wait in its socket.
	suspendedAt, resumesAt int64
	queuedCalls            []Call
	// watermarks holds what the member has logged, in order.
	watermarks []lane.Watermark
}

func addPostponed(pool *mempool.Pool, postponed []mempool.Postponed) {
	for _, e := range postponed {
		_ = pool.Add(e.ArrivedAt, e.Entry, mempool.Escalated)
	}
}

// searchCohort holds the honest seats of one generation.
type searchCohort struct {
	header     *epoch.Header
	parameters *epoch.Parameters
	members    [searchSeatCount - 1]searchMember
	state      entryState
	// inherited is the state of the predecessor's seal. The cohort has a gap until importsAt.
	inherited entryState
	importsAt int64
	// inheritedFlagCount is the least number of flags in any seal of the predecessor.
	inheritedFlagCount int
	// sealsAt is 0 until a successor is announced.
	sealsAt int64
}

func (c *searchCohort) startMember(index int, startedAt int64, isRestart bool) {
	watermarks := c.members[index].watermarks
	if len(watermarks) == 0 {
		watermarks = []lane.Watermark{{}}
	}
	c.members[index] = searchMember{startedAt: startedAt, votesAt: startedAt, watermarks: watermarks, Pool: mempool.New(mempool.Config{
		Parameters: c.parameters, SeatIndex: index + 1, CoordinatorCount: 1,
		StartedAt: startedAt, ActivatesAt: max(c.header.ActivatesAt, startTime), IsRestart: isRestart, Watermark: watermarks[len(watermarks)-1],
		IsBatched: func(r record.Record) bool { return len(c.inherited) == 0 || r.Supersedes(c.inherited[0].Record) },
	})}
	if isRestart {
		c.members[index].votesAt += restartWait
	}
	if c.sealsAt != 0 {
		c.members[index].ObserveSuccessors(startedAt, c.sealsAt)
	}
}

func (c *searchCohort) announceSuccessor(now, sealsAt int64) {
	c.sealsAt = sealsAt
	for _, member := range c.members {
		member.ObserveSuccessors(max(now, member.startedAt), sealsAt)
	}
}

func (c *searchCohort) listVoters(now int64) (voters []*mempool.Pool) {
	for _, member := range c.members {
		if now >= member.votesAt && member.resumesAt == 0 {
			voters = append(voters, member.Pool)
		}
	}
	return voters
}

func (c *searchCohort) verifyPostponed(now int64) {
	for _, member := range c.members {
		addPostponed(member.Pool, member.TakePostponed(now, c.sealsAt != 0 && now >= c.sealsAt))
	}
}

func (c *searchCohort) logWatermarks(now int64) {
	for index := range c.members {
		if member := &c.members[index]; now >= member.startedAt {
			member.watermarks = append(member.watermarks, member.ComputeWatermark(now))
		}
	}
}

func (c *searchCohort) hasQuorum(now int64) bool { return len(c.listVoters(now)) >= honestQuorumSize }

// countFlags returns the least number of flags in a certificate of state. It requires a quorum.
func (c *searchCohort) countFlags(now int64, state entryState, computeFlag func(*mempool.Pool, mempool.State, int64) bool) int {
	c.verifyPostponed(now)
	flagCount := honestQuorumSize
	for _, pool := range c.listVoters(now) {
		if c.inheritedFlagCount > 0 {
			pool.InheritOverdueWrites()
		}
		if c.inheritedFlagCount > 1 {
			pool.InheritIncomplete()
		}
		if !computeFlag(pool, state, now) {
			flagCount--
		}
	}
	return max(flagCount, 0)
}

func (c *searchCohort) announceCheckpoint(now int64, drawLoss func() bool) {
	for _, pool := range c.listVoters(now) {
		switch {
		case drawLoss():
		case now < c.importsAt:
			pool.ObserveGap(now)
			pool.ObserveCheckpoint(now, entryState{}, now)
		default:
			addPostponed(pool, pool.TakeReclassified(c.state))
			pool.ObserveCheckpoint(now, c.state, now)
		}
	}
}
