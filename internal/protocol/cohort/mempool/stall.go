package mempool

import (
	"errors"
	"math"

	"example.com/cohortnet/internal/format/record"
)

// Durations in milliseconds.
const (
	// MinStallDuration without a certificate is a stall if a lease lapsed meanwhile. maxStallDuration
	// always is: a provider that has no record yet may have been unable to reach the members.
	MinStallDuration = 10_000
	maxStallDuration = 20_000
	// MaxProbeInterval is the longest time between two attempts of a provider to escalate.
	MaxProbeInterval = 8_000
	// stallRecoveryPeriod lets every waiting provider reach the members after a stall and its drain.
	stallRecoveryPeriod = MaxProbeInterval + 2_000
	maxDrainDuration    = 45_000
)

// Signs of a backlog after a stall.
const (
	// minBacklogCount late renewals cost a full cohort 40,000 calls to escalate.
	minBacklogCount = 256
	// minRefusalCount is the share of one member in a few probes of that many providers.
	minRefusalCount = 64
	// minLateSaveCount late writes in one checkpoint fill at least half a batch.
	minLateSaveCount = 32
)

// ErrStalled reports an escalation to a cohort that cannot save it now. The provider repeats it.
var ErrStalled = errors.New("the cohort is recovering from a stall or an overload")

// stall is the period between two certified timestamps.
type stall struct{ startedAt, endedAt int64 }

// drain is the period after a stall in which the coordinators save its backlog undisturbed.
type drain struct {
	// The drain lasts until a checkpoint with the timestamp endsAt or a later one shows no backlog.
	endsAt       int64
	refusalCount int
}

// AdmitEscalation returns ErrStalled during a stall and its drain, and after a shed write. Every waiting provider then escalates,
// and reaching every member would prolong the overload. A provider whose probes are refused calls no others.
// Whether or not any provider has called it, the seat flags until stallRecoveryPeriod after the drain.
func (p *Pool) AdmitEscalation(now int64) error {
	switch {
	case p.isRefusing(now):
		p.drain.refusalCount++
		return ErrStalled
	case now < p.shedsUntil:
		return ErrStalled
	}
	return nil
}

// isRefusing excludes a short stall in which few providers wait, because a refusal delays the recovery.
func (p *Pool) isRefusing(now int64) bool {
	s := p.findStall(now)
	return p.isDraining() || s != p.lastStall && (p.Len() >= minRefusalCount || s.mayHideProviders(p.getFirstLapse()))
}

func (p *Pool) isDraining() bool { return p.certifiedAt < p.drain.endsAt }

// updateStall takes the next certified checkpoint, before it replaces p.state.
func (p *Pool) updateStall(now int64, state State, timestamp int64) {
	wasRefusing := p.isRefusing(now)
	if p.hasStalled(state, timestamp) {
		p.extendRecovery(p.findStall(timestamp).endedAt + stallRecoveryPeriod)
	}
	p.lastStall = p.findStall(timestamp)
	if wasRefusing {
		p.extendRecovery(now + stallRecoveryPeriod)
		p.extendDrain(state, timestamp)
	}
}

// extendDrain prolongs the drain while there are signs of a backlog, for at most maxDrainDuration. Providers
// that have left look like late ones, so their records count for no longer than the stall lasted.
func (p *Pool) extendDrain(state State, timestamp int64) {
	elapsed, isStart := timestamp-p.lastStall.endedAt, !p.isDraining()
	unsavedCount, savedCount := p.countLateWrites(state, timestamp)
	switch {
	case elapsed >= maxDrainDuration:
	case savedCount >= minLateSaveCount, isStart && p.drain.refusalCount >= minRefusalCount:
		p.drain.endsAt = timestamp + 2*p.config.Parameters.RoundInterval
	case unsavedCount >= minBacklogCount && elapsed < p.lastStall.endedAt-p.lastStall.startedAt:
		p.drain.endsAt = max(p.drain.endsAt, timestamp+1)
	}
	p.drain.refusalCount = 0
}

// countLateWrites returns how many late renewals state lacks, and how many late writes it adds to p.state.
func (p *Pool) countLateWrites(state State, timestamp int64) (unsavedCount, savedCount int) {
	isLate := func(r record.Record) bool {
		return r.IsLive(p.lastStall.startedAt) && timestamp >= r.IssuedAt()+p.getSchedule(r).GetEscalationAge()
	}
	for entry := range state.Entries() {
		r := entry.Record
		switch previous, found := p.state.Find(r); {
		case isLate(r):
			unsavedCount++
		case found && isLate(previous.Record), !found && timestamp >= r.IssuedAt()+p.getSchedule(r).getSaveDuration():
			savedCount++
		}
	}
	return unsavedCount, savedCount
}

// findStall returns the latest stall, which a checkpoint with timestamp can end.
func (p *Pool) findStall(timestamp int64) stall {
	since := p.certifiedAt
	if p.config.IsRestart {
		since = max(since, p.config.StartedAt) // the recovery after the restart covers the time before it
	}
	if timestamp-since < MinStallDuration {
		return p.lastStall
	}
	return stall{since, timestamp}
}

// hasStalled reports whether providers may have lost their listing, unknown to the seat, in a stall
// shortly before the checkpoint with this state and timestamp. The checkpoint that ends a stall need
// not show that: a successor's first one has no records yet.
func (p *Pool) hasStalled(state State, timestamp int64) bool {
	s := p.findStall(timestamp)
	return timestamp < s.endedAt+stallRecoveryPeriod && s.mayHideProviders(min(p.findFirstLapse(p.state, s.startedAt), p.findFirstLapse(state, s.startedAt)))
}

func (s stall) mayHideProviders(firstLapseAt int64) bool {
	return s.endedAt-s.startedAt >= maxStallDuration || firstLapseAt < s.endedAt+stallRecoveryPeriod
}

// findFirstLapse returns the earliest lapse time among the leases in state that were live at since.
func (p *Pool) findFirstLapse(state State, since int64) int64 {
	lapsesAt := int64(math.MaxInt64)
	for entry := range state.Entries() {
		if entry.Record.IsLive(since) {
			lapsesAt = min(lapsesAt, p.getLapseTime(&entry))
		}
	}
	return lapsesAt
}
