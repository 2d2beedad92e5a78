package overdue

import (
	"slices"

	"example.com/cohortnet/internal/protocol/cohort/lane"
)

// Durations in milliseconds.
const (
	// RetryPeriod lets a provider without a quorum of acknowledgements repeat its call.
	RetryPeriod = MaxPassInterval + MaxPassDuration
	// signingPeriod lets a provider with such a quorum call again, which it does only with its next record.
	signingPeriod = maxSigningInterval + MaxPassDuration
	// maxShedDelay is how long a write can have waited before the seat learns that it was shed.
	maxShedDelay = 5_000
)

// unknownTime is the start of a loss whose writes can have waited for any time.
const unknownTime = 0

// loss states that an escalation that would have arrived at since or later can stay unknown up to until.
type loss struct {
	since, until int64
	isWaiver     bool
}

type lossLog []loss

// addInterval merges added with the intervals that it overlaps, because the repetition of a lost call can be lost too. A waiver
// only passes on its start, because it suspends no escalation that it does not cover itself. The intervals whose timers
// have expired without being backdated are forgotten.
func (l *lossLog) addInterval(added loss) {
	merged := added
	*l = slices.DeleteFunc(*l, func(other loss) bool {
		if added.isWaiver || other.since > added.until || added.since > other.until {
			return other.until < added.since-2*RegistrationBound
		}
		merged.since = min(merged.since, other.since)
		if !other.isWaiver {
			merged.until = max(merged.until, other.until)
		}
		return !other.isWaiver
	})
	*l = append(*l, merged)
}

// getStartTime returns when the timer of an escalation starts that arrives at arrivedAt.
func (l lossLog) getStartTime(arrivedAt int64) int64 {
	startedAt := arrivedAt
	for _, interval := range l {
		if arrivedAt <= interval.until {
			startedAt = min(startedAt, interval.since)
		}
	}
	return startedAt
}

// findOpenInterval returns the earliest start of a timer that can still be unknown at timestamp, if there is one.
func (l lossLog) findOpenInterval(timestamp int64) (since int64, isOpen bool) {
	since = l.getStartTime(timestamp + 1)
	return since, since <= timestamp
}

func (t *Tracker) addLoss(since, until int64) {
	t.losses.addInterval(loss{since: since, until: until})
	t.generalLosses.addInterval(loss{since: since, until: until})
}

// RecordLoss records that the seat can have missed or refused any escalation from since to endsAt.
func (t *Tracker) RecordLoss(since, endsAt int64) { t.addLoss(since, t.getRetryTime(since, endsAt)) }

// getRetryTime returns when the calls from since to endsAt have been repeated. A provider whose quorum
// lacks the seat does not need it, unless the seat acknowledged a write and then lost its timer.
func (t *Tracker) getRetryTime(since, endsAt int64) int64 {
	if t.config.MemoryLostAt != 0 && t.losses.getStartTime(since) <= t.config.MemoryLostAt {
		return endsAt + signingPeriod
	}
	return endsAt + RetryPeriod
}

// RecordShedWrite records that the seat's peer has discarded a write unread.
func (t *Tracker) RecordShedWrite(now int64) { t.RecordLoss(t.getShedTime(now), now) }

// getShedTime returns the earliest arrival of a write whose loss the seat has not learned of by now.
func (t *Tracker) getShedTime(now int64) int64 { return min(now-maxShedDelay, t.certifiedAt) }

// FindStall returns since when the running seat has seen no certificate, and whether that is a stall at now.
func (t *Tracker) FindStall(now int64) (since int64, isStalled bool) {
	since = max(t.certifiedAt, t.config.StartedAt)
	return since, now-since >= MinStallDuration
}

// recordStall treats a stall as a loss, because its cause can have kept the providers from the seat too.
func (t *Tracker) recordStall(now int64) {
	if since, isStalled := t.FindStall(now); isStalled {
		t.RecordLoss(since, now)
	}
}

// recordRestart treats the timers of the previous process as lost. The zero watermark has unknownTime.
func (t *Tracker) recordRestart() {
	if t.config.IsRestart {
		t.RecordLoss(t.config.Watermark.HeldSince, t.config.StartedAt)
	}
	if t.config.Watermark.IsWaived {
		t.AdoptWaiver(t.config.Watermark.HeldSince)
	}
}

// ComputeWatermark returns the value for Config.Watermark after a restart. It takes time linear in the number of timers.
func (t *Tracker) ComputeWatermark(now int64) lane.Watermark {
	arrivedAt := t.getShedTime(now)
	for _, l := range t.logs {
		arrivedAt = min(arrivedAt, l.findArrivalAfter(getIssueTime(l.stored)))
	}
	heldSince := t.losses.getStartTime(arrivedAt)
	return lane.Watermark{StartedAt: t.config.Watermark.StartedAt, HeldSince: heldSince, IsWaived: t.waivedAt != 0 && heldSince <= t.waivedAt}
}
