package seat

import (
	"slices"

	"example.com/cohortnet/internal/format/message"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/lane"
	"example.com/cohortnet/internal/protocol/cohort/probe"
)

// throughputPeriod is the time, in milliseconds, whose certified batches size the window of open rounds.
const throughputPeriod = 2_000

// observedRound is the first round that a coordinator ran for one timestamp.
type observedRound struct {
	seat   int
	key    ballotKey
	seenAt int64
	// closedAt is 0 until the round or a later one has a certificate.
	closedAt int64
}

// roundLog holds the recent rounds of the cohort, in the order in which one coordinator saw them.
type roundLog []observedRound

func (l *roundLog) observeRequest(now int64, seat int, key ballotKey) {
	*l = slices.DeleteFunc(*l, func(r observedRound) bool { return now >= r.key.timestamp+collectionWindow })
	if index := slices.IndexFunc(*l, func(r observedRound) bool { return r.seat == seat && r.key.timestamp == key.timestamp }); index >= 0 {
		(*l)[index].key = key
		return
	}
	*l = append(*l, observedRound{seat: seat, key: key, seenAt: max(now, key.timestamp)})
}

// observeCertificate also closes the earlier rounds that checkpoint covers, because members process requests in order.
// It returns how long the round of checkpoint took, if that was open.
func (l roundLog) observeCertificate(now int64, checkpoint *snapshot.Checkpoint) (duration int64, wasOpen bool) {
	key := ballotKey{checkpoint.Timestamp, checkpoint.Vector, checkpoint.Batch, checkpoint.IsSealed()}
	isOvertaken := false
	for index, r := range slices.Backward(l) {
		isOvertaken = isOvertaken || r.key == key
		if isOvertaken && r.closedAt == 0 && key.vector.Covers(r.key.vector) {
			l[index].closedAt = now
		}
		if r.key == key && r.closedAt == 0 {
			duration, wasOpen = now-r.seenAt, true
		}
	}
	return duration, wasOpen
}

// pacer delays a coordinator's turn while members may still be working on other rounds. The cohort's
// work per slot therefore falls when rounds get slower.
type pacer struct {
	*environment
	prober probe.Prober
	// held records when the store received each batch.
	held lane.Timeline
	// ownRoundClosedAt is the earliest start of a probe, which would otherwise take the seat's own round for a queue.
	ownRoundClosedAt int64
}

func newPacer(env *environment) *pacer {
	sendPing := func(seat int, onReply func(now int64)) {
		env.startCall(env.Cohort.Members[seat].Address, &message.FetchRequest{Cohort: env.id}, func(response *message.FetchResponse) {
			if response != nil {
				onReply(env.now)
			}
		})
	}
	return &pacer{environment: env, prober: probe.Prober{
		SeatIndex: env.SeatIndex, SeatCount: env.seatCount(), Random: env.random,
		SendPing: sendPing, OnAnswer: func() { env.hasRoundProgress = true },
	}}
}

// precedingRounds describes the rounds for which a turn waits.
type precedingRounds struct {
	openCount int
	// lastSeenAt refers to the open rounds of the turn's slot. Earlier ones cost it only a probe, or a liar
	// could delay every rank 0.
	lastSeenAt   int64
	lastClosedAt int64
	// rankCount is the number of ranks between the turn and the closest earlier one that has run a round.
	rankCount int
}

// summarizePreceding ignores a round that a later rank began after the start of t, or liars could delay every
// turn. In a stall, only rank 0 can still delay a turn after its start.
func (p *pacer) summarizePreceding(t *turn, isStalled bool) precedingRounds {
	preceding := precedingRounds{rankCount: t.rank}
	for _, r := range p.rounds {
		rank := p.planTurn(r.seat, t.slot).rank
		isEarlierRank := r.key.timestamp == t.slot && rank < t.rank
		isPreceding := r.seenAt < t.startsAt || isEarlierRank && (rank == 0 || !isStalled)
		if !isPreceding || r.seat == p.SeatIndex || p.now >= r.key.timestamp+votingWindow {
			continue
		}
		if isEarlierRank {
			preceding.rankCount = min(preceding.rankCount, t.rank-rank-1)
		}
		preceding.lastClosedAt = max(preceding.lastClosedAt, r.closedAt)
		if r.closedAt == 0 {
			preceding.openCount++
		}
		if r.closedAt == 0 && r.key.timestamp == t.slot {
			preceding.lastSeenAt = max(preceding.lastSeenAt, r.seenAt)
		}
	}
	return preceding
}

// getWindow returns how many rounds with different writes can be open. As in TCP's slow start, each
// certified batch admits two more.
func (p *pacer) getWindow() int {
	return max(1, 2*int(p.held.GetLatest().CountBatches()-p.held.GetAt(p.now-throughputPeriod).CountBatches()))
}

// awaitRounds returns when t may start a round, or must call again. An open round has timeout to finish,
// unless t has a backlog of other writes and the window has room.
func (p *pacer) awaitRounds(t *turn, preceding precedingRounds, timeout int64, hasBacklog bool) (readyAt int64) {
	waiting := probe.Turn{Since: t.startsAt, HasOpenRound: preceding.openCount > 0, PrecedingCount: preceding.rankCount}
	spacing := p.getRankOffset(preceding.rankCount)
	freeCount := 1 - preceding.openCount
	if hasBacklog {
		freeCount = p.getWindow() - preceding.openCount
	}
	switch {
	case freeCount <= 0:
		waiting.Since = max(t.startsAt, preceding.lastSeenAt+timeout+spacing)
	case freeCount <= preceding.rankCount:
		waiting.Since = max(t.startsAt, preceding.lastClosedAt+spacing)
	}
	waiting.Since = max(waiting.Since, min(p.ownRoundClosedAt, p.now))
	return p.prober.AwaitMembers(p.now, waiting)
}
