package seat

import (
	"cmp"
	"math/rand/v2"

	"example.com/cohortnet/internal/format/certificate"
	"example.com/cohortnet/internal/format/epoch"
	"example.com/cohortnet/internal/format/snapshot"
	"example.com/cohortnet/internal/protocol/cohort/handover"
	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// Durations in milliseconds.
const (
	// votingWindow is how long after a checkpoint's timestamp a member signs it.
	votingWindow = 3_000
	// maxClockDifference is how far two honest clocks can be apart.
	maxClockDifference = 2 * epoch.ClockAllowance
	// directoryRetryDelay is the time after which a seat asks again for a header or a descriptor.
	directoryRetryDelay = 200
)

// environment is what all parts of a seat share: its identity, its clock, its lanes and its output.
type environment struct {
	Config
	id       epoch.CohortID
	info     *epoch.CohortInfo
	scope    snapshot.Scope
	ancestry *handover.Ancestry
	// startsAt is the cohort's first slot.
	startsAt int64
	random   *rand.Rand

	now   int64
	store *lane.Store
	// isCatchingUp is set from a restart until the seat knows all that it may have signed.
	isCatchingUp bool
	banned       certificate.Bitmap
	// rounds is empty unless the seat is a coordinator.
	rounds     roundLog
	congestion congestion
	// hasRoundProgress tells a waiting turn that a certificate, an import or the answer to its probe has arrived.
	hasRoundProgress bool

	output Output
	// needsFlush requests a log write that no message waits for.
	needsFlush bool
	calls      []pendingCall
	lastCallID uint64
}

func newEnvironment(now int64, config Config) *environment {
	header, index := config.Header, config.Cohort.Index
	e := &environment{
		Config: config,
		id:     header.GetCohortID(index),
		info:   &header.Cohorts[index],
		scope:  snapshot.Scope{Parameters: &header.Parameters, Header: header, Index: index},
		random: rand.New(rand.NewChaCha8(config.RandomSeed)),
		now:    now,
		banned: certificate.NewBitmap(len(config.Cohort.Members)),
	}
	e.ancestry = handover.NewAncestry(e.scope, config.Previous)
	e.store = lane.NewStore(e.scope, e.ancestry)
	e.startsAt = e.roundUpToSlot(header.ActivatesAt)
	e.isCatchingUp = e.mayHaveVotedBefore()
	e.Log = nil
	return e
}

// mayHaveVotedBefore reports whether an earlier process can have signed for this seat.
func (e *environment) mayHaveVotedBefore() bool {
	return len(e.Log) > 0 || e.HasLostLog || e.ProcessStartedAt >= e.startsAt-maxClockDifference
}

func (e *environment) seatCount() int { return len(e.Cohort.Members) }

func (e *environment) quorumSize() int { return e.Cohort.Keys.QuorumSize() }

func (e *environment) laneCount() int { return min(e.seatCount(), epoch.CoordinatorCount) }

func (e *environment) isCoordinator(seat int) bool { return seat < epoch.CoordinatorCount }

func (e *environment) layout() *epoch.Layout { return &e.Header.Layout }

func (e *environment) slotDuration() int64 { return e.scope.Parameters.RoundInterval }

func (e *environment) roundDownToSlot(timestamp int64) int64 {
	return timestamp - timestamp%e.slotDuration()
}

func (e *environment) roundUpToSlot(timestamp int64) int64 {
	return e.roundDownToSlot(timestamp + e.slotDuration() - 1)
}

// getCurrentSlot returns the start of the slot that contains now, or of the first one.
func (e *environment) getCurrentSlot() int64 { return max(e.roundDownToSlot(e.now), e.startsAt) }

// computeHead returns the state of all held batches in the current slot.
func (e *environment) computeHead() *lane.Version {
	return e.store.ComputeVersion(e.store.Held(), max(e.getCurrentSlot(), e.store.Base().Timestamp))
}

// getLatestHeader returns the header that has the current ticket signers and bans.
func (e *environment) getLatestHeader() *epoch.Header {
	return cmp.Or(e.Directory.GetLatestHeader(), e.Header)
}

// wakeAt makes the driver call Advance by the time at.
func (e *environment) wakeAt(at int64) { e.output.Deadline = min(e.output.Deadline, at) }

// awaitTime reports whether the time at has come, and otherwise schedules an Advance for it.
func (e *environment) awaitTime(at int64) bool {
	if e.now < at {
		e.wakeAt(at)
	}
	return e.now >= at
}

// timer delays a repeated action. The zero value has expired.
type timer struct{ startedAt, expiresAt int64 }

func (t *timer) reset() { *t = timer{} }

func (e *environment) startTimer(t *timer, delay int64) {
	*t = timer{startedAt: e.now, expiresAt: e.now + delay}
	e.wakeAt(t.expiresAt)
}

// awaitTimer is awaitTime for t. A clock that is set back ends the wait.
func (e *environment) awaitTimer(t *timer) bool {
	return e.now < t.startedAt-maxClockDifference || e.awaitTime(t.expiresAt)
}

// computeRetryDelay returns a quarter of the time since startedAt, within the given limits.
func (e *environment) computeRetryDelay(startedAt, minDelay, maxDelay int64) int64 {
	return min(max((e.now-startedAt)/4, minDelay), maxDelay)
}
